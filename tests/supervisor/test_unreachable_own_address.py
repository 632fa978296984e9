"""A server behind NAT cannot reach its own advertised address."""

from dataclasses import replace

from support.metadata_cluster import connect, retry_until

from layerfair.supervisor.comparison import compare_with_peers
from layerfair.supervisor.comparison_decision import Outcome
from layerfair.supervisor.peers import Peers
from layerfair.supervisor.provenance import Provenance


async def test_database_is_compared_without_the_advertised_address(start_metadata_cluster):
    server = (await start_metadata_cluster(3)).servers[0]
    address, *others = server.config.configured_servers
    # Nothing listens on the API's port in this cluster.
    advertised = address.model_copy(
        update={"host": "localhost", "etcd_peer_port": address.api_port}
    )
    peers = Peers(
        replace(
            server.config,
            configured_servers=(advertised, *others),
            etcd_peer_listen_port=address.etcd_peer_port,
        )
    )

    async def is_agreed():
        comparison = await compare_with_peers(
            advertised, store, peers, Provenance(server.config), False
        )
        return comparison.outcome is Outcome.AGREED

    try:
        async with connect(server) as store:
            assert await retry_until(is_agreed, 60)
    finally:
        await peers.close()
