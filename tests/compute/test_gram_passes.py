"""Packed Gram matrices, and their computation in passes of bounded size."""

import asyncio
import pickle
from collections import defaultdict
from dataclasses import replace
from itertools import chain, pairwise
from types import SimpleNamespace

import numpy as np
import pytest
from support.cluster import start_cluster, wait_until
from support.injection import Injector
from support.members import EVALUATION

from layerfair import Client, FairAggregator, MemberUpdate
from layerfair.compute import gram_partials, messages
from layerfair.compute.gram_driver import GramMemory, split_passes
from layerfair.compute.gram_plan import list_segments, plan_gram_tasks, split_layer_batches
from layerfair.compute.gram_service import GramService
from layerfair.compute.gram_sketch_task import _multiply_rows
from layerfair.compute.growing_gram import GrowingGram, count_new_entries, narrow_entries
from layerfair.compute.piece_rows import RowGroup
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerTable
from layerfair.storage.scratch import Scratch
from layerfair.tensors import build_schema
from layerfair.tensors.quantization import round_values
from layerfair.tensors.sketches import get_signs, plan_sketch_widths, sketch_rows
from layerfair.tensors.tiles import get_tiling


@pytest.mark.parametrize("late_scale", [1, 2.0**70])
def test_triangle_equals_the_dense_matrix_as_rows_are_replaced(late_scale):
    """Entries with `late_scale` overflow float32. All entries are exact in their dtype."""
    generator = np.random.default_rng(0)
    vectors, triangle = np.empty((0, 5)), GrowingGram()
    for number, new_count in enumerate((0, 1, 64, 1300, 0, 130, 1)):
        kept = np.flatnonzero(generator.random(len(vectors)) < 0.9).tolist()
        new = generator.integers(-9, 9, (new_count, 5)) * (late_scale if number == 5 else 1)
        vectors = np.vstack([vectors[kept], new])
        gram = vectors @ vectors.T
        ids, new_pairs = np.arange(len(gram)).astype(str), new @ new.T
        rows = [vectors[: len(kept)] @ new.T, new_pairs[np.tril_indices(new_count)], new[:, 0]]
        triangle.replace_rows(tuple(ids), kept, [narrow_entries(np.concatenate(rows, axis=None))])
        (resumed := GrowingGram()).replace_rows(tuple(ids), (), [triangle.export_rows()])
        order = generator.permutation(len(vectors))
        for copy in (triangle, resumed, pickle.loads(pickle.dumps(triangle))):
            assert np.array_equal(copy.get_matrix(ids[order]), gram[np.ix_(order, order)])
            assert np.array_equal(copy.get_squared_norms(ids[order]), vectors[order, 0])


@pytest.mark.parametrize("layer_count", [1, 40, 1000])
@pytest.mark.parametrize("kept_count", [0, 3000, 5000])
def test_partial_sums_of_a_pass_take_at_most_400_megabytes(kept_count, layer_count):
    counts = split_passes(kept_count, 5000, layer_count)
    assert counts[-1] == 5000
    for start, stop in pairwise([kept_count, *counts]):
        assert 0 <= 4 * layer_count * count_new_entries(start, stop) <= 4e8


@pytest.mark.parametrize("row_count", [256, 1024, 5100])
def test_every_planned_sketch_is_narrow_and_can_be_multiplied(row_count):
    min_size = 32_768 if row_count > 1024 else 65_536
    sizes = (min_size - 1, min_size, 330_000, 1_000_000)
    schema = build_schema({f"layer{i}.weight": np.zeros(n, "f4") for i, n in enumerate(sizes)})
    widths = plan_sketch_widths(schema, (4,) * len(sizes), row_count)
    assert [bool(width) for width in widths] == [False, True, True, True]
    pieces, generator = get_tiling(schema).pieces, np.random.default_rng(0)
    for index, width in enumerate(widths[1:], 1):
        own_pieces = [piece for piece in pieces if piece.tensor.layer_index == index]
        column_count = sum(min(width, piece.size) for piece in own_pieces)
        assert 32_000 < column_count < (130_000 if row_count <= 1024 else 50_000)
        piece = max(own_pieces, key=lambda piece: piece.size)
        rows = generator.standard_normal((3, piece.size), np.float32)
        block, norms = np.zeros((3, width), np.float32), np.zeros(3)
        group = RowGroup(np.arange(3), rows.view(np.uint8), 0, "float32")
        group.write_sketches(get_signs(piece), width, norms, block, 0)
        sketches = sketch_rows(rows, get_signs(piece), width).astype(np.float64)
        actual = _multiply_rows(block, block)
        np.testing.assert_allclose(actual, sketches @ sketches.T, rtol=1e-5, atol=0.01)
        np.testing.assert_allclose(norms, (rows**2).sum(axis=1), rtol=1e-5)


