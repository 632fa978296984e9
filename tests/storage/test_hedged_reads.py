"""Fragment reads while one server's disk does not answer."""

import asyncio
import os
from dataclasses import dataclass, field
from types import SimpleNamespace

import pytest

from layerfair.rpc import PeerTable, ServerHealth
from layerfair.storage.layout import create_reference
from layerfair.storage.network import ShardNetwork, answer_query
from layerfair.storage.reader import read_object
from layerfair.storage.shards import ShardStore
from layerfair.storage.writer import create_memory_source, write_object

SERVER_COUNT = 5
CONTENT = os.urandom(1_000_000)


@dataclass(frozen=True)
class StallingNetwork(ShardNetwork):
    """Reads from `stalled_indexes` and listings of `unreachable_indexes` wait for `resumed`."""

    stores: list = field(default_factory=list)
    stalled_indexes: set = field(default_factory=set)
    unreachable_indexes: set = field(default_factory=set)
    resumed: asyncio.Event = field(default_factory=asyncio.Event)

    async def append(self, server_index, write, records):
        self.stores[server_index].append(write, records)

    async def list_shards(self, server_index, query):
        if server_index in self.unreachable_indexes:
            await self.resumed.wait()
        return answer_query(self.stores[server_index], query)

    async def read_records(self, server_index, addresses):
        if server_index in self.stalled_indexes:
            await self.resumed.wait()
        return self.stores[server_index].read_records(addresses)


@pytest.fixture
async def stored_object(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfair.storage.reader.TRANSFER_HEDGE_SECONDS", 0.05)
    table = PeerTable(SERVER_COUNT)
    stores = [ShardStore(tmp_path / str(index), SERVER_COUNT) for index in range(SERVER_COUNT)]
    for index, store in enumerate(stores):
        store.prepare()
        table.set_health(index, ServerHealth())
    network = StallingNetwork(0, stores[0], SimpleNamespace(table=table), stores)
    reference = create_reference("model", len(CONTENT))
    await write_object(network, reference, create_memory_source(CONTENT))
    return network, reference


@pytest.mark.parametrize("stalled_indexes", [{0}, {3}, {1, 2}, {0, 4}])
async def test_read_finishes_without_a_stalled_minority(stored_object, stalled_indexes):
    network, reference = stored_object
    network.stalled_indexes.update(stalled_indexes)
    assert await asyncio.wait_for(read_object(network, reference), 20) == CONTENT
    assert set(range(SERVER_COUNT)) - set(network.list_preferred()) == stalled_indexes


async def test_slow_servers_are_awaited_when_no_others_have_the_fragments(stored_object):
    network, reference = stored_object
    network.stalled_indexes.update({1, 2, 3})
    asyncio.get_running_loop().call_later(1, network.resumed.set)
    assert await read_object(network, reference) == CONTENT


async def test_object_is_not_reported_lost_while_a_read_is_pending(stored_object):
    network, reference = stored_object
    for index in (1, 2):
        network.stores[index].delete_objects({reference.object_id})
    network.stalled_indexes.add(3)
    asyncio.get_running_loop().call_later(1, network.resumed.set)
    assert await read_object(network, reference) == CONTENT


async def test_listing_of_a_slow_server_is_awaited_only_if_necessary(stored_object, monkeypatch):
    monkeypatch.setattr("layerfair.storage.reader.TRANSFER_HEDGE_SECONDS", 3600)
    network, reference = stored_object
    network.unreachable_indexes.add(3)
    network.table.record_timeout(3)
    assert await asyncio.wait_for(read_object(network, reference), 8) == CONTENT
    for index in (1, 2):
        network.stores[index].delete_objects({reference.object_id})
    asyncio.get_running_loop().call_later(1, network.resumed.set)
    assert await read_object(network, reference) == CONTENT
