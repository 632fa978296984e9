"""The records that survivors transfer to replace failed servers' tiles."""

import os
import random
from collections import Counter
from dataclasses import dataclass, field
from types import SimpleNamespace

import numpy as np

from layerfair.compute import tile_loader
from layerfair.compute.assignment import assign_chunks
from layerfair.compute.row_objects import create_row_reference, get_tile_layout
from layerfair.compute.tile_fetching import list_holders, save_absent_tiles
from layerfair.compute.tile_loader import TileLoader
from layerfair.compute.worker import Worker
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.storage.codec import encode_stripes
from layerfair.storage.layout import RECORD_PREFIX_BYTES
from layerfair.storage.network import ShardNetwork, answer_query
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import ShardStore, ShardWrite
from layerfair.tensors import build_schema

SERVER_COUNT = 9
SCHEMA = build_schema({"layer.weight": np.zeros(7_000_000, np.float32)})
LAYOUT = get_tile_layout(SCHEMA, SERVER_COUNT)


@dataclass(frozen=True)
class CountingNetwork(ShardNetwork):
    stores: list = field(default_factory=list)
    transferred_stripes: list = field(default_factory=list)
    fragment_indexes: list = field(default_factory=list)

    async def list_shards(self, server_index, query):
        return answer_query(self.stores[server_index], query)

    async def read_records(self, server_index, addresses):
        if server_index != self.server_index:
            self.transferred_stripes.extend(i for item in addresses for i in item.stripe_indexes)
        for item in addresses:
            self.fragment_indexes.extend(
                LAYOUT.get_fragment_index(item.shard_index, i) for i in item.stripe_indexes
            )
        return self.stores[server_index].read_records(addresses)


def create_worker(directory, reference, content):
    """Return a worker of server 0, after storing one row on all servers."""
    table, stripes = PeerTable(SERVER_COUNT), range(LAYOUT.stripe_count)
    stores = [ShardStore(directory / str(index), SERVER_COUNT) for index in range(SERVER_COUNT)]
    shards = encode_stripes(reference.object_id, LAYOUT, stripes, content, range(SERVER_COUNT))
    for index, store in enumerate(stores):
        store.prepare()
        store.append(ShardWrite(reference, index, "writer", 0), shards[index])
        table.set_health(index, ServerHealth())
    (scratch := Scratch(directory)).reset()
    network = CountingNetwork(0, stores[0], SimpleNamespace(table=table), stores)
    config = SimpleNamespace(limits=SimpleNamespace(reserved_disk_bytes=0))
    return Worker(config, SCHEMA, LAYOUT, network, scratch)


async def test_third_and_fourth_failure_fetch_no_stripe_again(tmp_path):
    reference = create_row_reference("update", SCHEMA, "int4")
    content, row_ids = random.Random(0).randbytes(reference.size), [reference.object_id]
    worker = create_worker(tmp_path, reference, content)
    table, transferred = worker.network.table, worker.network.transferred_stripes
    table.mark_down(8)
    for failed_index in (3, 4, 6):
        table.mark_down(failed_index)
        tile_indexes = assign_chunks(LAYOUT, tuple(table.list_up()))[0].substitute
        await save_absent_tiles(worker, *await list_holders(worker, row_ids), tile_indexes)
        with TileLoader(worker, row_ids, tile_indexes) as loader:
            for index in tile_indexes:
                await loader.load_tile(index)
                (group,) = loader.list_groups(worker.tiling.tiles[index][0])
                expected = content[index * LAYOUT.chunk_size :][: LAYOUT.chunk_size]
                assert group.records[0, RECORD_PREFIX_BYTES:].tobytes() == expected
        stripes = list({index // LAYOUT.data_count for index in tile_indexes})
        assert sorted(transferred) == sorted(stripes * (LAYOUT.data_count - 1))


async def test_one_failure_reads_one_parity_record_for_each_lost_tile(tmp_path):
    reference = create_row_reference("update", SCHEMA, "int4")
    worker = create_worker(tmp_path, reference, bytes(reference.size))
    worker.network.table.mark_down(8)
    tile_indexes = assign_chunks(LAYOUT, tuple(range(8)))[0].substitute
    holders = await list_holders(worker, [reference.object_id])
    remote_counts = [await save_absent_tiles(worker, *holders, tile_indexes) for _ in range(2)]
    assert remote_counts == [1, 0]
    is_parity = np.array(worker.network.fragment_indexes) >= LAYOUT.data_count
    assert is_parity.sum() == len(tile_indexes) > 0


async def test_release_of_an_extra_shard_causes_no_fetch_in_a_later_pass(tmp_path):
    reference = create_row_reference("update", SCHEMA, "int4")
    worker = create_worker(tmp_path, reference, bytes(reference.size))
    network, row_ids = worker.network, [reference.object_id]
    extra_path = network.local.get_path(reference.object_id, 8)
    os.link(network.stores[8].get_path(reference.object_id, 8), extra_path)
    tile_indexes = assign_chunks(LAYOUT, tuple(range(8)))[0].substitute
    await save_absent_tiles(worker, *await list_holders(worker, row_ids), tile_indexes)
    network.local.delete_shard(reference.object_id, 8)
    with TileLoader(worker, row_ids, tile_indexes) as loader:
        for index in tile_indexes:
            await loader.load_tile(index)
    assert len(network.fragment_indexes) == len(tile_indexes) > 0
    assert not network.transferred_stripes


async def test_tiles_are_fetched_once_although_their_file_was_deleted(tmp_path, monkeypatch):
    reference = create_row_reference("update", SCHEMA, "int4")
    worker = create_worker(tmp_path, reference, bytes(reference.size))
    worker.network.table.mark_down(8)
    tile_indexes = range(8, LAYOUT.chunk_count, SERVER_COUNT)

    def delete_file_once(*arguments):
        monkeypatch.undo()
        (worker.scratch.tiles / reference.object_id).unlink()
        return tile_loader.open_reader(*arguments)

    monkeypatch.setattr(tile_loader, "open_reader", delete_file_once)
    with TileLoader(worker, [reference.object_id], tile_indexes) as loader:
        for index in tile_indexes:
            await loader.load_tile(index)
    counts = Counter(worker.network.transferred_stripes)
    assert len(counts) > 2
    assert max(counts.values()) <= LAYOUT.data_count
