"""Finish erasures: replace the members' IDs by pseudonyms in every model and in the audit log.

Each rewrite is one transaction, so any server continues after a crash. An erasure is finished by a
pass that finds nothing to rewrite, and nothing to wait for.
"""

import asyncio
import time
from collections.abc import Container, Iterable, Iterator, Mapping, Set
from dataclasses import dataclass, field, replace

from layerfair._support.serialization import encode_json
from layerfair._support.task_failures import NextWork
from layerfair.aggregation.member_state import has_member, remove_members
from layerfair.coordinator import erased_records as records
from layerfair.coordinator.fenced_term import Term, read_checkpoint
from layerfair.metadata import Range, Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.erasures import (
    ERASURE_RANGE,
    Erasure,
    format_pending_reason,
    list_unfinished_erasures,
)
from layerfair.rounds.models import (
    MODEL_RANGE,
    list_model_names,
    scope_key,
    scope_ranges,
    scope_transaction,
    select_model,
)
from layerfair.rounds.records import (
    Archive,
    ArchiveSegment,
    Checkpoint,
    OpenRound,
    Published,
    find_record,
    get_record,
    get_revisions,
    get_settings,
)
from layerfair.storage.catalog import declare_intent
from layerfair.storage.confirmation import confirm_snapshot
from layerfair.storage.layout import create_reference
from layerfair.storage.reader import ObjectLostError, read_object
from layerfair.storage.writer import create_memory_source, write_object

# Finding a member in the recent rounds reads all of them, which can be tens of megabytes.
_RECHECK_SECONDS = 1800.0
_PROGRESS_KEYS = (keys.OPEN_ROUND, keys.PUBLISHED, keys.COMMITTED)
# A paused round is rewritten in one transaction, with four or more operations for each member.
_MAX_PAUSED_ERASURE_COUNT = 500


def _iterate_batches(erasures: Mapping[str, Erasure]) -> Iterator[dict[str, Erasure]]:
    items = list(erasures.items())
    for start in range(0, len(items), _MAX_PAUSED_ERASURE_COUNT):
        yield dict(items[start : start + _MAX_PAUSED_ERASURE_COUNT])


def _is_at_rest(snapshot: Snapshot) -> bool:
    """Return whether the model is paused, and no closed round can be published.

    A publication reads its inputs only after the previous round's commit, which may never come.
    """
    open_number = get_record(snapshot, keys.OPEN_ROUND, OpenRound).number
    version = get_record(snapshot, keys.PUBLISHED, Published).version
    is_committed = get_record(snapshot, keys.COMMITTED, int) == version
    return (version == open_number - 1 or not is_committed) and get_settings(snapshot).paused


def _describe_waits(name: str, is_paused: bool, has_history: bool, has_rounds: bool) -> list[str]:
    if is_paused:
        return [format_pending_reason(name, "publish its closed round")]
    steps = {
        "publish a round, to drop its update": has_history,
        "archive the rounds that name it": has_rounds,
    }
    return [format_pending_reason(name, f"{step}, or be paused") for step in steps if steps[step]]


