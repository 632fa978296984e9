"""The regression guard receives the evaluations that arrive after the next round has closed."""

import math
from contextlib import ExitStack

import pytest
from support.cluster import start_cluster, wait_until
from support.members import EVALUATION, perturb_weights

from layerfair import Client, Evaluation

TIMEOUT_SECONDS = 60


@pytest.fixture
def cluster(tmp_path):
    settings = {"round_seconds": 0.1, "evaluation_timeout": 1000, "min_updates": 3}
    with start_cluster(tmp_path, **settings) as cluster:
        yield cluster


@pytest.mark.parametrize("loss", [math.nan, 1e30])
def test_guard_restores_a_version_that_is_evaluated_after_the_next_round_closed(cluster, loss):
    with ExitStack() as stack:
        clients = [stack.enter_context(Client(kit)) for kit in cluster.member_kits.values()]
        administrator = stack.enter_context(Client(cluster.admin_kit))
        good = clients[0].fetch_model()
        for open_round in (2, 3):
            for client in clients:
                client.submit_update(good, perturb_weights(good), EVALUATION, f"u{open_round}")
            wait_until(lambda number=open_round: clients[0].get_status()["open_round"] == number)
        broken = clients[0].fetch_model(good.version, TIMEOUT_SECONDS)
        for client in clients:
            client.submit_evaluation(broken, Evaluation(loss, None, 100))
        restored = clients[0].fetch_model(broken.version, TIMEOUT_SECONDS)
        assert restored.digest == good.digest
        clients[0].submit_evaluation(restored, EVALUATION)
        report = wait_until(lambda: administrator.get_report(restored.version))
        assert report["evaluations"].keys() == cluster.member_kits.keys()
