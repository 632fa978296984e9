"""Commits a replacement machine's generation, which retires its predecessor for good."""

from collections.abc import Mapping

from layerfair.config import CONFIG_FILE_NAME, ServerAddress
from layerfair.errors import UnavailableError
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor import etcd_cluster
from layerfair.supervisor.peers import PeerReport, Peers


def _check_redundancy(
    address: ServerAddress, peers: Peers, reports: Mapping[str, PeerReport]
) -> None:
    """Raise UnavailableError while a running predecessor may hold shards that others need."""
    machines = (report.running_machines.get(address.name) for report in reports.values())
    if not any(machine and machine.generation < address.generation for machine in machines):
        return
    for server in peers.list_others():
        report = reports.get(server.name)
        machine = report.running_machines.get(server.name) if report else None
        if not (machine and machine.is_complete and machine.generation >= server.generation):
            raise UnavailableError(
                f"the previous machine of {address.name} still runs, and is retired only once "
                f"{server.name} is healthy. Stopping it ends this wait, and gives up its shards"
            )


def _check_other_generations(peers: Peers, committed: Mapping[str, int]) -> None:
    """With the address of an unused replacement, a rejoin could remove a running etcd member."""
    for server in peers.list_others():
        if server.generation > committed.get(server.name, 0):
            raise UnavailableError(
                f"{CONFIG_FILE_NAME} lists generation {server.generation} of {server.name}, which "
                "has not joined; prepare this directory again with `layerfair cluster replace`"
            )


async def announce_machine(address: ServerAddress, peers: Peers, store: EtcdStore) -> None:
    """Commit this machine's generation, unless it is committed. Raises UnavailableError."""
    if address.generation == 0:
        return
    state = await etcd_cluster.read_cluster_state(store)
    peers.learn_addresses(state.addresses)
    committed = {item.name: item.generation for item in state.addresses}
    if address.generation > committed.get(address.name, 0):
        _check_other_generations(peers, committed)
        _check_redundancy(address, peers, reports := await peers.fetch_reports())
        server_names = [server.name for server in peers.servers]
        # This machine's empty disk may not show that the deployment has been migrated.
        is_migrated = peers.is_migrated() or any(r.is_migrated for r in reports.values())
        await etcd_cluster.publish_address(store, state, address, server_names, is_migrated)
        peers.learn_addresses([address])
