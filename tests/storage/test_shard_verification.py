import os
import random
import time

import pytest

from layerfair._support.device_reads import read_from_device
from layerfair.storage.codec import encode_stripes
from layerfair.storage.layout import ObjectReference, get_layout
from layerfair.storage.shards import ShardStore, ShardWrite

REFERENCE = ObjectReference("update-1", 12_000_000)
LAYOUT = get_layout(REFERENCE.size, 3)


@pytest.fixture
def store(tmp_path):
    store = ShardStore(tmp_path, 3)
    store.prepare()
    return store


@pytest.fixture(scope="module")
def batches():
    content, batches = random.Random(0).randbytes(REFERENCE.size), []
    for stripes in LAYOUT.list_batches():
        part = content[slice(*LAYOUT.get_byte_range(stripes))]
        records = encode_stripes(REFERENCE.object_id, LAYOUT, stripes, part, [1])[1]
        batches.append((ShardWrite(REFERENCE, 1, "writer", stripes.start), records))
    return batches


def test_late_duplicates_do_not_replace_a_damaged_shard(store, batches):
    for batch in batches:
        store.append(*batch)
    store.mark_damaged(REFERENCE.object_id, 1)
    store.append(*batches[0])
    with pytest.raises(OSError, match="missing records"):
        store.append(*batches[-1])
    assert store.list_intact_shards() == {}
    for batch in batches:
        store.append(*batch)
    assert store.list_intact_shards() == {REFERENCE.object_id: [1]}


def test_late_duplicates_do_not_recreate_a_deleted_shard(store, batches):
    store.append(*batches[0])
    with pytest.raises(OSError, match="missing records"):
        store.append(*batches[-1])
    assert store.list_object_ids() == set()


def test_partial_shard_of_a_recorded_object_is_deleted_early(store, batches, tmp_path):
    store.append(*batches[0])
    (path,) = (tmp_path / "shards-v1" / "incoming").iterdir()
    os.utime(path, (time.time() - 120,) * 2)
    store.delete_abandoned_writes(set())
    assert path.exists()
    store.delete_abandoned_writes({REFERENCE.object_id})
    assert not path.exists()


@pytest.mark.parametrize(("offset", "size"), [(0, 10), (65_530, 70_000), (199_990, 50), (10**6, 5)])
def test_device_read_returns_the_range(tmp_path, offset, size):
    (path := tmp_path / "file").write_bytes(content := random.Random(0).randbytes(200_000))
    assert read_from_device(path, offset, size) == content[offset : offset + size]
