"""Releases and candidates through `Client` and the framework-independent member loop."""

import json
import shutil
import time

import numpy as np
import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.member_loops import ArrayModel
from support.members import EVALUATION, create_large_weights, publish_next_version

from layerfair import Client, Evaluation, InvalidUpdateError
from layerfair.client import (
    EvaluationWindowClosedError,
    ModelVersionError,
    comparison,
    load_best_version,
)
from layerfair.client.member import iterate_versions
from layerfair.errors import ConfigurationError

VALUE_COUNT = 200_000
MODEL_BYTES = 4 * VALUE_COUNT
BETTER, WORSE = Evaluation(0.2, 0.9, 1000), Evaluation(0.8, 0.6, 1000)


@pytest.fixture
def cluster(tmp_path):
    settings = {"round_seconds": 0.1, "evaluation_timeout": 0.1, "release_interval": 2}
    weights = create_large_weights(VALUE_COUNT)
    with start_cluster(tmp_path / "cluster", weights, member_count=1, **settings) as cluster:
        yield cluster


@pytest.fixture
def kit_directory(cluster):
    return cluster.member_kits["member-001"]


@pytest.fixture
def client(kit_directory):
    with Client(kit_directory) as client:
        yield client


def fetch_next_candidate(client):
    publish_next_version(client)
    publish_next_version(client)
    return wait_until(client.fetch_candidate)


def release_candidate(client, candidate):
    client.submit_candidate_evaluation(candidate, BETTER, candidate.release and WORSE)
    assert wait_until(lambda: client.get_candidate_report(candidate.number))["outcome"] == "won"
    return client.fetch_release()


def test_releases_arrive_as_steps_and_take_two_copies_on_disk(client):
    assert (client.fetch_release(), client.fetch_candidate()) == (None, None)
    assert client.get_release_report() is None
    transfers = []
    client.on_progress = transfers.append
    for number in range(1, 5):
        candidate = fetch_next_candidate(client)
        release = release_candidate(client, candidate)
        assert (release.number, release.digest) == (number, candidate.digest)
        np.testing.assert_equal(release.weights, candidate.weights)
        assert client.get_release_report(number)["own_result"]["accuracy"] == BETTER.accuracy
    sizes = {(t.kind, t.version): t.total_bytes for t in transfers if t.kind != "version"}
    assert sizes.keys() == {("candidate", 2), ("candidate", 3), ("candidate", 4)}
    assert max(sizes.values()) < MODEL_BYTES / 3
    paths = client.transport.state_directory.iterdir()
    assert sum(path.stat().st_size for path in paths) < 3.01 * MODEL_BYTES


def test_a_rare_member_catches_up_only_within_its_share_or_if_it_is_needed(
    cluster, client, kit_directory, tmp_path
):
    transfers = []
    with Client(kit_directory, state_directory=tmp_path, on_progress=transfers.append) as rare:
        release_candidate(client, fetch_next_candidate(client))
        candidate = fetch_next_candidate(client)
        rare.fetch_model()
        assert rare.fetch_candidate().digest == candidate.digest  # Its first comparison.
        release_candidate(client, candidate)
        candidate = fetch_next_candidate(client)
        assert rare.fetch_candidate().digest == candidate.digest  # One step.

        def replace_release():
            run_command(cluster.admin_kit, "model", "release", client.fetch_model().version)
            for path in rare.transport.state_directory.glob("held-*"):
                path.unlink()  # As after an absence that outlasts the retained steps.
            transfers.clear()
            return fetch_next_candidate(client)

        skipped = replace_release()
        assert (rare.fetch_candidate(), transfers) == (None, [])
        while not (report := client.get_candidate_report(skipped.number)):
            publish_next_version(client)
        assert report["outcome"] == "undecided"
        publish_next_version(client)
        release_candidate(rare, wait_until(rare.fetch_candidate))
        candidate = replace_release()
        assert rare.fetch_candidate() is None
        for _ in range(4):  # The share is 100% with release_interval=2.
            rare.fetch_model()
            (rare.transport.state_directory / "held-model-v1").unlink()
        assert rare.fetch_candidate().digest == candidate.digest


def test_a_member_downloads_an_approved_older_version(cluster, client):
    models = [publish_next_version(client) for _ in range(3)]
    for number, model in enumerate([models[1], models[0]], 1):
        run_command(cluster.admin_kit, "model", "release", model.version)
        release = client.fetch_release()
        assert (release.number, release.version) == (number, model.version)
        assert release.digest == model.digest
        np.testing.assert_equal(release.weights, model.weights)
    assert client.fetch_model().version == 3
    with pytest.raises(InvalidUpdateError, match=r"fetch_model\(\), received Release"):
        client.submit_update(release, release.weights, EVALUATION)


@pytest.mark.parametrize("recorded", [{"release": 2}, {"digest": "0" * 64}])
def test_an_older_or_forked_release_is_refused(client, kit_directory, recorded):
    release_candidate(client, fetch_next_candidate(client))
    path = client.transport.state_directory / "release.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | recorded))
    with Client(kit_directory) as other, pytest.raises(ModelVersionError, match="offers release 1"):
        other.fetch_release()


