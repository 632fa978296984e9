"""Compute a closed round, make its results durable and publish them."""

import asyncio
import logging
import time
from dataclasses import dataclass, replace

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import encode_json
from layerfair._support.text import format_count
from layerfair.aggregation import RoundOutcome, RoundPlan
from layerfair.aggregation.settings import POLICY_VERSION
from layerfair.archive.lookup import RoundLookup
from layerfair.compute.assembly import get_step_file_size
from layerfair.compute.driver import RoundJob
from layerfair.compute.messages import AssembleResult, RoundObjects, StepDescription
from layerfair.compute.row_objects import create_row_reference
from layerfair.coordinator.candidates import plan_version_candidate
from layerfair.coordinator.closed_round import (
    ClosedRound,
    list_row_ids,
    plan_closed_round,
    read_closed_round,
)
from layerfair.coordinator.fenced_term import Term
from layerfair.coordinator.history_migration import recover_applied_versions
from layerfair.coordinator.restore_effects import plan_restore_effects
from layerfair.coordinator.stand_ins import plan_stand_in_state
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.encodings import STEP_BIT_COUNTS, StepEncoding, get_direction_encoding
from layerfair.protocol.lineage import Lineage
from layerfair.rounds import keys
from layerfair.rounds.records import (
    Checkpoint,
    LocalBuffers,
    Publication,
    Published,
    RetainedVersion,
    StoredStep,
    UpdateInput,
    append_step,
    get_record,
)
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.transitions import publish_round
from layerfair.storage.catalog import Intent, declare_intent
from layerfair.storage.large_values import create_value_id
from layerfair.storage.layout import ObjectReference, StoredModel, create_reference
from layerfair.storage.writer import create_memory_source, write_object

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _ComputedRound:
    closed: ClosedRound
    plan: RoundPlan
    outcome: RoundOutcome
    base: StoredModel
    step: StepDescription
    step_encoding: StepEncoding


async def publish_closed_round(
    term: Term,
    lookup: RoundLookup,
    job: RoundJob,
    state: RoundState,
    state_snapshot: Snapshot,
    inputs: Snapshot,
) -> None:
    """Compute the closed round, store its objects and commit its publication.

    `inputs` is the argument of `read_closed_round`. Nothing is agreed before the final
    transaction, so any coordinator may start over.
    """
    result: asyncio.Future[_ComputedRound] = asyncio.get_running_loop().create_future()
    direction_encoding = get_direction_encoding(state.settings.step_encoding)
    # An intent needs no sizes, so it is declared during the computation.
    model, step, checkpoint = (create_reference(k, 0) for k in ("model", "step", "checkpoint"))
    direction = create_row_reference("direction", term.schema, direction_encoding)

    async def compute_round() -> None:
        result.set_result(await _compute_round(term, lookup, job, state, inputs))

    async def store_round() -> None:
        references, spare_ids = (model, step, direction, checkpoint), (create_value_id(),)
        async with declare_intent(term.metadata, *references, spare_ids=spare_ids) as intent:
            await _store_round(term, job, state, state_snapshot, await result, intent)

    storing = asyncio.create_task(store_round())
    storing.add_done_callback(lambda task: task.cancelled() or task.exception())
    try:
        await gather_or_cancel([compute_round(), asyncio.shield(storing)])
    finally:
        # After a failed stage, the intent is aborted in the background. Cancelling its declaration
        # would leave it until its timeout.
        if not result.cancel():
            storing.cancel()


async def _store_round(
    term: Term,
    job: RoundJob,
    state: RoundState,
    state_snapshot: Snapshot,
    computed: _ComputedRound,
    intent: Intent,
) -> None:
    """`intent` has the IDs of the model, the step, the direction and the checkpoint."""
    closed, checkpoint = computed.closed, _advance_checkpoint(computed)
    model, step, direction, declared_checkpoint = intent.references
    objects = RoundObjects(
        replace(model, size=computed.base.reference.size),
        replace(step, size=get_step_file_size(term.schema, computed.step)),
        direction,
    )
    tasks = (
        asyncio.create_task(job.store_model(computed.base, computed.step, objects)),
        asyncio.create_task(_store_checkpoint(term, checkpoint, declared_checkpoint)),
        asyncio.create_task(plan_stand_in_state(term, computed.plan, computed.outcome)),
    )
    await gather_or_cancel(tasks)
    stored, checkpoint_reference = tasks[0].result(), tasks[1].result()
    coverage, stand_in_writes = tasks[2].result()
    intent.references = (objects.model, objects.step, direction, checkpoint_reference)
    publication = _build_publication(computed, stored, job.timings)
    publication = replace(publication, stand_in_coverage=coverage)
    published = _build_version(state.published, computed.plan, stored, publication)
    published = replace(published, checkpoint=checkpoint_reference, direction=direction)
    transaction = publish_round(
        state_snapshot, closed.record, publication, published, closed.rejections_revision
    )
    for part in (
        Transaction({keys.REVOCATIONS: closed.revocations_revision}, deletes=[keys.REVOCATIONS]),
        stand_in_writes,
        await plan_version_candidate(term, state, published, checkpoint.state),
        await plan_restore_effects(term, state, closed, computed.plan),
    ):
        transaction = transaction.merge(part)
    if await intent.commit(term.metadata, term.fence_transaction(transaction)):
        term.cache_checkpoint(checkpoint_reference, checkpoint)
        logger.info(
            "published version %d from %s on %s: %s",
            published.version,
            format_count(published.participant_count, "update"),
            format_count(len(job.server_indexes), "server"),
            publication.timings,
        )


