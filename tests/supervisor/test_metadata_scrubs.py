"""Damage that etcd itself does not notice gives no answer, and does not spread."""

import os

import pytest
from support.cluster import start_cluster, wait_until
from support.etcd_versions import parametrize_etcd
from support.injection import wait_until_healthy
from support.metadata_cluster import (
    read_member_id,
    read_value,
    start_servers,
    wait_for_log,
    wait_until_recorded,
    write_value,
)
from support.raw_api import RawApi, connect_members

from layerfair.config import Limits
from layerfair.supervisor.bolt_file import read_applied_index
from layerfair.supervisor.etcd_process import get_etcd_directory


def get_database_path(server):
    return get_etcd_directory(server.config) / "member/snap/db"


def overwrite_text(path, old, new):
    """Change the file in place, as a running etcd has it open."""
    with path.open("r+b") as file:
        content, offset = file.read(), -1
        assert old in content
        while (offset := content.find(old, offset + 1)) >= 0:
            os.pwrite(file.fileno(), new, offset)


def skip_entries(server, old_database):
    """Give a stopped server an old database that claims to have applied its whole log."""
    path = get_database_path(server)
    index = read_applied_index(path)
    path.write_bytes(old_database)
    old, new = (
        b"consistent_index" + value.to_bytes(8, "big")
        for value in (read_applied_index(path), index)
    )
    assert old != new
    overwrite_text(path, old, new)


def send_request(cluster, server_index, path):
    try:
        return RawApi(cluster.admin_kit, server_index).request("GET", path)
    except OSError:
        return None


@parametrize_etcd
def test_server_that_skipped_entries_never_answers(tmp_path, etcd_executable):
    settings = {"round_seconds": 0.05, "evaluation_timeout": 0, "etcd_executable": etcd_executable}
    with start_cluster(tmp_path, server_count=3, **settings) as cluster:
        damaged, _, absent = cluster.servers
        damaged.stop()
        old_database = get_database_path(damaged).read_bytes()
        damaged.start()
        wait_until_healthy(cluster)
        for _ in range(2):
            connect_members(cluster)[0].complete_round()
        damaged.stop(), absent.stop()
        skip_entries(damaged, old_database)
        damaged.start()

        def is_shown(text):
            if response := send_request(cluster, 0, "/v1/status"):
                assert response.status == 503
            response = send_request(cluster, 0, "/readyz")
            return response and text in response.body

        wait_until(lambda: is_shown(b"differs from that of server-2"), timeout=120)
        assert is_shown(b"differs from that of server-2")
        absent.start()
        wait_until(lambda: "the etcd database is corrupt" in damaged.log_path.read_text(), 120)
        wait_until_healthy(cluster)
        assert send_request(cluster, 0, "/v1/status").json["published_version"] == 2
        assert [s for s in cluster.servers if "rejoining" in s.log_path.read_text()] == [damaged]


@parametrize_etcd
async def test_damaged_log_is_replaced_once_the_others_have_a_quorum(
    start_metadata_cluster, etcd_executable
):
    limits = Limits(scrub_interval_seconds=1)
    cluster = await start_metadata_cluster(3, limits=limits, etcd_executable=etcd_executable)
    a, b, c = cluster.servers
    member_id = await read_member_id(a)
    await write_value(a, b"original value")
    await wait_until_recorded(a, [a])
    c.kill()
    (path,) = get_etcd_directory(a.config).glob("member/wal/*.wal")
    overwrite_text(path, b"original value", b"modified value")
    await wait_for_log(a, "the Raft log is damaged")
    await write_value(b, b"2")
    assert await read_member_id(a, through=b) == member_id

    await start_servers([c])
    await wait_for_log(a, "promoted to voter")
    b.kill(), a.kill(), c.kill()
    await start_servers([a, c])
    assert await read_value(a) == b"2"
    assert not any("rejoining" in server.log_path.read_text() for server in (b, c))


@pytest.mark.parametrize("pattern", ["record.json", "etcd-version-v1", "etcd/member/wal/*.wal"])
async def test_server_with_an_unreadable_file_recovers(start_metadata_cluster, pattern):
    a, _, c = (await start_metadata_cluster(3)).servers
    c.kill()
    (path,) = c.config.metadata_directory.glob(pattern)
    path.unlink()
    path.symlink_to("/proc/self/mem")  # A read at offset 0 fails with EIO.
    await write_value(a, b"2")
    c.start()
    assert await read_value(c) == b"2"
