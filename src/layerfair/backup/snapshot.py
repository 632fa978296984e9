"""Take the snapshot for a backup, and hold its objects until they are copied."""

import time
import uuid
from dataclasses import replace

from layerfair.admin_actions.audit import Action, Change, Origin, apply_action, read_request_entry
from layerfair.admin_actions.moves import get_request_id
from layerfair.backup.manifest import FORMAT_VERSION, Manifest
from layerfair.config import ServerConfig
from layerfair.coordinator.backup_holds import ALL_REVISIONS, Hold, encode_hold
from layerfair.coordinator.fenced_term import read_checkpoint
from layerfair.coordinator.retention import list_reachable_objects
from layerfair.errors import UnavailableError
from layerfair.metadata import MetadataStore, Range, Snapshot, Transaction
from layerfair.protocol.moves import Move
from layerfair.rounds import keys
from layerfair.rounds.models import list_model_names, select_model, split_stored_key
from layerfair.rounds.records import (
    Published,
    find_record,
    get_configured_settings,
    get_record,
    get_revisions,
)
from layerfair.storage.catalog import INTENT_PREFIX, OBJECT_PREFIX
from layerfair.storage.large_values import OWNER_PREFIX, LargeValueStore, find_value_object
from layerfair.storage.network import ShardNetwork

# These describe the machines and the writes in progress, not the training.
EXCLUDED_PREFIXES = (
    "cluster/",
    INTENT_PREFIX,
    OBJECT_PREFIX,
    OWNER_PREFIX,
    keys.DEPLOYMENT,
    keys.INTENT_MARK,
    keys.HOLDS,
    keys.REFUSALS,
    keys.TERM,
    keys.HEARTBEAT,
)


def is_excluded(stored_key: str) -> bool:
    return split_stored_key(stored_key)[1].startswith(EXCLUDED_PREFIXES)


def _is_attachment(stored_key: str) -> bool:
    """No revision is ever deleted, so a manifest lists the large ones as objects."""
    return split_stored_key(stored_key)[1].startswith(keys.ATTACHMENT_CONTENTS)


def _awaits_replacement(snapshot: Snapshot) -> bool:
    """A permanently sealed deployment publishes nothing, so its backup includes the replacement."""
    return bool(snapshot.get(keys.REPLACEMENT)) and not snapshot.get(keys.FINAL_SEAL)


def _refuse_during_replacement(snapshot: Snapshot) -> None:
    if _awaits_replacement(snapshot):
        raise UnavailableError("the model is being replaced")


async def _audit_snapshot(
    metadata: MetadataStore, backup_id: str, hold: Hold, origin: Origin
) -> None:
    """Add an audit entry, unless one names this caller for this backup or move already."""
    hold_key = keys.build_key(keys.HOLDS, backup_id)
    snapshot = await metadata.read(hold_key, keys.MOVE, keys.FINAL_SEAL)
    if snapshot.get(keys.FINAL_SEAL):
        return
    held, move = find_record(snapshot, hold_key, Hold), find_record(snapshot, keys.MOVE, Move)
    if held and (held.credential_name, held.request_id) == (hold.credential_name, hold.request_id):
        return
    if move and move.move_id == backup_id:  # A sealed deployment cannot add an entry.
        entry = await read_request_entry(metadata, get_request_id(replace(move, state="copying")))
        if entry.credential_name == hold.credential_name:
            return

    def plan_change(snapshot: Snapshot) -> Change:
        _refuse_during_replacement(snapshot)
        return Change(Transaction(puts={hold_key: encode_hold(hold)}), {"backup_id": backup_id})

    action = Action("backup.start", None, [keys.REPLACEMENT, keys.FINAL_SEAL], plan_change)
    await apply_action(metadata, action, replace(origin, request_id=uuid.uuid4().hex))


async def start_backup(
    config: ServerConfig,
    metadata: LargeValueStore,
    network: ShardNetwork,
    backup_id: str,
    origin: Origin,
) -> Manifest:
    """Hold the current objects, and return their manifest.

    A retry takes a new snapshot. It counts as one while the hold exists, if `origin` is the same.

    The hold precedes the snapshot. A release that has not seen the hold therefore deletes only
    objects that were unreachable before the snapshot.
    """
    hold_key = keys.build_key(keys.HOLDS, backup_id)
    credential_name = origin.credential.name if origin.credential else None
    hold = Hold(ALL_REVISIONS, 0, credential_name, origin.request_id)
    await _audit_snapshot(metadata, backup_id, hold, origin)
    hold_revision = await metadata.commit(Transaction(puts={hold_key: encode_hold(hold)}))
    snapshot = await metadata.read_with_pointers(_is_attachment, Range("", is_prefix=True))
    if _awaits_replacement(snapshot):
        await end_backup(metadata, backup_id)
    _refuse_during_replacement(snapshot)
    revisions = get_revisions(snapshot, hold_key)
    narrowed = replace(hold, last_revision=snapshot.revision)
    narrowing = Transaction(revisions, {hold_key: encode_hold(narrowed)})
    if revisions[hold_key] != hold_revision or not await metadata.commit(narrowing):
        raise UnavailableError(f"another attempt is starting backup {backup_id}")

    published = get_record(snapshot, keys.PUBLISHED, Published)
    attachments = (entry.value for entry in snapshot.list("") if _is_attachment(entry.key))
    objects = list(filter(None, map(find_value_object, attachments)))
    for model in (select_model(snapshot, name) for name in list_model_names(snapshot)):
        checkpoint = await read_checkpoint(network, get_record(model, keys.PUBLISHED, Published))
        objects += list_reachable_objects(model, checkpoint)
    return Manifest(
        format_version=FORMAT_VERSION,
        created_at=time.time(),
        published_version=published.version,
        ca_certificate=config.ca_path.read_text(),
        model_schema=config.schema_path.read_text(encoding="utf-8"),
        configured_settings=get_configured_settings(snapshot).model_dump(),
        objects=tuple(objects),
        entries=tuple(
            (entry.key, entry.value.decode(), entry.revision)
            for entry in snapshot.list("")
            if not is_excluded(entry.key)
        ),
        servers=config.servers,
    )


async def end_backup(metadata: MetadataStore, backup_id: str) -> None:
    await metadata.commit(Transaction(deletes=[keys.build_key(keys.HOLDS, backup_id)]))
