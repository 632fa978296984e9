"""No change makes the models exceed the servers' capacity."""

import shutil
import time
from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest
import tomlkit
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.models import add_model, create_weights
from support.raw_api import RawApi

from layerfair.admin.invitations import invite_members
from layerfair.admin.session import open_session
from layerfair.backup.manifest import build_snapshot
from layerfair.client.joining import join_deployment
from layerfair.config import Limits
from layerfair.errors import RequestError
from layerfair.rpc.reports import ServerHealth
from layerfair.server import model_capacity
from layerfair.server.model_capacity import ModelLoad, check_capacity, check_single_model
from layerfair.tensors.grouping import build_schema
from layerfair.tensors.model_file import write_model

HUGE_COUNT = 10**12


def test_growth_is_refused_unless_all_models_fit(tmp_path):
    def assert_refused(*arguments):
        error = run_command(cluster.admin_kit, *arguments, expected_code=1)
        assert "does not fit" in error
        assert "MB of disk space on each server" in error

    with start_cluster(tmp_path) as cluster:
        kit, server = cluster.admin_kit, cluster.servers[0]
        wait_until(lambda: RawApi(kit).get_json("/v1/status")["servers"][0]["free_disk_bytes"])
        assert_refused("cluster", "set", f"retained_versions={HUGE_COUNT}")
        add_model(cluster, "loans", "--member", "member-001", "--member", "member-002")
        assert_refused("cluster", "set", f"retained_versions={HUGE_COUNT}", "--model", "loans")
        server.stop()
        document = tomlkit.parse((path := server.config.directory / "layerfair.toml").read_text())
        document["rounds"]["retained_versions"] = HUGE_COUNT
        path.write_text(tomlkit.dumps(document))
        cluster.start()

        def get_retained_count():
            return RawApi(kit).get_json("/v1/admin/settings")["settings"]["retained_versions"]

        wait_until(lambda: get_retained_count() == HUGE_COUNT)
        assert_refused("member", "add", "added")
        with open_session(kit, 60) as session:
            path = invite_members(session, ["invited"], tmp_path / "invitations")["invited"]
        join_deployment(path, tmp_path / "joined")
        assert_refused("member", "approve", "--all")
        assert_refused("models", "members", "loans", "--all")
        write_model(create_weights(row_count=800), path := tmp_path / "larger.safetensors")
        assert_refused("model", "replace", path, "--model", "loans")

        run_command(kit, "models", "members", "loans", "--member", "member-001")
        for name in ("default", "loans"):
            run_command(kit, "cluster", "set", "retained_versions=50", "--model", name)
        run_command(kit, "member", "add", "added")


def test_server_reports_its_reserve_to_the_capacity_check(tmp_path):
    """The versions need half of the free space, so only the reserve can refuse them."""
    free_bytes, weights = shutil.disk_usage(tmp_path).free, create_weights(row_count=800)
    version_count = free_bytes // 2 // sum(array.nbytes for array in weights.values())
    with start_cluster(tmp_path, weights, limits=Limits(reserved_disk_bytes=1 << 60)) as cluster:
        kit, setting = cluster.admin_kit, f"retained_versions={version_count}"
        wait_until(lambda: RawApi(kit).get_json("/v1/status")["servers"][0]["free_disk_bytes"])
        assert "does not fit" in run_command(kit, "cluster", "set", setting, expected_code=1)


def test_spare_files_count_as_free_space(tmp_path):
    """A file's name states its size, so this one takes no space."""

    def is_counted():
        (server,) = RawApi(cluster.admin_kit).get_json("/v1/status")["servers"]
        return server["free_disk_bytes"] > 1.15 * shutil.disk_usage(tmp_path).free

    with start_cluster(tmp_path) as cluster:
        (directory := cluster.servers[0].data_directory / "spare-shards").mkdir(exist_ok=True)
        (directory / f"{shutil.disk_usage(tmp_path).free // 3}.{int(time.time())}.spare").touch()
        wait_until(is_counted)


def create_node(*reports):
    """The first server answers the request."""
    table = SimpleNamespace(
        server_count=len(reports),
        majority_count=len(reports) // 2 + 1,
        list_up=lambda: range(len(reports)),
        get_health=reports.__getitem__,
    )
    config = SimpleNamespace(
        servers=[SimpleNamespace(name=f"server-{index}") for index in range(len(reports))],
        limits=SimpleNamespace(reserved_disk_bytes=reports[0].reserved_disk_bytes),
    )
    return SimpleNamespace(table=table, config=config)


def create_report(free_gigabytes, reserved_gigabytes=1, memory_gigabytes=100):
    return ServerHealth(
        free_disk_bytes=int(free_gigabytes * 1e9),
        reserved_disk_bytes=int(reserved_gigabytes * 1e9),
        memory_bytes=int(memory_gigabytes * 1e9),
    )


def create_load(member_count, retained_version_count):
    """The model has 4 MB, and an update about 0.55 MB."""
    schema = build_schema({"weight": np.zeros((1000, 1000), np.float32)})
    return ModelLoad(schema, member_count, retained_version_count)


@pytest.mark.parametrize(
    ("reports", "expectation"),
    [
        ([create_report(1000, 900), create_report(10), create_report(10)], nullcontext()),
        (
            [create_report(10), create_report(1000, 1000), create_report(10)],
            pytest.raises(RequestError, match="server-1 has 0 MB"),
        ),
    ],
)
def test_each_server_is_checked_with_its_own_reserve(monkeypatch, reports, expectation):
    monkeypatch.setattr(model_capacity, "choose_compute_worker_count", lambda *_: 1)
    load = create_load(10, 10)
    with expectation:
        check_capacity(create_node(*reports), build_snapshot({}), "the model", load, [load])


@pytest.mark.parametrize(
    ("reports", "before", "after", "shortage"),
    [
        ([create_report(2)] * 3, (10, 10), (3000, 10), None),  # Only the upper bound exceeds 1 GB.
        ([create_report(2)] * 3, (10, 10), (5000, 10), "disk space"),
        ([create_report(2)] * 3, (3000, 10), (3000, 600), "disk space"),
        ([create_report(2)] * 3, (10, HUGE_COUNT), (11, HUGE_COUNT), None),
        ([create_report(2)] * 3, (10, HUGE_COUNT), (5000, HUGE_COUNT), "disk space"),
        ([create_report(0.5), *[create_report(9)] * 2], (10, 10), (5000, 10), None),
        ([create_report(0)] * 3, (10, 10), (5000, 10), None),  # They are not measured yet.
        ([create_report(9, memory_gigabytes=0.1)] * 3, (10, 10), (5000, 10), "memory"),
    ],
)
def test_single_model_is_refused_only_if_its_minimum_exceeds_a_majority(
    reports, before, after, shortage
):
    loads = (create_load(*counts) for counts in (after, before))
    with pytest.raises(RequestError, match=f"MB of {shortage}") if shortage else nullcontext():
        check_single_model(create_node(*reports), build_snapshot({}), *loads)


def test_replacement_of_a_single_model_does_not_count_its_retained_versions():
    """The 200 versions fit in 1 GB at 4 MB each, and not at 16 MB."""
    larger = ModelLoad(build_schema({"weight": np.zeros((4000, 1000), np.float32)}), 10, 200)
    node = create_node(*[create_report(2)] * 3)
    check_single_model(node, build_snapshot({}), larger, create_load(10, 200))
    with pytest.raises(RequestError, match="MB of disk space"):
        check_single_model(node, build_snapshot({}), larger, create_load(10, 199))
