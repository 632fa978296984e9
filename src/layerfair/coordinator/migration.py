"""Store the identity of a new, restored or upgraded deployment, in the current metadata format."""

import logging
from dataclasses import replace

from layerfair._support.serialization import encode_json
from layerfair.coordinator.fenced_term import Term
from layerfair.deployment_identity import (
    FORMAT_VERSION,
    DeploymentIdentity,
    build_server_identity,
    check_stored_identity,
)
from layerfair.errors import UnavailableError
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import OpenRound, Published, get_record, get_revisions, get_settings
from layerfair.rounds.upgrade import FORMAT_1_CREDENTIALS, pin_older_versions, upgrade_entry

logger = logging.getLogger(__name__)

# Every change of a credential also writes the audit count.
_COMPARED_KEYS = (keys.DEPLOYMENT, keys.PUBLISHED, keys.OPEN_ROUND, keys.AUDIT_COUNT)


def is_metadata_current(term: Term, snapshot: Snapshot) -> bool:
    """Return whether `snapshot` has a published version, and this release's identity."""
    entry = snapshot.get(keys.PUBLISHED) and snapshot.get(keys.DEPLOYMENT)
    return bool(
        entry and check_stored_identity(term.config, entry.value, "the metadata").is_current
    )


async def migrate_metadata(term: Term) -> None:
    """Commit the migration as one transaction, unless the stored identity is this release's."""
    while True:
        snapshot = await term.metadata.read(
            *_COMPARED_KEYS,
            *keys.SETTINGS_KEYS,
            keys.build_range(keys.VERSIONS),
            keys.build_range(FORMAT_1_CREDENTIALS),
            keys.build_range(keys.CREDENTIALS),
            keys.build_range(keys.SCHEMAS, keys_only=True),
        )
        entry = snapshot.get(keys.DEPLOYMENT)
        stored = check_stored_identity(term.config, entry.value, "the metadata") if entry else None
        if stored and stored.is_current:
            return
        # Only servers of this release count as up, and the migration stops all the others.
        if not term.network.table.has_majority():
            raise UnavailableError("the migration needs a majority of servers of this release")
        if not snapshot.get(keys.CONFIGURED_SETTINGS):
            await term.metadata.wait_for_change(keys.CONFIGURED_SETTINGS, snapshot.revision, 1)
        elif await term.commit(_plan_migration(term, snapshot, stored)):
            logger.info("stored the deployment's identity, with format version %d", FORMAT_VERSION)


def _plan_migration(
    term: Term, snapshot: Snapshot, stored: DeploymentIdentity | None
) -> Transaction:
    # Rewriting the open round fails the admissions that an earlier release has in progress.
    puts = {keys.OPEN_ROUND: encode_json(get_record(snapshot, keys.OPEN_ROUND, OpenRound))}
    moved_keys = []
    for entry in snapshot.list(""):
        key, value = upgrade_entry(entry.key, entry.value.decode())
        if (key, value.encode()) != (entry.key, entry.value):
            puts[key] = value.encode()
        if key != entry.key and not entry.key.startswith(FORMAT_1_CREDENTIALS):
            moved_keys.append(entry.key)
    if get_record(snapshot, keys.PUBLISHED, Published).format_version == 2:
        puts |= pin_older_versions(snapshot, get_settings(snapshot).retained_versions)
    identity = build_server_identity(term.config)
    if stored:
        identity = replace(identity, schema_version=stored.schema_version)
    elif schemas := snapshot.list(keys.SCHEMAS):  # They come from a backup.
        published_version = get_record(snapshot, keys.PUBLISHED, Published).version
        versions = (int(keys.parse_last_part(entry.key)) for entry in schemas)
        schema_version = max(version for version in versions if version <= published_version)
        identity = replace(identity, schema_version=schema_version)
    else:
        puts[keys.build_key(keys.SCHEMAS, 0)] = encode_json(term.schema)
    puts[keys.DEPLOYMENT] = encode_json(identity)
    return Transaction(
        get_revisions(snapshot, *_COMPARED_KEYS), puts, moved_keys, [FORMAT_1_CREDENTIALS]
    )
