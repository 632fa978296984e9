"""The disks of all servers are restored together, a disk is full, or SQLite's log is damaged."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

import pytest
from support.backups import restore_cluster
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.metadata_cluster import (
    copy_disk,
    create_metadata_cluster,
    read_record,
    read_value,
    restore_disk,
    retry_until,
    start_servers,
    wait_for_log,
    wait_until_recorded,
    write_value,
)
from support.raw_api import connect_members
from support.volumes import mount_memory_directory

from layerfair._support.serialization import decode_json
from layerfair.cluster.local import stop_servers
from layerfair.errors import ConfigurationError
from layerfair.metadata.revision_file import get_revision_path
from layerfair.rounds import keys
from layerfair.rounds.final_seal import FinalSeal, encode_final_seal
from layerfair.supervisor.disk import Position, save_record
from layerfair.supervisor.disk_proof import accept_disk_rollback, save_disk_confirmation
from layerfair.supervisor.etcd_process import get_etcd_directory
from layerfair.supervisor.local_disk import LocalDisk
from layerfair.supervisor.raft_log import read_log_end
from layerfair.supervisor.rollback_seal import ROLLBACK_REASON, SEAL_PUTS
from layerfair.supervisor.service import MAX_DAMAGE_REPORTS
from layerfair.supervisor.stores import get_sqlite_path


def fill_directory(directory):
    with pytest.raises(OSError, match="No space left"):
        (directory / "filler").write_bytes(bytes(2**17))
    assert shutil.disk_usage(directory).free == 0


def accept_rollback(server, **options):
    return run_command(None, "server", server.config.directory, "--accept-rollback", **options)


@pytest.mark.parametrize("started_count", [3, 2])
async def test_disks_that_were_restored_together_continue_once_accepted(
    start_metadata_cluster, started_count
):
    servers = (await start_metadata_cluster(3)).servers
    for server in servers:
        server.kill()
        shutil.copytree(server.data_directory, server.data_directory.with_name("data-copy"))
    await start_servers(servers)
    await write_value(servers[0], b"2")
    for server in servers:
        await wait_until_recorded(server, [server])
    for server in servers:
        server.kill()
    for server in servers:
        restore_disk(server, server.data_directory.with_name("data-copy"))
        server.start()
    for server in servers:
        await wait_for_log(server, "waiting to start etcd: .* --accept-rollback")
    for server in servers:
        server.kill()
        accept_rollback(server)
    await start_servers(servers[:started_count])
    await start_servers(servers)
    assert [await read_value(server) for server in servers] == [b"1"] * 3


async def test_accepted_rollback_of_one_disk_loses_no_write(start_metadata_cluster):
    a, b, c = servers = (await start_metadata_cluster(3)).servers
    c.kill()
    await wait_until_recorded(a, [a, b])
    copy_directory = copy_disk(a)
    await write_value(a, b"2")
    await wait_until_recorded(a, [a, b])
    a.kill(), b.kill()
    restore_disk(a, copy_directory)
    accept_rollback(a)
    assert "It is unchanged" in accept_rollback(c)
    a.start(), c.start()
    await wait_for_log(a, "waiting to start etcd: .*server-2 cannot be reached")
    assert "--confirm-disk" not in a.log_path.read_text()
    c.kill(), b.start()
    wait_until(lambda: read_record(a).fault, 120)
    a.kill()
    assert "server-2 has recorded" in accept_rollback(a, expected_code=1)
    await start_servers([a, c])
    assert [await read_value(server) for server in servers] == [b"2"] * 3


@pytest.mark.parametrize("later_event", [None, "loss of the copies", "second restore"])
@pytest.mark.parametrize("old_position", [Position(), Position(0, 5)])
async def test_accepted_disk_is_never_proven_or_confirmed(tmp_path, old_position, later_event):
    """The first position is that of a copy from before etcd's first start."""
    cluster = create_metadata_cluster(tmp_path, 3)
    cluster.close()
    server = cluster.servers[0]
    disk = LocalDisk(server.config)
    old_record = disk.record.model_copy(update={"position": old_position})
    await disk.save_record(old_record.model_copy(update={"position": Position(0, 9)}))
    save_record(server.config, old_record)
    accept_disk_rollback(server.config)
    if later_event == "loss of the copies":
        disk.copies.memory_path.unlink(missing_ok=True)
        disk.copies.directory_path.unlink(missing_ok=True)
    elif later_event == "second restore":
        save_record(server.config, old_record)
    with pytest.raises(ConfigurationError, match="old copy"):
        save_disk_confirmation(server.config)
    assert not disk.copies.is_proven(read_record(server))


