"""etcd's database reaches its quota."""

import asyncio
import re
import shutil
import subprocess
from base64 import b64encode
from contextlib import suppress
from dataclasses import replace

import psutil
import pytest
from support.cluster import wait_until
from support.etcd_versions import OLDER_ETCD, parametrize_etcd, requires_older_etcd
from support.metadata_cluster import (
    connect,
    connect_to_member,
    create_snapshots,
    read_member_id,
    read_value,
    retry_until,
    start_servers,
    wait_for_log,
    wait_until_recorded,
    write_value,
)
from support.volumes import mount_memory_directory

from layerfair.config import CONFIG_FILE_NAME
from layerfair.errors import UnavailableError
from layerfair.metadata import Range, Transaction
from layerfair.metadata.gateway import QuotaExceededError
from layerfair.supervisor.etcd_cluster import POSITIONS_PREFIX
from layerfair.supervisor.etcd_process import get_database_path
from layerfair.supervisor.provenance import Provenance
from layerfair.supervisor.quota import MIN_FREE_SHARE, QuotaMaintainer

QUOTA_BYTES = 8 * 2**20
VALUE = bytes(2**17)


async def fill_database(store):
    for _ in range(4 * QUOTA_BYTES // len(VALUE)):
        with suppress(UnavailableError):
            try:
                await store.commit(Transaction(puts={"filler": VALUE}))
            except QuotaExceededError:
                return
    pytest.fail("the quota was never exceeded")


async def read_database_bytes(server):
    async with connect_to_member(server) as store:
        return int((await retry_until(store.gateway.read_status))["dbSize"])


def kill_and_set_quota(servers, quota_bytes):
    for server in servers:
        server.kill()
        path = server.config.directory / CONFIG_FILE_NAME
        path.write_text(re.sub(r"(?<=etcd_quota_bytes = )\d+", str(quota_bytes), path.read_text()))


async def restart_with_quota(servers, quota_bytes):
    kill_and_set_quota(servers, quota_bytes)
    await start_servers(servers)


@parametrize_etcd
async def test_old_revisions_are_freed_and_writes_resume(start_metadata_cluster, etcd_executable):
    settings = {"etcd_executable": etcd_executable, "etcd_quota_bytes": QUOTA_BYTES}
    a, b, c = (await start_metadata_cluster(3, **settings)).servers
    async with connect(a) as store:
        await fill_database(store)
    a.kill()  # It raised the alarm.
    for server in (b, c):
        await write_value(server, b"2")
    await start_servers([a])
    await write_value(a, b"3")
    assert await read_value(a, "filler") == VALUE


@parametrize_etcd
async def test_live_data_at_the_quota_is_reported_and_stays_readable(
    start_metadata_cluster, etcd_executable
):
    servers = (await start_metadata_cluster(3, etcd_executable=etcd_executable)).servers
    log_path = servers[0].log_path
    async with connect(servers[0]) as store:
        puts = {f"filler/{index}": VALUE for index in range(16)}
        await retry_until(lambda: store.commit(Transaction(puts=puts)))
        await restart_with_quota(servers, 8 * len(VALUE))
        await asyncio.to_thread(
            wait_until, lambda: "raise etcd_quota_bytes" in log_path.read_text()
        )
        assert await store.list_alarms() == ["NOSPACE"]
        commits = (store.commit(Transaction(puts={key: b""})) for key in "abc")
        errors = await asyncio.gather(*commits, return_exceptions=True)
        assert set(map(type, errors)) == {QuotaExceededError}
        snapshot = await store.read("version", Range("filler/", is_prefix=True, count_only=True))
        assert snapshot.get("version").value == b"1"
        entries = (await store.read(Range("filler/", is_prefix=True))).list("filler/")
        assert [entry.value for entry in entries] == [VALUE] * 16
        assert snapshot.count("filler/") == 16

        await restart_with_quota(servers, QUOTA_BYTES)
        await retry_until(lambda: store.commit(Transaction(puts={"version": b"2"})))
        assert await store.list_alarms() == []


@parametrize_etcd
async def test_defragmentation_that_overlaps_a_snapshot_serves_no_old_value(
    start_metadata_cluster, etcd_executable, monkeypatch
):
    """The test renames the defragmented file over a later one, as etcd does in that race."""

    async def call_and_store_snapshot(path, *arguments):
        reply = await call(path, *arguments)
        if path == "maintenance/status":
            return reply | {"dbSize": QUOTA_BYTES}
        if path == "maintenance/defragment":
            defragmented_path.write_bytes(database_path.read_bytes())
            await write_value(a, b"2")
            await create_snapshots([c])
        return reply

    a, _, c = (await start_metadata_cluster(3, etcd_executable=etcd_executable)).servers
    database_path, defragmented_path = get_database_path(c.config), c.data_directory / "db.tmp"
    member_id = await read_member_id(c)
    async with connect_to_member(c) as store:
        call = store.gateway.call
        monkeypatch.setattr(store.gateway, "call", call_and_store_snapshot)
        maintainer = QuotaMaintainer(store, replace(c.config, etcd_quota_bytes=QUOTA_BYTES))
        await asyncio.wait_for(maintainer.run(), 120)  # Its return makes a supervisor stop etcd.
    c.stop()
    defragmented_path.rename(database_path)
    c.start()
    assert await read_value(c) == b"2"
    assert await read_member_id(c) != member_id


@requires_older_etcd
async def test_replaced_files_are_compared_at_the_revision_of_a_compaction(start_metadata_cluster):
    """Servers whose files are unverified write nothing, so no later revision would follow."""
    servers = (await start_metadata_cluster(3, etcd_executable=OLDER_ETCD)).servers
    for server in servers:
        psutil.Process(server.pid).suspend()  # Its etcd keeps running.
    async with connect_to_member(servers[0]) as store:
        revision = await retry_until(lambda: store.commit(Transaction(puts={"version": b"2"})))
        await store.gateway.call("kv/compaction", {"revision": revision, "physical": True}, 60)
    for server in servers:
        async with connect_to_member(server) as store:
            await store.gateway.call("maintenance/defragment", {}, 60)
    for server in servers:
        server.resume()
    async with connect_to_member(servers[0]) as store:

        async def have_published_positions():
            entries = (await store.read(Range(POSITIONS_PREFIX, is_prefix=True))).list("")
            return all(entry.revision > revision for entry in entries)

        await retry_until(have_published_positions, 60)  # Only a verified server does that.


@parametrize_etcd
async def test_servers_resume_after_their_defragmentation_and_a_restart(
    start_metadata_cluster, etcd_executable
):
    settings = {"etcd_executable": etcd_executable, "etcd_quota_bytes": QUOTA_BYTES}
    a, b, c = servers = (await start_metadata_cluster(3, **settings)).servers
    await create_snapshots(servers)  # Without one, no file can be a copy.
    c.kill()
    async with connect(a) as store:
        while not all("defragmenting" in server.log_path.read_text() for server in (a, b)):
            await fill_database(store)  # A smaller file can outlast one alarm.
            await write_value(a, b"2")
    await wait_until_recorded(a, [a, b])
    await wait_until_recorded(b, [a, b])
    assert [Provenance(server.config).is_copy() for server in (a, b)] == [False, False]
    b.kill()
    await start_servers([b])
    assert await read_value(b) == b"2"


@requires_older_etcd
async def test_restart_after_the_alarm_replays_no_refused_put(start_metadata_cluster):
    a, *_ = servers = (await start_metadata_cluster(3, etcd_executable=OLDER_ETCD)).servers
    for server in servers:
        psutil.Process(server.pid).suspend()  # No position is then written after the alarm.
    async with connect_to_member(a) as store:
        alarm = {"action": "ACTIVATE", "memberID": "1", "alarm": "NOSPACE"}
        await store.gateway.call("maintenance/alarm", alarm, 60)
        # This deletion stores an applied index after the activation, which is then not replayed.
        await store.gateway.call("kv/deleterange", {"key": b64encode(b"position-trigger").decode()})
        with pytest.raises(QuotaExceededError):
            await store.commit(Transaction(puts={"version": b"refused"}))
        await QuotaMaintainer(store, a.config)._reclaim_space(has_alarm=True)
    (etcd,) = psutil.Process(a.pid).children()
    command = etcd.cmdline()
    etcd.terminate()
    await asyncio.to_thread(wait_until, lambda: etcd.status() == psutil.STATUS_ZOMBIE)
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            async with connect_to_member(a) as store:
                snapshot = await retry_until(lambda: store.read("version"))
        finally:
            process.kill()
    assert snapshot.get("version").value == b"1"


async def test_member_without_disk_space_stops_until_it_can_defragment(start_metadata_cluster):
    """The files grow before the quota is set, since the first alarm would leave some below it."""

    async def have_peers_defragmented():
        sizes = [await read_database_bytes(server) for server in (a, b)]
        return max(sizes) <= (1 - MIN_FREE_SHARE) * QUOTA_BYTES

    a, b, c = servers = (await start_metadata_cluster(3)).servers
    member_id = await read_member_id(c)
    c.stop()
    directory = get_database_path(c.config).parent
    content = (directory / "db").read_bytes()
    with mount_memory_directory(directory, 8 * QUOTA_BYTES):  # etcd preallocates part of it.
        (directory / "db").write_bytes(content)
        await start_servers([c])
        async with connect(a) as store:
            puts = {f"live/{index}": VALUE for index in range(8)}
            await retry_until(lambda: store.commit(Transaction(puts=puts)))
        while min([await read_database_bytes(server) for server in servers]) <= QUOTA_BYTES:
            await write_value(a, VALUE, "filler")
        kill_and_set_quota(servers, QUOTA_BYTES)
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - 2**19))
        for server in servers:
            server.start()
        await wait_for_log(c, "etcd will be stopped.* a defragmentation needs(?s:.*)etcd exited")
        await retry_until(have_peers_defragmented)  # Until then, a put renews the alarm.
        await write_value(a, b"2")
        async with connect_to_member(b) as store:
            assert await store.list_alarms() == []
        (directory / "filler").unlink()
        await wait_for_log(c, "defragmenting")
        a.kill()
        await write_value(c, b"3")
        assert await read_member_id(c) == member_id
        c.kill()
