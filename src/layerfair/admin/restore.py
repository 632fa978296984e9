"""Provision a new deployment that starts from a backup, with the old authority and credentials."""

import math
import shutil
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Literal

from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_json, encode_json
from layerfair.admin.kits import MEMBER_LIST_FILE_NAME
from layerfair.admin_actions.audit import Change, Origin, add_audit_entry, get_entry_count
from layerfair.backup.manifest import (
    Backup,
    complete_backup,
    compute_file_digest,
    get_object_name,
)
from layerfair.backup.renumbering import renumber_rounds
from layerfair.backup.restoration import RESTORE_DIRECTORY_NAME
from layerfair.cluster.maintenance import list_serials
from layerfair.cluster.provisioning import (
    Deployment,
    DeploymentPlan,
    link_file,
    stage_deployment,
    write_deployment,
    write_identity,
    write_schema,
)
from layerfair.config import RoundSettings, ServerAddress, ServerConfig
from layerfair.coordinator.bootstrap import BootstrapFile
from layerfair.errors import ConfigurationError
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.kit import hash_credential, is_same_certificate, load_kit, write_kit
from layerfair.rounds import keys
from layerfair.rounds.members import list_member_records
from layerfair.rounds.records import (
    Checkpoint,
    Identity,
    Member,
    Published,
    apply_overrides,
    get_record,
    list_records,
)
from layerfair.tls.certificates import load_authority

# More than any usual max_staleness, so that an update trained on a lost version is stale.
_VERSION_MARGIN = 100
_COPIED_SETTINGS = (
    "etcd_executable",
    "etcd_quota_bytes",
    "cpu_count",
    "http_worker_count",
    "compute_worker_count",
)


@dataclass(frozen=True)
class _MemberList:
    format_version: Literal[1]
    published_version: int
    audit_entry_count: int
    members: tuple[Member, ...]


@dataclass(frozen=True)
class RestorePlan:
    source: Deployment
    """The directory that `init` or an earlier restore wrote."""
    servers: Sequence[ServerAddress] = ()
    """By default, the source's."""
    last_version: int | None = None
    """The highest version that was ever published, if it is known."""


@dataclass(frozen=True)
class RestoreResult:
    deployment: Deployment
    first_version: int
    has_later_members: bool
    has_new_addresses: bool
    """Members' kits list no server of the new deployment."""


def _choose_first_version(
    backup: Backup, snapshot: Snapshot, last_version: int | None, member_list: _MemberList | None
) -> int:
    """Return the version number under which the backup's weights are published.

    By default, allow for twice the rounds that fit into the time since the backup.
    """
    manifest = backup.manifest
    settings = apply_overrides(snapshot, RoundSettings(**manifest.configured_settings))
    if last_version is None:
        round_count = max(0, time.time() - manifest.created_at) / settings.round_seconds
        last_version = manifest.published_version + math.ceil(2 * round_count)
    elif last_version < manifest.published_version:
        raise ConfigurationError(
            f"--last-version is {last_version}, but the backup has version "
            f"{manifest.published_version}"
        )
    # The member list proves that its version was published, whatever `last_version` is.
    return max(last_version, member_list.published_version if member_list else 0) + _VERSION_MARGIN


def _find_later_member_list(
    source: Deployment, backup: Backup, snapshot: Snapshot
) -> _MemberList | None:
    if not (path := source.admin_kit / MEMBER_LIST_FILE_NAME).exists():
        return None
    try:
        member_list = decode_json(_MemberList, path.read_bytes(), is_partial=True)
    except ValueError as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from None
    # Versions increase across restores, and audit entries order the changes within a version.
    backup_order = (backup.manifest.published_version, get_entry_count(snapshot))
    list_order = (member_list.published_version, member_list.audit_entry_count)
    return member_list if list_order > backup_order else None


def _list_identities(source: Deployment, members: Sequence[Member]) -> dict[str, bytes]:
    """Return all member and credential records. The administrator's is the source kit's."""
    credential_hash = hash_credential(load_kit(source.admin_kit).credential)
    values = {keys.build_key(keys.CREDENTIALS, credential_hash): encode_json(Identity(None))}
    for member in members:
        values[keys.build_key(keys.MEMBERS, member.member_id)] = encode_json(member)
        if member.revoked_at is None:
            values |= list_member_records(member)
    return values


