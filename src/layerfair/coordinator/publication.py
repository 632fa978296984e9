"""Compute a closed round, make its results durable and publish them."""

import heapq
import logging
import time
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import encode_json
from layerfair._support.text import format_count
from layerfair.aggregation import (
    AggregationSettings,
    RoundInputs,
    RoundOutcome,
    RoundPlan,
    UpdateSummary,
    plan_round,
)
from layerfair.aggregation.settings import POLICY_VERSION, Strategy
from layerfair.compute.assembly import plan_step_file
from layerfair.compute.driver import RoundJob
from layerfair.compute.messages import AssembleResult, RoundObjects
from layerfair.compute.row_objects import create_row_reference
from layerfair.coordinator.candidates import plan_first_candidate
from layerfair.coordinator.term import Term
from layerfair.metadata import Snapshot
from layerfair.protocol.encodings import STEP_BIT_COUNTS, StepEncoding, get_direction_encoding
from layerfair.rounds import keys
from layerfair.rounds.discarded_versions import merge_ranges
from layerfair.rounds.receipts import REJECTED_ROUND_REASON
from layerfair.rounds.records import (
    Checkpoint,
    Publication,
    Published,
    RetainedVersion,
    RoundRecord,
    StoredStep,
    Update,
    UpdateInput,
    append_step,
    find_record,
    get_record,
    get_revision,
    list_records,
)
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.transitions import publish_round
from layerfair.storage.catalog import declare_intent
from layerfair.storage.layout import ObjectReference, StoredModel, create_reference
from layerfair.storage.writer import create_memory_source, write_object

logger = logging.getLogger(__name__)

# One report of a loss may come from a read that raced a repair.
_LOSS_CONFIRMATION_COUNT = 3
_LOSS_REASON = "this member's stored data was damaged on more than a minority of servers"


def _is_lost(term: Term, reference: ObjectReference) -> bool:
    return term.loss_counts[reference.object_id] >= _LOSS_CONFIRMATION_COUNT


def _summarize_updates(updates: Sequence[Update]) -> tuple[UpdateSummary, ...]:
    return tuple(
        UpdateSummary(u.member_id, u.loss, u.sample_count, u.base_version) for u in updates
    )


def _list_row_ids(
    plan: RoundPlan, updates: Sequence[Update], checkpoint: Checkpoint, published: Published
) -> list[str]:
    references: dict[tuple[str, str | None], ObjectReference] = {}
    references.update((("live", update.member_id), update.reference) for update in updates)
    references.update((("stored", key), stored) for key, stored in checkpoint.history.items())
    if published.direction:
        references["direction", None] = published.direction
    return [references[row.kind, row.member_id].object_id for row in plan.rows]


def _list_members_with_lost_rows(
    term: Term, updates: Sequence[Update], checkpoint: Checkpoint
) -> set[str]:
    rows = [*((u.member_id, u.reference) for u in updates), *checkpoint.history.items()]
    return {member_id for member_id, reference in rows if _is_lost(term, reference)}


async def _was_round_rejected(term: Term, number: int) -> bool:
    key = keys.build_key(keys.REJECTIONS, number)
    rejections = find_record(await term.metadata.read(key), key, dict[str, str]) or {}
    return REJECTED_ROUND_REASON in rejections.values()


async def _read_base_model(term: Term, state: RoundState, plan: RoundPlan) -> StoredModel:
    if plan.restored_release and state.releases.current:
        return state.releases.current.model
    if plan.base_version == state.published.version:
        return state.published.model
    version_key = keys.build_key(keys.VERSIONS, plan.base_version)
    return get_record(await term.metadata.read(version_key), version_key, RetainedVersion).model


def _advance_checkpoint(
    checkpoint: Checkpoint, updates: Sequence[Update], plan: RoundPlan, outcome: RoundOutcome
) -> Checkpoint:
    latest = checkpoint.history | {
        update.member_id: update.reference
        for update in updates
        if update.member_id not in plan.rejections
    }
    history = {member_id: latest[member_id] for member_id in outcome.state.stored_member_ids}
    return Checkpoint(outcome.state, history)


