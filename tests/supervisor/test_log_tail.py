"""A supervisor finds in etcd's log what it records, and so needs no Raft entry of its own."""

import shutil
from pathlib import Path

from support.metadata_cluster import connect_to_member, retry_until, write_value

from layerfair.metadata import Transaction
from layerfair.supervisor import raft_log
from layerfair.supervisor.etcd_process import get_etcd_directory
from layerfair.supervisor.log_recorder import LogRecorder
from layerfair.supervisor.raft_log import LogTail, read_log_end


class RecordedEntries(list):
    def save_log_index(self, log_index, log_term):
        self.append((log_term, log_index))


async def test_recording_adds_a_raft_entry_only_without_a_readable_log(
    start_metadata_cluster, tmp_path
):
    server = (await start_metadata_cluster(2)).servers[0]

    async def count_entries_of_recording(etcd_directory):
        async def call_gateway(path, *arguments):
            paths.append(path)
            return await original_call(path, *arguments)

        async with connect_to_member(server) as member:
            revision = await retry_until(lambda: member.commit(Transaction(puts={"key": b""})))
            min_index = int((await member.gateway.read_status())["raftIndex"])
            paths, entries, original_call = [], RecordedEntries(), member.gateway.call
            member.gateway.call = call_gateway
            await LogRecorder(member, entries, etcd_directory).record_revision(revision)
        log_end = await read_log_end(get_etcd_directory(server.config), Path.read_bytes)
        ((term, index),) = entries
        assert min_index <= index <= log_end.last_index
        assert 0 < term <= log_end.last_term
        return sum(path.startswith("kv/") for path in paths)

    async def is_recorded_without_entry():  # An election needs one.
        return await count_entries_of_recording(get_etcd_directory(server.config)) == 0

    await retry_until(is_recorded_without_entry)
    assert await retry_until(lambda: count_entries_of_recording(tmp_path / "absent"))


async def test_tail_covers_only_complete_entries_of_the_same_term(
    start_metadata_cluster, tmp_path, monkeypatch
):
    server = (await start_metadata_cluster(2)).servers[0]
    await write_value(server, b"unique value")
    server.kill()
    directory = shutil.copytree(get_etcd_directory(server.config), tmp_path / "etcd")
    end = await read_log_end(directory, Path.read_bytes)
    (path,) = directory.glob("member/wal/*.wal")
    synced = []
    monkeypatch.setattr(raft_log, "sync_descriptor", synced.append)

    torn_size = end.content.rindex(b"unique value")
    path.write_bytes(end.content[:torn_size].ljust(end.offset + 8, b"\0"))
    tail = LogTail(directory)
    assert not tail.sync_entry(end.last_term, end.last_index)
    path.write_bytes(end.content[: end.offset] + bytes(8))
    assert not tail.sync_entry(end.last_term, end.last_index + 1)
    assert not tail.sync_entry(end.last_term + 1, 1)
    assert not tail.sync_entry(end.last_term - 1, 1)
    assert not synced
    assert tail.sync_entry(end.last_term, end.last_index)
    assert len(synced) == 1
    shutil.rmtree(directory)
