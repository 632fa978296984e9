"""Changes to a provisioned deployment directory: replacing a machine, renewing certificates."""

import ipaddress
import logging
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import tomlkit
from cryptography import x509

from layerfair._support.files import replace_file
from layerfair.cluster.activation_record import get_activation_path, record_running_cluster
from layerfair.cluster.locks import lock_directory
from layerfair.cluster.provisioning import Deployment, parse_address, write_identity
from layerfair.cluster.replacements import Replacement, read_replacements, write_replacement
from layerfair.config import (
    CONFIG_FILE_NAME,
    ConfigFile,
    ServerAddress,
    ServerConfig,
    load_server_config,
    parse_settings,
)
from layerfair.deployment_id import read_deployment_id
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import load_kit, write_kit_urls
from layerfair.protocol.status import ServerStatus, Status
from layerfair.supervisor.address_hints import read_address_hints, write_address_hints
from layerfair.tls.certificates import issue_identity, read_serial

logger = logging.getLogger(__name__)

GenerationAllocator = Callable[[str, str, int], tuple[int, Iterable[str]]]
"""Maps a server name, a new certificate's serial number and a minimum generation to the new
machine's generation and the serial numbers of the server's earlier certificates."""


def _find_server(configs: Sequence[ServerConfig], server_name: str) -> ServerConfig:
    for config in configs:
        if config.address.name == server_name:
            return config
    names = ", ".join(config.address.name for config in configs)
    raise ConfigurationError(f"there is no server named {server_name!r}; expected one of {names}")


def _get_serials_path(deployment: Deployment, config: ServerConfig) -> Path:
    return deployment.authority_directory / f"{config.address.name}.serials"


def list_serials(deployment: Deployment, config: ServerConfig) -> set[str]:
    """Return the serial numbers of all certificates that were issued to the server."""
    path = _get_serials_path(deployment, config)
    serials = set(path.read_text().split()) if path.exists() else set()
    try:
        serials.add(f"{read_serial(config.identity_path):x}")
    except (FileNotFoundError, ValueError) as error:
        logger.warning(
            "%s cannot be revoked, because it is unreadable: %s", config.identity_path, error
        )
    return serials.union(config.address.revoked_serials)


def _record_serials(deployment: Deployment, config: ServerConfig) -> set[str]:
    """Save and return `list_serials`, before the current certificate is overwritten."""
    serials = list_serials(deployment, config)
    replace_file(_get_serials_path(deployment, config), "\n".join(sorted(serials)).encode())
    return serials


def _choose_listen_host(config: ServerConfig, host: str) -> str:
    """Keep `listen_host`, unless it is the old machine's own address or of the wrong family."""
    old_host, listen_host = config.address.host, config.listen_host
    is_old_address = listen_host == old_host and not ipaddress.ip_address(listen_host).is_loopback
    if host != old_host and (is_old_address or (":" in host) != (":" in old_host)):
        return "::" if ":" in host else "0.0.0.0"
    return listen_host


def _render_replacement(
    config: ServerConfig,
    addresses: Sequence[ServerAddress],
    round_settings: Mapping[str, Any],
    listen_host: str | None = None,
) -> bytes:
    """Edit the values that have changed, keeping the operator's other settings and comments."""
    path = config.directory / CONFIG_FILE_NAME
    document = tomlkit.parse(path.read_text(encoding="utf-8-sig"))
    names = {"host", "base_port", "generation", "revoked_serials", "site"}
    for index, address in enumerate(addresses):
        if address != config.configured_servers[index]:
            document["servers"][index].update(address.model_dump(mode="json", include=names))
    for name, value in config.rounds:
        if round_settings.get(name, value) != value:
            document.setdefault("rounds", {})[name] = round_settings[name]
    listen_host = listen_host or _choose_listen_host(config, addresses[config.server_index].host)
    if listen_host != config.listen_host:
        document["listen_host"] = listen_host
    parse_settings(ConfigFile, document.unwrap(), f"cannot update {path}")
    return tomlkit.dumps(document).encode()


@contextmanager
def _lock_deployment(deployment: Deployment) -> Iterator[None]:
    with ExitStack() as stack:
        for directory in (deployment.admin_kit, deployment.authority_directory):
            if os.access(directory, os.W_OK):
                stack.enter_context(lock_directory(directory))
        yield


def check_deployment_id(deployment: Deployment, status: Status) -> None:
    """Raise if `status` is that of the deployment's successor, which accepts the same kit."""
    if status.deployment_id not in (None, read_deployment_id(deployment.load_server_configs()[0])):
        raise ConfigurationError(
            f"the deployment of {deployment.directory} has moved or was restored; "
            "use the directory that `layerfair move prepare` or `layerfair backup restore` wrote"
        )


