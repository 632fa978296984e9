"""Known bugs of supported etcd releases do not reach members."""

import asyncio
import re

import psutil
from support.cluster import wait_until
from support.etcd_versions import OLDER_ETCD, parametrize_etcd, requires_older_etcd
from support.metadata_cluster import (
    connect,
    connect_to_member,
    read_value,
    retry_until,
    start_servers,
    wait_for_log,
    wait_until_recorded,
    write_value,
)
from support.volumes import mount_memory_directory

from layerfair.config import CONFIG_FILE_NAME
from layerfair.metadata import Transaction
from layerfair.supervisor.etcd_process import get_etcd_directory


@requires_older_etcd
async def test_revision_that_falls_after_a_crash_in_a_compaction_is_never_served(
    start_metadata_cluster,
):
    """etcd's issue 17780: the compaction has removed the last revision, a deletion."""
    a, b, c = servers = (await start_metadata_cluster(3, etcd_executable=OLDER_ETCD)).servers
    path = get_etcd_directory(a.config) / "member/snap/db"
    await write_value(a, b"", "deleted")
    supervisors = [psutil.Process(server.pid) for server in servers]
    async with connect_to_member(a) as store:

        async def compact_latest_revision():
            revision = (await store.read()).revision
            await store.gateway.call("kv/compaction", {"revision": revision, "physical": True}, 60)
            return revision

        for supervisor in supervisors:  # They would publish their positions.
            supervisor.suspend()
        await retry_until(lambda: store.commit(Transaction(deletes=["deleted"])))
        revision = await retry_until(compact_latest_revision)
    old, new = (b"finishedCompactRev" + value.to_bytes(8, "big") for value in (revision, 1))
    await asyncio.to_thread(wait_until, lambda: old in path.read_bytes())
    for server in servers:
        server.kill()
    path.write_bytes(path.read_bytes().replace(old, new))
    await start_servers([b, c])
    await write_value(b, b"2")
    await start_servers([a])
    await wait_for_log(a, "differs from that of a majority(?s:.*)promoted to voter")
    entries = []
    for server in servers:
        async with connect(server) as store:
            entries.append((await retry_until(lambda: store.read("version"))).get("version"))
    assert entries == [entries[1]] * 3


@parametrize_etcd
async def test_defragmentation_without_disk_space_does_not_crash_etcd(
    start_metadata_cluster, etcd_executable
):
    """etcd's issue 18810."""
    a, _, c = (await start_metadata_cluster(3, etcd_executable=etcd_executable)).servers
    c.kill()  # Otherwise the supervisor would stop the full member.
    async with connect(a) as store:
        puts = {f"filler/{index}": bytes(2**17) for index in range(16)}
        await retry_until(lambda: store.commit(Transaction(puts=puts)))
    await wait_until_recorded(a, [a])
    a.stop()
    directory = get_etcd_directory(a.config) / "member/snap"
    content = (directory / "db").read_bytes()
    with mount_memory_directory(directory, len(content) + 2**20):
        (directory / "db").write_bytes(content)
        path = a.config.directory / CONFIG_FILE_NAME
        path.write_text(re.sub(r"(?<=etcd_quota_bytes = )\d+", str(2**21), path.read_text()))
        a.start()
        await wait_for_log(a, "a defragmentation needs|etcd exited")
        assert "etcd exited" not in a.log_path.read_text()
        assert await read_value(a) == b"1"
