import errno
import itertools
import os
import random
from pathlib import Path

import pytest

from layerfair.storage.codec import encode_stripes
from layerfair.storage.layout import ObjectReference, get_layout
from layerfair.storage.network import ShardQuery, answer_query
from layerfair.storage.placement import get_shard_index_limit
from layerfair.storage.shards import RecordAddress, ShardStore, ShardWrite

REFERENCE = ObjectReference("update-1", 12_000_000)
LAYOUT = get_layout(REFERENCE.size, 3)


@pytest.fixture
def store(tmp_path):
    store = ShardStore(tmp_path, 3)
    store.prepare()
    return store


def encode_batches():
    content, batches = random.Random(0).randbytes(REFERENCE.size), []
    for stripes in LAYOUT.list_batches():
        part = content[slice(*LAYOUT.get_byte_range(stripes))]
        records = encode_stripes(REFERENCE.object_id, LAYOUT, stripes, part, [1])[1]
        batches.append((ShardWrite(REFERENCE, 1, "writer", stripes.start), records))
    assert len(batches) == 3
    return batches


def test_late_duplicates_do_not_replace_a_sealed_shard(store):
    batches = encode_batches()
    for write, records in [*batches, batches[0], batches[-1]]:
        store.append(write, records)
    addresses = [RecordAddress(REFERENCE, 1, tuple(range(LAYOUT.stripe_count)))]
    assert store.read_records(addresses) == b"".join(records for _, records in batches)
    assert store.list_intact_shards() == {REFERENCE.object_id: [1]}


def test_write_that_spans_a_restart_fails_instead_of_sealing_a_partial_shard(store):
    first, second, _ = encode_batches()
    store.append(*first)
    store.prepare()
    with pytest.raises(FileNotFoundError):
        store.append(*second)
    assert store.list_shards() == {}


def test_transient_read_error_is_not_taken_for_damage(store, monkeypatch):
    for write, records in encode_batches():
        store.append(write, records)

    def raise_error(*arguments):
        raise OSError(errno.ENOMEM, "cannot allocate memory")

    monkeypatch.setattr(os, "preadv", raise_error)
    with pytest.raises(OSError, match="allocate"):
        store.read_records([RecordAddress(REFERENCE, 1, (0,))])
    assert store.list_damaged_shards() == set()


def test_query_for_one_object_does_not_list_a_large_directory(store, monkeypatch):
    shard_indexes = [1, get_shard_index_limit(3) - 1]
    object_ids = [f"update-{number:064}" for number in range(2000)]
    for object_id, shard_index in itertools.product(object_ids, shard_indexes):
        Path(store.get_path(object_id, shard_index)).touch()
    store.mark_damaged(object_ids[0], 1)
    assert store.list_shards(object_ids[1:]).keys() == set(object_ids[1:])
    list_directory, listed_names = os.listdir, []
    monkeypatch.setattr(
        os, "listdir", lambda path: listed_names.append(path.name) or list_directory(path)
    )
    for is_intact_required, expected in ((False, shard_indexes), (True, shard_indexes[1:])):
        query = ShardQuery([object_ids[0], "absent"], is_intact_required)
        assert answer_query(store, query) == {object_ids[0]: expected}
    assert "sealed" not in listed_names