async def test_server_that_rejoins_and_owns_no_layer_receives_the_session():
    schema = FairAggregator({"layer.weight": np.zeros(5000, np.float32)}).schema
    control, grams = SimpleNamespace(table=PeerTable(3)), GramMemory(schema)
    pool = SimpleNamespace(task_count=1)
    services = [GramService(schema, index, control, pool) for index in range(3)]
    handlers = {
        messages.RESUME_PATH: GramService.resume_session,
        messages.GRAM_PATH: GramService.compute_partials,
        messages.REDUCE_PATH: GramService.reduce_partials,
    }

    async def run_job(*indexes):
        async def run_stage(path, request):
            return [await handlers[path](services[index], request) for index in indexes]

        job = SimpleNamespace(
            control=control,
            server_indexes=indexes,
            owner_indexes=(1,),
            run_stage=run_stage,
            add_repaired_owners=lambda: None,
        )
        return await grams.update_rows(job, (), (0,), 1)

    session = await run_job(0, 1, 2)
    assert await run_job(0, 1) == session
    services[2] = GramService(schema, 2, control, pool)
    session = await run_job(0, 1, 2)
    assert session.layer_owners == (1,)
    assert await run_job(0, 1, 2) == session


async def test_new_session_cancels_the_queued_tasks_of_the_previous_one():
    schema = FairAggregator({"layer.weight": np.zeros(50_000, np.float32)}).schema
    queued = asyncio.Future()
    pool = SimpleNamespace(task_count=2, run=lambda *_: queued)
    service = GramService(schema, 0, SimpleNamespace(table=PeerTable(3)), pool)
    await service.resume_session(session := messages.GramSession("first", (0,), (0,)))
    request = messages.GramRequest(session, ("update-int4-1",), (), (0, 1), (0,))
    stage = asyncio.create_task(service.compute_partials(request))
    await asyncio.sleep(0.01)
    await service.resume_session(messages.GramSession("second", (0,), (0,)))
    with pytest.raises(UnavailableError, match="first was replaced"):
        await asyncio.wait_for(stage, 10)
    assert queued.cancelled()


@pytest.mark.parametrize("kept_count", [0, 3, 2000])
@pytest.mark.parametrize("task_count", [2, 64])
def test_tasks_cover_every_product_once(kept_count, task_count):
    sizes = (500_000, 70, 40_000, 9, 20_000, 70_000, 300, 200_000)
    schema = build_schema({f"layer{i}.weight": np.zeros(n, "f4") for i, n in enumerate(sizes)})
    widths, tiling = plan_sketch_widths(schema, (4,) * 8, 2000), get_tiling(schema)
    session = messages.GramSession("session", (0, 0, 0, 0, 0, 1, 1, 2), widths)
    row_ids, layers = tuple(f"update-int4-{i}" for i in range(kept_count + 500)), (0, 1, 2, 3, 5, 7)
    request = messages.GramRequest(session, row_ids, tuple(range(kept_count)), (0,), layers)
    tile_indexes, batches = range(0, len(tiling.tiles), 2), split_layer_batches(request)
    assert len(batches) == 4
    assert sorted(chain(*batches)) == list(layers)
    counts = defaultdict(lambda: np.zeros(kept_count + 1))  # The last one is for the new pairs.
    planned = plan_gram_tasks(schema, request, tile_indexes, task_count)
    for batch, tasks in zip(batches, planned, strict=True):
        for task in tasks:
            assert set(task.sketch_widths) <= set(batch)
            assert len(set(map(bool, task.sketch_widths.values()))) == 1
            for segment in list_segments(tiling, task.tile_indexes, task.sketch_widths):
                counts[segment.pieces[0].index][:-1][task.kept_rows] += 1
                counts[segment.pieces[0].index][-1] += task.has_new_pairs
    pieces = (piece for index in tile_indexes for piece in tiling.tiles[index])
    assert set(counts) == {p.index for p in pieces if p.tensor.layer_index in layers}
    assert all((count == 1).all() for count in counts.values())


def test_request_without_kept_rows_is_restored_only_after_its_previous_pass():
    session = messages.GramSession("session", (0,), (0,))
    first = messages.GramRequest(session, tuple("abcd"), (), (0,), (0,), pass_number=3)
    second = replace(first, row_ids=tuple("acde"), kept_indexes=(0, 2, 3), pass_number=4)
    short = second.omit_kept_rows(first)
    assert short.row_ids == ("e",)
    assert short.restore_kept_rows(first) == second
    reordered = replace(second, row_ids=tuple("cade"), kept_indexes=(2, 0, 3))
    assert reordered.omit_kept_rows(first) == reordered
    for previous in (None, replace(first, pass_number=2)):
        with pytest.raises(UnavailableError, match="missed Gram pass 3"):
            short.restore_kept_rows(previous)


