"""Passes on real shards: increments, their saved sums, and the rows that a worker keeps open."""

import os
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from support.rows import store_int4_row

from layerfair.aggregation.passes.records import Increment, LayerSum
from layerfair.compute import pass_task, tile_loader
from layerfair.compute.assembly import get_job_path
from layerfair.compute.kernel_loading import load_kernels
from layerfair.compute.pass_task import PassRows, combine_tiles
from layerfair.compute.row_objects import get_tile_layout
from layerfair.compute.tile_loader import TileLoader
from layerfair.compute.worker import Worker
from layerfair.errors import UnavailableError
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import ShardStore
from layerfair.tensors import build_schema
from layerfair.tensors.quantization import round_values

SIZES = {"a.weight": 530_000, "b.weight": 5000}
SCHEMA = build_schema({name: np.zeros(size, np.float32) for name, size in SIZES.items()})
ROW_COUNT = 11


class Server:
    def __init__(self, directory, has_kernels):
        (store := ShardStore(directory, 1)).prepare()
        (scratch := Scratch(directory)).reset()
        network = SimpleNamespace(local=store, server_index=0)
        kernels = load_kernels(SCHEMA, directory) if has_kernels else None
        self.worker = Worker(None, SCHEMA, get_tile_layout(SCHEMA, 1), network, scratch, kernels)
        self.generator = np.random.default_rng(0)
        values = self.generator.standard_normal((ROW_COUNT, SCHEMA.coordinate_count), np.float32)
        self.rows = PassRows("job", [store_int4_row(self.worker, row) for row in values], 6)
        self.layers = [
            np.array([round_values(row, 4) for row in part], np.float64)
            for part in np.split(values, [SIZES["a.weight"]], axis=1)
        ]
        for kind in ("payloads", "sums"):
            get_job_path(scratch, "job", kind).touch()

    async def run_pass(self, steps):
        tile_indexes = range(len(self.worker.tiling.tiles))
        return (await combine_tiles(self.worker, self.rows, steps, tile_indexes)).products

    async def save_sums(self):
        first = self.generator.standard_normal((2, ROW_COUNT), np.float32)
        first[0, 6:] = 0
        await self.run_pass(dict.fromkeys((0, 1), LayerSum(first, 4, 1, False, 1, (0, -1, -1, 1))))
        return first

    def create_increment(self, rows):
        coefficients = self.generator.standard_normal((2, len(rows)), np.float32)
        coefficients[:, 0] = 0  # This row is only measured.
        weights = np.float32([[0.5, 0, 0, 0], [-1, 0, 0, 2]])
        increment = Increment(np.int32(rows), coefficients, weights)
        return LayerSum(np.empty((2, 0), np.float32), 4, 1, False, 2, increment=increment)


@pytest.fixture
def server(tmp_path, request):
    server = Server(tmp_path, getattr(request, "param", False))
    yield server
    server.worker.retained.close()


@pytest.mark.parametrize("server", [False, True], indirect=True)
@pytest.mark.parametrize("block_bytes", [70_000, 1 << 30])
async def test_increment_reads_only_its_rows_and_equals_the_whole_sum(
    server, monkeypatch, block_bytes
):
    monkeypatch.setattr(pass_task, "_MAX_BLOCK_BYTES", block_bytes)
    first, read_ids, compute_checksum = (
        await server.save_sums(),
        set(),
        tile_loader.compute_checksum,
    )

    def record_read(object_id, *arguments):
        read_ids.add(object_id)
        return compute_checksum(object_id, *arguments)

    monkeypatch.setattr(tile_loader, "compute_checksum", record_read)
    steps = {0: server.create_increment([1, 2, 7, 10]), 1: server.create_increment([0, 2, 8])}
    products = await server.run_pass(steps)
    assert read_ids == {server.rows.row_ids[row] for row in (0, 1, 2, 7, 8, 10)}
    for index, matrix in enumerate(server.layers):
        increment = steps[index].increment
        rows = matrix[increment.row_indexes]
        sums = increment.coefficients @ rows + increment.saved_weights[:, [0, 3]] @ first @ matrix
        others = [[sums[0] @ sums[1], sums[0] @ sums[0]], [0, sums[1] @ sums[1]]]
        expected = np.hstack([sums @ rows.T, others])
        np.testing.assert_allclose(products[index], expected, atol=1e-6 * expected.max())


@pytest.mark.parametrize("server", [False, True], indirect=True)
async def test_sums_have_the_same_bits_whichever_rows_another_layer_adds(server):
    """Tied tensors need that to get equal steps."""
    await server.save_sums()
    step = replace(server.create_increment([1, 2, 4, 7, 10]), bit_count=32, is_candidate=True)
    neighbour, results = server.create_increment([0, 3, 5, 8, 9]), []
    for steps in ({1: step}, {0: neighbour, 1: step}):
        tile_indexes = range(len(server.worker.tiling.tiles))
        results.append(await combine_tiles(server.worker, server.rows, steps, tile_indexes))
    assert any(len({p.tensor.name for p in tile}) == 2 for tile in server.worker.tiling.tiles)
    assert all(results[0].payloads.values())
    assert results[0].payloads == results[1].payloads != {}


async def test_corrupt_saved_sum_fails_the_pass(server):
    await server.save_sums()
    with get_job_path(server.worker.scratch, "job", "sums").open("r+b") as file:
        file.seek(100)
        file.write(b"corrupt")
    with pytest.raises(UnavailableError, match="saved sum"):
        await server.run_pass({0: server.create_increment([1, 2])})


async def test_rows_are_prefetched_only_after_a_cache_miss(server, monkeypatch):
    prefetches, read, is_cached = [], os.preadv, True

    def read_record(descriptor, buffers, offset, flags=0):
        if flags and not is_cached:
            raise BlockingIOError
        return read(descriptor, buffers, offset)

    monkeypatch.setattr(tile_loader, "_NO_WAIT_FLAG", 8)
    monkeypatch.setattr(os, "preadv", read_record)
    monkeypatch.setattr(os, "posix_fadvise", lambda *arguments: prefetches.append(arguments))
    steps = {0: LayerSum(np.ones((1, ROW_COUNT), np.float32), 4, 1, False, 1)}
    expected = await server.run_pass(steps)
    assert not prefetches
    is_cached = False
    np.testing.assert_array_equal((await server.run_pass(steps))[0], expected[0])
    assert len(prefetches) == ROW_COUNT


async def test_rows_stay_open_until_another_loader_needs_descriptors(server):
    def count_descriptors():
        return len(os.listdir("/proc/self/fd"))

    initial_count = count_descriptors()
    for _ in range(2):
        await server.save_sums()
        assert count_descriptors() == initial_count + ROW_COUNT
    with TileLoader(server.worker, server.rows.row_ids[:1], [0]) as loader:
        await loader.load_tile(0)
        assert count_descriptors() == initial_count + 1
