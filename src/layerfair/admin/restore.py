"""Provision a new deployment that starts from a backup, with the old authority and credentials."""

import logging
import time
import uuid
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_json, encode_json
from layerfair.admin.access import ACCESS_LIST_FILE_NAME, save_access_list
from layerfair.admin.announced_urls import check_announced_urls, list_announced_urls
from layerfair.admin.kit_record import (
    MOVE_KIT_NAME,
    KitRecord,
    VersionMark,
    extend_record,
    get_record_directory,
    list_linked_kits,
    read_record,
    repair_links,
)
from layerfair.admin.probes import find_running_server
from layerfair.admin.restored_access import (
    AccessList,
    RestoredAccess,
    apply_access_list,
    choose_access,
    find_latest_servers,
)
from layerfair.admin.session import open_session
from layerfair.admin.successor import copy_kits, link_successor, write_successor
from layerfair.admin.version_estimate import choose_first_version
from layerfair.admin_actions.audit import Change, Origin, add_audit_entry
from layerfair.backup.manifest import (
    MANIFEST_NAME,
    Backup,
    Manifest,
    complete_backup,
    compute_file_digest,
    get_object_name,
    open_backup,
)
from layerfair.backup.renumbering import compute_min_first_version, renumber_rounds
from layerfair.backup.restoration import RESTORE_DIRECTORY_NAME
from layerfair.backup.version_scores import collect_version_scores
from layerfair.client.errors import ApiError
from layerfair.cluster.locks import lock_directory
from layerfair.cluster.provisioning import (
    Deployment,
    link_file,
    stage_deployment,
)
from layerfair.config import RoundSettings, ServerAddress
from layerfair.coordinator.bootstrap import BootstrapFile
from layerfair.errors import ConfigurationError, LayerfairError
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.kit import Kit, hash_credential, is_same_certificate, load_kit
from layerfair.rounds import keys
from layerfair.rounds.records import (
    Checkpoint,
    Published,
    apply_overrides,
    get_record,
)
from layerfair.rounds.releases.records import get_releases
from layerfair.storage.layout import ObjectReference
from layerfair.tls.certificates import load_authority

logger = logging.getLogger(__name__)

_ACCESS_LIST_TIMEOUT_SECONDS = 30.0


@dataclass(frozen=True)
class RestorePlan:
    source: Deployment
    """The directory that `init` or an earlier restore wrote."""
    servers: Sequence[ServerAddress] = ()
    """By default, the source's."""
    last_version: int | None = None
    """The highest version that was ever published, if it is known."""
    is_source_stopped: bool = False
    """No server of the deployment is ready, so this is no rehearsal, and members get the URLs."""
    live_access_list: AccessList | None = None
    """What the source's running servers have just reported."""


@dataclass(frozen=True)
class RestoreResult:
    deployment: Deployment
    first_version: int
    access: RestoredAccess
    has_new_addresses: bool
    """Members' kits list no server of the new deployment."""


def _create_mark(manifest: Manifest) -> VersionMark:
    configured = RoundSettings(**manifest.configured_settings)
    round_seconds = apply_overrides(manifest.build_snapshot(), configured).round_seconds
    return VersionMark(manifest.published_version, manifest.created_at, round_seconds)


def _list_version_marks(source: Deployment, kit: Kit) -> frozenset[VersionMark]:
    """Without a recorded mark, use the renumbered backup that an earlier release's restore left."""
    paths = source.servers_directory.glob(f"*/{RESTORE_DIRECTORY_NAME}/{MANIFEST_NAME}")
    marks = read_record(kit).version_marks
    for path in paths:
        with suppress(ConfigurationError):  # A server that runs from `source` deletes it.
            mark = _create_mark(open_backup(path.parent).manifest)
            if all(other.version != mark.version for other in marks):
                marks |= {mark}
    return marks


