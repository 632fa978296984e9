"""Damage to a running etcd member's revisions, which no checksum covers."""

import os
import re
import signal

from support.known_issues import check_promise, mark_known_issue
from support.metadata_cluster import connect, read_value, retry_until, write_value

from layerfair.metadata import Transaction
from layerfair.supervisor.etcd_process import get_etcd_directory

# The protobuf fields key and create_revision, and the tag of mod_revision.
_RECORD_PREFIX = re.compile(rb"compared-key\x10[\x80-\xff]*[\0-\x7f]\x18")


@mark_known_issue("each etcd member evaluates a transaction's comparisons on its own database")
async def test_server_with_a_flipped_revision_confirms_only_replicated_writes(
    start_metadata_cluster,
):
    async def read_revision():
        return (await store.read("compared-key")).get("compared-key").revision

    async def has_written_padding():
        return b"padding-7" in path.read_bytes()

    async def flip_revision():
        with path.open("r+b") as file:
            for match in _RECORD_PREFIX.finditer(content := file.read()):
                flipped_byte = content[match.end()] & ~1 | ~revision & 1
                os.pwrite(file.fileno(), bytes([flipped_byte]), match.end())
        return await read_revision() == revision ^ 1

    async def commit_value():
        return [await store.commit(Transaction({"compared-key": revision ^ 1}, {"saved": b"1"}))]

    damaged, intact, _ = (await start_metadata_cluster(3)).servers
    path = get_etcd_directory(damaged.config) / "member/snap/db"
    await write_value(damaged, b"1", "compared-key")
    for index in range(8):  # The key's page is then no longer rewritten.
        await write_value(damaged, bytes(4096), f"padding-{index}")
    await retry_until(has_written_padding)
    os.kill(damaged.pid, signal.SIGSTOP)  # Its next comparison of databases would stop its etcd.
    async with connect(damaged) as store:
        revision = await retry_until(read_revision)
        await retry_until(flip_revision)
        (commit_revision,) = await retry_until(commit_value)
    damaged.kill()
    is_saved = await read_value(intact, "saved") == b"1"
    check_promise(is_saved or commit_revision is None, "a confirmed write is on one server only")
