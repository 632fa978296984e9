"""Recovery from a version that members cannot evaluate or train."""

import math

import numpy as np
import pytest
from support.backups import restore_cluster
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.members import EVALUATION, perturb_weights
from support.raw_api import RawApi

from layerfair import Client, Evaluation
from layerfair.protocol.receipts import ABORTED_ROUND_REASON

FAILED_EVALUATION = Evaluation(math.nan, np.nan, 100)
TIMEOUT_SECONDS = 30


@pytest.fixture
def cluster(tmp_path):
    settings = {"round_seconds": 0.1, "evaluation_timeout": 1000, "min_updates": 3}
    with start_cluster(tmp_path, **settings) as cluster:
        yield cluster


@pytest.fixture
def clients(cluster):
    clients = [Client(kit) for kit in cluster.member_kits.values()]
    yield clients
    for client in clients:
        client.close()


def submit_updates(clients, model):
    return [client.submit_update(model, perturb_weights(model), EVALUATION) for client in clients]


def train_version(clients, model):
    submit_updates(clients, model)
    return clients[0].fetch_model(model.version, TIMEOUT_SECONDS)


def test_guard_restores_a_version_that_fails_for_everyone_without_any_update(clients):
    good = train_version(clients, clients[0].fetch_model())
    broken = train_version(clients, good)
    for client in clients:
        client.submit_evaluation(broken, FAILED_EVALUATION)
    restored = clients[0].fetch_model(broken.version, TIMEOUT_SECONDS)
    assert restored.digest == good.digest
    report = clients[0].get_report(broken.version)
    assert (report["failed_evaluation_count"], report["headline"]) == (3, None)
    assert train_version(clients, restored).digest != good.digest
    assert clients[0].get_report(restored.version)["restored_version"] == good.version


def test_guard_restores_a_version_with_huge_losses_once_updates_are_overdue(clients):
    good = train_version(clients, clients[0].fetch_model())
    broken = train_version(clients, good)
    for client in clients:
        client.submit_evaluation(broken, Evaluation(1e38, 0.5, 100))
    assert clients[0].fetch_model(broken.version, TIMEOUT_SECONDS).digest == good.digest


def test_one_failing_member_neither_closes_a_round_nor_restores(clients):
    model = train_version(clients, train_version(clients, clients[0].fetch_model()))
    for client, evaluation in zip(clients, (FAILED_EVALUATION, *[EVALUATION] * 2), strict=True):
        client.submit_evaluation(model, evaluation)
    with pytest.raises(TimeoutError):
        clients[0].fetch_model(model.version, timeout=2)


@pytest.mark.parametrize("has_closed_round", [False, True])
@pytest.mark.parametrize("command", ["rollback", "replace"])
def test_round_that_nobody_scores_is_aborted(cluster, clients, tmp_path, command, has_closed_round):
    kit, path = cluster.admin_kit, tmp_path / "good.safetensors"
    run_command(kit, "cluster", "set", "evaluation_timeout=1")
    good = train_version(clients, clients[0].fetch_model())
    run_command(kit, "model", "export", "-o", path)
    receipts = submit_updates(clients, good)
    broken = clients[0].fetch_model(good.version, TIMEOUT_SECONDS)
    if has_closed_round:
        submit_updates(clients, good)
        wait_until(lambda: clients[0].get_status()["open_round"] == broken.version + 2)
    run_command(kit, "model", command, good.version if command == "rollback" else path)
    restored = clients[0].fetch_model(broken.version + has_closed_round, TIMEOUT_SECONDS)
    np.testing.assert_equal(dict(restored.weights), dict(good.weights))

    for client, receipt in zip(clients, receipts, strict=True):
        final = client.get_receipt(receipt.update_id)
        assert (final.state, final.reason) == ("rejected", ABORTED_ROUND_REASON)
    report = clients[0].get_report(broken.version)
    assert report["is_aborted"]
    assert not clients[0].get_report(good.version)["is_aborted"]
    assert (report["update_count"], report["rejected_update_count"]) == (0, 3)
    assert (report["fairness_score"], report["headline"]) == (None, None)
    assert "0 of 3 members evaluated" in run_command(kit, "report", broken.version)
    if has_closed_round:
        following = clients[0].get_report(broken.version + 1)
        assert following["digest"] == good.digest
        reasons = {update["reason"] for update in following["rejected_updates"]}
        assert {reason.partition(",")[0] for reason in (following["restore_reason"], *reasons)} == {
            f"round {broken.version} was aborted without scores"
        }

    clients[0].submit_evaluation(broken, EVALUATION)
    revised = clients[0].get_report(broken.version)
    assert (revised["revision"], revised["fairness_score"], revised["is_aborted"]) == (2, 1, True)
    for refused in ["release", "rollback"] if command == "rollback" else ["release"]:
        assert "aborted" in run_command(kit, "model", refused, broken.version, expected_code=1)
    assert train_version(clients, restored).digest != restored.digest