def _extend_steps(previous: Published, stored: AssembleResult) -> tuple[StoredStep, ...]:
    step = StoredStep(previous.model.digest, stored.model.digest, stored.step)
    return append_step(previous.steps, step, stored.model)


def _build_publication(
    job: RoundJob,
    stored: AssembleResult,
    step_encoding: StepEncoding,
    updates: Sequence[Update],
    plan: RoundPlan,
    outcome: RoundOutcome,
    removal_reasons: dict[str, str],
) -> Publication:
    return Publication(
        digest=stored.model.digest,
        published_at=time.time(),
        updates=tuple(
            UpdateInput(
                u.member_id,
                u.update_id,
                u.base_version,
                u.loss,
                u.sample_count,
                encoding=u.encoding,
                update_direction=u.update_direction,
            )
            for u in updates
        ),
        rejections=plan.rejections
        | {key: reason for key, reason in removal_reasons.items() if key in plan.rejections},
        layers=outcome.layers,
        step_size=outcome.step_size,
        policy_version=POLICY_VERSION,
        outlier_member_ids=outcome.outlier_member_ids,
        restored_version=plan.base_version if plan.restore_reason else None,
        restore_reason=plan.restore_reason,
        restored_release=plan.restored_release,
        timings={stage: round(seconds, 4) for stage, seconds in job.timings.items()},
        step_encoding=step_encoding,
        step_bytes=stored.step.reference.size,
        stored_update_bytes=sum(update.reference.size for update in updates),
    )


def _build_settings(strategy: Strategy, policy_settings: dict[str, Any]) -> AggregationSettings:
    return AggregationSettings(strategy=strategy, **policy_settings)


def plan_closed_round(
    record: RoundRecord, checkpoint: Checkpoint, updates: Sequence[Update]
) -> RoundPlan:
    inputs = RoundInputs(
        _summarize_updates(updates),
        record.evaluations,
        record.restore_version,
        record.removed_member_ids,
        record.restore_release,
        record.has_paired_evaluations,
        record.dropped_member_ids,
    )
    settings = _build_settings(record.strategy, record.policy_settings)
    return plan_round(settings, checkpoint.state, inputs)


async def precompute_open_round(term: Term, job: RoundJob, state: RoundState) -> None:
    """Have the servers cache the Gram entries that the open round would need if it closed now."""
    admissions = keys.build_range(keys.ADMISSIONS, state.open_round.number)
    snapshot = await term.metadata.read(admissions)
    updates = list_records(snapshot, admissions.key, Update)
    checkpoint = await term.load_checkpoint(state.published)
    settings = _build_settings(state.settings.strategy, state.settings.get_policy_settings())
    plan = plan_round(settings, checkpoint.state, RoundInputs(_summarize_updates(updates)))
    # The updates that the round still awaits probably replace the most recent stored rows.
    absent_ids = [row.member_id for row in plan.rows if row.kind == "stored" and row.member_id]
    returning_ids = heapq.nlargest(
        state.settings.min_updates - len(updates),
        absent_ids,
        key=lambda member_id: checkpoint.state.history[member_id].base_version,
    )
    deferred_ids = {checkpoint.history[member_id].object_id for member_id in returning_ids}
    row_ids = _list_row_ids(plan, updates, checkpoint, state.published)
    if row_ids := [row_id for row_id in row_ids if row_id not in deferred_ids]:
        bit_counts = term.schema.list_bit_counts(STEP_BIT_COUNTS[state.settings.step_encoding])
        row_count = max(len(plan.rows), state.settings.min_updates)
        await job.update_grams(row_ids, bit_counts, row_count)


