"""Write the copy of a backup that the first server of a restore or a rehearsal loads."""

import time
import uuid
from collections.abc import Iterable, Mapping
from dataclasses import replace

from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_json, encode_json
from layerfair.admin.restored_models import apply_transaction, repeat_model_changes
from layerfair.admin_actions.audit import Change, Origin, add_audit_entry
from layerfair.admin_actions.enrollment import list_eligible_models, remove_from_rounds
from layerfair.admin_actions.erasure import plan_erasure
from layerfair.admin_actions.statistics import list_published_requests, plan_publication
from layerfair.backup.access_list import AccessList
from layerfair.backup.manifest import (
    OBJECTS_NAME,
    Backup,
    build_snapshot,
    complete_backup,
    compute_file_digest,
    get_object_name,
)
from layerfair.backup.renumbering import Renumbering, renumber_rounds
from layerfair.backup.restoration import RESTORE_DIRECTORY_NAME
from layerfair.backup.version_scores import collect_version_scores
from layerfair.cluster.provisioning import Deployment, link_file
from layerfair.config import RoundSettings
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds import keys
from layerfair.rounds.erasures import get_open_round_numbers, list_unfinished_erasures
from layerfair.rounds.models import SHARED_PREFIXES, list_model_names, scope_key
from layerfair.rounds.records import (
    Checkpoint,
    Identity,
    Member,
    Published,
    get_record,
    list_records,
)
from layerfair.rounds.releases.records import get_releases
from layerfair.rounds.statistics import StoredPublication, list_contribution_keys
from layerfair.storage.layout import ObjectReference

_REPLACED_PREFIXES = (
    keys.CREDENTIALS,
    keys.SEAL_ORDER,
    keys.SUSPENSION,
    keys.STAND_IN_RESULTS,
    keys.INVITATIONS,  # One may have been used or withdrawn since the backup.
)


def _apply_access_list(
    snapshot: Snapshot, model_name: str, values: dict[str, bytes], access_list: AccessList
) -> dict[str, bytes]:
    """Return the renumbered `values` of one model in `snapshot`, with `access_list` in force.

    Members that were revoked after the backup lose their pending updates, history, reference and
    contributions to statistics, also if they were enrolled again.
    """
    enrollments = {(m.member_id, m.enrolled_at) for m in access_list.members if not m.revoked_at}
    members = list_records(snapshot, keys.MEMBERS, Member)
    revoked_ids = [
        member.member_id
        for member in members
        if not member.revoked_at
        and (member.member_id, member.enrolled_at) not in enrollments
        and model_name in list_eligible_models(snapshot, member.member_id)
    ]
    deletes = [key for item in revoked_ids for key in list_contribution_keys(snapshot, item)]
    changes = Transaction(deletes=deletes, delete_prefixes=_REPLACED_PREFIXES)
    if revoked_ids:
        changes = changes.merge(remove_from_rounds(build_snapshot(values), revoked_ids))
    # A later erasure finds the member's earlier credentials by the values of their records.
    retired = {e.key: e.value for e in snapshot.list(keys.RETIRED_HASHES) if e.value}
    rotated_hashes = access_list.retired_hashes - access_list.erased_hashes
    for member in members:
        is_rotated = (member.member_id, member.enrolled_at) in enrollments
        if is_rotated and member.credential_hash in rotated_hashes:
            key = keys.build_key(keys.RETIRED_HASHES, member.credential_hash)
            retired[key] = encode_json(Identity(member.member_id))
    return apply_transaction(values, changes) | access_list.encode_records() | retired


