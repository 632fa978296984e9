"""Read the state of the rounds from metadata."""

from contextlib import AbstractAsyncContextManager, nullcontext
from dataclasses import dataclass, field

from layerfair.metadata import MetadataStore, Range, Snapshot
from layerfair.rounds import keys
from layerfair.rounds.members import get_revoked_ids, read_revoked_ids
from layerfair.rounds.records import (
    OpenRound,
    Published,
    Replacement,
    RoundRecord,
    Update,
    find_record,
    get_record,
    get_revision,
    get_settings,
    list_records,
)
from layerfair.rounds.releases.records import get_releases
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.transitions import STATE_KEYS


def _list_count_ranges(round_number: int, version: int) -> list[Range]:
    return [
        keys.build_range(keys.ADMISSIONS, round_number, count_only=True),
        keys.build_range(keys.EVALUATIONS, version, count_only=True),
    ]


def _list_revocation_ranges(round_number: int) -> tuple[Range, Range]:
    return keys.build_range(keys.MEMBERS), keys.build_range(keys.ADMISSIONS, round_number)


@dataclass
class RoundStateReader:
    """Needs one read less if at most one round has closed or been published since its last call."""

    metadata: MetadataStore
    scan_lock: AbstractAsyncContextManager[None] = field(default_factory=nullcontext)
    """With a lock, concurrent calls share the reads whose size grows with the members."""
    _prefetched: tuple[Range, ...] = ()
    _revoked_ids: tuple[int, frozenset[str]] = (0, frozenset())
    """With the revision of the audit count, which every revocation writes."""
    _revoked_admissions: tuple[object, int, tuple[str, ...]] = (None, 0, ())
    """The number of those of revoked members, and the keys of those of re-enrolled members."""
    _awaited_evaluation: tuple[int, str] | None = None
    """A version, and the key of one participant's evaluation that it lacked."""

    def expect_counts(self, round_number: int, version: int) -> None:
        """Have the next read include the counts of this open round and version, and of the next."""
        self._prefetched = (
            *_list_count_ranges(round_number, version),
            *_list_count_ranges(round_number + 1, version + 1),
        )

    async def read_state(self, *other_ranges: Range | str) -> tuple[RoundState, Snapshot]:
        """Return the state, and the snapshot whose revisions a transition from it must compare."""
        metadata, prefetched = self.metadata, self._prefetched
        snapshot = counts = await metadata.read(
            *STATE_KEYS, keys.SEAL, keys.SUSPENSION, keys.AUDIT_COUNT, *prefetched, *other_ranges
        )
        open_round = get_record(snapshot, keys.OPEN_ROUND, OpenRound)
        published = get_record(snapshot, keys.PUBLISHED, Published)
        committed_version = get_record(snapshot, keys.COMMITTED, int)
        number, version = open_round.number, published.version
        admissions, evaluations = _list_count_ranges(number, version)
        self.expect_counts(number, version)
        if admissions not in prefetched or evaluations not in prefetched:
            counts = await metadata.read(admissions, evaluations)
        if update_count := counts.count(admissions.key):
            revision = get_revision(snapshot, keys.AUDIT_COUNT)
            has_records = set(_list_revocation_ranges(number)).issubset(other_ranges)
            revoked_count = await self._count_revoked_updates(
                number, revision, snapshot if has_records else None
            )
            update_count -= min(update_count, revoked_count)
        evaluation_count = counts.count(evaluations.key)
        # The counts are compared first, because they are far cheaper to read than the member IDs.
        have_participants_evaluated = (
            committed_version < version
            and evaluation_count >= published.participant_count
            and await self._have_participants_evaluated(version)
        )
        replacement = find_record(snapshot, keys.REPLACEMENT, Replacement)
        state = RoundState(
            settings=get_settings(snapshot),
            open_round=open_round,
            published=published,
            committed_version=committed_version,
            update_count=update_count,
            evaluation_count=evaluation_count,
            have_participants_evaluated=have_participants_evaluated,
            releases=get_releases(snapshot),
            rollback_version=find_record(snapshot, keys.ROLLBACK, int),
            replacement_version=replacement.version if replacement else None,
            replacement_requested_at=replacement.requested_at if replacement else None,
            is_sealed=snapshot.get(keys.SEAL) is not None,
            is_suspended=snapshot.get(keys.SUSPENSION) is not None,
        )
        return state, snapshot

    async def _count_revoked_updates(
        self, round_number: int, audit_revision: int, records: Snapshot | None
    ) -> int:
        """Only a re-enrolled member can change the result while the two numbers stay the same.

        `records` is a snapshot of `_list_revocation_ranges`, which saves two reads.
        """
        async with self.scan_lock:
            inputs, count, replaceable_keys = self._revoked_admissions
            if inputs != (round_number, audit_revision):
                await self._read_revoked_admissions(round_number, audit_revision, records)
                _, count, replaceable_keys = self._revoked_admissions
        if replaceable_keys:
            snapshot = await self.metadata.read(*replaceable_keys)
            count += sum(u.is_revoked for u in list_records(snapshot, keys.ADMISSIONS, Update))
        return count

    async def _read_revoked_admissions(
        self, round_number: int, audit_revision: int, records: Snapshot | None
    ) -> None:
        cached_revision, revoked_ids = self._revoked_ids
        if cached_revision != audit_revision:
            revoked_ids = (
                get_revoked_ids(records) if records else await read_revoked_ids(self.metadata)
            )
            self._revoked_ids = audit_revision, revoked_ids
        admissions = keys.build_range(keys.ADMISSIONS, round_number)
        updates = list_records(
            records or await self.metadata.read(admissions), admissions.key, Update
        )
        count = sum(update.member_id in revoked_ids for update in updates)
        replaceable_keys = tuple(
            keys.build_key(keys.ADMISSIONS, round_number, update.member_id)
            for update in updates
            if update.is_revoked and update.member_id not in revoked_ids
        )
        self._revoked_admissions = (round_number, audit_revision), count, replaceable_keys

    async def _have_participants_evaluated(self, version: int) -> bool:
        """One missing evaluation decides this, and the wait for it can last for minutes."""
        awaited_version, key = self._awaited_evaluation or (None, "")
        if awaited_version == version and (await self.metadata.read(key)).get(key) is None:
            return False
        round_key = keys.build_key(keys.ROUNDS, version)
        evaluations = keys.build_range(keys.EVALUATIONS, version, keys_only=True)
        snapshot = await self.metadata.read(round_key, evaluations)
        if (publication := get_record(snapshot, round_key, RoundRecord).publication) is None:
            return False
        evaluator_ids = {keys.parse_last_part(e.key) for e in snapshot.list(evaluations.key)}
        if missing_ids := publication.participant_ids - evaluator_ids:
            key = keys.build_key(keys.EVALUATIONS, version, missing_ids.pop())
            self._awaited_evaluation = version, key
            return False
        return True
