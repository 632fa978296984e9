"""A malformed file is replaced only by one that matches a current digest."""

from dataclasses import replace
from mmap import PAGESIZE
from types import SimpleNamespace

import pytest

from layerfair.supervisor.bolt_file import find_structural_damage, salvage_buckets
from layerfair.supervisor.bolt_writer import write_buckets
from layerfair.supervisor.content_digest import ContentDigest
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


def create_damaged_directory(directory, retained_entries, damaged_key):
    config = SimpleNamespace(metadata_directory=directory)
    write_file(get_retained_database_path(config), create_buckets(retained_entries))
    write_file(path := get_database_path(config), create_buckets(ENTRIES))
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


def test_only_the_newest_digest_of_an_unreplaced_file_counts():
    replaced, older = replace(DIGEST, inode=None), replace(DIGEST, revision=119)
    assert _select_digests([None, older, replaced, DIGEST]) == [DIGEST]
    assert _select_digests([older, replaced]) == []
