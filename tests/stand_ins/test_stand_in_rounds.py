"""Stand-in updates on real servers: their result, their reports and their lifetime."""

import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlencode

import numpy as np
import psutil
import safetensors.numpy
from support.backups import restore_cluster
from support.cluster import wait_until
from support.commands import add_credential, run_command
from support.documented_replay import load_documented_replay
from support.moves import finish_move, prepare_move
from support.raw_api import assert_no_unexpected_errors
from support.stand_ins import (
    ABSENT_IDS,
    ALL_IDS,
    OVERDUE_VERSION,
    PRESENT_IDS,
    Federation,
    check_targets,
    compute_outputs,
    create_cluster,
    create_model,
    create_rows,
    get_missing_counts,
    put_result,
    run_represented_round,
    run_worker_thread,
    write_initial_model,
)

from layerfair import Evaluation
from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT
from layerfair.protocol.stand_in_tasks import PROGRAM_METADATA_KEY, TARGETS_PATH, UPDATE_PATH
from layerfair.tensors.model_file import map_weights, write_model
from layerfair.tensors.reference_file import build_reference
from layerfair.tensors.stand_in_targets import compute_targets, encode_targets


def compute_replay_error(federation, reports, stand_in_deltas=()):
    """Return the relative error of the last step, as the documented replay computes it."""
    *_, base, last = load_documented_replay()(
        federation.weights[0],
        reports,
        lambda *key: federation.deltas[key],
        stand_in_deltas=stand_in_deltas,
        buffers=["1.running_*", "1.num_batches_tracked"],
        tied_names=[],
    )
    step = federation.weights[-1]["3.weight"] - federation.weights[-2]["3.weight"]
    return np.linalg.norm(last["3.weight"] - base["3.weight"] - step) / np.linalg.norm(step)


def test_coordinator_runs_the_program_and_its_successor_continues(tmp_path):
    with create_cluster(tmp_path, has_program=True, server_count=3) as cluster:
        federation = Federation(cluster)
        release = federation.run_until_overdue()
        report = run_represented_round(federation)
        assert get_missing_counts(report) == {}
        federation.apply_action("POST", "releases", {"version": federation.model.version})

        name = federation.admin.get_status()["coordinator"]
        (coordinator,) = (s for s in cluster.servers if s.config.address.name == name)
        processes = psutil.Process(coordinator.pid).children(recursive=True)
        coordinator.kill()
        assert not psutil.wait_procs(processes, timeout=60)[1]
        federation.run_round()
        run_represented_round(federation)
        check_targets(federation, release)

        # A member that returns needs no stand-in. It represents a similar one, but not alone.
        federation.run_round(PRESENT_IDS + ABSENT_IDS[:1])
        run_represented_round(federation, ABSENT_IDS[1:])
        check_targets(federation, release, ABSENT_IDS[1:])
        assert federation.clients[PRESENT_IDS[0]].submit_reference(create_rows(ABSENT_IDS[0]))
        federation.run_round(PRESENT_IDS + ABSENT_IDS[:1])
        federation.wait_for_result()
        report = federation.run_round()
        assert report["stand_in"] is None
        assert get_missing_counts(report) == {"similar_member_attends": 1}
        check_targets(federation, release, [])
        assert_no_unexpected_errors(cluster)


def test_documented_replay_reproduces_the_rounds_only_with_their_stand_ins(tmp_path):
    with create_cluster(tmp_path, server_count=3) as cluster:
        federation, stand_in_deltas = Federation(cluster), {}
        federation.run_until_overdue()
        with run_worker_thread(cluster.admin_kit, create_model()):
            for _ in range(3):
                version = run_represented_round(federation)["stand_in"]["base_version"]
                content = federation.admin.request_bytes("GET", UPDATE_PATH.format(version=version))
                stand_in_deltas[version] = safetensors.numpy.load(content)

    without_stand_ins = [report | {"stand_in": None} for report in federation.reports]
    errors = [
        compute_replay_error(federation, reports, stand_in_deltas)
        for reports in (federation.reports, without_stand_ins)
    ]
    assert errors[0] < 0.005 < 0.015 < errors[1]