def _repeat_erasures(values: dict[str, bytes], access_list: AccessList) -> dict[str, bytes]:
    """Erase the members that were erased after the backup, and revoke other unlisted ones."""
    listed_ids = {member.member_id for member in access_list.members}
    numbers = get_open_round_numbers(snapshot := build_snapshot(values))
    values = values | {
        erasure.key: encode_json(replace(erasure, open_round_numbers=numbers))
        for erasure in list_unfinished_erasures(snapshot).values()
    }
    for member in list_records(build_snapshot(values), keys.MEMBERS, Member):
        if member.credential_hash in access_list.erased_hashes:
            pseudonym = access_list.pseudonyms.get(member.credential_hash)
            change = plan_erasure(build_snapshot(values), member.member_id, pseudonym)
            values = apply_transaction(values, change.transaction)
        elif member.member_id not in listed_ids and member.revoked_at is None:
            revoked = encode_json(replace(member, revoked_at=time.time()))
            values = values | {keys.build_key(keys.MEMBERS, member.member_id): revoked}
    return values


def _repeat_publications(
    values: dict[str, bytes], publications: Iterable[StoredPublication]
) -> dict[str, bytes]:
    snapshot = build_snapshot(values)
    published_names = {request.name for request in list_published_requests(snapshot)}
    for publication in publications:
        if publication.request.name not in published_names:
            values = apply_transaction(values, plan_publication(snapshot, publication))
    return values


def _renumber_backup(backup: Backup, snapshot: Snapshot, first_version: int) -> Renumbering:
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
    return renumber_rounds(snapshot, checkpoint, configured, first_version, time.time(), scores)


def _renumber_models(backup: Backup, first_version: int, access_list: AccessList) -> Renumbering:
    """Every active model continues at `first_version`. A retired one publishes nothing more."""
    result = Renumbering({}, {})
    active_names = list_model_names(backup.manifest.build_snapshot(), includes_retired=False)
    for name, snapshot in backup.manifest.build_model_snapshots().items():
        values = {entry.key: entry.value for entry in snapshot.list("")}
        if name in active_names:
            renumbering = _renumber_backup(backup, snapshot, first_version)
            values = _apply_access_list(snapshot, name, renumbering.values, access_list)
            result.new_objects.update(renumbering.new_objects)
        result.values.update(
            (scope_key(name, key), value)
            for key, value in values.items()
            if name == DEFAULT_MODEL or not key.startswith(SHARED_PREFIXES)
        )
    return result


def write_renumbered_backup(
    staged: Deployment,
    backup: Backup,
    first_version: int,
    access_list: AccessList,
    added_values: Mapping[str, bytes],
    publications: Iterable[StoredPublication] = (),
) -> None:
    """A second call replaces the first one's result, and keeps its copies of `backup`'s objects."""
    directory = staged.load_server_configs()[0].directory / RESTORE_DIRECTORY_NAME
    manifest, snapshot = backup.manifest, backup.manifest.build_snapshot()
    renumbering = _renumber_models(backup, first_version, access_list)
    details = {"version": manifest.published_version, "new_version": first_version}
    change, origin = Change(Transaction(), details), Origin(uuid.uuid4().hex, None)
    values = repeat_model_changes(renumbering.values, access_list.models)
    values = _repeat_publications(values, publications)
    values = {
        **_repeat_erasures(values, access_list),
        **add_audit_entry(snapshot, "backup.restore", change, origin).puts,
        **added_values,
    }
    copied_paths = {directory / get_object_name(reference) for reference in manifest.objects}
    for path in set(directory.glob(f"{OBJECTS_NAME}/*")) - copied_paths:
        path.unlink()
    digests = {}
    for reference, content in renumbering.new_objects.items():
        replace_file(directory / (name := get_object_name(reference)), content)
        digests[name] = compute_file_digest(directory / name)
    for name in map(get_object_name, manifest.objects):
        if not (directory / name).exists():
            link_file(backup.directory / name, directory / name)
        digests[name] = backup.digests[name]
    # The revisions order the evaluations of a retired model, whose rounds are not renumbered.
    revisions = {key: revision for key, _, revision in manifest.entries}
    renumbered = replace(
        manifest,
        published_version=first_version,
        objects=(*manifest.objects, *renumbering.new_objects),
        entries=tuple(
            (key, value.decode(), revisions.get(key, 0)) for key, value in values.items()
        ),
    )
    complete_backup(directory, encode_json(renumbered), digests)
