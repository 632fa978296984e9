"""A single server removes an erased member's ID from the unused space of its metadata."""

import sqlite3
from contextlib import closing

import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command

from layerfair.metadata import ERASURE_COUNT_KEY, Transaction
from layerfair.metadata.sqlite import SqliteStore, create_database, purge_erased_values


def has_erased_id(directory):
    return any(b"member-003" in path.read_bytes() for path in directory.glob("metadata.sqlite*"))


def test_erased_id_leaves_the_files_of_a_running_server(tmp_path):
    with start_cluster(tmp_path) as cluster:
        directory = cluster.servers[0].config.metadata_directory
        assert has_erased_id(directory)
        run_command(cluster.admin_kit, "member", "erase", "member-003", "--yes")
        wait_until(lambda: not has_erased_id(directory))
        run_command(cluster.admin_kit, "member", "revoke", "member-002")
        cluster.servers[0].kill()
        cluster.servers[0].start()
        cluster.wait_until_ready()
        assert "member-001" in run_command(cluster.admin_kit, "member", "list")


async def test_purge_is_repeated_until_no_reader_keeps_the_log(tmp_path):
    create_database(path := tmp_path / "metadata.sqlite")
    store = SqliteStore(path)
    with closing(sqlite3.connect(path, 0)) as writer, closing(sqlite3.connect(path)) as reader:
        await store.commit(Transaction(puts={"member": b"member-003"}))
        reader.execute("BEGIN").execute("SELECT * FROM entries").fetchall()
        revision = await store.commit(Transaction({}, {ERASURE_COUNT_KEY: b"1"}, ["member"]))
        for _ in range(2):
            with pytest.raises(sqlite3.OperationalError, match="a reader still uses"):
                purge_erased_values(path, writer)
        reader.rollback()
        purge_erased_values(path, writer)
        reader.execute("BEGIN").execute("SELECT * FROM entries").fetchall()
        purge_erased_values(path, writer)  # Another purge would fail again.
        assert (await store.read(ERASURE_COUNT_KEY)).revision == revision
        assert not has_erased_id(tmp_path)
    await store.close()
