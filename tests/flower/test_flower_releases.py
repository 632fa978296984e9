import os
from contextlib import contextmanager

import numpy as np
import pytest
from support.cluster import start_cluster, wait_until

from layerfair import Client

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"  # Flower reads it on import.
flwr = pytest.importorskip("flwr")
adapter = pytest.importorskip("layerfair.flower")

NAMES = ["weight", "bias"]


class DistanceClient(flwr.client.NumPyClient):
    """Moves the first array toward 1, and the second toward -2."""

    def fit(self, parameters, config):
        return [0.95 * parameters[0] + 0.05, 0.95 * parameters[1] - 0.1], 500, {}

    def evaluate(self, parameters, config):
        self.parameters = parameters
        return float(np.mean((parameters[0] - 1) ** 2 + (parameters[1] + 2) ** 2)), 500, {}


@contextmanager
def run_rounds(directory, member, round_count, release_interval):
    """Yield a Client of `member` after its loop has ended."""
    weights = {name: np.zeros(4, np.float32) for name in NAMES}
    settings = {"member_count": 1, "round_seconds": 0.2, "release_interval": release_interval}
    with (
        start_cluster(directory, weights, **settings) as cluster,
        Client(kit_directory := cluster.member_kits["member-001"]) as client,
    ):
        adapter.run_member(kit_directory, member, tensor_names=NAMES, round_count=round_count)
        yield client


def test_an_unchanged_client_compares_candidates(tmp_path):
    with run_rounds(tmp_path, member := DistanceClient(), 10, release_interval=2) as client:
        release = client.fetch_release()
        report = client.get_release_report(release.number)
    assert release.number >= 2
    loss = member.evaluate([release.weights[name] for name in NAMES], {})[0]
    assert report["own_result"]["loss"] == loss


@pytest.mark.parametrize("round_count", [3, 6], ids=["version", "average"])
def test_a_finite_loop_compares_its_last_candidate_and_ends_at_the_version(tmp_path, round_count):
    member = DistanceClient()
    with run_rounds(tmp_path, member, round_count, release_interval=3) as client:
        wait_until(lambda: (release := client.fetch_release()) and release.version == round_count)
        latest = client.fetch_model()
    np.testing.assert_equal(member.parameters, [latest.weights[name] for name in NAMES])
