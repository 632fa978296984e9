"""A rebuild restores an earlier state and the whole Raft log, or changes nothing."""

import asyncio
import errno
import itertools
import multiprocessing
import os
from mmap import PAGESIZE
from types import SimpleNamespace

import google_crc32c
import pytest
from support.known_issues import check_promise, mark_known_issue

from layerfair.supervisor import database_rebuild
from layerfair.supervisor.bolt_file import find_structural_damage, read_buckets
from layerfair.supervisor.bolt_writer import write_buckets
from layerfair.supervisor.content_digest import ContentDigest, DigestTracker
from layerfair.supervisor.database_checkpoint import save_checkpoint
from layerfair.supervisor.database_rebuild import finish_rebuild, rebuild_database
from layerfair.supervisor.etcd_process import get_database_path, get_etcd_directory
from layerfair.supervisor.file_scrub import mark_database_damaged
from layerfair.supervisor.key_repair import get_retained_database_path, retain_database
from layerfair.supervisor.log_history import LogHistory, get_entry_id, read_log_history
from layerfair.supervisor.provenance import Provenance
from layerfair.supervisor.raft_log import (
    ENTRY_RECORD,
    METADATA_RECORD,
    SNAPSHOT_RECORD,
    STATE_RECORD,
    _encode_varint,
    encode_integers,
    encode_segment,
    read_log_extent,
    write_segment,
)

CHECKPOINT_INDEX, SNAPSHOT_INDEX, LAST_INDEX = 80, 110, 120
STATE = encode_integers(4, 7, LAST_INDEX - 1)  # The term, the vote and the commit index.


def encode_revision(revision):
    return revision.to_bytes(8) + b"_" + bytes(8)


def create_buckets(revisions, **meta):
    rows = {
        encode_revision(n): b"\x0a\x07key-%03d\x10%c\x18%c\x20\x01\x2a\x64%b"
        % (n, n, n, bytes(100))
        for n in revisions
    }
    meta_rows = {name.encode(): value for name, value in meta.items()}
    meta_rows.setdefault(b"consistent_index", max(revisions).to_bytes(8))
    return {b"key": rows, b"meta": meta_rows, b"members": {b"1": b"server-1"}}


EARLIER_BUCKETS = create_buckets(range(1, CHECKPOINT_INDEX + 1))


def write_file(path, buckets):
    """An existing file keeps its inode."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        write_buckets(file, buckets)


def clear_page(path, text):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(PAGESIZE), file.read().index(text) // PAGESIZE * PAGESIZE)


def list_entries(term, first_index, last_index):
    indexes = range(first_index, last_index + 1)
    return [(ENTRY_RECORD, encode_integers(0, term, index)) for index in indexes]


def list_snapshot(term, index):
    return [(SNAPSHOT_RECORD, encode_integers(index, term))]


HEADER = [(METADATA_RECORD, encode_integers(1, 2)), *list_snapshot(0, 0)]
COMMITTED_LOG = list_entries(2, 1, 90) + list_entries(3, 91, LAST_INDEX)
LOCAL_LOG = [
    *HEADER,
    *list_entries(2, 1, 95),  # The last five were never committed.
    *list_snapshot(2, 50),
    *list_snapshot(3, SNAPSHOT_INDEX),
    *COMMITTED_LOG[SNAPSHOT_INDEX:],
    (STATE_RECORD, STATE),
]


class LogPeers:
    """Each peer is the list of its log's records."""

    def __init__(self, *logs):
        self.logs = logs

    def list_others(self):
        return [SimpleNamespace(name=index) for index in range(len(self.logs))]

    async def fetch_reports(self):
        return dict.fromkeys(range(len(self.logs)))

    async def fetch_entries(self, server, base_index, last_id):
        await (history := LogHistory()).read_segment(encode_segment(self.logs[server.name]))
        segment = encode_segment(history.find_entries(base_index, last_id).list_records())
        await (received := LogHistory()).read_segment(segment)
        return received.find_entries(base_index, last_id)


PEERS = LogPeers(HEADER + COMMITTED_LOG)


def create_member(directory, records=LOCAL_LOG, is_damaged=False):
    config = SimpleNamespace(metadata_directory=directory)
    write_segment(get_etcd_directory(config) / "member/wal", 3, encode_segment(records))
    write_file(path := get_database_path(config), EARLIER_BUCKETS)
    for term, index in ((2, 50), (3, SNAPSHOT_INDEX)):
        content = encode_integers(google_crc32c.value(b"data")) + b"\x12\x04data"
        path.with_name(f"{term:016x}-{index:016x}.snap").write_bytes(content)
    retain_database(config, inode := path.stat().st_ino)
    Provenance(config).save_changes()
    save_checkpoint(config, ContentDigest(CHECKPOINT_INDEX, 1, inode), False, is_damaged)
    return config


