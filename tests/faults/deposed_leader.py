"""Delays etcd's peer traffic and pauses its leader, in a cluster that runs in namespaces."""

import asyncio
from contextlib import AsyncExitStack

import psutil
from faults.namespaces import MEMBER_ADDRESS
from support.peer_delays import (
    REQUEST_KINDS,
    PeerProxy,
    find_leader_index,
    read_from_deposed_leader,
)

_RECONNECT_SECONDS = 2


async def _read_through_proxy(trial, request_kind):
    testbed = trial.testbed
    addresses = [testbed.networks[server].address for server in testbed.servers]
    proxy = PeerProxy(lambda endpoints: [addresses.index(host) for (host, _), _ in endpoints])
    stores = [testbed.open_etcd(server) for server in testbed.servers]
    async with AsyncExitStack() as stack:
        proxy_ports = {}
        for index, server in enumerate(testbed.servers):
            stack.push_async_callback(stores[index].close)
            destination = (addresses[index], server.config.address.etcd_peer_port)
            proxy_ports[destination] = await proxy.listen((MEMBER_ADDRESS, 0), index, destination)
        for network in testbed.networks.values():
            network.redirect_connections(proxy_ports)
            stack.callback(network.heal)
        # The members see the proxy's connections close only while the NAT rules exist.
        stack.push_async_callback(asyncio.sleep, 0.1)
        stack.callback(proxy.close)

        await asyncio.sleep(_RECONNECT_SECONDS)
        leader = await find_leader_index(stores)
        trial.failed_servers = [testbed.servers[leader]]
        children = psutil.Process(testbed.servers[leader].pid).children(recursive=True)
        (process,) = (child for child in children if child.name() == "etcd")
        return await read_from_deposed_leader(proxy, stores, leader, process, request_kind)


def depose_etcd_leader(trial):
    """The old leader receives delayed acknowledgements, and must not answer from its old state."""
    request_kind = trial.generator.choice(REQUEST_KINDS)
    value = asyncio.run(_read_through_proxy(trial, request_kind))
    trial.notes.append(f"{request_kind}: {value}")
    assert value != b"old", f"a {request_kind} request saw an overwritten value"
