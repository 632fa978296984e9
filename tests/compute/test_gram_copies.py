"""A copy of a Gram matrix equals its owner's, whichever passes it has missed."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
import safetensors.numpy

from layerfair._support.serialization import decode_json
from layerfair.compute import (
    assignment,
    gram_copies,
    gram_driver,
    gram_plan,
    gram_service,
    messages,
)
from layerfair.compute.gram_copies import GramCopies, export_new_rows
from layerfair.compute.gram_driver import GramMemory
from layerfair.compute.gram_service import GramService
from layerfair.compute.growing_gram import GrowingGram, MatrixLock, count_new_entries
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerTable
from layerfair.tensors import build_schema

SESSION = messages.GramSession("session", (0,), (0,), (), ((1,),))
HANDLERS = {
    messages.RESUME_PATH: GramService.resume_session,
    messages.GRAM_PATH: GramService.compute_partials,
    messages.REDUCE_PATH: GramService.reduce_partials,
}


@pytest.fixture(autouse=True)
def remove_delay(monkeypatch):
    monkeypatch.setattr(gram_copies, "_DELAY_SECONDS", 0)


async def test_copy_receives_only_the_rows_that_it_lacks():
    generator, total, entry_counts = np.random.default_rng(0), GrowingGram(), []

    async def send_request(server_index, path, body):
        if is_missed:
            raise UnavailableError("the owner is unreachable")
        response = export_new_rows({0: total}, decode_json(messages.CopyRequest, body))
        entry_counts.append(len(safetensors.numpy.load(response)["0"]))
        return response

    copies = GramCopies(1, SimpleNamespace(request=send_request), {}, MatrixLock())
    copied_ids = set()
    for number, is_missed in enumerate((True, False, False, True, True, False, False)):
        kept = np.flatnonzero(generator.random(len(total.row_ids)) < 0.8).tolist()
        row_ids = (*(total.row_ids[i] for i in kept), *(f"{number}-{i}" for i in range(30)))
        entries = generator.random(count_new_entries(len(kept), len(row_ids)), np.float32)
        total.replace_rows(row_ids, kept, [entries])
        copies.start_update(messages.GramRequest(SESSION, row_ids, tuple(kept), (0, 1), (0,)))
        await copies._task
        if not is_missed:
            kept_count = len(copied_ids.intersection(row_ids))
            assert entry_counts[-1] == count_new_entries(kept_count, len(row_ids))
            assert copies.matrices[0].row_ids == row_ids
            assert np.array_equal(copies.matrices[0].export_rows(), total.export_rows())
            copied_ids = set(row_ids)


@pytest.mark.parametrize("failed_indexes", [(0,), (1, 3), (2, 4)])
@pytest.mark.parametrize(("repeated_share", "pass_count"), [(0, 2), (1, 1)])
async def test_failure_after_the_last_pass_repeats_only_that_pass(
    monkeypatch, failed_indexes, repeated_share, pass_count
):
    """One server reads all rows. Row "0" is dropped at the close."""
    monkeypatch.setattr(assignment, "_MIN_COPIED_PRODUCTS", 0)
    monkeypatch.setattr(gram_driver, "_MAX_REPEATED_SHARE", repeated_share)
    schema = build_schema({f"layer{index}.weight": np.zeros(2000, "f4") for index in range(10)})
    values = np.random.default_rng(0).integers(-9, 9, (10, 9, 5)).astype(np.float32)
    widths, new_counts = (0,) * 10, []

    async def compute_batch(pool, request, tasks, slots):
        kept, new = np.split([*map(int, request.row_ids)], [len(request.kept_indexes)])
        new_counts.append(len(new))
        pairs = values[:, new] @ values[:, new].mT
        parts = values[:, kept] @ values[:, new].mT, pairs[:, *np.tril_indices(len(new))]
        entries = np.hstack([parts[0].reshape(10, -1), parts[1], pairs.diagonal(0, 1, 2)])
        return dict(enumerate(entries))

    async def send_request(index, path, body):
        if path == messages.COPY_PATH:
            return await services[index].export_copies(decode_json(messages.CopyRequest, body))
        return await services[index].get_partials(decode_json(messages.PartialsRequest, body))

    async def run_job(grams, indexes, row_ids, is_closed):
        async def run_stage(path, request):
            return await asyncio.gather(*(HANDLERS[path](services[i], request) for i in indexes))

        job = SimpleNamespace(
            control=control,
            server_indexes=indexes,
            owner_indexes=indexes[:1],
            run_stage=run_stage,
            add_repaired_owners=lambda: None,
        )
        session = await grams.update_rows(job, row_ids, widths, 9, is_closed)
        await asyncio.gather(*filter(None, (s._state.copies._task for s in services)))
        return session

    monkeypatch.setattr(gram_service, "compute_batch", compute_batch)
    monkeypatch.setattr(gram_plan, "_MIN_BATCH_ENTRY_COUNT", 1)
    monkeypatch.setattr(gram_plan, "split_row_blocks", lambda *_: [slice(0, 0)])
    monkeypatch.setattr(gram_service.SubstituteFetcher, "fetch_rows", AsyncMock())
    pool = SimpleNamespace(task_count=1)
    control, grams = SimpleNamespace(table=PeerTable(5), request=send_request), GramMemory(schema)
    services = [GramService(schema, index, control, pool) for index in range(5)]
    await run_job(grams, tuple(range(5)), "012345", is_closed=False)
    await run_job(grams, tuple(range(5)), "12345678", is_closed=True)
    new_counts.clear()
    survivors = tuple(index for index in range(5) if index not in failed_indexes)
    session = await run_job(grams := GramMemory(schema), survivors, "87654321", is_closed=True)
    assert max(new_counts) == 3
    assert grams._last_request.pass_number + 1 == pass_count
    new_counts.clear()
    assert await run_job(grams, survivors, "12345678", is_closed=True) == session
    assert not new_counts
    expected = values[:, 1:] @ values[:, 1:].mT
    assert np.array_equal(grams.get_summary("12345678"), expected.sum(axis=0))
    for index, owner in enumerate(session.layer_owners):
        matrix = services[owner]._state.totals[index].get_matrix("12345678")
        assert np.array_equal(matrix, expected[index])
