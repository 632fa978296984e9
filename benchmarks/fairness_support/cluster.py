"""Runs a simulator's federation through a real local cluster, with one client for each member."""

import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np

from layerfair import Evaluation
from layerfair.client import Client, EvaluationWindowClosedError, Transport
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.simulation.runner import measure_checkpoint
from layerfair.simulation.weights import get_tensor_slices

TIMEOUT_SECONDS = 600
THREAD_COUNT = 8


@contextmanager
def open_cluster(federation, write_initial_model, server_count):
    """Yield the running cluster, the administrator's transport, and the members' clients."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="layerfair-")))
        write_initial_model(path := directory / "initial.safetensors")
        rounds = RoundSettings(
            round_seconds=0.01, evaluation_timeout=TIMEOUT_SECONDS, retained_versions=8
        )
        cluster = LocalCluster.create(
            directory / "cluster", path, server_count, federation.member_ids, rounds, cpu_count=2
        )
        stack.enter_context(cluster)
        kits = [cluster.member_kits[member_id] for member_id in federation.member_ids]
        clients = [stack.enter_context(Client(kit)) for kit in kits]
        yield cluster, stack.enter_context(Transport(cluster.admin_kit)), clients


class ClusterStrategy:
    """A simulator strategy that has the servers aggregate each round."""

    def __init__(self, federation, admin, clients):
        self._federation, self._admin, self._clients = federation, admin, clients
        self._model = clients[0].fetch_model(timeout=TIMEOUT_SECONDS)
        self._previous_indices = np.zeros(0, int)
        self.release_checkpoints = []

    def aggregate(self, updates):
        model, template = self._model, self._federation.initial_weights
        tensor_slices = get_tensor_slices(template).items()
        self.prepare_round(updates)
        # While it is paused, the regression guard cannot close the round before every update.
        self._change_settings(min_updates=len(updates.member_indices), paused=True)

        def submit_result(index, loss, accuracy, delta=None):
            evaluation = self._build_evaluation(index, loss, accuracy)
            if delta is None:
                self._clients[index].submit_evaluation(model, evaluation, TIMEOUT_SECONDS)
            else:
                tensors = {n: delta[part].reshape(template[n].shape) for n, part in tensor_slices}
                self._clients[index].submit_delta(model, tensors, evaluation, None, TIMEOUT_SECONDS)

        departed = np.setdiff1d(self._previous_indices, updates.member_indices)
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            if len(departed):
                figures = self._federation.evaluate_members(
                    model.weights, departed, updates.round_number, "validation"
                )
                list(executor.map(submit_result, departed, *figures))
            columns = updates.member_indices, updates.losses, updates.accuracies, updates.deltas
            list(executor.map(submit_result, *columns))
        self._change_settings(paused=False)
        self._previous_indices = updates.member_indices
        self._model = self._clients[0].fetch_model(model.version, TIMEOUT_SECONDS)
        if self._model.version != updates.round_number:
            sys.exit(f"round {updates.round_number} produced version {self._model.version}")
        print(f"version {self._model.version}", end="\r", file=sys.stderr)
        return self._model.weights

    def _change_settings(self, **patch):
        self._admin.request_json("PATCH", "/v1/admin/settings", body=patch, timeout=TIMEOUT_SECONDS)

    def prepare_round(self, updates):
        for index in updates.member_indices:
            self.compare_candidate(index, updates.round_number)

    def fetch_deployed_weights(self):
        return (self._clients[0].fetch_release(TIMEOUT_SECONDS) or self._model).weights

    def measure_release(self, round_number):
        checkpoint = measure_checkpoint(
            self._federation, self.fetch_deployed_weights(), round_number
        )
        self.release_checkpoints.append(checkpoint)

    def compare_candidate(self, index, round_number):
        """Return the release with which the member has compared a candidate, if any."""

        def evaluate_model(model):
            (loss,), (accuracy,) = self._federation.evaluate_members(
                model.weights, np.array([index]), round_number, "validation"
            )
            return self._build_evaluation(index, loss, accuracy)

        client = self._clients[index]
        if candidate := client.fetch_candidate(TIMEOUT_SECONDS):
            pair = [model and evaluate_model(model) for model in (candidate, candidate.release)]
            with suppress(EvaluationWindowClosedError):  # It is decided in the background.
                client.submit_candidate_evaluation(candidate, *pair, TIMEOUT_SECONDS)
        return candidate and candidate.release

    def _build_evaluation(self, index, loss, accuracy):
        whole_results = getattr(self._federation, "validation_results", {})
        row_count = self._federation.validation_row_counts[index]
        return whole_results.get(index) or Evaluation(loss, accuracy, row_count)
