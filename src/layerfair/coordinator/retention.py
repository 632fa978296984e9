"""Release what the metadata proves unreachable. Each server then deletes its own files."""

import asyncio
import time
from dataclasses import dataclass

from layerfair._support.concurrency import get_seconds_until_tick
from layerfair._support.serialization import decode_json, encode_json
from layerfair._support.task_failures import NextWork
from layerfair.archive.release_lookup import get_release_archive
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import MAX_TRANSACTION_OPERATIONS, RECHECK_SECONDS, Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import (
    Checkpoint,
    OpenRound,
    Published,
    Replacement,
    RetainedVersion,
    Update,
    find_record,
    get_archive,
    get_record,
    get_revisions,
    get_settings,
    list_records,
)
from layerfair.rounds.releases.records import get_releases
from layerfair.rounds.stand_ins import list_stand_in_objects
from layerfair.storage.catalog import INTENT_PREFIX, OBJECT_PREFIX, SCANNED_OBJECTS_PER_SECOND
from layerfair.storage.confirmation import confirm_snapshot
from layerfair.storage.large_values import (
    OWNER_PREFIX,
    list_owned_object_ids,
    release_replaced_values,
)
from layerfair.storage.layout import ObjectReference

_INTENT_TIMEOUT_SECONDS = 300.0
_MAX_DELETES = MAX_TRANSACTION_OPERATIONS // 2
_ROOT_KEYS = (keys.PUBLISHED, keys.ARCHIVE, keys.REPLACEMENT, keys.RELEASES, keys.RELEASE_ARCHIVE)
_COUNT_INTERVAL_SECONDS = 2.0
_INTENT_CHECKS_PER_TIMEOUT = 30


async def expire_versions(term: Term) -> NextWork:
    """Drop old versions that are not pinned and not needed for a restore, or await a change."""
    compared_keys = (keys.OPEN_ROUND, keys.ROLLBACK, *keys.SETTINGS_KEYS)
    snapshot = await term.metadata.read(
        *compared_keys, keys.PUBLISHED, keys.build_range(keys.VERSIONS)
    )
    published = get_record(snapshot, keys.PUBLISHED, Published)
    required_versions = {
        (await term.load_checkpoint(published)).state.guard.last_good_version,
        find_record(snapshot, keys.ROLLBACK, int),
        get_record(snapshot, keys.OPEN_ROUND, OpenRound).restoring_version,
    }
    # Records are counted, not numbers, since restoring a backup skips version numbers.
    retained_count = get_settings(snapshot).retained_versions
    records = list_records(snapshot, keys.VERSIONS, RetainedVersion)
    expired = [
        keys.build_key(keys.VERSIONS, retained.version)
        for retained in records[:-retained_count]
        if retained.version not in required_versions and not retained.is_pinned
    ][:_MAX_DELETES]
    if expired:
        await confirm_snapshot(term.network, snapshot)
        await term.commit(
            Transaction(get_revisions(snapshot, *compared_keys, *expired), deletes=expired)
        )
    input_keys = (*compared_keys, keys.PUBLISHED, keys.VERSIONS)
    return term.metadata.wait_for_change(input_keys, snapshot.revision)


async def release_objects(term: Term) -> NextWork:
    """Delete the catalog records of unreachable objects, and expired holds. Then await a change.

    An object that one snapshot shows to be unreachable never becomes reachable again.
    """
    value_prefixes, revision = await release_replaced_values(term.metadata, term.network)
    snapshot = await term.metadata.read(
        *_ROOT_KEYS,
        keys.build_range(keys.VERSIONS),
        keys.build_range(keys.ADMISSIONS),
        keys.build_range(keys.HOLDS),
        keys.build_range(keys.STAND_INS),
        keys.build_range(OBJECT_PREFIX, keys_only=True),
        keys.build_range(OWNER_PREFIX, keys_only=True),
    )
    published = get_record(snapshot, keys.PUBLISHED, Published)
    references = list_reachable_objects(snapshot, await term.load_checkpoint(published))
    reachable = {OBJECT_PREFIX + reference.object_id for reference in references}
    reachable.update(OBJECT_PREFIX + object_id for object_id in list_owned_object_ids(snapshot))
    held_revision, expired_holds = term.hold_timer.evaluate_holds(snapshot, time.monotonic())
    unreachable = [
        entry.key
        for entry in snapshot.list(OBJECT_PREFIX)
        if entry.key not in reachable and entry.revision > held_revision
    ]
    if deletes := expired_holds + unreachable[:_MAX_DELETES]:
        await confirm_snapshot(term.network, snapshot)
        await term.commit(Transaction(get_revisions(snapshot, *expired_holds), deletes=deletes))
    await asyncio.sleep(len(reachable) / SCANNED_OBJECTS_PER_SECOND)
    roots = [*_ROOT_KEYS, keys.VERSIONS, keys.HOLDS, keys.REFERENCE_DELETION, *value_prefixes]
    return _wait_for_unreachable_objects(term, snapshot, roots, revision)


