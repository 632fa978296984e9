"""How owners of layers and the servers of their passes wait for each other."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import LayerSolution
from layerfair.aggregation.passes.records import LayerStep
from layerfair.compute import driver, messages, pass_service, tasks
from layerfair.compute.pass_service import PassService
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerTable, hedging
from layerfair.storage.scratch import Scratch
from layerfair.tensors import build_schema
from layerfair.tensors.tiles import get_tiling

SCHEMA = build_schema({f"layer{index}.weight": np.zeros(4000, np.float32) for index in range(2)})
SESSION = messages.GramSession("session", (0, 1), (0, 0))
REQUEST = messages.SolveRequest("job", SESSION, (0, 1, 2), (0, 1, 2), (1, 0), 1, ("a",), 1, 0.4, "")


class Cluster:
    """Three servers with one worker each. The first two own a layer."""

    def __init__(self, directory):
        self.solve_permissions = [asyncio.Event(), asyncio.Event()]
        self.pass_permission = asyncio.Event()
        self.pass_permission.set()
        self.responses, self.has_busy_response = [], asyncio.Event()
        self.summed_tile_indexes = []
        self.services = [self._create_service(directory / str(i), i) for i in range(3)]

    def _create_service(self, directory, index):
        directory.mkdir()
        (scratch := Scratch(directory)).reset()

        async def run_task(task, *arguments):
            if task is not tasks.solve_partitions:
                await self.pass_permission.wait()
                self.summed_tile_indexes += arguments[-1]
                return messages.CombineResult({}, {})
            await self.solve_permissions[index].wait()
            return {index: LayerStep(LayerSolution((1.0,), None))}

        async def send_request(target, path, body, *options):
            request = decode_json(messages.CombineRequest, body)
            response = await self.services[target].combine_rows(request)
            self.responses.append((index, target, bool(response)))
            if not response:
                self.has_busy_response.set()
            return response

        return PassService(
            SCHEMA,
            scratch,
            SimpleNamespace(table=PeerTable(3), server_index=index, request=send_request),
            SimpleNamespace(worker_count=1, task_count=2, run=run_task),
            SimpleNamespace(
                lend_matrices=lambda _, solve: solve({index: None} if index < 2 else {})
            ),
            SimpleNamespace(delete_other_jobs=lambda _: asyncio.sleep(0)),
        )

    def start_solve(self, index):
        return asyncio.create_task(self.services[index].solve_layers(REQUEST))


async def test_pass_is_repeated_while_a_solve_occupies_a_servers_workers(tmp_path, monkeypatch):
    monkeypatch.setattr(pass_service, "_MAX_BUSY_SECONDS", 0.01)
    cluster = Cluster(tmp_path)
    solves = [cluster.start_solve(index) for index in (1, 2)]
    await solves[1]
    cluster.solve_permissions[0].set()
    solves.append(cluster.start_solve(0))
    await asyncio.wait_for(cluster.has_busy_response.wait(), 30)
    assert not solves[-1].done()
    cluster.solve_permissions[1].set()
    results = [decode_json(messages.SolveResult, body) for body in await asyncio.gather(*solves)]
    assert [list(result.solutions) for result in results] == [[1], [], [0]]
    assert (0, 1, True) in cluster.responses


def shorten_timeouts(monkeypatch):
    monkeypatch.setattr(pass_service, "_MAX_BUSY_SECONDS", 0.01)
    monkeypatch.setattr(driver, "STAGE_HEDGE_SECONDS", 0.5)
    monkeypatch.setattr(hedging, "_HEDGE_FACTOR", 0)


@pytest.mark.parametrize("busy_indexes", [(1,), (1, 2)])
async def test_busy_responses_neither_expire_nor_repeat_other_servers_passes(
    tmp_path, monkeypatch, busy_indexes
):
    shorten_timeouts(monkeypatch)
    cluster = Cluster(tmp_path)
    for index in busy_indexes:
        cluster.services[index]._solve_count = 1
    for service in cluster.services:
        service._request = REQUEST
    cluster.solve_permissions[0].set()
    if len(busy_indexes) == 2:
        cluster.pass_permission.clear()
    solve = cluster.start_solve(0)
    assert not (await asyncio.wait([solve], timeout=1.5))[0]
    cluster.pass_permission.set()
    for index in busy_indexes:
        cluster.services[index]._solve_count = 0
    assert list(decode_json(messages.SolveResult, await solve).solutions) == [0]
    assert sorted(target for _, target, is_done in cluster.responses if is_done) == [0, 1, 2]


async def test_pass_that_hangs_after_a_busy_response_exceeds_the_hedge_time(tmp_path, monkeypatch):
    shorten_timeouts(monkeypatch)
    cluster = Cluster(tmp_path)
    for service in cluster.services:
        service._request = REQUEST
    cluster.services[1]._solve_count = 1
    await cluster.services[1]._pass_slots.acquire()
    cluster.solve_permissions[0].set()
    solve = cluster.start_solve(0)
    await cluster.has_busy_response.wait()
    cluster.services[1]._solve_count = 0
    with pytest.raises(driver.StageError) as failure:
        await asyncio.wait_for(solve, 30)
    assert failure.value.timed_out_links == {(0, 1)}


@pytest.mark.parametrize("earlier_owners", [(0, 1), (0, 2), (1, 2)])
@pytest.mark.parametrize("layer_index", [0, 1])
async def test_pass_that_precedes_a_jobs_second_solve_request_sums_each_tile_once(
    tmp_path, earlier_owners, layer_index
):
    """The other servers still have the first request, from before a repaired owner was added."""
    cluster = Cluster(tmp_path)
    for service in cluster.services:
        service._request = replace(REQUEST, owner_indexes=earlier_owners)
    cluster.solve_permissions[layer_index].set()
    await cluster.start_solve(layer_index)
    assert sorted(cluster.summed_tile_indexes) == [
        index
        for index, tile in enumerate(get_tiling(SCHEMA).tiles)
        if any(piece.tensor.layer_index == layer_index for piece in tile)
    ]


async def test_pass_that_precedes_the_coordinators_request_waits_for_it(tmp_path):
    cluster, request = Cluster(tmp_path), messages.CombineRequest("job", {}, (0, 1, 2), 10)
    response = asyncio.create_task(cluster.services[2].combine_rows(request))
    await asyncio.sleep(0.01)
    assert not response.done()
    await cluster.start_solve(2)
    assert await response == encode_json(messages.CombineResult({}, {}))
    with pytest.raises(UnavailableError, match="was replaced"):
        await cluster.services[2].combine_rows(replace(request, job_id="other", timeout_factor=0))