def test_damaged_copies_cause_a_whole_download_that_a_later_call_resumes(client):
    expected, offsets = release_candidate(client, fetch_next_candidate(client)), []
    for path in client.transport.state_directory.glob("held-*"):
        path.write_bytes(path.read_bytes()[:-4] + bytes(4))

    def delay_first_block(progress):
        offsets.append(progress.transferred_bytes)
        time.sleep(3 if len(offsets) == 1 else 0)

    client.on_progress = delay_first_block
    with pytest.raises(TimeoutError):
        client.fetch_release(timeout=3)
    np.testing.assert_equal(client.fetch_release().weights, expected.weights)
    assert offsets == sorted(set(offsets))
    assert offsets[-1] > MODEL_BYTES


def test_unpaired_and_late_evaluations_are_refused(cluster, client):
    first = fetch_next_candidate(client)
    with pytest.raises(InvalidUpdateError, match="release_evaluation must be None"):
        client.submit_candidate_evaluation(first, BETTER, WORSE)
    with pytest.raises(InvalidUpdateError, match=r"fetch_candidate\(\), received Release"):
        client.submit_candidate_evaluation(release_candidate(client, first), BETTER, None)
    second = fetch_next_candidate(client)
    with pytest.raises(InvalidUpdateError, match="release_evaluation must be None"):
        client.submit_candidate_evaluation(second, BETTER, None)
    run_command(cluster.admin_kit, "model", "release", 1)
    with pytest.raises(EvaluationWindowClosedError):
        client.submit_candidate_evaluation(second, BETTER, WORSE)


def test_the_loop_can_leave_candidates_unevaluated(client, kit_directory):
    calls = []
    model = ArrayModel(lambda weights: calls.append(weights) or EVALUATION)
    for _ in iterate_versions(kit_directory, model, round_count=4, evaluate_candidates=False):
        model.add_to_weights(0.01)
    assert (len(calls), client.fetch_release()) == (5, None)


def test_the_update_precedes_a_comparison_whose_failure_stops_no_training(
    cluster, client, kit_directory, monkeypatch, caplog
):
    monkeypatch.setattr(comparison, "_RETRY_TIMEOUT_SECONDS", 0.5)
    base, receipts = fetch_next_candidate(client), []

    def evaluate(weights):
        receipts.append(client.get_receipt(f"version-2-{base.digest[:12]}"))
        if len(receipts) == 2:
            cluster.servers[0].kill()
        return EVALUATION

    assert list(iterate_versions(kit_directory, ArrayModel(evaluate), once=True)) == [2]
    assert [receipt is not None for receipt in receipts] == [False, True]
    assert "no candidate is evaluated in this round" in caplog.text


def test_the_best_version_is_never_a_discarded_one(cluster, client, kit_directory, tmp_path):
    """The loss falls with every update, so the discarded versions have the lowest."""
    model = ArrayModel(lambda weights: Evaluation(10 - weights["head.bias"].mean(), 0.9, 100))
    options = {"keep_best_of": 20, "evaluate_candidates": False}
    for _ in iterate_versions(kit_directory, model, round_count=4, **options):
        model.add_to_weights(0.01)
    assert load_best_version(kit_directory).version == 4
    run_command(cluster.admin_kit, "model", "rollback", 1)
    restored = client.fetch_model(after_version=4, timeout=60)
    stopped_kit = shutil.copytree(kit_directory, tmp_path / "stopped")
    assert load_best_version(stopped_kit).version == 1
    for path in stopped_kit.glob("state/*/best-[01].safetensors"):
        path.unlink()
    with pytest.raises(ConfigurationError, match="a rollback discarded them"):
        load_best_version(stopped_kit)
    assert list(iterate_versions(kit_directory, model, once=True, **options)) == [5]
    cluster.servers[0].kill()
    best = load_best_version(kit_directory)
    assert best.version == 5
    np.testing.assert_equal(best.weights, restored.weights)


def test_an_undone_rollback_recovers_the_best_version(cluster, client, kit_directory):
    losses = iter([0.9, 0.85, 0.8, 0.81, 0.85])
    model = ArrayModel(lambda weights: Evaluation(next(losses), 0.9, 100))
    options = {"keep_best_of": 20, "evaluate_candidates": False}
    for _ in iterate_versions(kit_directory, model, round_count=3, **options):
        model.add_to_weights(0.01)
    for latest_version, target, expected_version in ((3, 1, 1), (4, 3, 2)):
        run_command(cluster.admin_kit, "model", "rollback", target)
        restored = client.fetch_model(after_version=latest_version, timeout=60)
        client.submit_evaluation(restored, Evaluation(0.85, 0.9, 100))
        assert load_best_version(kit_directory).version == expected_version
    cluster.servers[0].kill()
    assert load_best_version(kit_directory).version == 2


def test_a_candidate_is_held_in_a_new_state_directory(client, kit_directory, tmp_path):
    fetch_next_candidate(client)
    with Client(kit_directory, state_directory=tmp_path / "new") as other:
        assert other.fetch_candidate()
    assert list((tmp_path / "new").rglob("held-candidate-v1"))


def test_a_member_that_has_deployed_does_not_skip_its_first_comparison(
    cluster, client, kit_directory, tmp_path
):
    with Client(kit_directory, state_directory=tmp_path) as newcomer:
        for number in (1, 2):
            release_candidate(client, fetch_next_candidate(client))
            assert newcomer.fetch_release().number == number
        run_command(cluster.admin_kit, "model", "release", client.fetch_model().version)
        (newcomer.transport.state_directory / "held-release-v1").unlink()
        candidate = fetch_next_candidate(client)
        assert newcomer.fetch_candidate().digest == candidate.digest
