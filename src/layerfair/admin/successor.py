"""Provision the deployment that succeeds another, in a restore or a move."""

import shutil
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from layerfair._support.serialization import encode_json
from layerfair.admin.kit_record import (
    KitRecord,
    encode_link,
    extend_file,
    extend_record,
    is_writable,
    read_record,
)
from layerfair.admin.published_statistics import copy_publications
from layerfair.backup.manifest import Manifest
from layerfair.cluster.maintenance import list_serials
from layerfair.cluster.provisioning import (
    Deployment,
    DeploymentPlan,
    write_deployment,
    write_identity,
)
from layerfair.cluster.replacements import read_replacements
from layerfair.config import ServerAddress, merge_addresses
from layerfair.coordinator.bootstrap import BootstrapFile
from layerfair.deployment_id import read_deployment_id
from layerfair.protocol.kit import Kit, load_kit, write_kit
from layerfair.rounds import keys
from layerfair.tls.certificates import load_authority, read_serial

_COPIED_SETTINGS = (
    "etcd_executable",
    "etcd_quota_bytes",
    "cpu_count",
    "http_worker_count",
    "compute_worker_count",
    "limits",
)


def _list_revoked_serials(servers: Iterable[ServerAddress]) -> set[str]:
    return {serial for server in servers for serial in server.revoked_serials}


def _list_source_serials(source: Deployment) -> set[str]:
    configs = source.load_server_configs()
    return {serial for config in configs for serial in list_serials(source, config)}


def find_latest_servers(source: Deployment, manifest: Manifest) -> tuple[ServerAddress, ...]:
    """Return the addresses after the latest replacement or restore, each of which adds serials."""
    servers = source.list_addresses()
    revoked_serials = _list_revoked_serials(manifest.servers)
    if _list_source_serials(source) <= revoked_serials:
        return manifest.servers or servers
    if revoked_serials and revoked_serials <= _list_revoked_serials(servers):
        return servers
    return merge_addresses(servers, manifest.servers)


def _list_old_serials(source: Deployment, manifest: Manifest) -> set[str]:
    """Return the serial numbers of all server certificates that the source or the backup knows."""
    used_serials = {
        keys.parse_last_part(key)
        for key, _, _ in manifest.entries
        if key.startswith(keys.CERTIFICATES)
    }
    used_serials |= read_record(load_kit(source.admin_kit)).issued_serials
    return used_serials | _list_revoked_serials(manifest.servers) | _list_source_serials(source)


def copy_settings(
    source: Deployment, manifest: Manifest, servers: Sequence[ServerAddress]
) -> dict[str, Any]:
    config, *others = source.load_server_configs()
    settings = {name: getattr(config, name) for name in _COPIED_SETTINGS}
    has_same_hosts = {s.host for s in servers} == {s.host for s in source.list_addresses()}
    if has_same_hosts and all(other.listen_host == config.listen_host for other in others):
        settings["listen_host"] = config.listen_host
    return settings | {"rounds": manifest.configured_settings}


def _revoke_old_machines(
    source: Deployment, manifest: Manifest, servers: Sequence[ServerAddress]
) -> list[ServerAddress]:
    """Return `servers` as a first generation, of which the first revokes all earlier machines."""
    serials = tuple(sorted(_list_old_serials(source, manifest)))
    return [
        server.model_copy(update={"generation": 0, "revoked_serials": () if index else serials})
        for index, server in enumerate(servers)
    ]


def write_successor(
    staged: Deployment,
    source: Deployment,
    manifest: Manifest,
    servers: Sequence[ServerAddress],
    model_path: Path,
    bootstrap: BootstrapFile,
) -> None:
    """Write server directories with the source's authority, schema and settings."""
    addresses = _revoke_old_machines(source, manifest, servers)
    settings = copy_settings(source, manifest, servers)
    schema = manifest.model_schema.encode()
    write_deployment(
        staged, DeploymentPlan(model_path, addresses, (), settings, encoded_schema=schema)
    )
    shutil.copytree(source.authority_directory, staged.authority_directory, dirs_exist_ok=True)
    authority = load_authority(staged.authority_directory)
    for config in staged.load_server_configs():
        config.ca_path.write_bytes(authority.certificate_pem)
        write_identity(config, authority)
        config.bootstrap_path.write_bytes(encode_json(bootstrap))


def link_successor(staged: Deployment, deployment: Deployment, source: Deployment) -> None:
    """Give the staged `deployment` the source's record, and link the two administrator kits."""
    kit, configs = load_kit(source.admin_kit), staged.load_server_configs()
    # The new servers may never run, and their certificates must still be revoked later.
    serials = {f"{read_serial(config.identity_path):x}" for config in configs}
    extend_record(kit, KitRecord(issued_serials=frozenset(serials)))
    deployment_id = read_deployment_id(configs[0])
    if is_writable(kit):
        link = encode_link(kit.directory, deployment.admin_kit)
        extend_file(
            kit.directory, KitRecord(successors=link, successor_ids=frozenset([deployment_id]))
        )
    link = encode_link(deployment.admin_kit, kit.directory)
    own_fields = KitRecord(predecessors=link, deployment_id=deployment_id)
    extend_file(staged.admin_kit, read_record(kit).merge(own_fields))
    copy_publications(kit, staged.admin_kit)


def list_old_urls(source: Deployment, manifest: Manifest) -> frozenset[str]:
    """Return the URLs of the source's servers, including those of replaced machines."""
    old_servers = [server for c in source.load_server_configs() for server in c.configured_servers]
    old_urls = {server.url for server in (*old_servers, *manifest.servers)}
    old_urls.update(
        url for item in read_replacements(source.admin_kit).values() for url in item.urls
    )
    return frozenset(old_urls)


def copy_kits(
    deployment: Deployment,
    source: Deployment,
    manifest: Manifest,
    admin_credential: str,
    is_durable: bool = False,
) -> None:
    """Write the administrator kit and the source's other kits, with the new servers' URLs.

    The other kits keep the URLs and certificates of a reverse proxy.
    """
    urls = [server.url for server in deployment.load_server_configs()[0].servers]
    certificate = load_authority(deployment.authority_directory).certificate_pem
    write_kit(deployment.admin_kit, None, urls, certificate, admin_credential)
    old_urls = list_old_urls(source, manifest)

    def copy_kit(kit: Kit, parent_directory: Path) -> None:
        kit_urls = [url for url in kit.server_urls if url not in old_urls and url not in urls]
        write_kit(
            parent_directory / kit.directory.name,
            kit.member_id,
            kit_urls if len(kit_urls) == len(kit.server_urls) else [*urls, *kit_urls],
            kit.ca_path.read_bytes(),
            kit.credential,
            kit.member_index,
            kit.credential_name,
            trust_system_certificates=kit.trust_system_certificates,
            is_durable=is_durable,
        )

    for kit in source.load_member_kits():
        copy_kit(kit, deployment.members_directory)
    for kit in source.load_named_kits():
        copy_kit(kit, deployment.credentials_directory)
