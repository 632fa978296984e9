"""The supervisor deletes only those files of etcd that neither a restart nor a rebuild needs."""

import fcntl
from types import SimpleNamespace

import pytest
from support.metadata_cluster import (
    connect_to_member,
    create_snapshots,
    read_value,
    retry_until,
    start_servers,
)

from layerfair.metadata import Transaction
from layerfair.supervisor.etcd_process import get_etcd_directory, list_snapshot_paths
from layerfair.supervisor.log_purge import purge_log
from layerfair.supervisor.raft_log import list_segments


def create_files(directory, indexes):
    config = SimpleNamespace(metadata_directory=directory)
    for index in indexes:
        for name in (f"wal/{index:016x}.wal", f"snap/{index:016x}.snap"):
            path = get_etcd_directory(config) / "member" / name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.touch()
    return config


def list_first_indexes(config):
    lists = list_segments(get_etcd_directory(config)), list_snapshot_paths(config)
    return [int(paths[0].stem, 16) for paths in lists]


async def confirm_entries():
    return True


async def test_files_that_follow_the_confirmation_release_no_others(tmp_path):
    async def confirm_and_continue():
        create_files(tmp_path, range(20, 30))
        return True

    await purge_log(config := create_files(tmp_path, range(20)), confirm_and_continue)
    assert list_first_indexes(config) == [18, 15]


@pytest.mark.parametrize(("file_count", "expected"), [(16, [0, 0]), (2001, [1985, 1])])
async def test_unconfirmed_log_is_kept_up_to_a_limit(tmp_path, file_count, expected):
    async def refuse_confirmation():
        return False

    await purge_log(config := create_files(tmp_path, range(file_count)), refuse_confirmation)
    assert list_first_indexes(config) == expected


async def test_locked_segment_and_all_later_ones_are_kept(tmp_path):
    config = create_files(tmp_path, range(10))
    with list_segments(get_etcd_directory(config))[3].open("r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        await purge_log(config, confirm_entries)
    assert list_first_indexes(config) == [3, 5]


async def test_exit_of_etcd_during_the_confirmation_releases_no_segment(tmp_path):
    async def release_lock():
        file.close()
        return False

    config = create_files(tmp_path, range(20))
    with list_segments(get_etcd_directory(config))[1].open("r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        await purge_log(config, release_lock)
    assert list_first_indexes(config) == [1, 0]


async def test_segments_are_deleted_once_etcd_has_a_later_snapshot(start_metadata_cluster):
    """An absent server does not delay that."""
    *servers, absent = (await start_metadata_cluster(3)).servers
    absent.kill()
    directory = get_etcd_directory(config := servers[0].config)
    (first_path,) = list_segments(directory)
    async with connect_to_member(servers[0]) as member:

        async def has_three_segments():
            for _ in range(10):
                await member.commit(Transaction({"version": 1}, {"padding": bytes(10**6)}))
            return len(list_segments(directory)) >= 3

        await retry_until(has_three_segments)
    await purge_log(config, confirm_entries)
    assert first_path.exists()

    async def is_purged():
        return not first_path.exists()

    await create_snapshots(servers)
    servers[0].kill()  # Its first purge follows the verification of its database.
    await start_servers(servers[:1])
    await retry_until(is_purged)
    assert await read_value(servers[0]) == b"1"
