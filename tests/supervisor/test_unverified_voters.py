"""A member votes before its database has been compared, so its old disk must be recognizable."""

from support.metadata_cluster import (
    copy_disk,
    read_record,
    read_value,
    restore_disk,
    retry_until,
    start_servers,
    wait_for_log,
    wait_until_recorded,
    write_value,
)

from layerfair.supervisor.disk_proof import PositionCopies

DELAY_COMPARISONS = """
import asyncio, runpy, sys
from layerfair.supervisor.scrub import Scrubber
Scrubber._compare_databases = lambda self: asyncio.Event().wait()
sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')
"""


async def test_old_disk_of_an_unverified_voter_does_not_vote(start_metadata_cluster):
    async def is_copy_outdated():
        return PositionCopies(a.config).find_rollback(record)

    a, b, c = (await start_metadata_cluster(3)).servers
    await wait_until_recorded(a, [a, b])
    c.kill(), a.kill()
    command = a.command.copy()
    a.command[1:2] = ["-c", DELAY_COMPARISONS]
    a.start()
    await write_value(b, b"1")
    copy_directory, record = copy_disk(a), read_record(a)
    await write_value(b, b"2")
    await retry_until(is_copy_outdated, timeout=30)
    a.kill(), b.kill()
    restore_disk(a, copy_directory)
    a.command = command
    a.start(), c.start()
    await wait_for_log(a, "waiting to start etcd: .*old copy")
    await start_servers([b])
    assert await read_value(c) == b"2"
