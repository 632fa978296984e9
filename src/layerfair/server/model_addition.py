"""Store the objects of a new named model, and add it in one transaction."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager
from dataclasses import dataclass, field, replace
from typing import Any

from layerfair._support.concurrency import gather_or_cancel
from layerfair.admin_actions import models
from layerfair.admin_actions.audit import Origin, apply_action
from layerfair.admin_actions.round_control import parse_overrides
from layerfair.backup.first_version import build_first_version, select_history
from layerfair.backup.seal_order import SealOrder
from layerfair.compute.row_objects import create_row_reference, get_row_encoding
from layerfair.coordinator.fenced_term import read_checkpoint
from layerfair.coordinator.retention import get_intent_check_seconds
from layerfair.errors import RequestError, UnavailableError
from layerfair.rounds import keys
from layerfair.rounds.models import (
    ModelRecord,
    list_model_names,
)
from layerfair.rounds.records import (
    Checkpoint,
    LiveSettings,
    Published,
    find_record,
    get_configured_settings,
)
from layerfair.server.model_capacity import (
    ModelLoad,
    check_capacity,
    get_loads,
    list_eligible_ids,
    read_load_records,
)
from layerfair.server.node import Node
from layerfair.storage.catalog import Intent, declare_intent
from layerfair.storage.layout import ObjectReference, StoredModel, create_reference
from layerfair.storage.reader import read_object
from layerfair.storage.writer import create_memory_source, write_object
from layerfair.tensors import ModelSchema

_COPY_CONCURRENCY = 4
_RENEWAL_CHECK_COUNT = 6


@dataclass(frozen=True)
class NewModel:
    record: ModelRecord
    content: bytes | memoryview
    """In the published layout of `schema`."""
    digest: str
    schema: ModelSchema
    settings: dict[str, Any]
    history_source: Published | None = None
    """The version of another model whose stored updates are copied."""
    enrollments: Mapping[str, float] = field(default_factory=dict)
    """`list_enrollments` at that version, without the members whose history is to be dropped."""
    attachment_values: dict[str, bytes] = field(default_factory=dict)


async def _copy_objects(
    node: Node, sources: dict[ObjectReference, ObjectReference], intent: Intent
) -> None:
    """Objects have no reference counts, so two models must not share one."""
    slots, renewed_at = asyncio.Semaphore(_COPY_CONCURRENCY), time.monotonic()

    async def copy_object(target: ObjectReference) -> None:
        nonlocal renewed_at
        async with slots:
            if time.monotonic() - renewed_at > _RENEWAL_CHECK_COUNT * get_intent_check_seconds():
                renewed_at = math.inf  # Renewals must not overlap.
                await intent.renew(node.metadata)
                renewed_at = time.monotonic()
            source = create_memory_source(await read_object(node.network, sources[target]))
            await write_object(node.network, target, source, node.reserved_bytes)

    await gather_or_cancel(map(copy_object, sources))


@asynccontextmanager
async def keep_first_outcome(node: Node, arguments: object, origin: Origin) -> AsyncIterator[None]:
    """If the block fails, repeat the outcome of an earlier attempt, or else store its refusal."""
    try:
        yield
    except (RequestError, UnavailableError) as error:
        await apply_action(node.metadata, models.refuse_addition(arguments, error), origin)


async def add_model(node: Node, new: NewModel, arguments: object, origin: Origin) -> None:
    snapshot = await read_load_records(node, keys.SEAL_ORDER)
    models.check_addition(snapshot, new.record)
    configured = get_configured_settings(snapshot)
    overrides = parse_overrides(configured, new.settings)
    member_ids = list_eligible_ids(snapshot, new.record.member_ids)
    retained_count = LiveSettings(**configured.model_dump() | overrides).retained_versions
    others = await get_loads(node, snapshot)
    added = ModelLoad(new.schema, len(member_ids), retained_count)
    check_capacity(node, snapshot, "the model", added, others.values())
    checkpoint = Checkpoint()
    if new.history_source:
        checkpoint = await read_checkpoint(node.network, new.history_source)
        # Rows of format 1 have another layout.
        tiled_ids = {
            key for key, row in checkpoint.history.items() if get_row_encoding(row.object_id)
        }
        checkpoint = select_history(checkpoint, member_ids & tiled_ids & new.enrollments.keys())
    history = {
        member_id: create_row_reference(
            "update", new.schema, get_row_encoding(row.object_id) or "float32"
        )
        for member_id, row in checkpoint.history.items()
    }
    restore = find_record(snapshot, keys.SEAL_ORDER, SealOrder)
    version = max(checkpoint.state.version, restore.first_version if restore else 0)
    model = StoredModel(create_reference("model", len(new.content)), new.digest)
    first = build_first_version(
        model,
        new.schema,
        overrides,
        configured,
        replace(checkpoint, history=history),
        version,
        time.time(),
    )
    contents = {model.reference: new.content, **first.new_objects}
    details = {
        "first_version": version,
        "digest": new.digest,
        "tensor_count": len(new.schema.tensors),
        "eligible_member_count": len(member_ids),
        "copied_update_count": len(history),
        "champion_name": new.record.champion_name,
        "settings": overrides,
    }
    async with declare_intent(node.metadata, *contents, *history.values()) as intent:
        for reference, content in contents.items():
            source = create_memory_source(content)
            await write_object(node.network, reference, source, node.reserved_bytes)
        sources = {row: checkpoint.history[key] for key, row in history.items()}
        await _copy_objects(node, sources, intent)
        other_names = list_model_names(snapshot, includes_retired=False)
        enrollments = {member_id: new.enrollments[member_id] for member_id in history}
        addition = models.StoredAddition(
            first.values | new.attachment_values, intent, details, other_names, enrollments
        )
        await apply_action(node.metadata, models.add_model(arguments, new.record, addition), origin)
