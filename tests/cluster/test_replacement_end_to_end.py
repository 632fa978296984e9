"""An operator renews certificates and replaces a machine while a member trains."""

import ssl

import numpy as np
from support.cluster import copy_deployment, start_cluster, wait_until

from layerfair import Client, Evaluation
from layerfair.client.transport import Transport
from layerfair.cluster.local import LocalServer
from layerfair.cluster.maintenance import renew_identities, replace_machine
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.cluster.provisioning import Deployment


def train_one_round(client):
    model = client.fetch_model()
    weights = {name: array + np.float32(0.01) for name, array in model.weights.items()}
    client.submit_update(model, weights, Evaluation(loss=0.5, accuracy=0.5, sample_count=10))
    return client.fetch_model(after_version=model.version, timeout=120)


def test_member_follows_a_replaced_and_renewed_cluster(tmp_path):
    ((base_port, reservation),) = reserve_free_blocks(1).items()
    with (
        reservation,
        start_cluster(tmp_path / "running", server_count=3, round_seconds=0.2) as cluster,
        Client(cluster.member_kits["member-001"]) as client,
        Transport(cluster.member_kits["member-002"]) as transport,
    ):
        a, b, old = cluster.servers
        assert train_one_round(client).version == 1
        api_address = (a.config.address.host, a.config.address.api_port)
        old_certificate = ssl.get_server_certificate(api_address)
        renew_identities(Deployment(cluster.directory), [])
        wait_until(lambda: ssl.get_server_certificate(api_address) != old_certificate)

        old.wipe()
        deployment = copy_deployment(cluster, tmp_path / "operator")
        config = replace_machine(deployment, "server-3", f"localhost:{base_port}")
        new = LocalServer(config, tmp_path / "new.log")
        cluster.servers[2] = new
        new.start()
        new.wait_until_ready()
        expected = {server.url: "healthy" for server in cluster.servers}
        wait_until(
            lambda: {s["url"]: s["state"] for s in transport.get_status()["servers"]} == expected,
            timeout=120,
        )
        assert new.url in transport.pool.urls

        a.wipe()  # Only b and the new machine remain, so the new one must hold its share.
        assert train_one_round(client).version == 2
        assert b.is_running()
