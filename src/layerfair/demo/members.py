"""Runs each simulated member through its own client."""

import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from layerfair.client import Client, Model
from layerfair.errors import UnavailableError
from layerfair.protocol.evaluation import Evaluation
from layerfair.simulation import ScenarioFederation
from layerfair.simulation.interfaces import FloatArray, Split

TIMEOUT_SECONDS = 120.0
_THREAD_COUNT = 8
_POLL_SECONDS = 0.02


class DemoMembers:
    """`acknowledged` lists the (member ID, update ID) of every acknowledged update."""

    def __init__(
        self, federation: ScenarioFederation, kits: Mapping[str, Path], admin_kit: Path
    ) -> None:
        self.federation = federation
        self.clients = {member_id: Client(kits[member_id]) for member_id in federation.member_ids}
        self.acknowledged: list[tuple[str, str]] = []
        self._administrator = Client(admin_kit)
        self._executor = ThreadPoolExecutor(_THREAD_COUNT)

    def _get_client(self, index: int) -> Client:
        return self.clients[self.federation.member_ids[index]]

    def _evaluate_version(self, index: int, version: int, split: Split) -> tuple[Model, Evaluation]:
        model = self._get_client(index).fetch_model(version - 1, TIMEOUT_SECONDS)
        figures = self.federation.evaluate_member(model.weights, index, version + 1, split)
        return model, Evaluation(*figures)

    def _submit_evaluation(self, index: int, version: int, split: Split = "validation") -> float:
        model, evaluation = self._evaluate_version(index, version, split)
        self._get_client(index).submit_evaluation(model, evaluation, TIMEOUT_SECONDS)
        assert evaluation.accuracy is not None
        return evaluation.accuracy

    def _submit_update(self, index: int, round_number: int) -> Model:
        model, evaluation = self._evaluate_version(index, round_number - 1, "validation")
        weights = self.federation.train_member(model.weights, index, round_number)
        receipt = self._get_client(index).submit_update(
            model, weights, evaluation, f"round-{round_number}", TIMEOUT_SECONDS
        )
        self.acknowledged.append((self.federation.member_ids[index], receipt.update_id))
        return model

    def run_round(self, round_number: int, at_midpoint: Callable[[], None] | None = None) -> Model:
        """Submit the round's updates, and return their base version.

        `at_midpoint` is called when half of them are acknowledged and others are in progress.
        """
        indices = self.federation.get_present_indices(round_number).tolist()
        if round_number > 1:
            # An update carries its evaluation. The previous round's other participants send theirs.
            departed = set(self.federation.get_present_indices(round_number - 1).tolist())
            departed -= set(indices)
            list(
                self._executor.map(lambda i: self._submit_evaluation(i, round_number - 1), departed)
            )
        # The last update closes the round, so it waits for `at_midpoint`.
        futures = [self._executor.submit(self._submit_update, i, round_number) for i in indices[1:]]
        for count, future in enumerate(futures, 1):
            future.result()
            if at_midpoint and count == len(indices) // 2:
                at_midpoint()
        return self._submit_update(indices[0], round_number)

    def evaluate_final_version(self, version: int) -> FloatArray:
        """Return every member's accuracy on its test rows."""
        indices = range(len(self.clients))
        accuracies = self._executor.map(
            lambda i: self._submit_evaluation(i, version, "test"), indices
        )
        return np.array(list(accuracies))

    def wait_for_report(self, round_number: int) -> dict[str, Any]:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (report := self._administrator.get_report(round_number, TIMEOUT_SECONDS)) is None:
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"round {round_number} was not committed within {TIMEOUT_SECONDS:g} s"
                )
            time.sleep(_POLL_SECONDS)
        return report

    def close(self) -> None:
        """Call this while the servers run, or requests in progress retry until their timeout."""
        self._executor.shutdown(cancel_futures=True)
        for client in (self._administrator, *self.clients.values()):
            client.close()
