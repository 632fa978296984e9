"""Changes to a provisioned deployment directory: replacing a machine, renewing certificates."""

import logging
from collections.abc import Sequence
from pathlib import Path

import tomlkit

from layerfair._support.files import delete_file, replace_file
from layerfair.cluster.provisioning import Deployment, parse_address, write_identity
from layerfair.config import (
    CONFIG_FILE_NAME,
    ConfigFile,
    ServerAddress,
    ServerConfig,
    load_server_config,
    parse_settings,
)
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import is_same_certificate, load_kit, write_kit
from layerfair.tls.certificates import Authority, load_authority, read_serial

logger = logging.getLogger(__name__)


def _find_server(configs: Sequence[ServerConfig], server_name: str) -> ServerConfig:
    for config in configs:
        if config.address.name == server_name:
            return config
    names = ", ".join(config.address.name for config in configs)
    raise ConfigurationError(f"there is no server named {server_name!r}; expected one of {names}")


def _load_authority(deployment: Deployment, config: ServerConfig) -> Authority:
    authority = load_authority(deployment.authority_directory)
    if not is_same_certificate(authority.certificate_pem, config.ca_path.read_bytes()):
        raise ConfigurationError(
            f"{deployment.authority_directory} is not the authority that {config.ca_path} trusts"
        )
    return authority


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


def _render_with_address(config: ServerConfig, server_index: int, address: ServerAddress) -> bytes:
    """Edit one `[[servers]]` entry, keeping the operator's other settings and comments."""
    path = config.directory / CONFIG_FILE_NAME
    document = tomlkit.parse(path.read_text(encoding="utf-8-sig"))
    entry = document["servers"][server_index]
    entry.update(
        address.model_dump(
            mode="json", include={"host", "base_port", "generation", "revoked_serials"}
        )
    )
    parse_settings(ConfigFile, document.unwrap(), f"cannot update {path}")
    return tomlkit.dumps(document).encode()


def replace_machine(deployment: Deployment, server_name: str, host: str | None) -> ServerConfig:
    """Prepare the directory of `server_name` for a new machine, at HOST[:PORT] if given.

    Nothing is sent to the cluster. The new machine announces its address when it joins, with a
    higher generation and the serial numbers of the old machine's certificates.
    """
    configs = deployment.load_server_configs()
    target = _find_server(configs, server_name)
    authority = _load_authority(deployment, target)
    index, address = target.server_index, target.address
    if host is not None:
        address = parse_address(server_name, host, default_port=address.base_port)
    generation = 1 + max(config.servers[index].generation for config in configs)
    serials = _record_serials(deployment, target).union(
        *(config.servers[index].revoked_serials for config in configs)
    )
    address = address.model_copy(
        update={"generation": generation, "revoked_serials": tuple(sorted(serials))}
    )
    contents = [_render_with_address(config, index, address) for config in configs]

    delete_file(target.bootstrap_marker_path)
    for config, content in zip(configs, contents, strict=True):
        replace_file(config.directory / CONFIG_FILE_NAME, content, 0o644)
    replacement = load_server_config(target.directory)
    write_identity(replacement, authority)
    kits = deployment.load_member_kits()
    if deployment.admin_kit.exists():
        kits.append(load_kit(deployment.admin_kit))
    old_url, new_url = target.address.url, replacement.address.url
    for kit in kits:
        urls = [new_url if url == old_url else url for url in kit.server_urls]
        certificate = kit.ca_path.read_bytes()
        write_kit(kit.directory, kit.member_id, urls, certificate, kit.credential, kit.member_index)
    return replacement


def renew_identities(deployment: Deployment, server_names: Sequence[str]) -> list[ServerConfig]:
    """Issue a new key and certificate to each named server, or to all if none is named."""
    configs = deployment.load_server_configs()
    selected = [_find_server(configs, name) for name in server_names] or configs
    for config in selected:
        authority = _load_authority(deployment, config)
        _record_serials(deployment, config)
        write_identity(config, authority)
    return selected
