"""Provision a new deployment that starts from a backup, with the old authority and credentials."""

import math
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_json, encode_json
from layerfair.admin.kits import ACCESS_LIST_FILE_NAME
from layerfair.admin.restored_access import (
    AccessList,
    RestoredAccess,
    choose_access,
    find_latest_servers,
)
from layerfair.admin.successor import copy_kits, write_successor
from layerfair.admin_actions.audit import Change, Origin, add_audit_entry
from layerfair.backup.manifest import (
    Backup,
    complete_backup,
    compute_file_digest,
    get_object_name,
)
from layerfair.backup.renumbering import renumber_rounds
from layerfair.backup.restoration import RESTORE_DIRECTORY_NAME
from layerfair.cluster.provisioning import (
    Deployment,
    link_file,
    stage_deployment,
)
from layerfair.config import RoundSettings, ServerAddress
from layerfair.coordinator.bootstrap import BootstrapFile
from layerfair.errors import ConfigurationError
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.kit import is_same_certificate
from layerfair.rounds import keys
from layerfair.rounds.records import (
    Checkpoint,
    Published,
    apply_overrides,
    get_record,
)
from layerfair.rounds.releases.transitions import SKIPPED_VERSION_COUNT
from layerfair.tls.certificates import load_authority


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
    access: RestoredAccess
    has_new_addresses: bool
    """Members' kits list no server of the new deployment."""


def _choose_first_version(
    backup: Backup, snapshot: Snapshot, last_version: int | None, access_list: AccessList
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
    # The access list proves that its version was published, whatever `last_version` is.
    return max(last_version, access_list.published_version) + SKIPPED_VERSION_COUNT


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


def _check_source(source: Deployment, backup: Backup) -> None:
    certificate = load_authority(source.authority_directory).certificate_pem
    if not is_same_certificate(certificate, backup.manifest.ca_certificate.encode()):
        raise ConfigurationError(
            f"{backup.directory} is a backup of another deployment than {source.directory}"
        )


def provision_restore(directory: Path, backup: Backup, plan: RestorePlan) -> RestoreResult:
    """Write a deployment that starts from the verified `backup`. An error leaves no files."""
    deployment, snapshot = Deployment(directory.absolute()), backup.manifest.build_snapshot()
    _check_source(plan.source, backup)
    old_servers = find_latest_servers(plan.source, backup.manifest)
    servers = plan.servers or old_servers
    access = choose_access(plan.source, snapshot, backup.manifest.published_version)
    first_version = _choose_first_version(backup, snapshot, plan.last_version, access.access_list)
    identities = access.access_list.encode_records()
    model = get_record(snapshot, keys.PUBLISHED, Published).model
    model_path = backup.directory / get_object_name(model.reference)
    bootstrap = BootstrapFile(1, "", {}, restoring_server=servers[0].name, nonce=uuid.uuid4().hex)
    with stage_deployment(deployment) as staged:
        write_successor(staged, plan.source, backup.manifest, servers, model_path, bootstrap)
        copy_kits(staged, plan.source, access.kit_credential)
        replace_file(staged.admin_kit / ACCESS_LIST_FILE_NAME, encode_json(access.access_list))
        target = staged.servers_directory / servers[0].name / RESTORE_DIRECTORY_NAME
        _write_renumbered_backup(target, backup, snapshot, first_version, identities)
    has_new_addresses = not {server.url for server in servers} & {
        server.url for server in old_servers
    }
    return RestoreResult(deployment, first_version, access, has_new_addresses)