async def _wait_for_unreachable_objects(
    term: Term, scanned: Snapshot, roots: list[str], revision: int
) -> None:
    """Return once `roots` changed after `revision`, or an update was superseded since `scanned`.

    A member's first update in a round adds an object and an admission, and needs no scan.
    """
    ranges = [keys.build_range(p, count_only=True) for p in (OBJECT_PREFIX, keys.ADMISSIONS)]
    metadata, latest, deadline = term.metadata, scanned, time.monotonic() + RECHECK_SECONDS

    def count_other_objects(snapshot: Snapshot) -> int:
        return snapshot.count(OBJECT_PREFIX) - snapshot.count(keys.ADMISSIONS)

    while count_other_objects(latest) == count_other_objects(scanned):
        timeout = get_seconds_until_tick(_COUNT_INTERVAL_SECONDS)
        if time.monotonic() > deadline or await metadata.wait_for_change(roots, revision, timeout):
            return
        if await metadata.wait_for_change(OBJECT_PREFIX, latest.revision, 0):
            latest = await metadata.read(*ranges)


def list_reachable_objects(snapshot: Snapshot, checkpoint: Checkpoint) -> list[ObjectReference]:
    """Return the objects that `snapshot` and its published version's `checkpoint` reference."""
    published = get_record(snapshot, keys.PUBLISHED, Published)
    references = [
        published.model.reference,
        published.checkpoint,
        published.direction,
        *(step.file.reference for step in published.steps),
        *checkpoint.history.values(),
        *(file.reference for file in get_releases(snapshot).list_files()),
        *(segment.reference for segment in get_release_archive(snapshot).segments),
        *(segment.reference for segment in get_archive(snapshot).segments),
        *(
            retained.model.reference
            for retained in list_records(snapshot, keys.VERSIONS, RetainedVersion)
        ),
        *(update.reference for update in list_records(snapshot, keys.ADMISSIONS, Update)),
        *list_stand_in_objects(snapshot),
    ]
    if replacement := find_record(snapshot, keys.REPLACEMENT, Replacement):
        references.append(replacement.model.reference)
    return list(dict.fromkeys(filter(None, references)))


def get_intent_check_seconds() -> float:
    return _INTENT_TIMEOUT_SECONDS / _INTENT_CHECKS_PER_TIMEOUT


@dataclass
class IntentCollector:
    """Aborts the writes of servers that died. A writer that is merely slow starts again.

    The mark's revision divides old intents from new ones, and its value is the time when it was
    written. It is in metadata so that a change of coordinator does not restart the timeout.
    """

    term: Term
    _mark_revision: int = 0
    _mark_seen_at: float = 0.0

    async def abort_abandoned_intents(self) -> None:
        snapshot = await self.term.metadata.read(keys.INTENT_MARK, keys.build_range(INTENT_PREFIX))
        intents, mark = snapshot.list(INTENT_PREFIX), snapshot.get(keys.INTENT_MARK)
        if mark is None:
            if intents:
                await self.term.commit(
                    Transaction(puts={keys.INTENT_MARK: encode_json(time.time())})
                )
            return
        if mark.revision != self._mark_revision:
            self._mark_revision, self._mark_seen_at = mark.revision, time.monotonic()
        # The monotonic age covers a mark from a server whose clock is ahead.
        age = max(
            time.time() - decode_json(float, mark.value), time.monotonic() - self._mark_seen_at
        )
        # This term's own publication may take longer than the timeout, and must be able to finish.
        if age > _INTENT_TIMEOUT_SECONDS and not self.term.is_publishing:
            abandoned = [entry.key for entry in intents if entry.revision < mark.revision]
            await self.term.commit(
                Transaction(deletes=[*abandoned, keys.INTENT_MARK][:_MAX_DELETES])
            )