def test_overdue_member_with_similar_members_does_not_shorten_the_step(tmp_path):
    overdue_id, similar_id = ABSENT_IDS
    live_ids = [*PRESENT_IDS, similar_id]
    with create_cluster(tmp_path) as cluster:
        federation = Federation(cluster)
        for loss in (8.0, 2.0):  # The overdue member is the worst off, and its loss has fallen.
            federation.run_round(ALL_IDS, {overdue_id: Evaluation(loss, 0.8, 100)})
        federation.send_references(ALL_IDS[1:])
        assert federation.clients[ALL_IDS[0]].submit_reference(create_rows(similar_id))
        for _ in range(RECENT_ROUND_COUNT + 1):
            federation.run_round(live_ids)
        with run_worker_thread(cluster.admin_kit, create_model()):
            federation.wait_for_result()
        report = federation.run_round(live_ids)
        assert (report["stand_in"], report["similar_member_ids"]) == (None, [overdue_id])
        assert report["step_size"] > 1.5 * federation.reports[-2]["step_size"]

        federation.apply_action("PATCH", "settings", {"report_visibility": "anonymous"})
        for member_id, expected_ids in ((overdue_id, [overdue_id]), (similar_id, [])):
            visible = federation.clients[member_id].get_report(report["round_number"])
            assert visible["similar_member_ids"] == expected_ids

    without_ids = [item | {"similar_member_ids": []} for item in federation.reports]
    errors = [compute_replay_error(federation, item) for item in (federation.reports, without_ids)]
    assert errors[0] < 0.05 < 0.3 < errors[1]


def test_rounds_wait_for_no_worker_and_say_why_a_stand_in_is_missing(tmp_path):
    with create_cluster(tmp_path) as cluster:
        federation = Federation(cluster)
        federation.run_until_overdue(PRESENT_IDS + ABSENT_IDS[:1])
        assert federation.admin.get_status()["stand_in_coverage"] is None
        report = federation.run_round()
        assert report["stand_in"] is None
        assert get_missing_counts(report) == {"no_program": 1, "no_reference": 1}
        assert federation.admin.get_status()["stand_in_coverage"] == report["stand_in_coverage"]
        for command in ("status", "report"):
            output = run_command(cluster.admin_kit, command)
            assert "A stand-in represented 0 of 2 overdue members." in output
            assert "run `layerfair worker`" in output

        kit = add_credential(cluster.admin_kit, "gpu", "worker")
        assert "has no program" in run_command(None, "worker", kit, expected_code=1)
        command = [sys.executable, "-m", "layerfair.cli", "worker", kit]
        command += ["--model", "support.stand_ins:create_model"]
        with subprocess.Popen(command, cwd=Path(__file__).parents[1]) as process:
            try:
                with run_worker_thread(cluster.admin_kit, create_model()):
                    for _ in range(3):
                        run_represented_round(federation, ABSENT_IDS[:1])
                report = run_represented_round(federation, ABSENT_IDS[:1])
                run_represented_round(federation, ABSENT_IDS[:1])
                federation.wait_for_result()
            finally:
                process.kill()
        assert get_missing_counts(report) == {"no_reference": 1}

        # The last row is used while it is recent. Then it and all earlier ones are collected.
        version = federation.model.version
        reports = [federation.run_round() for _ in range(6)]
        assert [r["stand_in"]["base_version"] for r in reports[:2]] == [version, version]
        assert get_missing_counts(reports[-1]) == {"no_program": 1, "no_reference": 1}
        wait_until(lambda: federation.count_shards("stand_in") == 0)
        assert federation.count_shards("reference") == 4

        federation.apply_action("PATCH", "settings", {"report_visibility": "anonymous"})
        number = reports[0]["round_number"]
        for member_id, expected_ids in ((ABSENT_IDS[0], ABSENT_IDS[:1]), (PRESENT_IDS[0], [])):
            report = federation.clients[member_id].get_report(number)
            assert report["stand_in"]["member_ids"] == expected_ids
        assert_no_unexpected_errors(cluster)


def test_malformed_program_fails_no_round_and_is_reported(tmp_path):
    path = write_initial_model(tmp_path / "valid.safetensors", has_program=False)
    weights, header = map_weights(path)
    write_model(weights, tmp_path / "model", header.metadata | {PROGRAM_METADATA_KEY: "text"})
    with create_cluster(tmp_path, model_path=tmp_path / "model") as cluster:
        federation = Federation(cluster)
        federation.run_until_overdue()
        federation.wait_for_result()
        assert get_missing_counts(federation.run_round()) == {"worker_failed": 2}
        assert "program is malformed" in cluster.servers[0].log_path.read_text()


