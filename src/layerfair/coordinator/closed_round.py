"""A closed round's inputs, without its lost rows and rejected updates, and their plan."""

from collections.abc import Sequence, Set
from dataclasses import dataclass, replace
from typing import Any

from layerfair.aggregation import (
    AggregationSettings,
    RoundInputs,
    RoundPlan,
    UpdateSummary,
    plan_round,
)
from layerfair.aggregation.member_state import select_members
from layerfair.aggregation.settings import Strategy
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import Range, Snapshot
from layerfair.rounds import keys
from layerfair.rounds.aborts import find_version_before_abort
from layerfair.rounds.members import get_revoked_ids
from layerfair.rounds.receipts import REJECTED_ROUND_REASON
from layerfair.rounds.records import (
    Checkpoint,
    Published,
    RoundRecord,
    Update,
    find_record,
    get_record,
    get_revision,
    list_records,
)
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.stand_ins import RESULT_RANGE, StandInRow, find_newest_result, find_newest_row
from layerfair.rounds.transitions import summarize_evaluations
from layerfair.storage.layout import ObjectReference

# One report of a loss may come from a read that raced a repair.
_LOSS_CONFIRMATION_COUNT = 3
_LOSS_REASON = "this member's stored data was damaged on more than a minority of servers"


@dataclass(frozen=True)
class ClosedRound:
    record: RoundRecord
    updates: Sequence[Update]
    checkpoint: Checkpoint
    removal_reasons: dict[str, str]
    """By member ID, why the round omits that member's rows."""
    rejections_revision: int
    revocations_revision: int
    stand_in: StandInRow | None
    abort_reason: str | None = None
    """Set if `record.restore_version` follows from an abort, and not from a rollback."""


def list_round_ranges(number: int) -> list[Range | str]:
    """Return the ranges from which round `number` is computed."""
    return [
        keys.build_key(keys.ROUNDS, number),
        keys.build_range(keys.ADMISSIONS, number),
        keys.build_key(keys.REJECTIONS, number),
        keys.build_range(keys.EVALUATIONS, number - 1),
        RESULT_RANGE,
        keys.REVOCATIONS,
        keys.build_range(keys.MEMBERS),
    ]


async def read_closed_round(term: Term, state: RoundState, snapshot: Snapshot) -> ClosedRound:
    """`snapshot` has the round's `list_round_ranges`, and is not older than `state`."""
    previous, number = state.published, state.published.version + 1
    round_key = keys.build_key(keys.ROUNDS, number)
    admissions = keys.build_range(keys.ADMISSIONS, number)
    rejections_key = keys.build_key(keys.REJECTIONS, number)
    record = get_record(snapshot, round_key, RoundRecord)
    # A round can close before any member has evaluated its predecessor's version.
    if not record.is_closed_by_guard:
        summaries = summarize_evaluations(snapshot, previous.version)
        record = replace(record, evaluations=record.evaluations | summaries)
    updates = list_records(snapshot, admissions.key, Update)
    checkpoint = _drop_unlisted_members(await term.load_checkpoint(previous), snapshot)
    # Training continues without lost rows. Removing their members keeps the round replayable.
    lost_member_ids = _list_members_with_lost_rows(term, updates, checkpoint)
    removal_reasons = dict.fromkeys(lost_member_ids, _LOSS_REASON)
    if (rejections := find_record(snapshot, rejections_key, dict[str, str])) is not None:
        removal_reasons |= rejections  # An administrator rejected the round.
        if await _was_round_rejected(term, previous.version):
            # Consecutive failures have only the stored updates in common.
            removal_reasons = dict.fromkeys(checkpoint.history, "") | removal_reasons
        record = replace(record, evaluations={}, restore_version=None, restore_release=None)
    abort_reason = None
    if previous.is_aborted and record.restore_version is None:
        # This round closed before the request that caused the abort, or its rollback was cancelled.
        versions = await term.metadata.read(keys.build_range(keys.VERSIONS))
        record = replace(record, restore_version=find_version_before_abort(versions, previous))
        abort_reason = (
            f"round {previous.version} was aborted without scores, so the weights of version "
            f"{record.restore_version} were restored"
        )
    if state.releases.restore_round != number:  # An administrator may have cancelled it.
        record = replace(record, restore_release=None)
    if previous.direction and _is_lost(term, previous.direction):
        checkpoint = replace(checkpoint, state=checkpoint.state.drop_direction())
        record = replace(record, is_direction_dropped=True)
    record = _apply_revocations(snapshot, record, checkpoint, updates)
    min_updates = int(record.round_settings.get("min_updates", 1))
    has_discarded_base = any(previous.lineage.is_discarded(u.base_version) for u in updates)
    if min_updates > 1 and (record.is_closed_by_guard or has_discarded_base):
        # An update or a revocation since the guard's check may have cancelled the restore. Updates
        # of discarded versions count toward the close, because their members may wait for it.
        settings = record.policy_settings | {"min_applied_updates": min_updates}
        record = replace(record, policy_settings=settings)
    record = _remove_members(record, removal_reasons.keys())
    revisions = get_revision(snapshot, rejections_key), get_revision(snapshot, keys.REVOCATIONS)
    if newest := find_newest_result(snapshot):  # Publications delete those that are out of date.
        record = replace(record, similar_member_ids=newest.result.similar_member_ids)
    if (stand_in := find_newest_row(snapshot)) and _is_lost(term, stand_in.reference):
        stand_in = None
    return ClosedRound(
        record,
        updates,
        checkpoint,
        removal_reasons,
        *revisions,
        stand_in=stand_in,
        abort_reason=abort_reason,
    )


