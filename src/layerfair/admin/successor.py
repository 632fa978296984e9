"""Provision the deployment that succeeds another, in a restore or a move."""

import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from layerfair._support.serialization import encode_json
from layerfair.admin.restored_access import list_old_serials
from layerfair.backup.manifest import Manifest
from layerfair.cluster.provisioning import (
    Deployment,
    DeploymentPlan,
    write_deployment,
    write_identity,
    write_schema,
)
from layerfair.config import ServerAddress
from layerfair.coordinator.bootstrap import BootstrapFile
from layerfair.protocol.kit import load_kit, write_kit
from layerfair.tls.certificates import load_authority

_COPIED_SETTINGS = (
    "etcd_executable",
    "etcd_quota_bytes",
    "cpu_count",
    "http_worker_count",
    "compute_worker_count",
    "limits",
)


def _copy_settings(
    source: Deployment, manifest: Manifest, servers: Sequence[ServerAddress]
) -> dict[str, Any]:
    config = source.load_server_configs()[0]
    settings = {name: getattr(config, name) for name in _COPIED_SETTINGS}
    if {server.host for server in servers} == {server.host for server in config.servers}:
        settings["listen_host"] = config.listen_host
    return settings | {"rounds": manifest.configured_settings}


def _revoke_old_machines(
    source: Deployment, manifest: Manifest, servers: Sequence[ServerAddress]
) -> list[ServerAddress]:
    """Return `servers` as a first generation, of which the first revokes all earlier machines."""
    serials = tuple(sorted(list_old_serials(source, manifest)))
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
    settings = _copy_settings(source, manifest, servers)
    write_deployment(staged, DeploymentPlan(model_path, addresses, (), settings))
    shutil.copytree(source.authority_directory, staged.authority_directory, dirs_exist_ok=True)
    authority = load_authority(staged.authority_directory)
    for config in staged.load_server_configs():
        config.ca_path.write_bytes(authority.certificate_pem)
        write_identity(config, authority)
        write_schema(config, manifest.model_schema.encode())
        config.bootstrap_path.write_bytes(encode_json(bootstrap))


def copy_kits(deployment: Deployment, source: Deployment, admin_credential: str) -> None:
    """Write the administrator kit and the source's other kits, with the new servers' URLs."""
    urls = [server.url for server in deployment.load_server_configs()[0].servers]
    certificate = load_authority(deployment.authority_directory).certificate_pem
    write_kit(deployment.admin_kit, None, urls, certificate, admin_credential)
    for kit in source.load_member_kits():
        directory = deployment.members_directory / kit.directory.name
        write_kit(directory, kit.member_id, urls, certificate, kit.credential, kit.member_index)
    for path in source.credentials_directory.glob("*/kit.json"):
        kit, directory = load_kit(path.parent), deployment.credentials_directory / path.parent.name
        if name := kit.credential_name:
            write_kit(directory, None, urls, certificate, kit.credential, credential_name=name)
