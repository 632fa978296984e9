"""The coordinator's stand-in worker outlives a certificate, like every process of a server."""

import asyncio

from support.metadata_cluster import create_metadata_cluster, destroy_cluster

from layerfair.cluster.maintenance import renew_identities
from layerfair.cluster.provisioning import Deployment
from layerfair.rpc import PeerTable
from layerfair.server import stand_in_worker
from layerfair.tls.certificates import read_serial
from layerfair.tls.contexts import get_loaded_serial


async def test_running_worker_loads_a_renewed_certificate(tmp_path, monkeypatch):
    is_waiting = asyncio.Event()

    async def wait_until_due(context, timeout):
        is_waiting.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(stand_in_worker, "_create_runner", lambda config, pause: None)
    monkeypatch.setattr(stand_in_worker, "open_model_context", lambda node, *_: nodes.append(node))
    monkeypatch.setattr(stand_in_worker.stand_in_store, "wait_until_due", wait_until_due)
    cluster, nodes = create_metadata_cluster(tmp_path, 3), []
    config = cluster.servers[0].config
    worker = asyncio.create_task(
        stand_in_worker._serve_tasks(config, PeerTable(3), 0, None, 0, None)
    )
    try:
        async with asyncio.timeout(30):
            await is_waiting.wait()
            previous_serial = get_loaded_serial(config)
            renew_identities(Deployment(cluster.directory), [config.address.name])
            expected_serial = read_serial(config.identity_path)
            assert expected_serial != previous_serial
            while get_loaded_serial(config) != expected_serial:
                await asyncio.sleep(0.01)
    finally:
        worker.cancel()
        for node in nodes:
            await node.metadata.close()
            await node.network.peers.close()
        destroy_cluster(cluster)
