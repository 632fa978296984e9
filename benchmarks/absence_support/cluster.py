"""Runs a long-absence task on real servers, whose coordinator computes the stand-in updates."""

import time
from functools import partial

import torch
from fairness_support.cluster import TIMEOUT_SECONDS, ClusterStrategy, open_cluster
from threadpoolctl import threadpool_limits
from torch import nn

from absence_support.runs import record_scores, summarize_scores
from absence_support.tasks import AbsenceFederation
from layerfair.protocol.stand_in_tasks import TASK_PATH
from layerfair.simulation.runner import generate_versions
from layerfair.torch import save_initial_model


class ResidualNetwork(nn.Module):
    """The simulator's `Network`, with its tensor names and layouts."""

    def __init__(self, weights):
        super().__init__()
        for name in sorted({name.partition(".")[0] for name in weights}):
            tensors = {kind: torch.tensor(weights[f"{name}.{kind}"]) for kind in ("weight", "bias")}
            self.add_module(name, nn.ParameterDict(tensors))

    def forward(self, features):
        first, *blocks, last = self.children()
        hidden = features @ first.weight + first.bias
        for block in blocks:
            hidden = hidden + hidden.relu() @ block.weight + block.bias
        return hidden.relu() @ last.weight + last.bias


class StandInStrategy(ClusterStrategy):
    """Members send a reference when they first compare a candidate with a release."""

    def __init__(self, federation, cluster, admin, clients):
        super().__init__(federation, admin, clients)
        self._cluster, self._sender_indexes = cluster, set()
        self.represented_round_count = 0

    def prepare_round(self, updates):
        task = self._federation.task
        if updates.round_number == (task.departure_round + task.return_round) // 2:
            self._kill_coordinator()
        status = self._wait_until(self._find_settled_status)
        for index in updates.member_indices if status["releases"]["open_candidate"] else ():
            release = self.compare_candidate(index, updates.round_number)
            if release and index not in self._sender_indexes:
                rows = self._federation.sample_inputs(index)["features"]
                self._clients[index].submit_reference(rows)
                self._sender_indexes.add(index)
        self._wait_until(lambda: self._admin.request_json("GET", TASK_PATH) is None)
        coverage = status["stand_in_coverage"]
        self.represented_round_count += bool(coverage and coverage["represented_member_count"])

    def _find_settled_status(self):
        status = self._admin.get_status()
        return None if status["releases"]["is_candidate_due"] else status

    def _kill_coordinator(self):
        name = self._admin.get_status()["coordinator"]
        (server,) = (s for s in self._cluster.servers if s.config.address.name == name)
        server.kill()
        self._wait_until(lambda: self._admin.get_status()["coordinator"] != name)

    def _wait_until(self, get_result):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (result := get_result()):
            if time.monotonic() > deadline:
                raise TimeoutError(f"no progress; the status is {self._admin.get_status()}")
            time.sleep(0.03)
        return result


def run_task(task, seed, server_count=3):
    """Return the figures of `runs.run_task`, and the number of rounds that had a stand-in."""
    federation = AbsenceFederation(task, seed)
    write_initial_model = partial(
        save_initial_model,
        ResidualNetwork(federation.initial_weights),
        example_inputs=torch.zeros(1, federation.network.feature_count),
    )
    with threadpool_limits(1), open_cluster(federation, write_initial_model, server_count) as parts:
        strategy = StandInStrategy(federation, *parts)
        versions = generate_versions(federation, strategy)
        scores = record_scores(federation, (strategy.fetch_deployed_weights() for _ in versions))
    figures = summarize_scores(scores, federation.is_in_absent_group)
    return figures | {"represented_round_count": strategy.represented_round_count}