def test_revocation_drops_the_reference_and_the_updates_computed_from_it(tmp_path):
    with create_cluster(tmp_path) as cluster:
        federation = Federation(cluster)
        federation.run_until_overdue()
        task = federation.get_task()
        with run_worker_thread(cluster.admin_kit, create_model()):
            federation.wait_for_result()
        federation.apply_action("POST", "members/revoke", {"member_id": ABSENT_IDS[0]})
        assert federation.list_reference_ids() == PRESENT_IDS + ABSENT_IDS[1:]
        assert list(federation.read_files()["targets"]) == ABSENT_IDS[1:]
        assert put_result(cluster.admin_kit, task).problem == (409, "conflict")
        assert ABSENT_IDS[0] not in federation.get_task()["reference_ids"]
        assert federation.run_round()["stand_in"] is None
        wait_until(lambda: federation.count_shards("reference") == 4)
        wait_until(lambda: federation.count_shards("targets") == 1)
        with run_worker_thread(cluster.admin_kit, create_model()):
            run_represented_round(federation, ABSENT_IDS[1:])


def test_stand_in_waits_for_the_first_release(tmp_path):
    with create_cluster(tmp_path) as cluster, run_worker_thread(cluster.admin_kit, create_model()):
        federation = Federation(cluster)
        assert federation.clients[ABSENT_IDS[0]].submit_reference(create_rows(ABSENT_IDS[0]))
        federation.run_round(ALL_IDS)
        while federation.model.version < OVERDUE_VERSION:
            federation.run_round()
        federation.wait_for_result()
        assert get_missing_counts(federation.run_round()) == {"no_reference": 1, "no_release": 1}
        federation.wait_for_result()
        release = federation.send_references([])
        assert federation.run_round()["stand_in"] is None
        run_represented_round(federation, ABSENT_IDS[:1])
        check_targets(federation, release, ABSENT_IDS[:1])


def test_references_targets_and_the_program_survive_a_restore_and_a_move(tmp_path):
    with create_cluster(tmp_path / "source", has_program=True) as source:
        federation = Federation(source)
        release = federation.run_until_overdue()
        federation.wait_for_result()
        federation.apply_action("POST", "releases", {"version": federation.model.version})
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        run_command(source.admin_kit, "member", "revoke", ABSENT_IDS[0])
    with restore_cluster(source, tmp_path / "backup", tmp_path / "restored") as restored:
        kits = {key: source.member_kits[key] for key in PRESENT_IDS}
        federation = Federation(restored, kits)
        assert federation.model.version > OVERDUE_VERSION
        assert federation.list_reference_ids() == PRESENT_IDS + ABSENT_IDS[1:]
        run_represented_round(federation, ABSENT_IDS[1:])

        with ExitStack() as stack:
            target = prepare_move(stack, restored, tmp_path / "moved", 1)
            finish_move(target)
            federation = Federation(target, kits)
            for _ in range(2):
                run_represented_round(federation, ABSENT_IDS[1:])
            check_targets(federation, release, ABSENT_IDS[1:])


def test_status_counts_represented_members_whose_targets_the_model_has_left(tmp_path):
    with create_cluster(tmp_path) as cluster:
        federation, member_id = Federation(cluster), ABSENT_IDS[0]
        release, task = federation.run_until_overdue(), federation.get_task()
        reference = build_reference({"0": create_rows(member_id)}, "logits")
        targets = compute_targets(
            member_id, reference, lambda rows: -compute_outputs(release.weights, rows["0"])
        )
        query = {"member_id": member_id, "reference_id": task["reference_ids"][member_id]}
        path = f"{TARGETS_PATH}?{urlencode(query | {'release_digest': release.digest})}"
        federation.admin.send_change("PUT", path, encode_targets(targets))
        with run_worker_thread(cluster.admin_kit, create_model()):
            report = run_represented_round(federation)
        assert report["stand_in_coverage"]["diverged_member_count"] == 1
        output = run_command(cluster.admin_kit, "status")
        assert "For 1 of them, the latest version's outputs have left the targets" in output
        assert "harm or further learning" in output