def _write_renumbered_backup(
    directory: Path,
    backup: Backup,
    snapshot: Snapshot,
    first_version: int,
    identities: dict[str, bytes],
) -> None:
    manifest, checkpoint = backup.manifest, Checkpoint()
    if reference := get_record(snapshot, keys.PUBLISHED, Published).checkpoint:
        checkpoint = decode_json(Checkpoint, backup.get_verified_path(reference).read_bytes())
    configured = RoundSettings(**manifest.configured_settings)
    renumbering = renumber_rounds(snapshot, checkpoint, configured, first_version, time.time())
    details = {"version": manifest.published_version, "new_version": first_version}
    change, origin = Change(Transaction(), details), Origin(uuid.uuid4().hex, None)
    values = {
        **{k: v for k, v in renumbering.values.items() if not k.startswith(keys.CREDENTIALS)},
        **identities,
        **add_audit_entry(snapshot, "backup.restore", change, origin).puts,
    }
    digests = {}
    for reference, content in renumbering.new_objects.items():
        replace_file(directory / (name := get_object_name(reference)), content)
        digests[name] = compute_file_digest(directory / name)
    for name in map(get_object_name, manifest.objects):
        link_file(backup.directory / name, directory / name)
        digests[name] = backup.digests[name]
    renumbered = replace(
        manifest,
        published_version=first_version,
        objects=(*manifest.objects, *renumbering.new_objects),
        entries=tuple((key, value.decode(), 0) for key, value in values.items()),
    )
    complete_backup(directory, encode_json(renumbered), digests)


def _adopt_identity(deployment: Deployment, source: Deployment, backup: Backup) -> None:
    """Replace the new authority, kits and initial members by the source's."""
    shutil.copytree(source.authority_directory, deployment.authority_directory, dirs_exist_ok=True)
    authority = load_authority(deployment.authority_directory)
    configs, certificate = deployment.load_server_configs(), authority.certificate_pem
    bootstrap = BootstrapFile(1, "", {}, restoring_server=configs[0].address.name)
    for config in configs:
        config.ca_path.write_bytes(certificate)
        write_identity(config, authority)
        write_schema(config, backup.manifest.model_schema.encode())
        config.bootstrap_path.write_bytes(encode_json(bootstrap))
    urls = [config.address.url for config in configs]
    write_kit(deployment.admin_kit, None, urls, certificate, load_kit(source.admin_kit).credential)
    if (source.admin_kit / MEMBER_LIST_FILE_NAME).exists():
        shutil.copy(source.admin_kit / MEMBER_LIST_FILE_NAME, deployment.admin_kit)
    for kit in source.load_member_kits():
        directory = deployment.members_directory / kit.directory.name
        write_kit(directory, kit.member_id, urls, certificate, kit.credential, kit.member_index)


def _check_source(source: Deployment, backup: Backup) -> None:
    certificate = load_authority(source.authority_directory).certificate_pem
    if not is_same_certificate(certificate, backup.manifest.ca_certificate.encode()):
        raise ConfigurationError(
            f"{backup.directory} is a backup of another deployment than {source.directory}"
        )


def _revoke_old_machines(
    source: Deployment, servers: Sequence[ServerAddress]
) -> list[ServerAddress]:
    """Return `servers` as a first generation, of which the first revokes the source's machines."""
    configs = source.load_server_configs()
    serials = tuple(sorted({serial for c in configs for serial in list_serials(source, c)}))
    return [
        server.model_copy(update={"generation": 0, "revoked_serials": () if index else serials})
        for index, server in enumerate(servers)
    ]


def _copy_settings(config: ServerConfig, backup: Backup, has_same_hosts: bool) -> dict[str, Any]:
    settings = {name: getattr(config, name) for name in (*_COPIED_SETTINGS, "limits")}
    settings["rounds"] = backup.manifest.configured_settings
    return settings | ({"listen_host": config.listen_host} if has_same_hosts else {})


def provision_restore(directory: Path, backup: Backup, plan: RestorePlan) -> RestoreResult:
    """Write a deployment that starts from the verified `backup`. An error leaves no files."""
    deployment, snapshot = Deployment(directory.absolute()), backup.manifest.build_snapshot()
    config = plan.source.load_server_configs()[0]
    _check_source(plan.source, backup)
    servers = plan.servers or config.servers
    has_same_hosts = {server.host for server in servers} == {
        server.host for server in config.servers
    }
    member_list = _find_later_member_list(plan.source, backup, snapshot)
    first_version = _choose_first_version(backup, snapshot, plan.last_version, member_list)
    members = member_list.members if member_list else list_records(snapshot, keys.MEMBERS, Member)
    identities = _list_identities(plan.source, members)
    model = get_record(snapshot, keys.PUBLISHED, Published).model
    deployment_plan = DeploymentPlan(
        model_path=backup.directory / get_object_name(model.reference),
        servers=_revoke_old_machines(plan.source, servers),
        member_ids=(),
        settings=_copy_settings(config, backup, has_same_hosts),
    )
    with stage_deployment(deployment) as staged:
        write_deployment(staged, deployment_plan)
        _adopt_identity(staged, plan.source, backup)
        target = staged.servers_directory / servers[0].name / RESTORE_DIRECTORY_NAME
        _write_renumbered_backup(target, backup, snapshot, first_version, identities)
    has_new_addresses = not {server.url for server in servers} & {
        server.url for server in config.servers
    }
    return RestoreResult(deployment, first_version, member_list is not None, has_new_addresses)