def _list_known_addresses(configs: Sequence[ServerConfig]) -> list[ServerAddress]:
    return [item for config in configs for item in (*config.servers, *read_address_hints(config))]


def _get_running_address(
    configs: Sequence[ServerConfig], server: ServerStatus, revoked_serials: tuple[str, ...]
) -> ServerAddress:
    """Return the address of the machine that `server` describes, from a directory if one has it."""
    addresses = _list_known_addresses(configs)
    known = [item for item in addresses if (item.name, item.url) == (server.name, server.url)]
    for address in known:
        if address.generation == server.generation:
            return address
    address = known[0] if known else parse_address(server.name, server.url.removeprefix("https://"))
    return address.model_copy(
        update={"generation": server.generation, "revoked_serials": revoked_serials}
    )


def _list_confirmed_addresses(
    configs: Sequence[ServerConfig], target: ServerConfig, status: Status | None
) -> list[ServerAddress]:
    """Return the target's list of servers, with the generations that `status` confirms."""
    if status is None:
        return list(target.configured_servers)
    running = {server.name: server for server in status.servers}
    return [
        address
        if running[address.name].generation == address.generation
        else _get_running_address(configs, running[address.name], status.revoked_serials)
        for address in target.configured_servers
    ]


def _record_replacement(
    deployment: Deployment, target: ServerConfig, address: ServerAddress, old_urls: set[str]
) -> None:
    """Record `address` for `cluster wait`, and put its URL into the kits."""
    kits = [*deployment.load_member_kits(), *deployment.load_named_kits()]
    if deployment.admin_kit.exists():
        kits.append(load_kit(deployment.admin_kit))
        # After an interrupted attempt, only some kits have the URL that it chose.
        listen_hosts = {target.address.url: target.listen_host}
        if previous := read_replacements(deployment.admin_kit).get(address.name):
            old_urls = old_urls.union(previous.urls)
            listen_hosts = previous.listen_hosts | listen_hosts
        urls = (*sorted(old_urls - {address.url}), address.url)
        deployment_id = read_deployment_id(target)
        replacement = Replacement(1, deployment_id, address.generation, urls, listen_hosts)
        write_replacement(deployment.admin_kit, address.name, replacement)
    old_urls = old_urls - {s.url for s in deployment.list_addresses() if s.name != address.name}
    for kit in kits:
        kit_urls = (address.url if url in old_urls else url for url in kit.server_urls)
        write_kit_urls(kit, list(dict.fromkeys(kit_urls)))


def replace_machine(
    deployment: Deployment,
    server_name: str,
    host: str | None,
    status: Status | None = None,
    round_settings: Mapping[str, Any] | None = None,
    allocate_generation: GenerationAllocator | None = None,
) -> ServerConfig:
    """Prepare the directory of `server_name` for a new machine, at HOST[:PORT] if given.

    Without `allocate_generation`, only this directory decides the generation, and another copy
    of it can choose the same. That suffices for a single server, which has no peer to refuse one.

    The new machine announces its address when it joins, with its generation and the serial numbers
    of the old machine's certificates. No other server's configuration gets that generation, because
    starting it would retire the old machine. For the same reason, this one gets only those of other
    servers that the running `status` confirms. The directories of all replacements get the
    unconfirmed addresses as hints.

    It also gets the deployment's `round_settings`, which may have been edited only on the machines.
    Otherwise they would revert with the last replacement.
    """
    with _lock_deployment(deployment):
        if status:
            check_deployment_id(deployment, status)
        return _replace_machine(
            deployment, server_name, host, status, round_settings or {}, allocate_generation
        )


def _replace_machine(
    deployment: Deployment,
    server_name: str,
    host: str | None,
    status: Status | None,
    round_settings: Mapping[str, Any],
    allocate_generation: GenerationAllocator | None,
) -> ServerConfig:
    configs = deployment.load_server_configs()
    target = _find_server(configs, server_name)
    authority = deployment.load_trusted_authority(target)
    index, addresses = target.server_index, _list_confirmed_addresses(configs, target, status)
    previous = [target.address, addresses[index], *(config.servers[index] for config in configs)]
    address = max(previous, key=lambda address: address.generation)
    # A copy of a cancelled replacement may exist, so its generation is not used again.
    known = _list_known_addresses(configs)
    generation = max(item.generation for item in (address, *known) if item.name == server_name) + 1
    if host is not None:
        site, address = address.site, parse_address(server_name, host, address.base_port)
        address = address.model_copy(update={"site": address.site or site})
    if status and len(status.servers) == 1 and status.servers[0].url != address.url:
        raise ConfigurationError(
            f"the only server still runs at {status.servers[0].url}, and has no peer that could "
            "retire it, so both machines would acknowledge updates. Use `layerfair move prepare`, "
            "or stop it permanently first"
        )
    serials = list_serials(deployment, target).union(*(item.revoked_serials for item in previous))
    addresses[index] = address
    _render_replacement(target, addresses, round_settings)  # Refuses an invalid address first.
    identity = issue_identity(authority, address.host)
    if allocate_generation:  # Another directory may have prepared or renewed a certificate.
        serial = f"{x509.load_pem_x509_certificate(identity).serial_number:x}"
        generation, earlier_serials = allocate_generation(server_name, serial, generation)
        others = (list_serials(deployment, config) for config in configs if config is not target)
        serials |= set(earlier_serials).difference(*others)
    addresses[index] = address = address.model_copy(
        update={"generation": generation, "revoked_serials": tuple(sorted(serials))}
    )
    content = _render_replacement(target, addresses, round_settings)
    # The file keeps the ports that the operator has set explicitly.
    address = ConfigFile.model_validate(tomlkit.parse(content).unwrap()).servers[index]

    _record_serials(deployment, target)
    for config in configs:
        if config is target or config.address.generation:
            write_address_hints(config, [*known, address])
    _record_replacement(deployment, target, address, {item.url for item in previous})
    replace_file(target.directory / CONFIG_FILE_NAME, content, 0o644)
    replacement = load_server_config(target.directory)
    replace_file(replacement.identity_path, identity)
    return replacement