def receive_snapshot(config, damaged_text=b"key-040", revisions=range(1, 91), **meta):
    """etcd writes the snapshot's index to the replaced file, which has later rows by then."""
    path, index = get_database_path(config), SNAPSHOT_INDEX.to_bytes(8)
    write_file(path, create_buckets(revisions, consistent_index=index, **meta))
    path.unlink()
    write_file(path, create_buckets(range(1, LAST_INDEX)))
    clear_page(path, damaged_text)
    return config


def read_member_files(config):
    paths = get_etcd_directory(config).rglob("*")
    return {path: path.read_bytes().rstrip(b"\0") for path in paths if path.is_file()}


async def assert_is_rebuilt(config):
    assert find_structural_damage(get_database_path(config)) is None
    assert read_buckets(get_database_path(config)) == EARLIER_BUCKETS
    history = await read_log_history(get_etcd_directory(config))
    (run,) = history.runs
    assert (run.base_id, run.entries) == ((0, 0), [data for _, data in COMMITTED_LOG])
    assert history.snapshots[-1] == encode_integers(50, 2)
    assert history.last_records[STATE_RECORD] == STATE
    digest = ContentDigest(CHECKPOINT_INDEX, 1, get_database_path(config).stat().st_ino)
    assert DigestTracker(config, None).read_digest() == digest
    assert not Provenance(config).is_copy()


@pytest.mark.parametrize("row_count", [0, 1, 2, 3, 20_000])
def test_written_file_is_well_formed_and_complete(tmp_path, row_count):
    rows = {b"%09d" % n: bytes(9000 if n % 1000 == 1 else n % 300) for n in range(row_count)}
    write_file(tmp_path / "db", buckets := EARLIER_BUCKETS | {b"other": rows})
    assert find_structural_damage(tmp_path / "db") is None
    assert read_buckets(tmp_path / "db") == buckets


@pytest.mark.parametrize("damaged_text", [b"key-040", b"key-100", b"consistent_index", b"members"])
async def test_rebuild_needs_no_page_of_the_malformed_file(tmp_path, damaged_text):
    config = receive_snapshot(create_member(tmp_path), damaged_text)
    extent = read_log_extent(get_etcd_directory(config))
    assert await rebuild_database(config, PEERS, allows_placeholder=False)
    await assert_is_rebuilt(config)
    assert read_log_extent(get_etcd_directory(config)) >= extent


async def test_gap_is_filled_from_several_logs(tmp_path):
    """The first peer has entries of the same indexes, which were never committed."""
    config = receive_snapshot(create_member(tmp_path))
    peers = LogPeers(
        HEADER + list_entries(2, 1, 130),
        COMMITTED_LOG[99:],
        list_snapshot(2, 90) + COMMITTED_LOG[90:100],
        [],
    )
    assert await rebuild_database(config, peers, allows_placeholder=False)
    await assert_is_rebuilt(config)


async def test_log_continues_after_a_snapshot_that_etcd_has_ignored():
    records = HEADER + list_entries(2, 1, 5) + list_snapshot(3, 99) + list_entries(3, 5, 6)
    await (history := LogHistory()).read_segment(encode_segment(records))
    entries = history.find_entries(3, (3, 6)).entries
    assert list(map(get_entry_id, entries)) == [(2, 4), (3, 5), (3, 6)]


@pytest.mark.parametrize(
    "case",
    [
        "no_peer",
        "other_terms",
        "deleted_segment",
        "no_snapshot_file",
        "uncommitted_snapshot",
        "no_checkpoint",
        "retained_malformed",
        "retained_known_damaged",
        "retained_behind",
        "retained_replaced",
        "not_replaced",
    ],
)
async def test_files_stay_if_a_part_is_missing(tmp_path, case):
    records = [*LOCAL_LOG[:99], (STATE_RECORD, encode_integers(2, 7, 90))]
    records = records if case == "uncommitted_snapshot" else LOCAL_LOG
    config = create_member(tmp_path, records, is_damaged=case == "retained_known_damaged")
    retained_path = get_retained_database_path(config)
    if case != "not_replaced":
        receive_snapshot(config, revisions=range(1, 70 if case == "retained_behind" else 91))
    if case == "no_snapshot_file":
        min(get_etcd_directory(config).rglob("*.snap")).write_bytes(b"damaged")
        records = [record for record in LOCAL_LOG if record != HEADER[1]]
        write_segment(get_etcd_directory(config) / "member/wal", 3, encode_segment(records))
    elif case == "no_checkpoint":
        (tmp_path / "checkpoint-v1.json").write_bytes(b"{}")
    elif case == "retained_malformed":
        clear_page(retained_path, b"key-010")
    elif case == "retained_replaced":
        write_file(tmp_path / "other", EARLIER_BUCKETS)
        (tmp_path / "other").replace(retained_path)
    peers = {
        "no_peer": LogPeers(),
        "other_terms": LogPeers(HEADER + list_entries(2, 1, 130)),
        "deleted_segment": LogPeers(COMMITTED_LOG[100:]),
    }
    files = read_member_files(config)
    assert not await rebuild_database(config, peers.get(case, PEERS), allows_placeholder=False)
    assert read_member_files(config) == files


