"""Take the snapshot for a backup, and hold its objects until they are copied."""

import time

from layerfair.admin_actions.audit import Action, Change, Origin, apply_action
from layerfair.backup.manifest import FORMAT_VERSION, Manifest
from layerfair.config import ServerConfig
from layerfair.coordinator.backup_holds import ALL_REVISIONS, encode_hold
from layerfair.coordinator.fenced_term import read_checkpoint
from layerfair.coordinator.retention import list_reachable_objects
from layerfair.errors import UnavailableError
from layerfair.metadata import MetadataStore, Range, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import Published, get_configured_settings, get_record, get_revisions
from layerfair.storage.catalog import INTENT_PREFIX, OBJECT_PREFIX
from layerfair.storage.large_values import OWNER_PREFIX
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
    keys.TERM,
    keys.HEARTBEAT,
)


async def start_backup(
    config: ServerConfig, metadata: MetadataStore, network: ShardNetwork, origin: Origin
) -> Manifest:
    """Hold the current objects, and return their manifest.

    The request ID identifies the backup. A retry takes a new snapshot.

    The hold precedes the snapshot. A release that has not seen the hold therefore deletes only
    objects that were unreachable before the snapshot.
    """
    hold_key = keys.build_key(keys.HOLDS, origin.request_id)
    audit_only = Action("backup.start", None, [], lambda _: Change(Transaction(), {}))
    await apply_action(metadata, audit_only, origin)
    hold_revision = await metadata.commit(Transaction(puts={hold_key: encode_hold(ALL_REVISIONS)}))
    snapshot = await metadata.read(Range("", is_prefix=True))
    if snapshot.get(keys.REPLACEMENT):
        await end_backup(metadata, origin.request_id)
        raise UnavailableError("the model is being replaced")
    revisions = get_revisions(snapshot, hold_key)
    narrowing = Transaction(revisions, {hold_key: encode_hold(snapshot.revision)})
    if revisions[hold_key] != hold_revision or not await metadata.commit(narrowing):
        raise UnavailableError(f"another attempt is starting backup {origin.request_id}")

    published = get_record(snapshot, keys.PUBLISHED, Published)
    checkpoint = await read_checkpoint(network, published)
    return Manifest(
        format_version=FORMAT_VERSION,
        created_at=time.time(),
        published_version=published.version,
        ca_certificate=config.ca_path.read_text(),
        model_schema=config.schema_path.read_text(encoding="utf-8"),
        configured_settings=get_configured_settings(snapshot).model_dump(),
        objects=tuple(list_reachable_objects(snapshot, checkpoint)),
        entries=tuple(
            (entry.key, entry.value.decode(), entry.revision)
            for entry in snapshot.list("")
            if not entry.key.startswith(EXCLUDED_PREFIXES)
        ),
        servers=config.servers,
    )


async def end_backup(metadata: MetadataStore, backup_id: str) -> None:
    await metadata.commit(Transaction(deletes=[keys.build_key(keys.HOLDS, backup_id)]))