async def _store_checkpoint(
    term: Term, checkpoint: Checkpoint, declared: ObjectReference
) -> ObjectReference:
    encoded = encode_json(checkpoint)
    reference = replace(declared, size=len(encoded))
    await write_object(term.network, reference, create_memory_source(encoded))
    return reference


async def _compute_round(
    term: Term, lookup: RoundLookup, job: RoundJob, state: RoundState, inputs: Snapshot
) -> _ComputedRound:
    started_at = time.monotonic()
    closed = await read_closed_round(term, state, inputs)
    checkpoint = await recover_applied_versions(
        lookup, term.network, closed.checkpoint, state.published
    )
    closed = replace(closed, checkpoint=checkpoint)
    read_at = time.monotonic()
    plan = plan_closed_round(closed.record, closed.checkpoint, closed.updates, closed.stand_in)
    if reason := closed.abort_reason:
        rejections = {k: reason for k, old in plan.rejections.items() if old == plan.restore_reason}
        plan = replace(plan, restore_reason=reason, rejections=plan.rejections | rejections)
    base = await _read_base_model(term, state, plan)
    row_ids = list_row_ids(
        plan, closed.updates, closed.checkpoint, state.published, closed.stand_in
    )
    encoding = state.settings.step_encoding
    bit_counts = term.schema.list_bit_counts(STEP_BIT_COUNTS[encoding])
    job.timings |= {"read": read_at - started_at, "plan": time.monotonic() - read_at}
    outcome, step = await job.compute_step(plan, row_ids, bit_counts)
    return _ComputedRound(closed, plan, outcome, base, step, encoding)


async def _read_base_model(term: Term, state: RoundState, plan: RoundPlan) -> StoredModel:
    if plan.restored_release and state.releases.current:
        return state.releases.current.model
    if plan.base_version == state.published.version:
        return state.published.model
    version_key = keys.build_key(keys.VERSIONS, plan.base_version)
    return get_record(await term.metadata.read(version_key), version_key, RetainedVersion).model


def _advance_checkpoint(computed: _ComputedRound) -> Checkpoint:
    closed, state = computed.closed, computed.outcome.state
    latest = closed.checkpoint.history | {
        update.member_id: update.reference
        for update in closed.updates
        if update.member_id not in computed.plan.rejections
    }
    history = {member_id: latest[member_id] for member_id in state.stored_member_ids}
    return Checkpoint(state, history)


def _build_version(
    previous: Published, plan: RoundPlan, stored: AssembleResult, publication: Publication
) -> Published:
    number = previous.version + 1
    step = StoredStep(previous.model.digest, stored.model.digest, stored.step)
    return Published(
        version=number,
        model=stored.model,
        published_at=publication.published_at,
        participant_count=len(publication.participant_ids),
        blocked_layer_count=sum(layer.status == "blocked" for layer in publication.layers),
        lineage=_advance_lineage(previous.lineage, plan),
        steps=() if plan.restore_reason else append_step(previous.steps, step, stored.model),
    )


def _advance_lineage(lineage: Lineage, plan: RoundPlan) -> Lineage:
    """Add the restore of `plan`, and those that only the aggregator recorded before format 3."""
    entries = (
        entry
        for entry in plan.state.lineage.entries
        if entry.version > plan.state.version
        or (
            entry.restored_version != entry.version - 1
            and not lineage.is_discarded(entry.version - 1)
        )
    )
    return lineage.add_entries(*entries)


def _build_publication(
    computed: _ComputedRound, stored: AssembleResult, timings: dict[str, float]
) -> Publication:
    plan, outcome = computed.plan, computed.outcome
    updates, removal_reasons = computed.closed.updates, computed.closed.removal_reasons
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
        timings={stage: round(seconds, 4) for stage, seconds in timings.items()},
        step_encoding=computed.step_encoding,
        step_bytes=stored.step.reference.size,
        stored_update_bytes=sum(update.reference.size for update in updates),
        local_buffers=_group_local_buffers(plan),
        stand_in=plan.stand_in,
    )


def _group_local_buffers(plan: RoundPlan) -> tuple[LocalBuffers, ...]:
    """Most members keep the same layers local, so groups keep the round's record small."""
    member_ids: dict[tuple[int, ...], list[str]] = {}
    for update in plan.updates:
        if update.local_buffer_indexes:
            member_ids.setdefault(update.local_buffer_indexes, []).append(update.member_id)
    return tuple(LocalBuffers(indexes, tuple(ids)) for indexes, ids in member_ids.items())
