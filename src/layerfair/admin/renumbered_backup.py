"""Write the copy of a backup that the first server of a restore or a rehearsal loads."""

import time
import uuid
from collections.abc import Mapping
from dataclasses import replace

from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_json, encode_json
from layerfair.admin.restored_models import repeat_model_changes
from layerfair.admin_actions.audit import Change, Origin, add_audit_entry
from layerfair.admin_actions.erasure import plan_erasure
from layerfair.backup.access_list import AccessList, get_access_list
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
from layerfair.rounds.models import SHARED_PREFIXES, list_model_names, scope_key
from layerfair.rounds.records import (
    Checkpoint,
    Member,
    Published,
    Update,
    find_record,
    get_record,
    list_records,
)
from layerfair.rounds.releases.records import get_releases
from layerfair.rounds.stand_ins import list_member_keys
from layerfair.rounds.statistics import list_contribution_keys
from layerfair.storage.layout import ObjectReference

_REPLACED_PREFIXES = (
    keys.CREDENTIALS,
    keys.SEAL_ORDER,
    keys.SUSPENSION,
    keys.STAND_IN_RESULTS,
    keys.INVITATIONS,  # One may have been used or withdrawn since the backup.
)


def _apply_access_list(
    snapshot: Snapshot, values: dict[str, bytes], access_list: AccessList
) -> dict[str, bytes]:
    """Return the renumbered `values` of `snapshot` with `access_list` in force.

    Members that were revoked after the backup lose their pending updates, history, reference and
    contributions to statistics, also if they were enrolled again.
    """
    enrollments = {(m.member_id, m.enrolled_at) for m in access_list.members if not m.revoked_at}
    revoked_ids = {
        member.member_id
        for member in get_access_list(snapshot).members
        if not member.revoked_at and (member.member_id, member.enrolled_at) not in enrollments
    }
    deleted_keys = {key for member_id in revoked_ids for key in list_member_keys(member_id)}
    deleted_keys.update(*(list_contribution_keys(snapshot, member_id) for member_id in revoked_ids))
    values = {
        key: value
        for key, value in values.items()
        if not key.startswith(_REPLACED_PREFIXES) and key not in deleted_keys
    }
    for key, value in values.items():
        if key.startswith(keys.ADMISSIONS) and keys.parse_last_part(key) in revoked_ids:
            values[key] = encode_json(replace(decode_json(Update, value), is_revoked=True))
    if revoked_ids:
        revoked_ids.update(find_record(snapshot, keys.REVOCATIONS, list[str]) or ())
        values[keys.REVOCATIONS] = encode_json(sorted(revoked_ids))
    return values | access_list.encode_records()


def _repeat_erasures(values: dict[str, bytes], access_list: AccessList) -> dict[str, bytes]:
    """Erase the members that were erased after the backup, and revoke other unlisted ones."""
    listed_ids = {member.member_id for member in access_list.members}
    for member in list_records(build_snapshot(values), keys.MEMBERS, Member):
        if member.credential_hash in access_list.erased_hashes:
            transaction = plan_erasure(build_snapshot(values), member.member_id).transaction
            kept = {key: value for key, value in values.items() if key not in transaction.deletes}
            values = {**kept, **transaction.puts}
        elif member.member_id not in listed_ids and member.revoked_at is None:
            revoked = encode_json(replace(member, revoked_at=time.time()))
            values = values | {keys.build_key(keys.MEMBERS, member.member_id): revoked}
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
            values = _apply_access_list(snapshot, renumbering.values, access_list)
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
) -> None:
    """A second call replaces the first one's result, and keeps its copies of `backup`'s objects."""
    directory = staged.load_server_configs()[0].directory / RESTORE_DIRECTORY_NAME
    manifest, snapshot = backup.manifest, backup.manifest.build_snapshot()
    renumbering = _renumber_models(backup, first_version, access_list)
    details = {"version": manifest.published_version, "new_version": first_version}
    change, origin = Change(Transaction(), details), Origin(uuid.uuid4().hex, None)
    values = repeat_model_changes(renumbering.values, access_list.models)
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
    renumbered = replace(
        manifest,
        published_version=first_version,
        objects=(*manifest.objects, *renumbering.new_objects),
        entries=tuple((key, value.decode(), 0) for key, value in values.items()),
    )
    complete_backup(directory, encode_json(renumbered), digests)
