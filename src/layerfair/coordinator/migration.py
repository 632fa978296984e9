"""Store the identity of a new, restored or upgraded deployment, in the current metadata format."""

import logging
from dataclasses import replace

from layerfair._support.serialization import encode_json
from layerfair.coordinator.term import Term
from layerfair.deployment_identity import build_identity
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import OpenRound, get_record, get_revisions
from layerfair.rounds.upgrade import FORMAT_1_CREDENTIALS, upgrade_entry

logger = logging.getLogger(__name__)

# Every change of a credential also writes the audit count.
_COMPARED_KEYS = (keys.DEPLOYMENT, keys.PUBLISHED, keys.OPEN_ROUND, keys.AUDIT_COUNT)


async def migrate_metadata(term: Term) -> None:
    """Commit the migration as one transaction, unless the identity is stored already."""
    while not (await term.metadata.read(keys.DEPLOYMENT)).get(keys.DEPLOYMENT):
        snapshot = await term.metadata.read(
            *_COMPARED_KEYS,
            keys.build_range(FORMAT_1_CREDENTIALS),
            keys.build_range(keys.SCHEMAS, keys_only=True),
        )
        if await term.commit(_plan_migration(term, snapshot)):
            logger.info("stored the deployment's identity; the metadata has format version 2")


def _plan_migration(term: Term, snapshot: Snapshot) -> Transaction:
    # Rewriting the open round fails the admissions that a server of version 1 has in progress.
    puts = {keys.OPEN_ROUND: encode_json(get_record(snapshot, keys.OPEN_ROUND, OpenRound))}
    for entry in snapshot.list(""):
        key, value = upgrade_entry(entry.key, entry.value.decode())
        if (key, value.encode()) != (entry.key, entry.value):
            puts[key] = value.encode()
    identity = build_identity(term.config)
    if schemas := snapshot.list(keys.SCHEMAS):  # They come from a backup.
        identity = replace(identity, schema_version=int(keys.parse_last_part(schemas[-1].key)))
    else:
        puts[keys.build_key(keys.SCHEMAS, 0)] = encode_json(term.schema)
    puts[keys.DEPLOYMENT] = encode_json(identity)
    return Transaction(
        get_revisions(snapshot, *_COMPARED_KEYS) | {keys.DEPLOYMENT: 0},
        puts,
        delete_prefixes=[FORMAT_1_CREDENTIALS],
    )
