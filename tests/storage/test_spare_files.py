import os
import random
import shutil
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from layerfair.storage import spare_files
from layerfair.storage.codec import encode_stripes
from layerfair.storage.layout import ObjectReference
from layerfair.storage.shards import RecordAddress, ShardStore, ShardWrite

OLD, NEW = (ObjectReference(f"update-{name}", 12_000_000) for name in ("old", "new"))


def encode_batches(reference):
    content = random.Random(reference.object_id).randbytes(reference.size)
    layout, batches = reference.get_layout(3), []
    for stripes in layout.list_batches():
        part = content[slice(*layout.get_byte_range(stripes))]
        records = encode_stripes(reference.object_id, layout, stripes, part, [1])[1]
        batches.append((ShardWrite(reference, 1, "writer", stripes.start), records))
    return batches


def write_shard(store, reference):
    """Also check that its records can be read."""
    for batch in (batches := encode_batches(reference)):
        store.append(*batch)
    stripes = tuple(range(reference.get_layout(3).stripe_count))
    content = store.read_records([RecordAddress(reference, 1, stripes)])
    assert content == b"".join(records for _, records in batches)


@pytest.fixture
def store(tmp_path):
    store = ShardStore(tmp_path, 3)
    store.prepare()
    write_shard(store, OLD)
    return store


def list_spare_files(store):
    return list(store.spare_files.directory.glob("*"))


def test_new_shard_overwrites_the_file_of_a_deleted_one(store):
    path = store.get_path(OLD.object_id, 1)
    descriptor = os.open(path, os.O_PATH)  # Keeps the inode's number in use, but not the file open.
    store.delete_objects({OLD.object_id})
    assert store.list_object_ids() == set()
    write_shard(store, ObjectReference("update-smaller", 9_000_000))
    assert len(list_spare_files(store)) == 1
    write_shard(store, NEW)
    assert os.path.samestat(os.fstat(descriptor), os.stat(store.get_path(NEW.object_id, 1)))
    assert list_spare_files(store) == []
    os.close(descriptor)


@pytest.mark.parametrize("use", ["rb", "r+b", "hard_link"])
def test_file_that_is_still_in_use_is_not_overwritten(store, tmp_path, use):
    path = store.get_path(OLD.object_id, 1)
    with open(path, "rb") as file:
        expected_content = file.read()
    with ExitStack() as stack:
        if use == "hard_link":
            os.link(path, tmp_path / "copy")
        else:
            file = stack.enter_context(open(path, use))
        store.delete_objects({OLD.object_id})
        write_shard(store, NEW)
        content = (tmp_path / "copy").read_bytes() if use == "hard_link" else file.read()
    assert content == expected_content


def test_damaged_shard_is_not_reused(store):
    store.mark_damaged(OLD.object_id, 1)
    store.delete_objects({OLD.object_id})
    assert (list_spare_files(store), store.list_object_ids()) == ([], set())


def test_spare_file_that_missed_a_batch_is_not_sealed(store):
    store.delete_objects({OLD.object_id})
    first, _, last = encode_batches(NEW)
    store.append(*first)
    assert list_spare_files(store) == []
    with pytest.raises(OSError, match="missing records"):
        store.append(*last)
    assert store.list_object_ids() == set()


def test_duplicate_of_the_first_batch_does_not_replace_the_partial_shard(store):
    first, second, last = encode_batches(NEW)
    store.append(*first)
    store.append(*second)
    store.delete_objects({OLD.object_id})
    store.append(*first)
    store.append(*last)
    assert store.list_intact_shards() == {NEW.object_id: [1]}


@pytest.mark.parametrize("cause", ["expiry", "disk_space"])
def test_spare_file_is_deleted_when_it_expires_or_space_is_short(store, monkeypatch, cause):
    store.delete_objects({OLD.object_id})
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=100_000_000))
    store.spare_files.delete_surplus_files(reserved_bytes=40_000_000)
    assert len(list_spare_files(store)) == 1
    if cause == "expiry":
        monkeypatch.setattr(spare_files, "_EXPIRY_SECONDS", -1)
    store.spare_files.delete_surplus_files(40_000_000 if cause == "expiry" else 48_000_000)
    assert list_spare_files(store) == []
