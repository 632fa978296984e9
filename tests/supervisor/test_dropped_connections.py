"""etcd's connections to its peers are silently dropped, while new ones work."""

import re
from contextlib import ExitStack

import pytest
from support.metadata_cluster import (
    connect,
    create_metadata_cluster,
    destroy_cluster,
    retry_until,
    start_servers,
    write_value,
)
from support.proxies import TcpProxy

from layerfair.config import CONFIG_FILE_NAME
from layerfair.metadata import Transaction

FORBID_RESETS = """
import runpy, sys
from layerfair.supervisor import child_sockets
child_sockets._SYS_PIDFD_GETFD = -1
sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')
"""


def forward_peer_port(server):
    """The proxy's kernel acknowledges every packet, so no timeout of TCP ends a stall."""
    port = server.config.address.etcd_peer_port
    path = server.config.directory / CONFIG_FILE_NAME
    path.write_text(f"etcd_peer_listen_port = {port + 1}\n{path.read_text()}")
    return TcpProxy(f"https://127.0.0.1:{port + 1}", port=port)


@pytest.mark.parametrize("can_reset", [True, False])
async def test_majority_resumes_after_its_raft_streams_stall(tmp_path, can_reset):
    cluster = create_metadata_cluster(tmp_path, 3)
    with ExitStack() as stack:
        stack.callback(destroy_cluster, cluster)
        proxies = [stack.enter_context(forward_peer_port(server)) for server in cluster.servers]
        for server in () if can_reset else cluster.servers:
            server.command[1:2] = ["-c", FORBID_RESETS]
        await start_servers(cluster.servers)
        await write_value(cluster.servers[0], b"1")
        for proxy in proxies:
            proxy.stall_connections()
        for server in cluster.servers:
            async with connect(server) as store:
                await retry_until(lambda: store.commit(Transaction(puts={"version": b"2"})), 60)
        logs = "".join(server.log_path.read_text() for server in cluster.servers)
        assert bool(re.search("finds no leader(?s:.*)etcd exited", logs)) != can_reset