def _write_confirmed_address(configs: Sequence[ServerConfig], address: ServerAddress) -> None:
    """Give the directories of the other servers the address of a machine that has joined."""
    for config in configs:
        addresses = [
            address
            if item.name == address.name != config.address.name
            and item.generation != address.generation
            else item
            for item in config.configured_servers
        ]
        if tuple(addresses) != config.configured_servers:
            content = _render_replacement(config, addresses, {})
            replace_file(config.directory / CONFIG_FILE_NAME, content, 0o644, inherits_owner=True)


def record_joined_machines(deployment: Deployment, status: Status) -> None:
    """List each replacement that `status` confirms in every directory. 0.3 reads only the first."""
    configs = deployment.load_server_configs()
    if status.deployment_id != read_deployment_id(configs[0]):
        return
    record_running_cluster(
        get_activation_path(deployment.authority_directory, status.deployment_id)
    )
    for index, server in enumerate(status.servers):
        if any(item.configured_servers[index].generation < server.generation for item in configs):
            with _lock_deployment(deployment):
                configs = deployment.load_server_configs()
                address = configs[index].address
                if (address.generation, address.url) == (server.generation, server.url):
                    _write_confirmed_address(configs, address)


def cancel_replacement(deployment: Deployment, server_name: str, status: Status) -> ServerConfig:
    """Give the directory of `server_name` and the kits the address of the machine in `status`."""
    with _lock_deployment(deployment):
        check_deployment_id(deployment, status)
        if status.deployment_id is None:
            raise ConfigurationError(
                "servers before 0.4 do not report whether a replacement has joined; upgrade first"
            )
        configs = deployment.load_server_configs()
        target = _find_server(configs, server_name)
        authority = deployment.load_trusted_authority(target)
        addresses = _list_confirmed_addresses(configs, target, status)
        address, known = addresses[target.server_index], _list_known_addresses(configs)
        running = status.servers[target.server_index]
        # Another copy of the directory may have given the same generation to the running machine.
        if is_duplicate := address.generation > 0 and address.url != running.url:
            address = _get_running_address(configs, running, status.revoked_serials)
            addresses[target.server_index] = address
        unused_urls = {
            item.url
            for item in known
            if item.name == server_name and item.generation > address.generation
        }
        if is_duplicate:
            unused_urls.add(target.address.url)
        if not unused_urls:
            raise ConfigurationError(
                f"{server_name} has no replacement to cancel: its latest machine, at "
                f"{address.url}, has joined"
            )
        replacement = read_replacements(deployment.admin_kit).get(server_name)
        listen_host = replacement.listen_hosts.get(address.url) if replacement else None
        content = _render_replacement(target, addresses, {}, listen_host)

        _record_serials(deployment, target)
        write_address_hints(target, known)
        _write_confirmed_address(configs, address)  # 0.3 wrote the new one to every directory.
        replace_file(target.directory / CONFIG_FILE_NAME, content, 0o644)
        config = load_server_config(target.directory)
        write_identity(config, authority)
        _record_replacement(deployment, config, address, unused_urls)  # Last: ends `cluster wait`.
    return config


def renew_identities(deployment: Deployment, server_names: Sequence[str]) -> list[ServerConfig]:
    """Issue a new key and certificate to each named server, or to all if none is named."""
    with _lock_deployment(deployment):
        configs = deployment.load_server_configs()
        selected = [_find_server(configs, name) for name in server_names] or configs
        for config in selected:
            authority = deployment.load_trusted_authority(config)
            _record_serials(deployment, config)
            write_identity(config, authority)
    return selected
