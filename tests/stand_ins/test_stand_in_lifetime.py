"""Which targets and references outlast a rollback, another release and a model replacement."""

from dataclasses import replace

import pytest
from support.backups import restore_cluster
from support.cluster import wait_until
from support.commands import add_credential, run_command
from support.known_issues import check_promise, mark_known_issue
from support.raw_api import RawApi, assert_no_unexpected_errors
from support.stand_ins import (
    ABSENT_IDS,
    ALL_IDS,
    EVALUATION,
    OVERDUE_VERSION,
    PRESENT_IDS,
    Federation,
    adapter,
    check_targets,
    create_cluster,
    create_model,
    get_missing_counts,
    nn,
    put_result,
    run_represented_round,
    run_worker_thread,
    torch,
)


def roll_back(federation, version):
    federation.apply_action("POST", "rollback", {"version": version})
    federation.fetch_model(federation.model.version)


def release_version(federation, version):
    federation.apply_action("POST", "releases", {"version": version})
    return federation.clients[PRESENT_IDS[0]].fetch_release()


def replace_model(federation, path):
    api = RawApi(federation.cluster.admin_kit)
    response = api.request("PUT", f"/v1/admin/model?request_id={path.stem}", path.read_bytes())
    federation.fetch_model(response.json["new_version"] - 1)


def write_scaled_model(path, scale, has_program=True):
    """Its logits are those of the initial model, times `scale`, and with a higher second class."""
    model = create_model()
    with torch.no_grad():
        model[-1].weight *= scale
        model[-1].bias[1] += 3
    if not has_program:
        model.forward = lambda features, unused: None
    adapter.save_initial_model(model, path)
    return path


def test_rollback_drops_later_targets(tmp_path):
    with create_cluster(tmp_path) as cluster:
        federation = Federation(cluster)
        federation.run_round(ALL_IDS)
        release = federation.run_until_overdue()
        with run_worker_thread(add_credential(cluster.admin_kit, "w", "worker"), create_model()):
            federation.wait_for_result()
        for version, expected_ids in ((release.version, ABSENT_IDS), (release.version - 1, [])):
            roll_back(federation, version)
            check_targets(federation, release, expected_ids)
        assert federation.list_reference_ids() == ALL_IDS
        federation.run_round()
        wait_until(lambda: federation.count_shards("targets") == 0)


def test_no_stand_in_preserves_a_discarded_release_that_awaits_its_successor(tmp_path):
    with create_cluster(tmp_path) as cluster, run_worker_thread(cluster.admin_kit, create_model()):
        federation = Federation(cluster)
        federation.apply_action("PATCH", "settings", {"release_approval": "manual"})
        federation.run_round(ALL_IDS)
        discarded = federation.run_until_overdue()
        coverage = run_represented_round(federation)["stand_in_coverage"]
        roll_back(federation, discarded.version - 1)
        assert federation.admin.get_status()["stand_in_coverage"] == coverage
        federation.wait_for_result()
        check_targets(federation, discarded, [])
        assert get_missing_counts(federation.run_round()) == {"no_release": 2}

        release = release_version(federation, discarded.version - 1)
        federation.run_round()
        run_represented_round(federation)
        check_targets(federation, release)


def test_release_of_an_earlier_version_drops_the_targets_of_the_withdrawn_one(tmp_path):
    with create_cluster(tmp_path) as cluster, run_worker_thread(cluster.admin_kit, create_model()):
        federation = Federation(cluster)
        federation.run_round(ALL_IDS)
        withdrawn = federation.run_until_overdue()
        federation.wait_for_result()
        release = release_version(federation, withdrawn.version - 1)
        check_targets(federation, release, [])
        federation.run_round()
        run_represented_round(federation)
        check_targets(federation, release)


def test_absent_members_keep_their_stand_in_across_a_replacement_and_a_restore(tmp_path):
    with create_cluster(tmp_path / "source") as cluster:
        federation = Federation(cluster)
        federation.run_until_overdue(PRESENT_IDS + ABSENT_IDS[:1])
        task = federation.get_task()
        with run_worker_thread(cluster.admin_kit, create_model()):
            federation.wait_for_result()
        replace_model(federation, write_scaled_model(tmp_path / "new", -1))
        assert put_result(cluster.admin_kit, task).problem == (409, "conflict")
        assert federation.list_reference_ids() == PRESENT_IDS + ABSENT_IDS[:1]
        assert federation.read_files()["targets"] == {}
        federation.run_round()
        federation.wait_for_result()
        wait_until(lambda: federation.count_shards("targets") == 0)
        assert get_missing_counts(federation.run_round()) == {"no_reference": 1, "no_release": 1}

        release = release_version(federation, federation.model.version)
        federation.run_round()
        report = run_represented_round(federation, ABSENT_IDS[:1])  # With the new program.
        assert get_missing_counts(report) == {"no_reference": 1}
        check_targets(federation, release, ABSENT_IDS[:1])
        federation.apply_action("POST", "members/revoke", {"member_id": ABSENT_IDS[1]})
        assert get_missing_counts(run_represented_round(federation, ABSENT_IDS[:1])) == {}
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
        assert_no_unexpected_errors(cluster)
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        federation = Federation(restored, {key: cluster.member_kits[key] for key in PRESENT_IDS})
        run_represented_round(federation, ABSENT_IDS[:1])


