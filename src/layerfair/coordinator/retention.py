"""Release what the metadata proves unreachable. Each server then deletes its own files."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from layerfair._support.concurrency import get_seconds_until_tick
from layerfair._support.serialization import decode_json, encode_json
from layerfair._support.task_failures import NextWork
from layerfair.aggregation.initial_version import list_required_versions
from layerfair.archive.release_lookup import get_release_archive
from layerfair.coordinator.fenced_term import Term, read_checkpoint
from layerfair.errors import UnavailableError
from layerfair.metadata import MAX_TRANSACTION_OPERATIONS, RECHECK_SECONDS, Snapshot, Transaction
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds import keys
from layerfair.rounds.models import list_model_names, read_all_models, scope_key, select_model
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
    get_revision,
    get_revisions,
    get_settings,
    list_records,
)
from layerfair.rounds.releases.records import get_releases, list_retained_releases
from layerfair.rounds.stand_ins import list_stand_in_objects
from layerfair.rounds.statistics import CONTRIBUTION_RANGE, list_contribution_objects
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
_MODEL_RANGES = (
    *_ROOT_KEYS,
    keys.build_range(keys.VERSIONS),
    keys.build_range(keys.RETAINED_RELEASES),
    keys.build_range(keys.ADMISSIONS),
    keys.build_range(keys.STAND_INS),
)
_COUNT_INTERVAL_SECONDS = 2.0
_INTENT_CHECKS_PER_TIMEOUT = 30


async def expire_versions(term: Term) -> NextWork:
    """Drop old versions that are not pinned and not needed for a restore, or await a change."""
    compared_keys = (keys.OPEN_ROUND, keys.ROLLBACK, *keys.SETTINGS_KEYS)
    snapshot = await term.metadata.read(
        *compared_keys, keys.PUBLISHED, keys.RELEASES, keys.build_range(keys.VERSIONS)
    )
    published = get_record(snapshot, keys.PUBLISHED, Published)
    state, release = (await term.load_checkpoint(published)).state, get_releases(snapshot).current
    required_versions = {
        *list_required_versions(state, release.version if release else None),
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
    input_keys = (*compared_keys, keys.PUBLISHED, keys.RELEASES, keys.VERSIONS)
    return term.metadata.wait_for_change(input_keys, snapshot.revision)


async def expire_releases(term: Term) -> NextWork:
    """Drop the weights of the releases beyond `retained_releases`, or await a change."""
    records = keys.build_range(keys.RETAINED_RELEASES, keys_only=True)
    snapshot = await term.metadata.read(*keys.SETTINGS_KEYS, records)
    entries = snapshot.list(keys.RETAINED_RELEASES)[: -get_settings(snapshot).retained_releases]
    if expired := [entry.key for entry in entries[:_MAX_DELETES]]:
        await confirm_snapshot(term.network, snapshot)
        revisions = get_revisions(snapshot, *keys.SETTINGS_KEYS)
        await term.commit(Transaction(revisions, deletes=expired))
    input_keys = (*keys.SETTINGS_KEYS, keys.RETAINED_RELEASES)
    return term.metadata.wait_for_change(input_keys, snapshot.revision)


CheckpointCache = dict[str, tuple[ObjectReference | None, Checkpoint]]
"""The latest checkpoint of each named model."""


async def _load_checkpoint(
    term: Term, cache: CheckpointCache, model_name: str, published: Published
) -> Checkpoint:
    if model_name == DEFAULT_MODEL:
        return await term.load_checkpoint(published)
    if model_name not in cache or cache[model_name][0] != published.checkpoint:
        cache[model_name] = published.checkpoint, await read_checkpoint(term.network, published)
    return cache[model_name][1]


async def release_objects(term: Term, checkpoints: CheckpointCache) -> NextWork:
    """Delete the catalog records of unreachable objects, and expired holds. Then await a change.

    An object that one snapshot shows to be unreachable never becomes reachable again.
    """
    value_prefixes, revision = await release_replaced_values(term.metadata, term.network)
    shared_ranges = (
        keys.build_range(keys.HOLDS),
        CONTRIBUTION_RANGE,
        keys.build_range(OBJECT_PREFIX, keys_only=True),
        keys.build_range(OWNER_PREFIX, keys_only=True),
    )
    snapshot = await read_all_models(term.metadata, shared_ranges, _MODEL_RANGES)
    held_revision, expired_holds = term.hold_timer.evaluate_holds(snapshot, time.monotonic())
    references, names, failure = [], list_model_names(snapshot), None
    for name in names:
        model = select_model(snapshot, name) if len(names) > 1 else snapshot
        published = get_record(model, keys.PUBLISHED, Published)
        try:
            checkpoint = await _load_checkpoint(term, checkpoints, name, published)
        except UnavailableError as error:
            # Its history has only earlier objects, so the other models' later ones are released.
            checkpoint, failure = Checkpoint(), error
            held_revision = max(held_revision, get_revision(model, keys.PUBLISHED))
        references += list_reachable_objects(model, checkpoint)
    reachable = {OBJECT_PREFIX + reference.object_id for reference in references}
    reachable.update(OBJECT_PREFIX + object_id for object_id in list_owned_object_ids(snapshot))
    unreachable = [
        entry.key
        for entry in snapshot.list(OBJECT_PREFIX)
        if entry.key not in reachable and entry.revision > held_revision
    ]
    if deletes := expired_holds + unreachable[:_MAX_DELETES]:
        await confirm_snapshot(term.network, snapshot)
        await term.commit(Transaction(get_revisions(snapshot, *expired_holds), deletes=deletes))
    await asyncio.sleep(len(reachable) / SCANNED_OBJECTS_PER_SECOND)
    if failure:
        raise failure
    roots = [*_ROOT_KEYS, keys.VERSIONS, keys.HOLDS, keys.REFERENCE_DELETION, keys.MODELS]
    roots.append(keys.RETAINED_RELEASES)
    # Each watch has a connection, so a named model's other changes wait for the periodic scan.
    roots += [prefix for prefix in value_prefixes if not keys.MODEL_DATA.startswith(prefix)]
    roots += [scope_key(name, keys.PUBLISHED) for name in list_model_names(snapshot, False)[1:]]
    roots.append(keys.STATISTICS_REQUESTS)  # A publication deletes the contributions.
    return _wait_for_unreachable_objects(term, snapshot, roots, revision)


async def _wait_for_unreachable_objects(
    term: Term, scanned: Snapshot, roots: list[str], revision: int
) -> None:
    """Return once `roots` changed after `revision`, or an update was superseded since `scanned`.

    A member's first update in a round adds an object and an admission, and needs no scan.
    """
    admissions = [scope_key(name, keys.ADMISSIONS) for name in list_model_names(scanned, False)]
    ranges = [keys.build_range(p, count_only=True) for p in (OBJECT_PREFIX, *admissions)]
    metadata, latest, deadline = term.metadata, scanned, time.monotonic() + RECHECK_SECONDS

    def count_other_objects(snapshot: Snapshot) -> int:
        return snapshot.count(OBJECT_PREFIX) - sum(map(snapshot.count, admissions))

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
        *(release.model.reference for release in list_retained_releases(snapshot)),
        *(segment.reference for segment in get_release_archive(snapshot).segments),
        *(segment.reference for segment in get_archive(snapshot).segments),
        *(
            retained.model.reference
            for retained in list_records(snapshot, keys.VERSIONS, RetainedVersion)
        ),
        *(update.reference for update in list_records(snapshot, keys.ADMISSIONS, Update)),
        *list_stand_in_objects(snapshot),
        *list_contribution_objects(snapshot),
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
    is_other_publishing: Callable[[], bool] = field(default=lambda: False)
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
        # A publication of any model may take longer than the timeout, and must be able to finish.
        is_publishing = self.term.is_publishing or self.is_other_publishing()
        if age > _INTENT_TIMEOUT_SECONDS and not is_publishing:
            abandoned = [entry.key for entry in intents if entry.revision < mark.revision]
            await self.term.commit(
                Transaction(deletes=[*abandoned, keys.INTENT_MARK][:_MAX_DELETES])
            )