async def publish_closed_round(
    term: Term, job: RoundJob, state: RoundState, guard_snapshot: Snapshot
) -> None:
    """Compute the closed round, store its objects and commit its publication.

    Nothing is agreed before the final transaction, so any coordinator may start over.
    """
    previous, number = state.published, state.published.version + 1
    round_key = keys.build_key(keys.ROUNDS, number)
    admissions = keys.build_range(keys.ADMISSIONS, number)
    rejections_key = keys.build_key(keys.REJECTIONS, number)
    snapshot = await term.metadata.read(round_key, admissions, rejections_key)
    record = get_record(snapshot, round_key, RoundRecord)
    updates = list_records(snapshot, admissions.key, Update)
    checkpoint = await term.load_checkpoint(previous)
    # Training continues without lost rows. Removing their members keeps the round replayable.
    lost_member_ids = _list_members_with_lost_rows(term, updates, checkpoint)
    removal_reasons = dict.fromkeys(lost_member_ids, _LOSS_REASON)
    if (rejections := find_record(snapshot, rejections_key, dict[str, str])) is not None:
        removal_reasons |= rejections  # An administrator rejected the round.
        if await _was_round_rejected(term, previous.version):
            # Consecutive failures have only the stored updates in common.
            removal_reasons = dict.fromkeys(checkpoint.history, "") | removal_reasons
        record = replace(record, evaluations={}, restore_version=None, restore_release=None)
    if state.releases.restore_round != number:  # An administrator may have cancelled it.
        record = replace(record, restore_release=None)
    removed_ids = tuple(sorted({*record.removed_member_ids, *removal_reasons}))
    dropped_ids = tuple(sorted(removal_reasons.keys() - record.removed_member_ids))
    record = replace(record, removed_member_ids=removed_ids, dropped_member_ids=dropped_ids)
    if previous.direction and _is_lost(term, previous.direction):
        checkpoint = replace(checkpoint, state=replace(checkpoint.state, has_direction=False))
    plan = plan_closed_round(record, checkpoint, updates)
    base = await _read_base_model(term, state, plan)
    row_ids = _list_row_ids(plan, updates, checkpoint, previous)
    encoding = state.settings.step_encoding
    bit_counts = term.schema.list_bit_counts(STEP_BIT_COUNTS[encoding])
    outcome, step = await job.compute_step(plan, row_ids, bit_counts)

    next_checkpoint = _advance_checkpoint(checkpoint, updates, plan, outcome)
    encoded = encode_json(next_checkpoint)
    checkpoint_reference = create_reference("checkpoint", len(encoded))
    objects = RoundObjects(
        model=create_reference("model", base.reference.size),
        step=create_reference("step", plan_step_file(term.schema, step)[1]),
        direction=create_row_reference("direction", term.schema, get_direction_encoding(encoding)),
    )
    references = (*vars(objects).values(), checkpoint_reference)
    async with declare_intent(term.metadata, *references) as intent:
        stored, _ = await gather_or_cancel(
            [
                job.store_model(base, step, objects),
                write_object(term.network, checkpoint_reference, create_memory_source(encoded)),
            ]
        )
        assert stored is not None  # For the type checker: only `write_object` returns None.
        publication = _build_publication(
            job, stored, encoding, updates, plan, outcome, removal_reasons
        )
        published = Published(
            version=number,
            model=stored.model,
            published_at=publication.published_at,
            participant_count=len(publication.participant_ids),
            blocked_layer_count=sum(layer.status == "blocked" for layer in publication.layers),
            checkpoint=checkpoint_reference,
            direction=objects.direction,
            lineage_version=number if plan.restore_reason else previous.lineage_version,
            discarded_versions=merge_ranges(
                previous.discarded_versions + plan.state.discarded_versions
            ),
            steps=() if plan.restore_reason else _extend_steps(previous, stored),
        )
        revision = get_revision(snapshot, rejections_key)
        opening = await plan_first_candidate(term, state, guard_snapshot, published)
        transaction = term.fence(
            publish_round(guard_snapshot, record, publication, published, revision).merge(opening)
        )
        if await intent.commit(term.metadata, transaction):
            term.cache_checkpoint(checkpoint_reference, next_checkpoint)
            logger.info(
                "published version %d from %s on %s: %s",
                number,
                format_count(published.participant_count, "update"),
                format_count(len(job.server_indexes), "server"),
                publication.timings,
            )