@dataclass
class Eraser:
    """It runs in the default model's term, whose store reaches every model's keys."""

    term: Term
    _clean_segments: set[tuple[str, str]] = field(default_factory=set)
    """(pseudonym, object ID)"""

    async def advance_erasures(self) -> NextWork:
        snapshot = await self.term.metadata.read(ERASURE_RANGE, MODEL_RANGE, keys.ERASURE_COUNT)
        if not (erasures := list_unfinished_erasures(snapshot)):
            self._clean_segments.clear()
            return self.term.metadata.wait_for_change(keys.ERASURES, snapshot.revision)
        names, active_names = list_model_names(snapshot), list_model_names(snapshot, False)
        reasons: dict[str, list[str]] = {member_id: [] for member_id in erasures}
        watched_keys = [keys.ERASURES, keys.MODELS]
        for name in active_names:
            if any(
                [
                    await self._rewrite_paused_model(name, batch)
                    for batch in _iterate_batches(erasures)
                ]
            ):
                return None
            has_history, has_rounds = await self._find_active_members(name, erasures)
            if has_history or has_rounds:
                # After a pause, the last closed round is still published.
                is_paused = get_settings(await self._read_model(name, *keys.SETTINGS_KEYS)).paused
                for member_id in has_history | has_rounds:
                    reasons[member_id] += _describe_waits(
                        name, is_paused, member_id in has_history, member_id in has_rounds
                    )
                awaited_key = keys.PUBLISHED if has_history or is_paused else keys.ARCHIVE
                watched_keys += [scope_key(name, key) for key in (awaited_key, keys.SETTINGS)]
        ready = {key: erasure.pseudonym for key, erasure in erasures.items() if not reasons[key]}
        if ready:
            changes = [await self._rewrite_model(n, n in active_names, ready) for n in names]
            if await self._rewrite_audit_log(ready) or any(changes):
                return None
        if await self._save_progress(snapshot, erasures, reasons):
            return None
        return self.term.metadata.wait_for_change(watched_keys, snapshot.revision, _RECHECK_SECONDS)

    async def _save_progress(
        self, snapshot: Snapshot, erasures: Mapping[str, Erasure], reasons: Mapping[str, list[str]]
    ) -> bool:
        puts, count = {}, find_record(snapshot, keys.ERASURE_COUNT, int) or 0
        for member_id, erasure in erasures.items():
            saved = replace(erasure, pending_reasons=tuple(reasons[member_id]))
            if not saved.pending_reasons:
                saved = replace(
                    saved, member_id=None, finished_at=time.time(), open_round_numbers={}
                )
                puts[keys.ERASURE_COUNT] = encode_json(count + 1)
            if saved != erasure:
                puts[erasure.key] = encode_json(saved)
        if puts:
            await self.term.commit(Transaction(get_revisions(snapshot, *puts), puts))
        return bool(puts)

    async def _read_model(self, name: str, *ranges: Range | str) -> Snapshot:
        snapshot = await self.term.metadata.read(*scope_ranges(name, ranges))
        await confirm_snapshot(self.term.network, snapshot)
        return select_model(snapshot, name)

    async def _rewrite_paused_model(self, name: str, erasures: Mapping[str, Erasure]) -> bool:
        """Return whether the model named the members, if it is paused and so archives nothing."""
        state_keys = (*_PROGRESS_KEYS, keys.REVOCATIONS, *keys.SETTINGS_KEYS)
        if not _is_at_rest(await self._read_model(name, *state_keys)):
            return False
        ranges = map(keys.build_range, records.ROUND_RECORD_TYPES)
        if not _is_at_rest(snapshot := await self._read_model(name, *state_keys, *ranges)):
            return False
        guard = Transaction(get_revisions(snapshot, *_PROGRESS_KEYS))
        # Once the revocations have the pseudonyms, no round would drop the members' updates.
        if await self._drop_stored_updates(name, snapshot, erasures.keys(), guard):
            return True
        pseudonyms = {member_id: erasure.pseudonym for member_id, erasure in erasures.items()}
        rewrites = await asyncio.to_thread(records.plan_paused_rewrite, snapshot, pseudonyms)
        await self._commit_each(scope_transaction(name, guard.merge(item)) for item in rewrites)
        return bool(rewrites)

    async def _drop_stored_updates(
        self, name: str, snapshot: Snapshot, member_ids: Set[str], guard: Transaction
    ) -> bool:
        """Remove what the next round would remove first. Return whether there was anything."""
        admissions = snapshot.list(keys.ADMISSIONS)
        if deletes := [e.key for e in admissions if keys.parse_last_part(e.key) in member_ids]:
            await self.term.commit(scope_transaction(name, replace(guard, deletes=deletes)))
            return True
        published = get_record(snapshot, keys.PUBLISHED, Published)
        old = await self._read_latest_checkpoint(name)  # `guard` fails if it is a later one.
        history = {key: row for key, row in old.history.items() if key not in member_ids}
        new = replace(old, state=remove_members(old.state, member_ids), history=history)
        if new == old:
            return False
        reference = create_reference("checkpoint", len(content := encode_json(new)))
        puts = {keys.PUBLISHED: encode_json(replace(published, checkpoint=reference))}
        transaction = scope_transaction(name, replace(guard, puts=puts))
        async with declare_intent(self.term.metadata, reference) as intent:
            await write_object(self.term.network, reference, create_memory_source(content))
            await intent.commit(self.term.metadata, self.term.fence_transaction(transaction))
        return True

    async def _read_latest_checkpoint(self, name: str) -> Checkpoint:
        async def read_published() -> Published:
            snapshot = await self._read_model(name, keys.PUBLISHED)
            return get_record(snapshot, keys.PUBLISHED, Published)

        published = await read_published()
        while True:
            try:
                return await read_checkpoint(self.term.network, published)
            except ObjectLostError:  # A publication releases the previous checkpoint.
                previous, published = published, await read_published()
                if published.checkpoint == previous.checkpoint:
                    raise

    async def _find_active_members(
        self, name: str, erasures: Mapping[str, Erasure]
    ) -> tuple[set[str], set[str]]:
        """Return the members in the model's history, and those in its other training state."""
        checkpoint = await self._read_latest_checkpoint(name)
        snapshot = await self._read_model(name, *records.NAMING_RANGES)

        def find_named_members() -> set[str]:
            named_ids = records.find_named_members(snapshot, erasures.keys())
            other_ids = erasures.keys() - named_ids
            if remove_members(checkpoint.state, other_ids) == checkpoint.state:
                return named_ids
            return named_ids | {key for key in other_ids if has_member(checkpoint.state, key)}

        admitted_ids = {keys.parse_last_part(e.key) for e in snapshot.list(keys.ADMISSIONS)}
        stored_ids = erasures.keys() & (checkpoint.history.keys() | admitted_ids)
        return stored_ids, await asyncio.to_thread(find_named_members)

    async def _commit_each(self, transactions: Iterable[Transaction]) -> None:
        for transaction in transactions:
            await self.term.commit(transaction)

    async def _rewrite_model(
        self, name: str, is_active: bool, pseudonyms: Mapping[str, str]
    ) -> bool:
        """Return whether anything named the members."""
        has_changes = False
        # New release reports take IDs from the archive, so that is rewritten first.
        for archive_key in records.FRAME_TYPES:
            has_changes |= await self._rewrite_archive(name, archive_key, pseudonyms)
        prefixes = [*records.OTHER_RECORD_TYPES, *(() if is_active else records.ROUND_RECORD_TYPES)]
        for prefix in prefixes:
            read_prefixes = (prefix, keys.EVALUATIONS) if prefix == keys.ROUNDS else (prefix,)
            snapshot = await self._read_model(name, *map(keys.build_range, read_prefixes))
            rewrites = await asyncio.to_thread(records.plan_rewrite, snapshot, prefix, pseudonyms)
            await self._commit_each(scope_transaction(name, rewrite) for rewrite in rewrites)
            has_changes |= bool(rewrites)
        for prefix in records.MEMBER_KEY_PREFIXES:
            has_changes |= await self._delete_member_keys(name, prefix, pseudonyms)
        return has_changes

    async def _delete_member_keys(self, name: str, prefix: str, member_ids: Container[str]) -> bool:
        """Each prefix has its own transaction, which has room for 5,000 members."""
        snapshot = await self._read_model(name, keys.build_range(prefix, keys_only=True))
        entries = snapshot.list(prefix)
        if deletes := [e.key for e in entries if keys.parse_last_part(e.key) in member_ids]:
            deletion = Transaction(get_revisions(snapshot, *deletes), deletes=deletes)
            await self.term.commit(scope_transaction(name, deletion))
        return bool(deletes)

    async def _rewrite_archive(self, name: str, key: str, pseudonyms: Mapping[str, str]) -> bool:
        archive = find_record(await self._read_model(name, key), key, Archive) or Archive()
        has_changes = False
        for segment in archive.segments:
            marks = {(pseudonym, segment.reference.object_id) for pseudonym in pseudonyms.values()}
            if marks <= self._clean_segments:
                continue
            content = await read_object(self.term.network, segment.reference)
            if rewritten := await asyncio.to_thread(
                records.rewrite_segment, key, content, pseudonyms
            ):
                await self._replace_segment(scope_key(name, key), segment, rewritten)
                has_changes = True
            else:
                self._clean_segments |= marks
        return has_changes

    async def _replace_segment(self, key: str, old: ArchiveSegment, content: bytes) -> None:
        """Do nothing if `old` has been merged into another segment, which the next pass reads."""
        metadata = self.term.metadata
        new = replace(old, reference=create_reference("archive", len(content)))
        async with declare_intent(metadata, new.reference) as intent:
            await write_object(self.term.network, new.reference, create_memory_source(content))
            archive = get_record(snapshot := await metadata.read(key), key, Archive)
            if old in archive.segments:
                await confirm_snapshot(self.term.network, snapshot)
                segments = tuple(new if item == old else item for item in archive.segments)
                puts = {key: encode_json(replace(archive, segments=segments))}
                transaction = Transaction(get_revisions(snapshot, key), puts)
                await intent.commit(metadata, self.term.fence_transaction(transaction))

    async def _rewrite_audit_log(self, pseudonyms: Mapping[str, str]) -> bool:
        ranges = map(keys.build_range, (keys.AUDIT_ENTRIES, keys.AUDIT_REQUESTS))
        snapshot = await self.term.metadata.read(*ranges)
        rewrites = await asyncio.to_thread(records.plan_audit_rewrite, snapshot, pseudonyms)
        await self._commit_each(rewrites)
        return bool(rewrites)