async def test_full_disk_keeps_recording_its_position(tmp_path):
    """No etcd runs, since the files that it creates and deletes change the free space."""
    cluster = create_metadata_cluster(tmp_path, 3)
    cluster.close()
    config = cluster.servers[0].config
    disk, directory = LocalDisk(config), config.metadata_directory
    with mount_memory_directory(directory, 2**16):
        await disk.save_record(disk.record)
        fill_directory(directory)
        for position in (Position(0, 10**9), Position(1, 0)):  # A longer and a shorter record.
            old_record = disk.record
            await disk.save_record(old_record.model_copy(update={"position": position}))
            assert LocalDisk(config).record.position == position
            assert "old copy" in disk.copies.find_rollback(old_record)


async def test_peers_see_the_position_of_a_full_disk_advance(start_metadata_cluster, tmp_path):
    """etcd's own files are on another file system, so the free space stays zero."""
    full, other, _ = (await start_metadata_cluster(3)).servers
    full.kill()
    directory = full.config.metadata_directory
    moved_directory = directory.rename(tmp_path / "metadata")
    directory.mkdir()
    with mount_memory_directory(directory, 2**16):
        for name in ("record.json", "etcd-version-v1"):
            shutil.copy(moved_directory / name, directory)
        (directory / "etcd").symlink_to(moved_directory / "etcd")
        fill_directory(directory)
        await start_servers([full])
        for _ in range(3):
            position = read_record(other).observed_positions["server-1"]

            async def has_advanced(position=position):
                await write_value(other, b"2")
                return read_record(other).observed_positions["server-1"] > position

            await retry_until(has_advanced)
        full.kill()
        assert shutil.disk_usage(directory).free == 0
    shutil.rmtree(moved_directory)


async def test_failed_allocation_despite_free_bytes_is_no_damage(start_metadata_cluster, tmp_path):
    """As under a quota, the data directory has free bytes, and etcd cannot repair a torn write."""

    async def has_failed_repeatedly():
        log = server.log_path.read_text()
        assert "rejoining" not in log
        return log.count("reported damaged files") > MAX_DAMAGE_REPORTS

    server = (await start_metadata_cluster(3)).servers[0]
    server.stop()
    directory = get_etcd_directory(server.config)
    (path,) = directory.glob("member/wal/*.wal")
    os.truncate(path, (await read_log_end(directory, Path.read_bytes)).offset + 4)
    moved_directory = directory.rename(tmp_path / "etcd")
    directory.mkdir()
    with mount_memory_directory(directory, 2**28):
        shutil.copytree(
            moved_directory, directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.tmp")
        )
        with (directory / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free)
        server.start()
        await retry_until(has_failed_repeatedly)
        (directory / "filler").unlink()
        assert await read_value(server) == b"1"
        assert "rejoining" not in server.log_path.read_text()
        server.kill()


