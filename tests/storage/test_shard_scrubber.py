"""A shard counts as verified only after a successful read that started after the request."""

import shutil
from pathlib import Path

import pytest

from layerfair._support.task_failures import TaskFailures
from layerfair.rpc import PeerTable
from layerfair.storage.codec import encode_stripes
from layerfair.storage.layout import create_reference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.scrubber import ShardScrubber
from layerfair.storage.shards import RecordAddress, ShardStore, ShardWrite

REFERENCE = create_reference("model", 1000)
OBJECTS, SHARD_ID = {REFERENCE.object_id: REFERENCE}, (REFERENCE.object_id, 0)


class LocalPeers:
    def __init__(self):
        self.table = PeerTable(1)


@pytest.fixture
def scrubber(tmp_path):
    peers = LocalPeers()
    store = ShardStore(tmp_path, 1, peers.table.has_unmarked_damage)
    store.prepare()
    shards = encode_stripes(SHARD_ID[0], REFERENCE.get_layout(1), range(1), bytes(1000), [0])
    store.append(ShardWrite(REFERENCE, 0, "writer", 0), shards[0])
    scrubber = ShardScrubber(ShardNetwork(0, store, peers), TaskFailures(), lambda: False)
    scrubber.request_verification([SHARD_ID])
    return scrubber


async def test_shard_stays_unverified_until_its_object_is_known(scrubber):
    await scrubber.verify_shards({})
    assert scrubber.has_unverified_shards(OBJECTS)
    await scrubber.verify_shards(OBJECTS)
    assert not scrubber.has_unverified_shards(OBJECTS)


async def test_read_that_started_before_the_request_does_not_count(scrubber):
    scrubber.is_busy = lambda: scrubber.request_verification([SHARD_ID])  # Called after each read.
    await scrubber.verify_shards(OBJECTS)
    assert scrubber.has_unverified_shards(OBJECTS)


async def test_deleted_shard_is_not_verified(scrubber):
    scrubber.network.local.delete_shard(*SHARD_ID)
    await scrubber.verify_shards(OBJECTS)
    assert scrubber.has_unverified_shards(OBJECTS)


async def test_mark_that_failed_or_was_deleted_is_written_again(scrubber, tmp_path):
    store, directory = scrubber.network.local, tmp_path / "shards-v1" / "damaged"
    Path(store.get_path(*SHARD_ID)).write_bytes(b"truncated")
    for _ in range(2):
        shutil.rmtree(directory)
        store.read_records([RecordAddress(REFERENCE, 0, (0,))])
        assert scrubber.network.table.has_unmarked_damage.value
        with pytest.raises(FileNotFoundError):
            await scrubber.verify_shards(OBJECTS)
        directory.mkdir()
        await scrubber.verify_shards(OBJECTS)
        assert store.list_damaged_shards() == {SHARD_ID}
        assert scrubber.has_unverified_shards(OBJECTS)
