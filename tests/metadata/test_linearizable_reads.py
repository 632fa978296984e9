import asyncio
from contextlib import AsyncExitStack
from dataclasses import replace

import psutil
from support.cluster import start_cluster
from support.etcd_versions import parametrize_etcd
from support.metadata_cluster import destroy_cluster
from support.peer_delays import (
    REQUEST_KINDS,
    PeerProxy,
    find_leader_index,
    read_from_deposed_leader,
)

from layerfair.cluster.ports import LOOPBACK_HOST
from layerfair.supervisor.etcd_process import check_etcd, run_etcd
from layerfair.supervisor.stores import open_local_etcd


@parametrize_etcd
async def test_deposed_leader_never_returns_an_overwritten_value(tmp_path, etcd_executable):
    cluster = start_cluster(tmp_path, server_count=3, etcd_executable=etcd_executable)
    peer_urls = {server.name: server.etcd_peer_url for server in cluster.servers[0].config.servers}
    processes, stores, values = [], [], {}

    def find_source_indexes(endpoints):
        index_by_endpoints = {
            (connection.laddr, connection.raddr): index
            for index, process in enumerate(processes)
            for connection in process.net_connections("tcp4")
        }
        return list(map(index_by_endpoints.get, endpoints))

    proxy = PeerProxy(find_source_indexes)
    async with AsyncExitStack() as stack:
        stack.callback(destroy_cluster, cluster)
        stack.callback(proxy.close)
        for index, server in enumerate(cluster.servers):
            port = server.config.address.etcd_peer_port  # The next port is reserved and unused.
            await proxy.listen((LOOPBACK_HOST, port), index, (LOOPBACK_HOST, port + 1))
            config = replace(server.config, etcd_peer_listen_port=port + 1)
            etcd = await stack.enter_async_context(
                run_etcd(config, check_etcd(config), peer_urls, True)
            )
            stack.callback(etcd.child.kill)
            processes.append(psutil.Process(etcd.child.pid))
            stores.append(open_local_etcd(config))
            stack.push_async_callback(stores[-1].close)
        for kind in REQUEST_KINDS:
            await asyncio.sleep(1)  # The members open their streams to a new leader.
            leader = await find_leader_index(stores)
            values[kind] = await read_from_deposed_leader(
                proxy, stores, leader, processes[leader], kind
            )
    assert set(values.values()) - {None} == {b"new"}, str(values)