async def test_database_that_an_operator_has_marked_is_not_rebuilt(tmp_path):
    """The marker would outlast the rebuild, so etcd would stop for another after each start."""
    config = receive_snapshot(create_member(tmp_path))
    config.servers = range(3)
    mark_database_damaged(config)
    files = read_member_files(config)
    assert not await rebuild_database(config, PEERS, allows_placeholder=False)
    assert read_member_files(config) == files


async def test_placeholder_keeps_the_log_the_members_and_the_malformed_file(tmp_path):
    config = create_member(tmp_path, [*HEADER, *COMMITTED_LOG, (STATE_RECORD, STATE)])
    clear_page(path := get_database_path(config), b"members")
    content = path.read_bytes()
    assert not await rebuild_database(config, LogPeers(), allows_placeholder=True)
    assert "keys were discarded" in find_structural_damage(path)
    assert b"server-1" in path.read_bytes()
    assert get_retained_database_path(config).read_bytes() == content
    history = await read_log_history(get_etcd_directory(config))
    assert history.runs[0].entries == [data for _, data in COMMITTED_LOG]
    assert history.last_records[STATE_RECORD] == STATE


async def test_full_disk_changes_nothing(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "no space")

    files = read_member_files(config := receive_snapshot(create_member(tmp_path)))
    monkeypatch.setattr(database_rebuild, "write_segment", fail_write)
    with pytest.raises(OSError, match="no space"):
        await rebuild_database(config, PEERS, allows_placeholder=False)
    monkeypatch.undo()
    assert read_member_files(config) == files
    assert await rebuild_database(config, PEERS, allows_placeholder=False)
    await assert_is_rebuilt(config)


@pytest.mark.parametrize("is_after_call", [False, True])
@pytest.mark.parametrize(
    ("function_name", "call_index"),
    [("replace", 0), ("replace", 3), ("rename", 0), ("rename", 1), ("rename", 2), ("rmdir", 0)],
)
def test_crash_during_a_rebuild_loses_nothing(tmp_path, function_name, call_index, is_after_call):
    config, function = receive_snapshot(create_member(tmp_path)), getattr(os, function_name)
    call_indexes = itertools.count()

    def call_or_exit(*arguments, **options):
        if next(call_indexes) != call_index:
            return function(*arguments, **options)
        if is_after_call:
            function(*arguments, **options)
        os._exit(9)

    def run_rebuild():
        asyncio.run(rebuild_database(config, PEERS, allows_placeholder=False))

    def run_until_crash():
        setattr(os, function_name, call_or_exit)
        run_rebuild()

    (process := multiprocessing.get_context("fork").Process(target=run_until_crash)).start()
    process.join()
    assert process.exitcode == 9
    finish_rebuild(config)
    if find_structural_damage(get_database_path(config)):
        run_rebuild()
    asyncio.run(assert_is_rebuilt(config))


async def rebuild_after_compaction(directory, revision):
    compaction = {"scheduledCompactRev": encode_revision(revision)}
    config = receive_snapshot(create_member(directory), **compaction)
    return await rebuild_database(config, PEERS, allows_placeholder=False)


async def test_compaction_up_to_the_checkpoint_permits_a_rebuild(tmp_path):
    assert await rebuild_after_compaction(tmp_path, CHECKPOINT_INDEX)


def encode_field(number, content):
    return _encode_varint(number << 3 | 2) + _encode_varint(len(content)) + content


def encode_request(field_number, content):
    """Return the fields of an entry after its index: etcd's InternalRaftRequest with a header."""
    return encode_field(4, encode_field(field_number, content) + encode_field(100, b""))


def encode_put(revision):
    """The put is in a nested transaction, as in a group of commits."""
    put = encode_field(2, encode_field(1, b"key-%03d" % revision) + encode_field(2, bytes(100)))
    return encode_request(6, encode_field(2, encode_field(4, encode_field(2, put))))


DELETION = encode_request(5, encode_field(1, b"key-00") + encode_field(2, b"key-01"))
COMPACTION = encode_request(7, encode_integers(81))
ALARM, ALARM_END = (encode_request(10, encode_integers(action, 9, 1)) for action in (1, 2))
MEMBERSHIP_CHANGE = encode_integers(1)
PUT_81, PUT_82 = encode_put(81), encode_put(82)


