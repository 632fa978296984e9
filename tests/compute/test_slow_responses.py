"""A stage is lost if its response stops, however long one that still arrives takes."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest
from aiohttp import web
from support.metadata_cluster import create_metadata_cluster, destroy_cluster

from layerfair.compute import driver
from layerfair.compute.job_order import JobEpoch
from layerfair.rpc import PeerClient, PeerTable, ServerHealth
from layerfair.rpc.handshake import IDENTITY_PATH
from layerfair.rpc.timing import HEARTBEAT_SECONDS
from layerfair.server.listener import start_listener
from layerfair.tls.contexts import create_peer_server_context

PART, PART_COUNT, TIMEOUT_SECONDS = bytes(1000), 40, 4 * HEARTBEAT_SECONDS


@pytest.fixture
async def stage(tmp_path, monkeypatch):
    """A job on one server, whose response takes twice the timeout and stops at `sent_count`."""
    monkeypatch.setattr(driver, "HANG_SECONDS", TIMEOUT_SECONDS)
    cluster, table = create_metadata_cluster(tmp_path, 3), PeerTable(1)
    config, has_ended = cluster.servers[0].config, asyncio.Event()
    table.set_health(0, ServerHealth())

    async def send_parts(request):
        await (response := web.StreamResponse()).prepare(request)
        for _ in range(stage.sent_count):
            await response.write(stage.part)
            await asyncio.sleep(2 * TIMEOUT_SECONDS / PART_COUNT)
        if stage.sent_count < PART_COUNT:
            await has_ended.wait()
        return response

    (application := web.Application()).router.add_post(IDENTITY_PATH, send_parts)
    tls, address = create_peer_server_context(config), config.address
    listener = await start_listener(application, address.host, address.control_port, tls)
    client = PeerClient(config, table, "control_port")
    job = driver.RoundJob(client, SimpleNamespace(), (0,), (0,), JobEpoch(1, 1))
    stage = SimpleNamespace(run=lambda: job.run_stage(IDENTITY_PATH, None), part=PART)
    yield stage
    has_ended.set()
    await client.close()
    listener.cancel()
    with suppress(asyncio.CancelledError):
        await listener
    destroy_cluster(cluster)


async def test_response_that_keeps_arriving_may_exceed_the_timeout(stage):
    stage.sent_count = PART_COUNT
    assert await stage.run() == [PART * PART_COUNT]


async def test_response_that_stops_fails_its_stage(stage):
    stage.sent_count = 3
    with pytest.raises(driver.StageError, match="stalled"):
        await stage.run()


async def test_response_that_trickles_fails_its_stage(stage):
    stage.sent_count, stage.part = PART_COUNT, bytes(1)
    with pytest.raises(driver.StageError, match="stalled"):
        await stage.run()
