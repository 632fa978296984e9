"""Old and damaged disks that the servers cannot tell from intact ones."""

from support.known_issues import check_promise, mark_known_issue
from support.metadata_cluster import (
    copy_disk,
    read_record,
    read_value,
    restore_disk,
    start_servers,
    wait_until_recorded,
    write_value,
)

from layerfair.supervisor.disk_proof import PositionCopies


@mark_known_issue("no reachable state shows that a machine was reverted with its memory")
async def test_machine_that_is_reverted_with_its_memory_does_not_vote(start_metadata_cluster):
    a, b, c = (await start_metadata_cluster(3)).servers
    c.kill()
    await wait_until_recorded(a, [b])
    copy_directory = copy_disk(a)
    await write_value(a, b"2")
    a.kill(), b.kill()
    restore_disk(a, copy_directory)
    PositionCopies(a.config).save_position(read_record(a).position)
    await start_servers([a, c])
    check_promise(await read_value(c) == b"2", "an acknowledged write is lost")
