import asyncio

import pytest
from support.metadata_cluster import (
    create_metadata_cluster,
    destroy_cluster,
    start_servers,
    wait_until_recorded,
    write_value,
)


@pytest.fixture
async def start_metadata_cluster(tmp_path):
    """Starts a cluster that holds version 1, and in which every server has recorded the others."""
    clusters = []

    async def start(server_count, **settings):
        cluster = create_metadata_cluster(tmp_path, server_count, **settings)
        clusters.append(cluster)
        await start_servers(cluster.servers)
        await write_value(cluster.servers[0], b"1")
        if server_count > 1:
            await asyncio.gather(
                *(wait_until_recorded(s, cluster.servers) for s in cluster.servers)
            )
        return cluster

    yield start
    for cluster in clusters:
        for server in cluster.servers:  # Pytest shows this for a failed test.
            if server.log_path.exists():
                print(server.describe_failure("log"))
        destroy_cluster(cluster)