def _drop_unlisted_members(checkpoint: Checkpoint, snapshot: Snapshot) -> Checkpoint:
    """Drop what 0.5.0 kept of erased and ineligible members. The round must not name them."""
    listed_ids = {keys.parse_last_part(entry.key) for entry in snapshot.list(keys.MEMBERS)}
    return replace(
        checkpoint, state=select_members(checkpoint.state, {*listed_ids, *checkpoint.history})
    )


def _apply_revocations(
    snapshot: Snapshot, record: RoundRecord, checkpoint: Checkpoint, updates: Sequence[Update]
) -> RoundRecord:
    """Remove the members revoked since the last round, also after the close or re-enrolled."""
    removed_ids = {
        *record.removed_member_ids,
        *get_revoked_ids(snapshot),
        *(update.member_id for update in updates if update.is_revoked),
    }
    record = replace(record, removed_member_ids=tuple(sorted(removed_ids)))
    enrolled_ids = set(find_record(snapshot, keys.REVOCATIONS, list[str]) or ()) - removed_ids
    if not enrolled_ids:
        return record
    evaluations = {key: e for key, e in record.evaluations.items() if key not in enrolled_ids}
    record = replace(record, evaluations=evaluations)
    # An applied update of the new credential replaces the member's history.
    applied = plan_closed_round(record, checkpoint, updates).updates
    removed_ids |= enrolled_ids - {update.member_id for update in applied}
    return replace(record, removed_member_ids=tuple(sorted(removed_ids)))


def _remove_members(record: RoundRecord, member_ids: Set[str]) -> RoundRecord:
    removed_ids = tuple(sorted({*record.removed_member_ids, *member_ids}))
    dropped_ids = tuple(sorted(member_ids - set(record.removed_member_ids)))
    return replace(record, removed_member_ids=removed_ids, dropped_member_ids=dropped_ids)


def _is_lost(term: Term, reference: ObjectReference) -> bool:
    return term.loss_counts[reference.object_id] >= _LOSS_CONFIRMATION_COUNT


def _list_members_with_lost_rows(
    term: Term, updates: Sequence[Update], checkpoint: Checkpoint
) -> set[str]:
    rows = [*((u.member_id, u.reference) for u in updates), *checkpoint.history.items()]
    return {member_id for member_id, reference in rows if _is_lost(term, reference)}


async def _was_round_rejected(term: Term, number: int) -> bool:
    key = keys.build_key(keys.REJECTIONS, number)
    rejections = find_record(await term.metadata.read(key), key, dict[str, str]) or {}
    return REJECTED_ROUND_REASON in rejections.values()


def summarize_updates(updates: Sequence[Update]) -> tuple[UpdateSummary, ...]:
    return tuple(
        UpdateSummary(u.member_id, u.loss, u.sample_count, u.base_version, u.local_buffer_indexes)
        for u in updates
    )


def list_row_ids(
    plan: RoundPlan,
    updates: Sequence[Update],
    checkpoint: Checkpoint,
    published: Published,
    stand_in: StandInRow | None,
) -> list[str]:
    references: dict[tuple[str, str | None], ObjectReference] = {}
    references.update((("live", update.member_id), update.reference) for update in updates)
    references.update((("stored", key), stored) for key, stored in checkpoint.history.items())
    if stand_in:
        references["stand_in", None] = stand_in.reference
    if published.direction:
        references["direction", None] = published.direction
    return [references[row.kind, row.member_id].object_id for row in plan.rows]


def build_settings(strategy: Strategy, policy_settings: dict[str, Any]) -> AggregationSettings:
    return AggregationSettings(strategy=strategy, **policy_settings)


def plan_closed_round(
    record: RoundRecord,
    checkpoint: Checkpoint,
    updates: Sequence[Update],
    stand_in: StandInRow | None = None,
) -> RoundPlan:
    inputs = RoundInputs(
        summarize_updates(updates),
        record.evaluations,
        record.restore_version,
        record.removed_member_ids,
        record.restore_release,
        record.has_paired_evaluations,
        record.dropped_member_ids,
        stand_in=stand_in.summary if stand_in else None,
        similar_member_ids=record.similar_member_ids,
    )
    settings = build_settings(record.strategy, record.policy_settings)
    return plan_round(settings, checkpoint.state, inputs)
