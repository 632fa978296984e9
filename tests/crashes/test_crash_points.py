"""A server loses power at every step of each operation, while members keep working."""

import os
from contextlib import contextmanager

import pytest
from faults.testbed import assert_compact_rounds, create_weights
from support.cluster import start_cluster, wait_until
from support.injection import Injector, check_directory, wait_until_healthy
from support.metadata_cluster import read_metadata
from support.raw_api import assert_no_unexpected_errors

from layerfair.coordinator.archiving import EVALUATION_WINDOW_ROUNDS
from layerfair.verification import Workload


def list_points(*steps):
    return [f"{moment}_{step}" for step in steps for moment in ("before", "after")]


POINTS_BY_OPERATION = {
    "admit": list_points("declare_update", "store_update", "sync_update", "admit"),
    "close_and_commit": list_points("close", "evaluate", "commit"),
    "compute": [
        f"after_compute_{stage}" for stage in ("gram", "reduce", "solve", "combine", "assemble")
    ],
    "publish": [
        "after_declare_model",
        "before_sync_model",
        "after_store_model",
        "after_store_step",
        "after_store_direction",
        "after_store_checkpoint",
        *list_points("publish"),
    ],
    "archive": [
        "after_close_window",
        "after_declare_archive",
        "after_store_archive",
        *list_points("archive", "index"),
    ],
    "collect": [*list_points("expire_versions", "release_objects"), "during_delete_objects"],
}
REPAIR_POINTS = [*list_points("sync_repair", "delete_extra_shard"), "after_store_repair"]
# The tests wait for the collection of a crashed writer's shards, which this timeout delays.
CONSTANTS = {"coordinator.retention._INTENT_TIMEOUT_SECONDS": 3}


def has_exactly_home_shards(cluster):
    snapshot = read_metadata(cluster)
    entries = snapshot.list("object/") + snapshot.list("intent/")
    object_ids = [entry.key.partition("/")[2] for entry in entries]
    return all(
        {name for *_, names in os.walk(server.data_directory / "shards-v1") for name in names}
        == {f"{object_id}.{index}" for object_id in object_ids}
        for index, server in enumerate(cluster.servers)
    )


@contextmanager
def run_checked_workload(directory, monkeypatch, server_count, weights=None, constants=CONSTANTS):
    injector = Injector(directory, monkeypatch, constants=constants)
    weights = weights or create_weights()
    settings = {"round_seconds": 0.2, "evaluation_timeout": 0.2, "retained_versions": 4}
    with start_cluster(directory, weights, server_count, 8, **settings) as cluster:
        with Workload(cluster.member_kits.values(), directory / "history", seed=1) as workload:
            workload.wait_for_rounds(2)
            yield cluster, injector, workload
            workload.wait_for_rounds(2)
        result = check_directory(directory / "history")
        assert result.violations == []
        assert_compact_rounds(result)
        assert result.replayed_round_count >= workload.latest_version
        wait_until(lambda: has_exactly_home_shards(cluster), interval=0.5)
        assert_no_unexpected_errors(cluster)


def recover_from_crash(cluster, injector, workload, point):
    server = injector.wait_for_fault(cluster, point, "crash")
    injector.discard_unsynced_data(server)
    if len(cluster.servers) > 1:
        workload.wait_for_rounds(2)
    server.start()
    wait_until_healthy(cluster)


@pytest.mark.parametrize("server_count", [3, 1])
@pytest.mark.parametrize("operation", POINTS_BY_OPERATION)
def test_crash_at_every_step(tmp_path, monkeypatch, operation, server_count):
    with run_checked_workload(tmp_path, monkeypatch, server_count) as (cluster, injector, workload):
        # The timeout of a fault covers one batch of rounds, and not the window before the first.
        while operation == "archive" and workload.latest_version < EVALUATION_WINDOW_ROUNDS:
            workload.wait_for_rounds(1)
        for point in POINTS_BY_OPERATION[operation]:
            injector.arm(point, "crash")
            recover_from_crash(cluster, injector, workload, point)


@pytest.mark.parametrize("server_count", [3, 1])
def test_crash_while_a_partly_built_model_is_stored(tmp_path, monkeypatch, server_count):
    constants = {"compute.assembly._MAX_PART_TILE_COUNT": 2, "storage.layout._BATCH_BYTES": 131072}
    arguments = (server_count, create_weights(100_000), CONSTANTS | constants)
    with run_checked_workload(tmp_path, monkeypatch, *arguments) as (cluster, injector, workload):
        for point in ("after_store_model", *list_points("sync_model")):
            injector.arm(point, "crash")
            recover_from_crash(cluster, injector, workload, point)


def test_crash_at_every_step_of_repair(tmp_path, monkeypatch):
    with run_checked_workload(tmp_path, monkeypatch, 3) as (cluster, injector, workload):
        for index, point in enumerate(REPAIR_POINTS):
            absent = cluster.servers[index % 3]
            absent.wipe() if point == "after_store_repair" else absent.kill()
            workload.wait_for_rounds(2)
            injector.arm(point, "crash")
            absent.start()
            recover_from_crash(cluster, injector, workload, point)


def test_crash_while_aborting_the_intents_of_an_earlier_crash(tmp_path, monkeypatch):
    with run_checked_workload(tmp_path, monkeypatch, 3) as (cluster, injector, workload):
        for point in list_points("abort_intents"):
            for armed_point in ("before_admit", point):
                injector.arm(armed_point, "crash")
                recover_from_crash(cluster, injector, workload, armed_point)
