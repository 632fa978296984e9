"""Gram rows from saved sketches equal those from the rows, and need no read of the kept rows."""

import os
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from layerfair.compute import gram_sketch_task, saved_sketches
from layerfair.compute.gram_sketch_task import compute_sketched_rows
from layerfair.compute.row_objects import create_row_reference, get_tile_layout
from layerfair.compute.saved_sketches import SketchSlots, delete_sketches
from layerfair.compute.tile_loader import TileLoader
from layerfair.compute.worker import Worker
from layerfair.storage.codec import encode_stripes
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import ShardStore, ShardWrite
from layerfair.tensors import build_schema
from layerfair.tensors.quantization import encode_values

kernels = pytest.importorskip("layerfair.compute.compiled_kernels")
SIZES = {"a.bias": 70, "a.weight": 40_000, "b.weight": 30_000}
SCHEMA = build_schema({name: np.zeros(size, np.float32) for name, size in SIZES.items()})
WIDTHS = {0: 333, 1: 1025}
SCALES = (1, 0, 1e-15, 1e14, 1, 1, 1, 1, 1)
# The kept rows skip a slot and are out of order.
KEPT_ROWS, NEW_ROWS = [6, 0, 1, 2, 3, 5], [7, 8]


class Server:
    def __init__(self, directory, monkeypatch):
        (store := ShardStore(directory, 1)).prepare()
        (scratch := Scratch(directory)).reset()
        config = SimpleNamespace(limits=SimpleNamespace(reserved_disk_bytes=0))
        layout, network = get_tile_layout(SCHEMA, 1), SimpleNamespace(local=store)
        self.worker = Worker(config, SCHEMA, layout, network, scratch, kernels)
        generator = np.random.default_rng(0)
        self.row_ids = [self._store_row(generator, scale) for scale in SCALES]
        self.loaded_ids, load_tile = set(), TileLoader.load_tile

        async def record_load(loader, index):
            self.loaded_ids.update(loader._row_ids)
            await load_tile(loader, index)

        monkeypatch.setattr(TileLoader, "load_tile", record_load)
        monkeypatch.setattr(saved_sketches, "_BATCH_BYTES", 7000)
        monkeypatch.setattr(gram_sketch_task, "_MIN_BATCH_ROWS", 4)
        monkeypatch.setattr(gram_sketch_task, "_MAX_BATCH_ROWS", 4)

    def _store_row(self, generator, scale):
        tiling, layout = self.worker.tiling, self.worker.layout
        tiles = np.zeros((len(tiling.tiles), layout.chunk_size), np.uint8)
        for piece in tiling.pieces:
            values = scale * generator.standard_normal(piece.size, np.float32)
            encoded = encode_values(values, piece.get_encoding("int4"))
            tiles[piece.tile_index, piece.get_byte_range("int4")] = encoded
        reference, stripes = create_row_reference("update", SCHEMA, "int4"), range(len(tiles))
        shards = encode_stripes(reference.object_id, layout, stripes, tiles.ravel().data, [0])
        self.worker.network.local.append(ShardWrite(reference, 0, "writer", 0), shards[0])
        return reference.object_id

    async def compute_rows(self, kept, new, slots, worker=None):
        self.loaded_ids.clear()
        ids = [[self.row_ids[row] for row in rows] for rows in (kept, new)]
        tile_indexes = range(len(self.worker.tiling.tiles))
        return await compute_sketched_rows(
            worker or self.worker, *ids, True, WIDTHS, tile_indexes, slots
        )

    async def check_last_pass(self, slots=(*KEPT_ROWS, *NEW_ROWS)):
        """Return the kept rows that it read."""
        arguments = KEPT_ROWS, NEW_ROWS, SketchSlots(slots, should_save=False)
        expected = await self.compute_rows(*arguments, replace(self.worker, kernels=None))
        actual = await self.compute_rows(*arguments)
        scales = np.ones(len(expected[0]))
        scales[: 2 * len(KEPT_ROWS)] = np.repeat([SCALES[row] for row in KEPT_ROWS], 2)
        for index, layer in enumerate(SCHEMA.layers):
            assert (np.abs(actual[index] - expected[index]) <= 2e-6 * layer.size * scales).all()
        return {row for row in KEPT_ROWS if self.row_ids[row] in self.loaded_ids}


@pytest.fixture
async def server(tmp_path, monkeypatch):
    server = Server(tmp_path, monkeypatch)
    await server.compute_rows([0, 1, 2], [3, 4, 5, 6], SketchSlots(range(7), should_save=True))
    return server


async def test_pass_reads_no_kept_row_until_the_sketches_are_deleted(server):
    assert await server.check_last_pass() == set()
    await delete_sketches(server.worker)
    assert await server.check_last_pass() == set(KEPT_ROWS)
    assert os.listdir(server.worker.scratch.sketches) == []


async def test_slot_of_another_row_is_not_used(server):
    assert await server.check_last_pass([0, 6, 1, 2, 3, 9, 7, 8]) == {0, 5, 6}


@pytest.mark.parametrize(("damage", "expected_rows"), [("flip", {3}), ("truncate", {3, 5, 6})])
async def test_damaged_sketches_are_computed_again(server, damage, expected_rows):
    path = min(server.worker.scratch.sketches.iterdir())
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content if damage == "flip" else content[: len(content) // 2])
    assert await server.check_last_pass() == expected_rows


async def test_nothing_is_saved_on_a_full_disk(tmp_path, monkeypatch):
    server = Server(tmp_path, monkeypatch)
    monkeypatch.setattr(Worker, "reserved_bytes", 1 << 60)
    await server.compute_rows([], [0, 1], SketchSlots(range(2), should_save=True))
    assert os.listdir(server.worker.scratch.sketches) == []
