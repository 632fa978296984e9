"""Commits a replacement machine's generation, which retires its predecessor for good."""

import shlex
from collections.abc import Iterable, Mapping
from pathlib import Path

from layerfair._support.files import replace_file
from layerfair._support.quorum import get_majority_count
from layerfair.config import CONFIG_FILE_NAME, ServerAddress, ServerConfig
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor import etcd_cluster
from layerfair.supervisor.peers import PeerReport, Peers


def _get_consent_path(config: ServerConfig) -> Path:
    return config.directory / f"give-up-shards-{config.address.generation}.marker"


def give_up_previous_shards(config: ServerConfig) -> None:
    """Record the operator's statement that this machine's predecessor is lost for good."""
    if config.address.generation == 0 or len(config.servers) == 1:
        raise ConfigurationError(f"{config.directory} waits for no previous machine")
    replace_file(_get_consent_path(config), b"", 0o644)


def _check_redundancy(
    config: ServerConfig, peers: Peers, reports: Mapping[str, PeerReport], has_previous_disk: bool
) -> None:
    """Raise UnavailableError while the predecessor may hold shards that others need.

    One that sends no heartbeats may only be paused, restarting or cut off.
    """

    def has_shards(server: ServerAddress, report: PeerReport | None) -> bool:
        if report is None or report.running_machines is None:
            return report is not None
        machine = report.running_machines.get(server.name)
        return bool(machine and machine.is_complete and machine.generation >= server.generation)

    address, others = config.address, peers.list_others()
    names = [server.name for server in others if not has_shards(server, reports.get(server.name))]
    machines = ((report.running_machines or {}).get(address.name) for report in reports.values())
    if names and any(machine and machine.generation < address.generation for machine in machines):
        raise UnavailableError(
            f"the previous machine of {address.name} still runs, and is retired only once "
            f"{names[0]} is healthy"
        )
    has_majority = len(others) - len(names) >= get_majority_count(len(peers.servers))
    if names and not (has_majority or has_previous_disk or _get_consent_path(config).exists()):
        raise UnavailableError(
            f"the previous machine of {address.name} may hold shards for {', '.join(names)}, so "
            "start it if you can. If it is lost for good, and this wait does not end, run on this "
            "machine: "
            f"layerfair server {shlex.quote(str(config.directory))} --give-up-shards"
        )


def _check_remaining_majority(address: ServerAddress, server_count: int) -> None:
    """An empty disk joins through the other servers, after its predecessor has exited."""
    if server_count - 1 < get_majority_count(server_count):
        raise ConfigurationError(
            f"{address.name} cannot be replaced by a machine with an empty disk, because one of "
            f"{server_count} servers is no majority. Run `layerfair cluster replace "
            f"{address.name} --cancel`, and change the machine with `layerfair move prepare`"
        )


def _check_other_generations(peers: Peers, committed: Mapping[str, int]) -> None:
    """With the address of an unused replacement, a rejoin could remove a running etcd member."""
    for server in peers.list_others():
        if server.generation > committed.get(server.name, 0):
            raise UnavailableError(
                f"{CONFIG_FILE_NAME} lists generation {server.generation} of {server.name}, which "
                "has not joined; prepare this directory again with `layerfair cluster replace`"
            )


def _check_generation_is_unique(address: ServerAddress, committed: Iterable[ServerAddress]) -> None:
    """Two machines with one generation would remove each other's etcd member in turn."""
    for other in committed:
        is_same_generation = (other.name, other.generation) == (address.name, address.generation)
        if is_same_generation and other.url != address.url:
            raise ConfigurationError(
                f"generation {address.generation} of {address.name} is the machine at {other.url}. "
                f"Prepare this directory again with `layerfair cluster replace {address.name}`, "
                "while the deployment answers that command"
            )


async def announce_machine(
    config: ServerConfig, peers: Peers, store: EtcdStore, has_previous_disk: bool
) -> None:
    """Commit this machine's generation, unless it is committed. Raises UnavailableError."""
    address = config.address
    if address.generation == 0:
        return
    state = await etcd_cluster.read_cluster_state(store)
    peers.learn_addresses(state.addresses)
    if not has_previous_disk:
        _check_generation_is_unique(address, state.addresses)
    committed = {item.name: item.generation for item in state.addresses}
    if address.generation > committed.get(address.name, 0):
        if not has_previous_disk:
            _check_remaining_majority(address, len(peers.servers))
        _check_other_generations(peers, committed)
        _check_redundancy(config, peers, reports := await peers.fetch_reports(), has_previous_disk)
        server_names = [server.name for server in peers.servers]
        # This machine's empty disk may not show that the deployment has been migrated.
        is_migrated = peers.is_migrated() or any(r.is_migrated for r in reports.values())
        await etcd_cluster.publish_address(store, state, address, server_names, is_migrated)
        peers.learn_addresses([address])
