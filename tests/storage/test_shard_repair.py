"""A `healthy` server holds, on its device, every shard that the loss of a minority needs."""

import os
import random
import subprocess
from types import SimpleNamespace

import numpy as np
import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.raw_api import RawApi, connect_members
from support.volumes import mount_memory_directory, mount_volume

from layerfair import Client, Evaluation
from layerfair.config import Limits
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.storage import maintenance
from layerfair.storage.placement import (
    get_shard_index_limit,
    is_durable,
    plan_extra_shards,
    plan_placement,
)

VALUE_COUNT = 3_000_000


def start_large_cluster(tmp_path, server_count):
    weights = {"layer.weight": np.zeros(VALUE_COUNT, np.float32)}
    limits = Limits(scrub_interval_seconds=1)
    return start_cluster(tmp_path, weights, server_count, min_updates=3, limits=limits)


def submit_update(cluster):
    with Client(cluster.member_kits["member-001"]) as client:
        values = np.random.default_rng(0).standard_normal(VALUE_COUNT, np.float32)
        client.submit_update(
            client.fetch_model(), {"layer.weight": values}, Evaluation(0.5, 0.5, 10)
        )


def list_shards(server, kind="update"):
    return sorted((server.data_directory / "shards-v1" / "sealed").glob(f"{kind}-*"))


def list_shard_indexes(server, kind="update"):
    return frozenset(int(path.suffix[1:]) for path in list_shards(server, kind))


def get_server_status(cluster, index):
    """Ask the server itself, since the others may still hold a report from before its restart."""
    response = RawApi(cluster.admin_kit, index).request("GET", "/v1/status")
    return response.json["servers"][index] if response.status == 200 else {"state": "unknown"}


def flip_last_bit(path):
    with path.open("r+b") as file:
        file.seek(-1, os.SEEK_END)
        (value,) = file.read(1)
        file.seek(-1, os.SEEK_END)
        file.write(bytes([value ^ 1]))


