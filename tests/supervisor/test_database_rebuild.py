"""A malformed file is replaced only by one that matches a current digest."""

import errno
import itertools
import multiprocessing
import os
from dataclasses import replace
from mmap import PAGESIZE
from types import SimpleNamespace

import pytest
from support.known_issues import check_promise, mark_known_issue

from layerfair.supervisor import database_rebuild
from layerfair.supervisor.bolt_file import find_structural_damage, salvage_buckets
from layerfair.supervisor.bolt_writer import write_buckets
from layerfair.supervisor.content_digest import ContentDigest, DigestTracker, save_digest
from layerfair.supervisor.database_rebuild import _select_digests, rebuild_database
from layerfair.supervisor.etcd_process import get_database_path
from layerfair.supervisor.key_repair import get_retained_database_path, sum_hashes
from layerfair.supervisor.stored_entries import StoredEntry

ENTRIES = [StoredEntry(b"key-%03d" % n, bytes([n]) * 100, n) for n in range(1, 121)]
DIGEST = ContentDigest(120, sum_hashes(ENTRIES), 1)


def create_buckets(entries):
    rows = {
        revision.to_bytes(8) + b"_" + bytes(8): b"\x0a\x07%b\x10%c\x18%c\x20\x01\x2a\x64%b"
        % (key, revision, revision, value)
        for key, value, revision in entries
    }
    return {b"key": rows, b"meta": {b"consistent_index": b"\1"}, b"lease": {}}


def write_file(path, buckets):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        write_buckets(file, buckets)


def create_damaged_directory(directory, retained_entries, damaged_key, entries=ENTRIES):
    config = SimpleNamespace(metadata_directory=directory)
    write_file(get_retained_database_path(config), create_buckets(retained_entries))
    write_file(path := get_database_path(config), create_buckets(entries))
    content = bytearray(path.read_bytes())
    offset = content.index(damaged_key) // PAGESIZE * PAGESIZE
    content[offset : offset + PAGESIZE] = bytes(PAGESIZE)
    path.write_bytes(content)
    return config


@pytest.mark.parametrize("row_count", [0, 1, 2, 3, 20_000])
def test_written_file_is_well_formed_and_complete(tmp_path, row_count):
    rows = {b"%09d" % n: bytes(9000 if n % 1000 == 1 else n % 300) for n in range(row_count)}
    write_file(tmp_path / "db", buckets := create_buckets(ENTRIES) | {b"other": rows})
    assert find_structural_damage(tmp_path / "db") is None
    assert salvage_buckets(tmp_path / "db") == buckets


def test_lost_page_is_restored_and_later_writes_stay(tmp_path):
    config = create_damaged_directory(tmp_path, ENTRIES[:90], b"key-040")
    assert rebuild_database(config, DIGEST)
    assert find_structural_damage(get_database_path(config)) is None
    assert salvage_buckets(get_database_path(config)) == create_buckets(ENTRIES)


@pytest.mark.parametrize(
    ("retained_entries", "damaged_key", "digest"),
    [
        (ENTRIES[:39], b"key-040", DIGEST),
        ([e._replace(value=bytes(100)) for e in ENTRIES], b"key-040", DIGEST),
        (ENTRIES, b"key-040", replace(DIGEST, revision=121)),
        (ENTRIES, b"key-040", ContentDigest(119, sum_hashes(ENTRIES[:-1]), 1)),
        (ENTRIES, b"consistent_index", DIGEST),
    ],
    ids=["retained_too_old", "retained_damaged", "file_behind", "digest_behind", "other_bucket"],
)
def test_file_stays_if_no_result_matches(tmp_path, retained_entries, damaged_key, digest):
    config = create_damaged_directory(tmp_path, retained_entries, damaged_key)
    content = get_database_path(config).read_bytes()
    assert not rebuild_database(config, digest)
    assert get_database_path(config).read_bytes() == content


def save_own_digest(config):
    digest = replace(DIGEST, inode=get_database_path(config).stat().st_ino)
    save_digest(config, digest)
    return digest


def test_full_disk_keeps_the_only_digest_that_permits_a_rebuild(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "no space")

    config = create_damaged_directory(tmp_path, ENTRIES[:90], b"key-040")
    digest = save_own_digest(config)
    monkeypatch.setattr(database_rebuild, "write_buckets", fail_write)
    with pytest.raises(OSError, match="no space"):
        rebuild_database(config, digest)
    assert _select_digests([DigestTracker(config, None).read_digest()]) == [digest]


@pytest.mark.parametrize("is_after_call", [False, True])
@pytest.mark.parametrize(
    ("function_name", "call_index"),
    [("open", 0), ("open", 1), ("replace", 0), ("replace", 1), ("fsync", 0), ("fsync", 2)],
)
def test_crash_during_a_rebuild_leaves_a_digest_of_the_file(
    tmp_path, function_name, call_index, is_after_call
):
    config = create_damaged_directory(tmp_path, ENTRIES[:90], b"key-040")
    digest, function = save_own_digest(config), getattr(os, function_name)
    call_indexes = itertools.count()

    def call_or_exit(*arguments, **options):
        if next(call_indexes) != call_index:
            return function(*arguments, **options)
        if is_after_call:
            function(*arguments, **options)
        os._exit(0)

    def run_rebuild():
        setattr(os, function_name, call_or_exit)
        rebuild_database(config, digest)

    (process := multiprocessing.get_context("fork").Process(target=run_rebuild)).start()
    process.join()
    database_rebuild.finish_rebuild(config)
    (digest,) = _select_digests([DigestTracker(config, None).read_digest()])
    rebuild_database(config, digest)
    assert salvage_buckets(get_database_path(config)) == create_buckets(ENTRIES)


@mark_known_issue("the lost page's keys are searched for only as one run of the absent keys")
def test_lost_page_is_restored_although_one_of_its_keys_was_deleted(tmp_path):
    entries = [entry for entry in ENTRIES if entry.key != b"key-041"]
    config = create_damaged_directory(tmp_path, ENTRIES[:90], b"key-040", entries)
    is_rebuilt = rebuild_database(config, replace(DIGEST, value=sum_hashes(entries)))
    check_promise(is_rebuilt, "the earlier file has every lost entry, and none is restored")


def test_only_the_newest_digest_of_an_unreplaced_file_counts():
    replaced, older = replace(DIGEST, inode=None), replace(DIGEST, revision=119)
    assert _select_digests([None, older, replaced, DIGEST]) == [DIGEST]
    assert _select_digests([older, replaced]) == []
