import itertools
import random
from dataclasses import dataclass
from types import SimpleNamespace

import pytest

from layerfair.errors import UnavailableError
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.storage.codec import encode_stripes
from layerfair.storage.layout import create_reference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.shards import RecordAddress, ShardStore
from layerfair.storage.writer import create_memory_source, write_object

SERVER_COUNT, MAJORITY_COUNT = 9, 5
CONTENT = random.Random(0).randbytes(100_000)


@dataclass(frozen=True)
class FailingNetwork(ShardNetwork):
    """A server fails once it has stored as many batches as `remaining_counts` has for it."""

    stores: list
    remaining_counts: dict

    async def append(self, server_index, write, records):
        if server_index in self.remaining_counts:
            self.remaining_counts[server_index] -= 1
            if self.remaining_counts[server_index] < 0:
                raise UnavailableError("injected failure")
        self.stores[server_index].append(write, records)


@pytest.fixture
def network(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfair.storage.layout._BATCH_BYTES", len(CONTENT) // 4)
    table = PeerTable(SERVER_COUNT)
    stores = [ShardStore(tmp_path / str(index), SERVER_COUNT) for index in range(SERVER_COUNT)]
    for index, store in enumerate(stores):
        store.prepare()
        table.set_health(index, ServerHealth())
    return FailingNetwork(0, stores[0], SimpleNamespace(table=table), stores, {})


@pytest.mark.parametrize("seed", range(16))
async def test_object_survives_any_minority_after_failures_in_any_batches(network, seed):
    generator = random.Random(seed)
    for index in generator.sample(range(SERVER_COUNT), 1 + seed % 4):
        network.remaining_counts[index] = generator.randrange(4)
    reference = create_reference("update", len(CONTENT), 1024)
    await write_object(network, reference, create_memory_source(CONTENT))
    assert max(network.remaining_counts.values()) < 0

    layout = network.get_layout(reference)
    stripes = range(layout.stripe_count)
    holdings = [store.list_shards().get(reference.object_id, []) for store in network.stores]
    expected = encode_stripes(reference.object_id, layout, stripes, CONTENT, set().union(*holdings))
    for store, shard_indexes in zip(network.stores, holdings, strict=True):
        for shard_index in shard_indexes:
            addresses = [RecordAddress(reference, shard_index, tuple(stripes))]
            assert store.read_records(addresses) == expected[shard_index]
    for survivors in itertools.combinations(holdings, MAJORITY_COUNT):
        assert len(set().union(*survivors)) >= MAJORITY_COUNT


async def test_write_fails_if_a_majority_fails_in_the_last_batch(network):
    network.remaining_counts.update(dict.fromkeys(range(MAJORITY_COUNT), 3))
    reference = create_reference("update", len(CONTENT), 1024)
    with pytest.raises(UnavailableError, match="only 4 of the 5 required servers"):
        await write_object(network, reference, create_memory_source(CONTENT))