@pytest.mark.parametrize("server_count", [3, 4, 5, 6, 7, 9])
def test_concurrent_repairs_restore_durability_after_any_degraded_write(server_count):
    generator, minority_count = random.Random(server_count), (server_count - 1) // 2
    for _ in range(200):
        count = generator.randint(server_count // 2 + 1, server_count)
        indexes = generator.sample(range(server_count), count)
        placement = plan_placement(indexes, server_count, {}, generator.randrange(server_count))
        for _ in range(4):
            repaired = generator.sample(range(server_count), generator.randint(1, minority_count))
            intact = {index: placement[index] for index in placement if index not in repaired}
            for index in repaired:
                down = generator.sample(range(server_count), generator.randint(0, minority_count))
                visible = {i: shards for i, shards in intact.items() if i not in down}
                extras = plan_extra_shards(
                    visible | {index: frozenset([index])}, index, server_count
                )
                placement[index] = frozenset([index, *extras])
            assert is_durable(placement, server_count)
            assert max(map(max, placement.values())) < get_shard_index_limit(server_count)


@pytest.mark.parametrize("server_count", [3, 5])
def test_healthy_server_has_rebuilt_its_extra_shards(tmp_path, server_count):
    with start_large_cluster(tmp_path, server_count) as cluster:
        *running, absent = cluster.servers
        absent.kill()
        submit_update(cluster)
        index = max(range(len(running)), key=lambda i: len(list_shards(running[i])))
        server = running[index]

        def is_update_durable():
            placement = {i: list_shard_indexes(item) for i, item in enumerate(running)}
            return is_durable(placement, server_count)

        def delete_extra_shards():
            for path in list_shards(server):
                if path.suffix != f".{index}":
                    path.unlink()

        def delete_all_shards():
            for path in list_shards(server):
                path.unlink()

        for delete_shards in (delete_all_shards, delete_extra_shards):
            server.stop()
            delete_shards()
            assert not is_update_durable()
            server.start()
            server.wait_until_ready()
            wait_until(lambda: get_server_status(cluster, index)["state"] == "healthy")
            assert is_update_durable()
        delete_extra_shards()
        wait_until(is_update_durable)


def test_failed_repairs_leave_no_partial_shards(tmp_path):
    with start_large_cluster(tmp_path, 3) as cluster:
        server = cluster.servers[0]
        wait_until(
            lambda: [list_shard_indexes(s, "model") for s in cluster.servers] == [{0}, {1}, {2}]
        )
        (path,) = list_shards(server, "model")
        content = path.read_bytes()
        cluster.servers[2].kill()
        flip_last_bit(path)
        wait_until(lambda: "could not be rebuilt" in server.log_path.read_text())
        assert get_server_status(cluster, 0)["state"] != "healthy"
        wait_until(lambda: not os.listdir(server.data_directory / "shards-v1" / "incoming"))
        cluster.servers[2].start()
        wait_until(lambda: path.read_bytes() == content)


def test_blocked_scrub_degrades_the_server(tmp_path):
    with start_cluster(tmp_path, limits=Limits(scrub_interval_seconds=1)) as cluster:
        (path,) = list_shards(cluster.servers[0], "model")
        os.mkfifo(fifo_path := path.parents[2] / "fifo")
        fifo_path.replace(path)
        wait_until(lambda: "scrubbing has waited" in str(get_server_status(cluster, 0)), 120, 0.5)
        assert get_server_status(cluster, 0)["state"] == "degraded"
        cluster.servers[0].kill()


def test_scrub_finds_corruption_that_the_page_cache_hides(tmp_path):
    cluster = start_cluster(tmp_path / "cluster", limits=Limits(scrub_interval_seconds=1))
    (server,) = cluster.servers
    volume = mount_volume(server, tmp_path / "image")
    with cluster:
        (path,) = (volume.get_directory() / "shards-v1" / "sealed").glob("model-*")
        # Reading the shard caches it. Its first record's checksum occurs in no other file.
        volume.flip_bit(path.read_bytes()[:88])
        wait_until(lambda: "is corrupt and will be rebuilt" in server.log_path.read_text())


def test_server_that_found_a_corrupt_shard_is_healthy_only_without_unread_ones(tmp_path):
    def submit_updates(*member_ids):
        for member_id in member_ids:
            with Client(cluster.member_kits[member_id]) as client:
                model = client.fetch_model()
                trained = {name: array + 1 for name, array in model.weights.items()}
                client.submit_update(model, trained, Evaluation(0.5, 0.5, 10))

    def list_update_ids():
        return {path.stem for server in cluster.servers for path in list_shards(server)}

    def get_state():
        return get_server_status(cluster, 0)["state"]

    weights = {"layer.weight": np.zeros(100_000, np.float32)}
    with (
        start_cluster(tmp_path, weights, 3, min_updates=2) as cluster,
        Client(cluster.member_kits["member-003"]) as observer,
    ):
        server = cluster.servers[0]
        model_path = wait_until(lambda: list_shards(server, "model"))[0].with_suffix(".0")
        for version in range(2):
            submit_updates("member-001", "member-002")
            observer.fetch_model(after_version=version)
        earlier_ids = list_update_ids()
        submit_updates("member-001")
        (object_id,) = list_update_ids() - earlier_ids
        paths = [update_path := model_path.with_stem(object_id), model_path]
        wait_until(lambda: all(path.exists() for path in paths) and get_state() == "healthy")
        update_content, model_content = (path.read_bytes() for path in paths)
        for path in paths:
            with path.open("r+b") as file:
                file.write(b"\xa5" * path.stat().st_size)

        def is_repaired_after_round():
            submit_updates("member-002", "member-003")  # Rounds read the update, but not version 0.
            return update_path.read_bytes() == update_content

        wait_until(is_repaired_after_round, interval=1)
        # The status can lag the first repair by one heartbeat.
        wait_until(lambda: get_state() == "repairing" or model_path.read_bytes() == model_content)
        wait_until(lambda: get_state() == "healthy")
        assert model_path.read_bytes() == model_content


@pytest.fixture
def idle_cluster(tmp_path):
    """Three healthy servers at version 2, so that no request reads the shards of version 0."""
    with start_cluster(tmp_path, server_count=3, round_seconds=0.1) as cluster:
        for _ in range(2):
            connect_members(cluster)[0].complete_round()
        run_command(cluster.admin_kit, "cluster", "wait")
        yield cluster


def corrupt_oldest_model_shard(server):
    """Return the shard's path, and its intact content."""
    path = min(list_shards(server, "model"), key=lambda path: path.stat().st_mtime)
    content = path.read_bytes()
    flip_last_bit(path)
    return path, content


def test_restarted_server_is_healthy_only_without_corrupt_shards(idle_cluster):
    (server := idle_cluster.servers[0]).stop()
    path, content = corrupt_oldest_model_shard(server)
    server.start()
    server.wait_until_ready()
    wait_until(lambda: get_server_status(idle_cluster, 0)["state"] == "healthy", interval=0.01)
    assert path.read_bytes() == content


def test_deleted_shard_makes_the_server_verify_the_others(idle_cluster):
    path, content = corrupt_oldest_model_shard(server := idle_cluster.servers[0])
    for other_path in set(list_shards(server, "model")) - {path}:
        other_path.unlink()
    wait_until(lambda: path.read_bytes() == content, timeout=30)


def test_damage_that_a_full_disk_cannot_mark_is_not_forgotten(tmp_path):
    with start_cluster(tmp_path, server_count=3, min_updates=2, round_seconds=0.1) as cluster:
        server, first = cluster.servers[0], connect_members(cluster)[0]
        assert first.put_update("first", first.fetch_model()).status == 200
        path = wait_until(lambda: list_shards(server))[0]
        run_command(cluster.admin_kit, "cluster", "wait")
        content, directory = path.read_bytes(), path.parents[1] / "damaged"
        with mount_memory_directory(directory, 4096):
            subprocess.run(["mount", "-o", "remount,nr_inodes=1", directory], check=True)
            path.write_bytes(bytes(len(content)))
            cluster.servers[2].pause()  # The backup's HTTP worker must read the corrupt shard.
            admin = RawApi(cluster.admin_kit)
            wait_until(lambda: admin.request("PUT", "/v1/admin/backups/test").status == 200)
            admin.request("GET", f"/v1/admin/backups/test/objects/{path.stem}")
            cluster.servers[2].resume()
        run_command(cluster.admin_kit, "cluster", "wait")
        assert path.read_bytes() == content


@pytest.mark.parametrize(
    ("is_publishing", "is_up", "expected_seconds"),
    [(False, True, 2), (True, True, 20), (True, False, 2)],
)
async def test_repair_continues_at_a_tenth_of_its_rate_while_a_running_server_publishes(
    monkeypatch, is_publishing, is_up, expected_seconds
):
    async def record_delay(seconds):
        delays.append(seconds)

    table, delays = PeerTable(3), []
    table.set_health(1, ServerHealth(is_publishing=is_publishing))
    if not is_up:
        table.mark_down(1)
    monkeypatch.setattr(maintenance, "asyncio", SimpleNamespace(sleep=record_delay))
    monkeypatch.setattr(maintenance, "time", SimpleNamespace(monotonic=lambda: 100.0))
    maintainer = maintenance.ShardMaintainer(SimpleNamespace(table=table), None, 500, 0, None, None)
    for _ in range(2):
        await maintainer._throttle(1000)
    assert delays == [0, pytest.approx(expected_seconds)]