def test_single_server_refuses_a_database_that_has_lost_commits(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.05, evaluation_timeout=0) as cluster:
        member, (server,) = connect_members(cluster)[0], cluster.servers
        member.complete_round()
        assert "another server is using" in accept_rollback(server, expected_code=1)
        server.kill()
        path = get_sqlite_path(server.config)
        log_path = path.with_name(f"{path.name}-wal")
        content = bytearray(log_path.read_bytes())
        frame_bytes = 24 + int.from_bytes(content[8:12])
        content[32 + (len(content) - 32) // frame_bytes // 2 * frame_bytes + 100] ^= 1
        log_path.write_bytes(content)
        server.start()
        wait_until(lambda: not server.is_running(), 60)
        assert "--accept-rollback" in server.log_path.read_text()
        accept_rollback(server)
        server.start()
        wait_until_sealed(member)


def test_single_server_refuses_an_old_database_without_its_revision_file(tmp_path):
    with start_cluster(tmp_path / "cluster", round_seconds=0.05, evaluation_timeout=0) as cluster:
        member, (server,) = connect_members(cluster)[0], cluster.servers
        server.stop()
        shutil.copytree(server.config.metadata_directory, tmp_path / "snapshot")
        cluster.start()
        member.complete_round()
        server.stop()
        shutil.rmtree(server.config.metadata_directory)
        shutil.copytree(tmp_path / "snapshot", server.config.metadata_directory)
        get_revision_path(get_sqlite_path(server.config)).unlink()
        server.start()
        wait_until(lambda: not server.is_running() or server.is_ready(), 60)
        assert not server.is_running()
        assert "metadata-revision-v1.json is missing" in server.log_path.read_text()
        assert "It is unchanged" not in accept_rollback(server)
        server.start()
        wait_until_sealed(member)


def wait_until_sealed(api):
    def is_sealed():
        with suppress(OSError):
            response = api.request("GET", "/v1/model")
            assert response.status == 503
            return response.json["detail"] == ROLLBACK_REASON

    wait_until(is_sealed, 120)


def test_supervisor_writes_the_seal_that_the_servers_enforce():
    seal = decode_json(FinalSeal, SEAL_PUTS[keys.FINAL_SEAL])
    assert seal == FinalSeal(ROLLBACK_REASON)
    assert encode_final_seal(seal).keys() == SEAL_PUTS.keys()


@pytest.mark.parametrize("server_count", [1, 3])
def test_accepted_rollback_reuses_no_version_and_revives_no_member(tmp_path, server_count):
    def get_copy_directory(server):
        return tmp_path / "copies" / server.config.address.name

    settings = {"server_count": server_count, "round_seconds": 0.05, "evaluation_timeout": 0}
    with start_cluster(tmp_path / "source", **settings) as cluster:
        revoked, member, _ = connect_members(cluster)
        old_model = member.complete_round()
        stop_servers(cluster.servers)
        for server in cluster.servers:
            ignore = shutil.ignore_patterns("scratch", "metadata-revision-*")
            shutil.copytree(server.data_directory, get_copy_directory(server), ignore=ignore)
            server.start()
        for server in cluster.servers:
            server.wait_until_ready()
        last_version = member.complete_round().version
        run_command(cluster.admin_kit, "member", "revoke", "member-001")
        stop_servers(cluster.servers)
        for server in cluster.servers:
            copy_directory = get_copy_directory(server)
            if server_count == 1:  # A single server has no evidence outside its data directory.
                path = get_revision_path(get_sqlite_path(server.config))
                shutil.copy(path, copy_directory / "metadata")
            restore_disk(server, copy_directory)
            shutil.rmtree(copy_directory)
            assert "It is unchanged" not in accept_rollback(server)
            server.start()
        for index in range(server_count):
            wait_until_sealed(connect_members(cluster, index)[0])
        assert member.put_update("late", old_model).problem == (503, "unavailable")
        run_command(None, "backup", "create", tmp_path / "backup", "--sealed", cluster.directory)
    paths = (tmp_path / "backup", tmp_path / "restored")
    with restore_cluster(cluster, *paths, restores_access=False) as restored:
        assert member.request("GET", "/v1/model").status == 503
        run_command(restored.admin_kit, "member", "confirm")
        assert revoked.request("GET", "/v1/model").status == 401
        model = member.fetch_model()
        assert model.version > last_version
        assert model.digest == old_model.digest