async def test_partial_sums_are_awaited_and_sent_only_once(monkeypatch):
    monkeypatch.setattr(gram_partials, "_MAX_WAIT_SECONDS", 0.001)
    partials, responses = gram_partials.PassPartials(0), []
    request = messages.PartialsRequest(messages.GramSession("session", (0,), (0,)), 0, (0, 1))

    async def send_request(*_):
        if len(responses) == 2:
            partials.add_batch([0, 1], {1: np.ones(3, np.float32)})
        responses.append(await partials.answer_request(request))
        return responses[-1]

    with pytest.raises(UnavailableError, match="never started"):
        await partials.answer_request(request)
    partials.is_computing = True
    fetched = await gram_partials.fetch_partials(SimpleNamespace(request=send_request), 1, request)
    assert {index: list(entries) for index, entries in fetched.items()} == {1: [1, 1, 1]}
    with pytest.raises(UnavailableError, match="already sent"):
        await partials.answer_request(request)


def test_step_conflicts_with_no_update_after_many_passes_and_a_retry(tmp_path, monkeypatch):
    constants = {
        "compute.gram_driver._MAX_PASS_LAYER_ENTRIES": 10,
        "aggregation.passes.rounding._MARGIN_DEVIATIONS": 1e-3,
    }
    Injector(tmp_path, monkeypatch, constants=constants)
    weights = {f"layer{index}.weight": np.zeros(20_000, np.float32) for index in range(4)}
    generator, member_count = np.random.default_rng(0), 12
    signs = np.where(np.arange(member_count) % 3, 1, -1)[:, None]
    shared = generator.standard_normal((len(weights), 1, 20_000))
    noise = generator.standard_normal((len(weights), member_count, 20_000))
    deltas = dict(zip(weights, np.float32(signs * shared + noise), strict=True))
    settings = {"round_seconds": 0.01, "evaluation_timeout": 0, "step_encoding": "int4"}
    with start_cluster(
        tmp_path, weights, 3, member_count, min_updates=member_count, **settings
    ) as cluster:
        for index, kit in enumerate(cluster.member_kits.values()):
            client = Client(kit, upload_dtype="int4")
            trained = {name: rows[index] for name, rows in deltas.items()}
            client.submit_update(client.fetch_model(), trained, EVALUATION)
        model = client.fetch_model(after_version=0, timeout=120)
        client.submit_evaluation(model, EVALUATION)
        report = wait_until(lambda: client.get_report(1))
        assert any("'replan'" in server.log_path.read_text() for server in cluster.servers)
    for layer, (name, rows) in zip(report["layers"], deltas.items(), strict=True):
        decoded = np.array([round_values(row, 4) for row in rows], np.float64)
        step = model.weights[name].astype(np.float64)
        cosines = decoded @ step / np.linalg.norm(decoded, axis=1) / np.linalg.norm(step)
        assert -1e-6 <= cosines.min() < 3 * layer["rounding_margin"] + 1e-3
        assert layer["min_cosine"] == pytest.approx(cosines.min(), abs=1e-6)


@pytest.mark.parametrize(
    ("is_coordinator_killed", "has_copies"), [(True, False), (False, False), (True, True)]
)
def test_only_the_lost_layers_are_computed_again(
    tmp_path, monkeypatch, is_coordinator_killed, has_copies
):
    constants = {
        "coordinator.precomputation._MIN_PRODUCTS": 0,
        "coordinator.pass_schedule._BATCH_ROWS": 1,
    }
    if has_copies:
        constants["compute.assignment._MIN_COPIED_PRODUCTS"] = 0
    Injector(tmp_path, monkeypatch, constants=constants)
    weights = {f"layer{index}.weight": np.zeros(5000, np.float32) for index in range(6)}
    generator, updates = np.random.default_rng(0), {}
    with start_cluster(tmp_path, weights, 3, 5, min_updates=5, step_encoding="float32") as cluster:
        clients = [Client(kit, upload_dtype="float32") for kit in cluster.member_kits.values()]
        model = clients[0].fetch_model()

        def submit_update(index):
            mean = 1 if index % 3 else -1
            delta = {name: np.float32(generator.normal(mean, 1, 5000)) for name in weights}
            clients[index].submit_update(model, delta, EVALUATION, timeout=120)
            updates[index] = MemberUpdate(clients[index].member_id, delta, EVALUATION.loss, 1)

        def find_servers(text):
            return [server for server in cluster.servers if text in server.log_path.read_text()]

        for index in range(4):
            submit_update(index)
        coordinators = wait_until(lambda: find_servers("Gram entries of 4 updates"))
        if has_copies:
            wait_until(lambda: len(find_servers("copied Gram matrices of 4 rows")) == 3)
        next(s for s in cluster.servers if (s in coordinators) == is_coordinator_killed).kill()
        # Without a new coordinator no pass is due, so only the prefetch can save these tiles.
        directories = [Scratch(s.data_directory).tiles for s in cluster.servers if s.is_running()]
        wait_until(lambda: all(len(list(path.iterdir())) == 4 for path in directories))
        for index in (1, 4):
            submit_update(index)
        actual = clients[0].fetch_model(after_version=0, timeout=120).weights
        assert find_servers(f"resumed Gram matrices of 4 rows in {6 if has_copies else 4} layers")
    for name, expected in FairAggregator(weights).aggregate(updates.values()).weights.items():
        np.testing.assert_allclose(actual[name], expected, atol=1e-5)