async def rebuild_after_requests(directory, requests, revisions, has_deletion=False):
    """The requests follow the checkpoint, and the replaced file has compacted revision 81."""
    log = list(COMMITTED_LOG)
    for offset, request in enumerate(requests, CHECKPOINT_INDEX):
        log[offset] = ENTRY_RECORD, log[offset][1] + request
    config = create_member(directory, [*HEADER, *log[:90], *LOCAL_LOG[len(HEADER) + 95 :]])
    receive_snapshot(config)
    index, compaction = SNAPSHOT_INDEX.to_bytes(8), encode_revision(81)
    later = create_buckets(revisions, consistent_index=index, scheduledCompactRev=compaction)
    later[b"members"] = {b"2": b"server-2"}
    if has_deletion:
        later[b"key"][encode_revision(82) + b"t"] = b"\x0a\x07key-005"
    write_file(get_retained_database_path(config), later)
    if not await rebuild_database(config, LogPeers(HEADER + log), allows_placeholder=False):
        return None
    buckets = read_buckets(get_database_path(config))
    assert buckets[b"meta"][b"scheduledCompactRev"] == compaction
    assert buckets[b"key"].items() <= later[b"key"].items()
    return buckets


@pytest.mark.parametrize(
    ("requests", "last_revision", "expected_index", "expected_revision"),
    [
        pytest.param([b"", PUT_81, COMPACTION], 81, 82, 81, id="last_put"),
        pytest.param([PUT_81, COMPACTION, b"", PUT_82], 82, 84, 82, id="later_put"),
        pytest.param([PUT_81, COMPACTION, PUT_82], 81, 81, 81, id="unapplied_put"),
        pytest.param([PUT_81, PUT_82, PUT_82, COMPACTION], 82, 81, 81, id="repeated_last_put"),
        pytest.param([PUT_81, PUT_81, COMPACTION, COMPACTION], 81, 83, 81, id="repeated_put"),
        pytest.param([PUT_81, PUT_81, COMPACTION, PUT_82, PUT_82], 82, 83, 81, id="repeated_puts"),
        pytest.param([DELETION, COMPACTION], 80, 82, 80, id="compacted_deletion"),
    ],
)
async def test_compaction_after_the_checkpoint_permits_a_rebuild(
    tmp_path, requests, last_revision, expected_index, expected_revision
):
    buckets = await rebuild_after_requests(tmp_path, requests, range(20, last_revision + 1))
    assert buckets[b"meta"][b"consistent_index"] == expected_index.to_bytes(8)
    assert buckets[b"key"] == create_buckets(range(20, expected_revision + 1))[b"key"]


async def test_deletion_of_a_prefix_identifies_its_entry(tmp_path):
    requests = [PUT_81, PUT_81, DELETION, COMPACTION]
    buckets = await rebuild_after_requests(tmp_path, requests, range(1, 82), has_deletion=True)
    assert buckets[b"meta"][b"consistent_index"] == (83).to_bytes(8)
    assert max(buckets[b"key"]) == encode_revision(82) + b"t"


@pytest.mark.parametrize(
    "requests",
    [
        [],
        [PUT_81, PUT_81, PUT_82, PUT_82],
        [MEMBERSHIP_CHANGE, PUT_81, PUT_82, COMPACTION, MEMBERSHIP_CHANGE],
    ],
)
async def test_ambiguous_index_permits_no_rebuild(tmp_path, requests):
    assert await rebuild_after_requests(tmp_path, requests, range(20, 83)) is None


@pytest.mark.parametrize(
    ("before", "after", "expected_members", "has_alarm"),
    [
        ([ALARM], [ALARM_END], [b"2"], True),
        ([ALARM, ALARM_END], [ALARM], [b"2"], False),
        ([MEMBERSHIP_CHANGE], [], [b"2"], False),
        ([], [MEMBERSHIP_CHANGE], [b"1"], False),
    ],
)
async def test_members_and_alarms_are_those_of_the_selected_entry(
    tmp_path, before, after, expected_members, has_alarm
):
    requests = [DELETION, *before, COMPACTION, *after]
    buckets = await rebuild_after_requests(tmp_path, requests, range(20, 81))
    assert list(buckets[b"members"]) == expected_members
    assert list(buckets[b"alarm"]) == [encode_integers(9, 1)] * has_alarm


@mark_known_issue("either of two equal requests may have written each revision")
async def test_rebuild_needs_no_unique_write_after_a_compaction(tmp_path):
    requests = [PUT_81, PUT_81, PUT_82, COMPACTION, PUT_82]
    buckets = await rebuild_after_requests(tmp_path, requests, range(20, 83))
    check_promise(buckets is not None, "the earlier file is intact, and is not used")
