"""Provision the deployment that supersedes a lost one, from a backup and the old authority."""

import shutil
import time
import uuid
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from datetime import timedelta
from pathlib import Path

from layerfair._support.files import replace_file
from layerfair._support.serialization import encode_json
from layerfair.admin.access import ACCESS_LIST_FILE_NAME
from layerfair.admin.kit_record import (
    KitRecord,
    extend_record,
    get_record_directory,
    list_linked_kits,
    read_record,
    repair_links,
)
from layerfair.admin.old_servers import (
    check_no_server_ready,
    list_announced_urls,
    seal_reachable_servers,
)
from layerfair.admin.published_statistics import read_publications
from layerfair.admin.renumbered_backup import write_renumbered_backup
from layerfair.admin.restored_access import RestoredAccess, choose_access, read_saved_list
from layerfair.admin.successor import (
    copy_kits,
    find_latest_servers,
    link_successor,
    write_successor,
)
from layerfair.admin.version_estimate import choose_first_version
from layerfair.backup.access_list import AccessList, get_access_list
from layerfair.backup.manifest import MANIFEST_NAME, Backup, get_object_name, open_backup
from layerfair.backup.renumbering import compute_min_first_version
from layerfair.backup.restoration import RESTORE_DIRECTORY_NAME
from layerfair.backup.seal_order import SealOrder, SealResult
from layerfair.cluster.activation_record import (
    ActivationRecord,
    get_activation_path,
    write_activation_record,
)
from layerfair.cluster.locks import lock_directory
from layerfair.cluster.provisioning import Deployment, stage_deployment, sync_deployment
from layerfair.config import ServerAddress, list_revoked_serials
from layerfair.coordinator.bootstrap import BootstrapFile
from layerfair.deployment_id import read_deployment_id
from layerfair.errors import ConfigurationError, LayerfairError
from layerfair.metadata import Snapshot
from layerfair.protocol.kit import is_same_certificate, load_kit, write_kit
from layerfair.rounds import keys
from layerfair.rounds.erasures import list_unfinished_erasures
from layerfair.rounds.models import find_highest_version
from layerfair.rounds.records import Published, get_record
from layerfair.rounds.releases.transitions import SKIPPED_VERSION_COUNT
from layerfair.tls.certificates import SERVER_VALIDITY_DAYS, load_authority
from layerfair.tls.signatures import sign_message


@dataclass(frozen=True)
class RestorePlan:
    source: Deployment
    """The directory that `init`, a move or an earlier restore wrote."""
    servers: Sequence[ServerAddress] = ()
    """By default, the source's."""
    last_version: int | None = None
    """The highest version that was ever published, if it is known."""
    seals_running: bool = False
    """Whether to seal a deployment that still runs, instead of refusing the restore."""


@dataclass(frozen=True)
class RestoreResult:
    deployment: Deployment
    first_version: int
    access: RestoredAccess
    sealed_urls: tuple[str, ...]
    has_new_addresses: bool
    """Members' kits list no server of the new deployment."""


def check_source(source: Deployment, backup: Backup) -> None:
    """Raise unless `source` has the certificate and the key of the backup's authority."""
    authority = load_authority(source.authority_directory)
    if not is_same_certificate(authority.certificate_pem, backup.manifest.ca_certificate.encode()):
        raise ConfigurationError(
            f"{backup.directory} is a backup of another deployment than {source.directory}"
        )
    if authority.private_key.public_key() != authority.certificate.public_key():
        raise ConfigurationError(
            f"ca-key.pem in {source.authority_directory} is not the key of ca.pem, so no backup "
            "can be restored from this directory. Replace it with an intact copy"
        )


def get_model_path(backup: Backup, snapshot: Snapshot) -> Path:
    model = get_record(snapshot, keys.PUBLISHED, Published).model
    return backup.directory / get_object_name(model.reference)


def create_bootstrap_file(servers: Sequence[ServerAddress]) -> BootstrapFile:
    return BootstrapFile(1, "", {}, restoring_server=servers[0].name, nonce=uuid.uuid4().hex)


