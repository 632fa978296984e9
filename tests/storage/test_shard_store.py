import errno
import os
import random

import pytest

from layerfair.storage.codec import encode_stripes
from layerfair.storage.layout import ObjectReference, get_layout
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