def _write_renumbered_backup(
    directory: Path,
    backup: Backup,
    snapshot: Snapshot,
    first_version: int,
    access_list: AccessList,
) -> None:
    manifest, checkpoint = backup.manifest, Checkpoint()
    if reference := get_record(snapshot, keys.PUBLISHED, Published).checkpoint:
        checkpoint = decode_json(Checkpoint, backup.get_verified_path(reference).read_bytes())
    configured = RoundSettings(**manifest.configured_settings)

    def read_segment(reference: ObjectReference) -> bytes | None:
        is_stored = reference in manifest.objects
        return backup.get_verified_path(reference).read_bytes() if is_stored else None

    scores = {
        version: collect_version_scores(snapshot, read_segment, version)
        for version in get_releases(snapshot).list_compared_versions()
    }
    renumbering = renumber_rounds(
        snapshot, checkpoint, configured, first_version, time.time(), scores
    )
    details = {"version": manifest.published_version, "new_version": first_version}
    change, origin = Change(Transaction(), details), Origin(uuid.uuid4().hex, None)
    values = {
        **apply_access_list(snapshot, renumbering.values, access_list),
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


def check_source(source: Deployment, backup: Backup) -> None:
    certificate = load_authority(source.authority_directory).certificate_pem
    if not is_same_certificate(certificate, backup.manifest.ca_certificate.encode()):
        raise ConfigurationError(
            f"{backup.directory} is a backup of another deployment than {source.directory}"
        )


def _classify_successors(source_kit: Kit) -> list[tuple[Kit, bool]]:
    """Return (kit, is_authoritative) for `source_kit` and its successors, authoritative ones first.

    A restore, and any move after it, may be a rehearsal, which lacks later members and credentials.
    """
    kits = list_linked_kits(source_kit, includes_predecessors=False)

    def list_directories(kit: Kit) -> list[Path]:
        linked = list_linked_kits(kit, includes_predecessors=False, includes_originals=False)
        return [item.directory.resolve() for item in linked]

    successors = {directory for kit in kits for directory in list_directories(kit)[1:]}
    restored: set[Path] = set()
    for kit in kits[1:]:
        if kit.directory.resolve() in successors and not (kit.directory / MOVE_KIT_NAME).is_dir():
            restored.update(list_directories(kit))
    pairs = [(kit, kit is source_kit or kit.directory.resolve() not in restored) for kit in kits]
    return sorted(pairs, key=lambda pair: not pair[1])


def refresh_access_list(plan: RestorePlan) -> RestorePlan:
    """Record who has access to the running source or its successor, and complete `plan`.

    Only the servers know of changes through the HTTP API, or with a kit on another machine.
    """
    repair_links(source_kit := load_kit(plan.source.admin_kit))
    ready_urls: dict[tuple[str, ...], str | None] = {}
    for kit, is_authoritative in _classify_successors(source_kit):
        if (urls := kit.server_urls) not in ready_urls:
            ready_urls[urls] = find_running_server(urls, kit.ca_path, is_readiness_required=True)
        if not ready_urls[urls]:
            continue
        try:
            with open_session(kit.directory, _ACCESS_LIST_TIMEOUT_SECONDS) as session:
                content = encode_json(save_access_list(session))
            if is_authoritative:
                live_list = decode_json(AccessList, content, is_partial=True)
                plan = replace(plan, live_access_list=live_list)
            break
        except LayerfairError as error:
            is_refused = isinstance(error, ApiError) and error.code == "unauthenticated"
            if is_refused and is_authoritative:
                revoked_hashes = frozenset([hash_credential(kit.credential)])
                extend_record(kit, KitRecord(revoked_hashes=revoked_hashes))
            logger.warning(
                "%s runs, but %s cannot read who has access: %s. After the restore, repeat any "
                "revocation through the HTTP API or on another machine that followed the backup.",
                ready_urls[urls],
                kit.directory,
                str(error).splitlines()[0],
            )
    return replace(plan, is_source_stopped=not any(ready_urls.values()))


def provision_restore(directory: Path, backup: Backup, plan: RestorePlan) -> RestoreResult:
    """Write a deployment that starts from the verified `backup`. An error leaves no files."""
    check_source(plan.source, backup)
    repair_links(kit := load_kit(plan.source.admin_kit))
    # Overlapping restores would choose the same version numbers.
    with lock_directory(get_record_directory(kit)):
        return _write_restore(Deployment(directory.absolute()), backup, plan)


def _write_restore(deployment: Deployment, backup: Backup, plan: RestorePlan) -> RestoreResult:
    manifest, kit, now = backup.manifest, load_kit(plan.source.admin_kit), time.time()
    snapshot, old_servers = manifest.build_snapshot(), find_latest_servers(plan.source, manifest)
    servers = plan.servers or old_servers
    announced_urls = list_announced_urls(plan.source, manifest, snapshot)
    check_announced_urls(kit, announced_urls, old_servers, servers)
    if plan.is_source_stopped:
        announced_urls |= {server.url for server in servers}
    access = choose_access(plan.source, snapshot, manifest.published_version, plan.live_access_list)
    first_version = choose_first_version(
        backup_mark := _create_mark(manifest),
        _list_version_marks(plan.source, kit),
        access.access_list.published_version,
        plan.last_version,
        now,
    )
    first_version = max(first_version, compute_min_first_version(snapshot))
    model = get_record(snapshot, keys.PUBLISHED, Published).model
    model_path = backup.directory / get_object_name(model.reference)
    bootstrap = BootstrapFile(1, "", {}, restoring_server=servers[0].name, nonce=uuid.uuid4().hex)
    with stage_deployment(deployment) as staged:
        write_successor(staged, plan.source, manifest, servers, model_path, bootstrap)
        copy_kits(staged, plan.source, manifest, access.kit_credential)
        replace_file(staged.admin_kit / ACCESS_LIST_FILE_NAME, encode_json(access.access_list))
        target = staged.servers_directory / servers[0].name / RESTORE_DIRECTORY_NAME
        _write_renumbered_backup(target, backup, snapshot, first_version, access.access_list)
        mark = VersionMark(first_version, now, backup_mark.round_seconds)
        extend_record(
            kit, KitRecord(version_marks=frozenset([mark]), announced_urls=announced_urls)
        )
        link_successor(staged, deployment, plan.source)
    has_new_addresses = not {server.url for server in servers} & {
        server.url for server in old_servers
    }
    return RestoreResult(deployment, first_version, access, has_new_addresses)