def _choose_first_version(backup: Backup, snapshot: Snapshot, plan: RestorePlan) -> int:
    manifest, kit = backup.manifest, load_kit(plan.source.admin_kit)
    highest_version = find_highest_version(snapshot)
    if plan.last_version is not None and plan.last_version < highest_version:
        raise ConfigurationError(
            f"--last-version is {plan.last_version}, but the backup has version {highest_version}"
        )
    certificate = load_authority(plan.source.authority_directory).certificate
    recorded_version = max(read_record(kit).highest_version, read_saved_list(kit).published_version)
    # An earlier release's restore may have recorded its version only in its renumbered backup.
    for path in plan.source.servers_directory.glob(f"*/{RESTORE_DIRECTORY_NAME}/{MANIFEST_NAME}"):
        with suppress(ConfigurationError):  # A server that runs from the source deletes it.
            version = open_backup(path.parent).manifest.published_version
            recorded_version = max(recorded_version, version)
    first_version = choose_first_version(
        authority_start_time=certificate.not_valid_before_utc.timestamp(),
        backup_time=manifest.created_at,
        now=time.time(),
        known_version=max(highest_version, recorded_version),
        last_version=plan.last_version,
    )
    models = manifest.build_model_snapshots().values()
    return max(first_version, *map(compute_min_first_version, models))


def _sign_order(order: SealOrder, source: Deployment) -> SealOrder:
    authority = load_authority(source.authority_directory)
    return replace(order, signature=sign_message(authority, order.encode_message()))


def _send_order(order: SealOrder, backup: Backup, source: Deployment) -> dict[str, SealResult]:
    revoked_serials = list_revoked_serials([*source.list_addresses(), *backup.manifest.servers])
    return seal_reachable_servers(order, source.authority_directory / "ca.pem", revoked_serials)


def _seal_old_servers(
    order: SealOrder, backup: Backup, source: Deployment
) -> tuple[SealOrder, dict[str, SealResult]]:
    """Sign and send `order`, until its `first_version` is above every version that answered."""
    results = dict[str, SealResult]()
    while True:
        results |= _send_order(order := _sign_order(order, source), backup, source)
        version = max((result.published_version for result in results.values()), default=0)
        if version + SKIPPED_VERSION_COUNT <= order.first_version:
            return order, results
        order = replace(order, first_version=version + SKIPPED_VERSION_COUNT)


def _list_sealed_urls(results: Mapping[str, SealResult]) -> tuple[str, ...]:
    return tuple(url for url, result in results.items() if result.access_list)


@contextmanager
def _explain_failure_after_seal(results: Mapping[str, SealResult]) -> Iterator[None]:
    """The block adds the old servers' answers to `results`."""
    try:
        yield
    except LayerfairError as error:
        if not (urls := _list_sealed_urls(results)):
            raise
        raise ConfigurationError(
            f"{error}. These old servers are already sealed, and keep their data: "
            f"{', '.join(urls)}. Run this command again to complete the restore"
        ) from error


def _write_kits(
    staged: Deployment, source: Deployment, backup: Backup, access: RestoredAccess
) -> None:
    copy_kits(staged, source, backup.manifest, access.secrets[access.kit_credential_name])
    replace_file(staged.admin_kit / ACCESS_LIST_FILE_NAME, encode_json(access.access_list))
    admin_kit = load_kit(staged.admin_kit)
    copied_kits = {kit.credential_name: kit for kit in staged.load_named_kits()}
    for name in access.secrets.keys() - {access.kit_credential_name}:
        directory = staged.credentials_directory / name
        if (kit := copied_kits.get(name, admin_kit)) is not admin_kit:
            directory = kit.directory
        certificate = kit.ca_path.read_bytes()
        write_kit(directory, None, kit.server_urls, certificate, access.secrets[name], None, name)


