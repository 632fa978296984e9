"""Members that train throughout a chain, and the record of what they received."""

import itertools
import random
import shutil
import threading
import time
from contextlib import suppress
from dataclasses import dataclass

import numpy as np

from layerfair import Client, Evaluation
from layerfair.client.errors import (
    AuthenticationError,
    EvaluationWindowClosedError,
    RequestTimeoutError,
    StaleUpdateError,
    UpdateRefusedError,
)

_TIMEOUT_SECONDS = 10
_EVALUATION = Evaluation(loss=0.5, accuracy=0.8, sample_count=100)


@dataclass(frozen=True)
class Acknowledgement:
    update_id: str
    start: float
    end: float


class TrainingMember(threading.Thread):
    """Trains with its own copy of a kit. `Client` raises if a version or release decreases."""

    def __init__(self, member_id, source_kit, kit_directory, seed):
        super().__init__(daemon=True)
        self.member_id = member_id
        self.kit_directory = shutil.copytree(source_kit, kit_directory)
        self.acknowledgements = []
        self.digests = set()  # Of ("version" or "release", number, digest).
        self.status_time = 0.0
        self.error = None
        self._generator = random.Random(f"{seed} {member_id}")
        self._update_ids = (f"update-{index}" for index in itertools.count())
        self._unresolved_update = None
        self._restart_event, self._stop_event = threading.Event(), threading.Event()

    def receive_file(self, path):
        """Replace a file of the kit, and restart the client."""
        shutil.copyfile(path, staged_path := self.kit_directory / "staged")
        staged_path.replace(self.kit_directory / path.name)
        self._restart_event.set()

    def has_trained_since(self, start):
        if self.error:
            raise self.error
        last = self.acknowledgements[-1:]
        return bool(last) and min(last[0].start, self.status_time) > start

    def evaluate_latest_version(self):
        with Client(self.kit_directory) as client:
            client.submit_evaluation(client.fetch_model(), _EVALUATION)

    def stop(self):
        self._stop_event.set()
        self._restart_event.set()
        self.join()

    def run(self):
        try:
            while not self._stop_event.is_set():
                self._restart_event.clear()
                self._run_client()
        except Exception as error:
            self.error = error

    def _run_client(self):
        with Client(self.kit_directory) as client:
            while not (
                self._stop_event.is_set()
                or self._restart_event.wait(self._generator.uniform(0.1, 1))
            ):
                # A member that stays refused makes no progress, which the chain checks.
                with suppress(RequestTimeoutError, AuthenticationError):
                    self._train_once(client)

    def _train_once(self, client):
        start = time.monotonic()
        client.get_status(_TIMEOUT_SECONDS)
        self.status_time = start
        if not self._unresolved_update:
            model = client.fetch_model(timeout=_TIMEOUT_SECONDS)
            self.digests.add(("version", model.version, model.digest))
            values = np.random.default_rng(self._generator.getrandbits(32))
            delta = {
                name: 0.01 * (1 + values.standard_normal(array.shape, np.float32))
                for name, array in model.weights.items()
            }
            self._unresolved_update = (model, delta, _EVALUATION, next(self._update_ids))
        self._submit_update(client)
        self._compare_candidate(client)

    def _submit_update(self, client):
        start, update_id = time.monotonic(), self._unresolved_update[-1]
        with suppress(StaleUpdateError):
            client.submit_delta(*self._unresolved_update, _TIMEOUT_SECONDS)
            self.acknowledgements.append(Acknowledgement(update_id, start, time.monotonic()))
        self._unresolved_update = None

    def _compare_candidate(self, client):
        if release := client.fetch_release(_TIMEOUT_SECONDS):
            self.digests.add(("release", release.number, release.digest))
        if candidate := client.fetch_candidate(_TIMEOUT_SECONDS):
            # A restore may have discarded the candidate since the download.
            with suppress(EvaluationWindowClosedError, UpdateRefusedError):
                evaluations = (_EVALUATION, candidate.release and _EVALUATION)
                client.submit_candidate_evaluation(candidate, *evaluations, _TIMEOUT_SECONDS)
