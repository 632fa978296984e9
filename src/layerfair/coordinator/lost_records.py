"""Declare an old round lost if its record is a large value that too few servers can read.

Until then, every read of all metadata fails, and with it archiving, backups and moves.
"""

import logging
from dataclasses import replace

from layerfair._support.serialization import encode_json
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import Entry, MetadataStore, Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.discarded_versions import join_ranges
from layerfair.rounds.records import find_record, get_archive, get_revisions
from layerfair.storage.confirmation import confirm_snapshot
from layerfair.storage.large_values import OWNER_PREFIX
from layerfair.storage.reader import ObjectLostError, open_reader

logger = logging.getLogger(__name__)


async def _read_old_records(metadata: MetadataStore) -> tuple[Snapshot, dict[str, Entry]]:
    """Return the owner entries of the rounds that no later round needs, by object ID."""
    snapshot = await metadata.read(keys.build_range(OWNER_PREFIX), keys.COMMITTED, keys.ARCHIVE)
    stop_key = keys.build_key(keys.ROUNDS, find_record(snapshot, keys.COMMITTED, int) or 0)
    return snapshot, {
        owner.key.removeprefix(OWNER_PREFIX): owner
        for owner in snapshot.list(OWNER_PREFIX)
        if keys.ROUNDS < owner.value.decode() < stop_key
    }


async def is_old_round_record(metadata: MetadataStore, object_id: str) -> bool:
    """Return whether the coordinator drops the object if it is lost."""
    return object_id in (await _read_old_records(metadata))[1]


async def drop_lost_records(term: Term) -> None:
    snapshot, owners = await _read_old_records(term.metadata)
    if not owners:
        return
    reader = await open_reader(term.network, owners, is_intact_required=True)
    revisions = {}
    for object_id, owner in () if reader.unresponsive_servers else owners.items():
        shard_indexes = {shard for _, shard in reader.holders.get(object_id, ())}
        if len(shard_indexes) < term.network.table.majority_count:
            try:
                await term.metadata.read(key := owner.value.decode())
            except ObjectLostError as error:
                if error.object_id == object_id:
                    revisions[key] = owner.revision
    if not revisions:
        return
    await confirm_snapshot(term.network, snapshot)
    archive, numbers = get_archive(snapshot), [int(keys.parse_last_part(k)) for k in revisions]
    lost_rounds = join_ranges([*archive.lost_rounds, *((n, n) for n in numbers)])
    puts = {keys.ARCHIVE: encode_json(replace(archive, lost_rounds=lost_rounds))}
    expected_revisions = revisions | get_revisions(snapshot, keys.ARCHIVE)
    if await term.commit(Transaction(expected_revisions, puts, list(revisions))):
        logger.error(
            "the reports of rounds %s are lost: they were damaged on too many servers",
            sorted(numbers),
        )