def test_latest_version_is_restored_only_once_it_has_scores(cluster, clients):
    latest = train_version(clients, clients[0].fetch_model())
    clients[0].submit_evaluation(latest, FAILED_EVALUATION)
    command = (cluster.admin_kit, "model", "rollback", latest.version)
    assert "no member has scored" in run_command(*command, expected_code=1)
    clients[1].submit_evaluation(latest, EVALUATION)
    run_command(*command)
    assert clients[0].fetch_model(latest.version, TIMEOUT_SECONDS).digest == latest.digest
    report = clients[0].get_report(latest.version)
    assert (report["is_aborted"], report["update_count"]) == (False, 3)


def test_last_known_scores_are_never_of_a_discarded_version_or_model(cluster, clients, tmp_path):
    present, absent, _ = clients

    def get_last_known_accuracy(after_version):
        model = present.fetch_model(after_version, TIMEOUT_SECONDS)
        present.submit_evaluation(model, EVALUATION)
        (own,) = wait_until(lambda: absent.get_report(model.version))["members"].values()
        return own.get("last_known_accuracy")

    good = train_version(clients, present.fetch_model())
    broken = train_version(clients, good)
    absent.submit_evaluation(broken, Evaluation(EVALUATION.loss, 0.125, 100))
    run_command(cluster.admin_kit, "model", "rollback", good.version)
    assert get_last_known_accuracy(broken.version) == EVALUATION.accuracy
    run_command(cluster.admin_kit, "cluster", "set", "min_updates=1")
    submit_updates([present], present.fetch_model())
    assert get_last_known_accuracy(broken.version + 1) == EVALUATION.accuracy

    run_command(cluster.admin_kit, "model", "export", 0, cwd=tmp_path)
    run_command(cluster.admin_kit, "model", "replace", tmp_path / "model-0.safetensors")
    assert get_last_known_accuracy(broken.version + 2) is None


def test_guard_restores_a_broken_version_that_a_backup_holds(cluster, clients, tmp_path):
    good = train_version(clients, clients[0].fetch_model())
    broken = train_version(clients, good)
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.close()
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored"):
        renumbered = clients[0].fetch_model(broken.version, TIMEOUT_SECONDS)
        for client in clients:
            client.submit_evaluation(renumbered, FAILED_EVALUATION)
        assert clients[0].fetch_model(renumbered.version, TIMEOUT_SECONDS).digest == good.digest


def test_metrics_count_the_failures_beside_the_last_known_scores(cluster, clients):
    model = train_version(clients, clients[0].fetch_model())
    for client in clients:
        client.submit_evaluation(model, FAILED_EVALUATION if client is clients[0] else EVALUATION)
    wait_until(lambda: clients[0].get_report(model.version))
    metrics = RawApi(cluster.admin_kit).request("GET", "/metrics").body.decode()
    assert "layerfair_failed_evaluations 1.0" in metrics