@pytest.mark.parametrize("is_released", [False, True])
def test_trained_replacement_is_preserved_while_losses_fall(tmp_path, is_released):
    with create_cluster(tmp_path) as cluster:
        federation, kit = Federation(cluster), add_credential(cluster.admin_kit, "w", "worker")
        federation.run_until_overdue()
        with run_worker_thread(kit, create_model()):
            federation.wait_for_result()
        replace_model(federation, write_scaled_model(tmp_path / "new", 1, has_program=False))
        replacement = federation.model
        if is_released:
            release_version(federation, replacement.version)
        federation.run_round()
        # As in a recovery from drift, which here precedes the worker's first task.
        evaluations = dict.fromkeys(PRESENT_IDS, replace(EVALUATION, loss=EVALUATION.loss / 3))
        report = federation.run_round(evaluations=evaluations)
        assert get_missing_counts(report) == {"no_program": 2}
        with run_worker_thread(kit, create_model()):
            for _ in range(2):
                federation.wait_for_result()
                report = federation.run_round(evaluations=evaluations)
                assert report["stand_in"]["member_ids"] == ABSENT_IDS
        check_targets(federation, replacement)  # Not the old release's, which it may correct.


@mark_known_issue("only earlier targets show that a replacement was trained for a member")
def test_member_that_leaves_just_before_a_trained_replacement_stays_protected(tmp_path):
    with create_cluster(tmp_path) as cluster:
        federation = Federation(cluster)
        federation.run_round(ALL_IDS)
        federation.send_references(ALL_IDS)
        replace_model(federation, write_scaled_model(tmp_path / "new", 1, has_program=False))
        federation.run_round()
        evaluations = dict.fromkeys(PRESENT_IDS, replace(EVALUATION, loss=EVALUATION.loss / 3))
        for _ in range(OVERDUE_VERSION):
            report = federation.run_round(evaluations=evaluations)
        counts = get_missing_counts(report)
        check_promise("model_retrained" not in counts, f"missing_counts is {counts}")


def test_replacement_with_other_inputs_drops_the_references_and_counts_their_members(tmp_path):
    with create_cluster(tmp_path, has_program=True) as cluster:
        federation = Federation(cluster)
        federation.run_until_overdue()
        adapter.save_initial_model(nn.Sequential(nn.Linear(9, 2)), tmp_path / "new")
        replace_model(federation, tmp_path / "new")
        assert federation.list_reference_ids() == []
        wait_until(lambda: federation.count_shards("reference") == 0)
        assert get_missing_counts(federation.run_round()) == {"no_reference": 2}


@pytest.mark.parametrize("settings", [{"strategy": "average"}, {"history_half_life": 0.1}])
def test_members_whose_history_has_expired_are_counted(tmp_path, settings):
    with create_cluster(tmp_path) as cluster:
        federation = Federation(cluster)
        federation.apply_action("PATCH", "settings", settings)
        federation.run_until_overdue()
        assert get_missing_counts(federation.run_round()) == {"expired": 2}
        assert federation.get_task() is None


@pytest.mark.parametrize("is_released_at_once", [False, True])
def test_absent_members_are_not_held_to_the_first_release_of_an_untrained_replacement(
    tmp_path, is_released_at_once
):
    with create_cluster(tmp_path) as cluster, run_worker_thread(cluster.admin_kit, create_model()):
        federation = Federation(cluster)
        federation.run_until_overdue()
        federation.wait_for_result()
        replace_model(federation, write_scaled_model(tmp_path / "new", 0.1, has_program=False))
        if not is_released_at_once:
            federation.run_round()
            federation.wait_for_result()
            assert federation.read_files()["targets"] == {}
        release_version(federation, federation.model.version)
        federation.run_round()
        run_represented_round(federation)
        federation.wait_for_result()
        # The first member has already evaluated this version, with the usual loss.
        evaluations = dict.fromkeys(PRESENT_IDS, replace(EVALUATION, loss=EVALUATION.loss / 3))
        federation.run_round(evaluations=evaluations)
        assert federation.get_task() is None
        assert federation.read_files()["targets"] == {}
        for _ in range(OVERDUE_VERSION):  # The last stand-in counts until it is too late.
            report = federation.run_round(evaluations=evaluations)
        assert get_missing_counts(report) == {"model_retrained": 2}
