import os
import ssl
import tracemalloc
from contextlib import suppress

import pytest
from support.metadata_cluster import create_metadata_cluster, destroy_cluster

from layerfair.tls.contexts import create_peer_client_context, create_peer_server_context

UVLOOP_READ_BYTES = 256 * 1024


@pytest.fixture
def config(tmp_path):
    cluster = create_metadata_cluster(tmp_path, 1)
    yield cluster.servers[0].config
    destroy_cluster(cluster)


def connect_in_memory(config):
    upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = create_peer_client_context(config).wrap_bio(
        downstream, upstream, server_hostname=config.address.host
    )
    server = create_peer_server_context(config).wrap_bio(upstream, downstream, server_side=True)
    for endpoint in (client, server) * 2:
        with suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    return client, server


def test_read_allocates_at_most_one_record(config):
    client, server = connect_in_memory(config)
    client.write(b"heartbeat")
    tracemalloc.start()
    try:
        assert server.read(UVLOOP_READ_BYTES) == b"heartbeat"
        assert tracemalloc.get_traced_memory()[1] < UVLOOP_READ_BYTES // 4
    finally:
        tracemalloc.stop()


def test_reads_of_any_size_return_the_content_in_order(config):
    client, server = connect_in_memory(config)
    content, buffer = os.urandom(40_000), bytearray(100)
    client.write(content)
    assert server.read(10) == content[:10]
    assert server.read(len(buffer), buffer) == len(buffer)
    assert buffer == content[10:110]
    assert b"".join(server.read(UVLOOP_READ_BYTES) for _ in range(3)) == content[110:]