def _write_initial_state(
    staged: Deployment,
    source: Deployment,
    backup: Backup,
    order: SealOrder,
    seal_results: Collection[SealResult],
) -> RestoredAccess:
    """Write the kits and the renumbered backup. A second call replaces the first one's result."""
    backup_list = get_access_list(snapshot := backup.manifest.build_snapshot())
    erasing_ids = list_unfinished_erasures(snapshot).keys()
    access = choose_access(load_kit(source.admin_kit), backup_list, seal_results, erasing_ids)
    if staged.credentials_directory.exists():
        shutil.rmtree(staged.credentials_directory)
    _write_kits(staged, source, backup, access)
    values = {keys.SEAL_ORDER: encode_json(order)}
    if not access.is_final:
        values[keys.SUSPENSION] = b""
    publications = read_publications(load_kit(source.admin_kit))
    write_renumbered_backup(
        staged, backup, order.first_version, access.access_list, values, publications
    )
    return access


def provision_restore(directory: Path, backup: Backup, plan: RestorePlan) -> RestoreResult:
    """Write a deployment that starts from the verified `backup`. An error leaves no files."""
    check_source(plan.source, backup)
    repair_links(kit := load_kit(plan.source.admin_kit))
    # Overlapping restores could choose the same version numbers.
    with lock_directory(get_record_directory(kit)):
        return _write_restore(Deployment(directory.absolute()), backup, plan)


def _write_restore(deployment: Deployment, backup: Backup, plan: RestorePlan) -> RestoreResult:
    source, manifest, kit = plan.source, backup.manifest, load_kit(plan.source.admin_kit)
    snapshot, old_servers = manifest.build_snapshot(), find_latest_servers(source, manifest)
    servers = plan.servers or old_servers
    urls = tuple(server.url for server in servers)
    first_version = _choose_first_version(backup, snapshot, plan)
    announced_urls = list_announced_urls(source, manifest, snapshot)
    # Before 0.5, a restore that might have been a rehearsal was linked, but not announced.
    successors = list_linked_kits(kit, includes_predecessors=False, includes_originals=False)[1:]
    old_urls = announced_urls.union(*(successor.server_urls for successor in successors))
    results = dict[str, SealResult]()
    with _explain_failure_after_seal(results), stage_deployment(deployment) as staged:
        if (path := deployment.credentials_directory).exists():
            raise ConfigurationError(f"{path} already exists; choose another --directory")
        if not plan.seals_running:
            check_no_server_ready(old_urls, source.authority_directory / "ca.pem")
        model_path, bootstrap = get_model_path(backup, snapshot), create_bootstrap_file(servers)
        write_successor(staged, source, manifest, servers, model_path, bootstrap)
        deployment_id = read_deployment_id(staged.load_server_configs()[0])
        if not plan.seals_running:  # The old servers can return before the activation.
            path = get_activation_path(staged.authority_directory, deployment_id)
            write_activation_record(path, ActivationRecord(superseded_urls=tuple(sorted(old_urls))))
        expires_at = time.time() + timedelta(days=SERVER_VALIDITY_DAYS).total_seconds()
        order = SealOrder(deployment_id, first_version, urls, tuple(sorted(old_urls)), expires_at)
        access = _write_initial_state(staged, source, backup, _sign_order(order, source), ())
        if plan.seals_running:
            # A seal is irreversible, so the steps after it are run once before it.
            _send_order(order, backup, source)  # Unsigned, it only detects a release before 0.5.
            link_successor(staged, deployment, source)
            sync_deployment(staged)
            order, answers = _seal_old_servers(order, backup, source)
            results.update(answers)
            announced = [result for url, result in results.items() if url in announced_urls]
            access = _write_initial_state(staged, source, backup, order, announced)
        sealed_lists = (result.access_list for result in results.values() if result.access_list)
        addition = KitRecord(
            revoked_hashes=frozenset().union(*map(AccessList.list_revoked_hashes, sealed_lists)),
            highest_version=order.first_version,
            announced_urls=announced_urls.union(urls),
        )
        extend_record(kit, addition)
        link_successor(staged, deployment, source)
    sealed_urls = _list_sealed_urls(results)
    has_new_addresses = {server.url for server in old_servers}.isdisjoint(urls)
    return RestoreResult(deployment, order.first_version, access, sealed_urls, has_new_addresses)
