"""The servers' side of a stand-in worker's work: its task, the references, and its result."""

import asyncio
import time
from collections.abc import Iterable
from contextlib import suppress
from itertools import chain

import numpy as np

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.memory import create_memory_file
from layerfair._support.serialization import encode_json
from layerfair.aggregation import request_stand_in
from layerfair.compute.row_objects import create_row_reference, get_row_encoding
from layerfair.coordinator.closed_round import build_settings
from layerfair.coordinator.fenced_term import read_checkpoint
from layerfair.errors import InvalidUpdateError, RequestError, UnavailableError
from layerfair.metadata import Range, Snapshot, Transaction
from layerfair.protocol.stand_in_tasks import StandInResult, StandInTask
from layerfair.rounds import keys
from layerfair.rounds.records import (
    Published,
    RetainedVersion,
    find_record,
    get_record,
    get_revision,
    get_settings,
)
from layerfair.rounds.releases.records import Release
from layerfair.rounds.stand_ins import (
    REFERENCE_RANGE,
    RELEASE_KEYS,
    TARGETS_RANGE,
    StoredResult,
    find_target_release,
    get_references,
    get_stand_in_state,
    get_valid_targets,
    list_member_keys,
    list_replaced_ids,
    read_earlier_versions,
    select_preserved_versions,
)
from layerfair.server.model_context import ModelContext
from layerfair.server.references import read_replacement
from layerfair.storage.catalog import declare_intent
from layerfair.storage.layout import ObjectReference
from layerfair.storage.reader import ObjectLostError, open_reader, read_object
from layerfair.storage.writer import write_object
from layerfair.tensors import Weights
from layerfair.tensors.model_file import view_weights
from layerfair.tensors.quantization import decode_values
from layerfair.tensors.tiles import get_tiling
from layerfair.tensors.update_file import UpdateFile

_DUE_RANGES = (
    keys.PUBLISHED,
    keys.STAND_IN_STATE,
    Range(keys.STAND_IN_RESULTS, is_prefix=True, keys_only=True),
)
_TRIGGER_KEYS = (keys.STAND_IN_STATE, keys.STAND_IN_REVOCATION)


def _is_result_due(snapshot: Snapshot) -> bool:
    published = get_record(snapshot, keys.PUBLISHED, Published)
    result_key = keys.build_key(keys.STAND_IN_RESULTS, published.version)
    return get_stand_in_state(snapshot).is_due and not snapshot.get(result_key)


async def wait_until_due(context: ModelContext, timeout: float) -> bool:
    """Return whether the latest version lacks a result, or False after `timeout` seconds."""
    metadata, deadline = context.metadata, time.monotonic() + timeout
    while not _is_result_due(snapshot := await metadata.read(*_DUE_RANGES)):
        remaining_seconds = deadline - time.monotonic()
        if remaining_seconds <= 0 or not await metadata.wait_for_change(
            _TRIGGER_KEYS, snapshot.revision, remaining_seconds
        ):
            return False
    return True


async def read_task(
    context: ModelContext,
) -> tuple[StandInTask, Published, Release | RetainedVersion | None] | None:
    snapshot = await context.metadata.read(
        *_DUE_RANGES,
        *keys.SETTINGS_KEYS,
        keys.STAND_IN_REVOCATION,
        keys.RELEASES,
        REFERENCE_RANGE,
        TARGETS_RANGE,
    )
    if not _is_result_due(snapshot):
        return None
    published, live = get_record(snapshot, keys.PUBLISHED, Published), get_settings(snapshot)
    checkpoint = await read_checkpoint(context.node.network, published)
    replacement = await read_replacement(context, snapshot) if list_replaced_ids(snapshot) else None
    references, release = get_references(snapshot), replacement or find_target_release(snapshot)
    settings = build_settings(live.strategy, live.get_policy_settings())
    earlier_versions = await read_earlier_versions(context.metadata, context.schema_version)
    preserved_versions = select_preserved_versions(snapshot, earlier_versions, checkpoint.state)
    task = StandInTask(
        request_stand_in(settings, checkpoint.state, preserved_versions),
        published.model.digest,
        {member_id: stored.file.object_id for member_id, stored in references.items()},
        {key: stored.file.object_id for key, stored in get_valid_targets(snapshot).items()},
        release.model.digest if release else None,
        get_revision(snapshot, keys.STAND_IN_REVOCATION),
        replacement.version if replacement else None,
    )
    return task, published, release


async def read_references(
    context: ModelContext, member_ids: Iterable[str]
) -> tuple[dict[str, bytes], dict[str, bytes]]:
    """Return the members' reference and target files, without deleted, lost or invalid ones."""
    member_keys = chain.from_iterable(map(list_member_keys, member_ids))
    snapshot = await context.metadata.read(*member_keys, *RELEASE_KEYS)
    references = {key: stored.file for key, stored in get_references(snapshot).items()}
    targets = {key: stored.file for key, stored in get_valid_targets(snapshot).items()}
    files, contents = [*references.values(), *targets.values()], {}
    reader = await open_reader(context.node.network, [file.object_id for file in files])

    async def read_file(file: ObjectReference) -> None:
        with suppress(ObjectLostError):
            contents[file] = b"".join([part async for part in reader.stream_object(file)])

    def get_contents(member_files: dict[str, ObjectReference]) -> dict[str, bytes]:
        return {key: contents[file] for key, file in member_files.items() if file in contents}

    await gather_or_cancel(map(read_file, files))
    return get_contents(references), get_contents(targets)


async def read_update(context: ModelContext, version: int) -> Weights:
    """Return the decoded values of the stand-in update on `version`, for a replay."""
    key, schema = keys.build_key(keys.STAND_IN_RESULTS, version), context.schema
    stored = find_record(await context.metadata.read(key), key, StoredResult)
    if stored is None or stored.row is None:
        raise RequestError("not_found", f"no stand-in update on version {version} is stored")
    encoding, tiling = get_row_encoding(stored.row.object_id) or "float32", get_tiling(schema)
    content = np.frombuffer(await read_object(context.node.network, stored.row), np.uint8)

    def decode_tiles() -> Weights:
        tiles = content.reshape(len(tiling.tiles), tiling.tile_sizes[encoding])
        delta = {tensor.name: np.zeros(tensor.shape, np.float32) for tensor in schema.tensors}
        for piece in tiling.pieces:
            part = tiles[piece.tile_index, piece.get_byte_range(encoding)]
            values = decode_values(part, piece.get_encoding(encoding), piece.size)
            delta[piece.tensor.name].reshape(-1)[piece.start : piece.stop] = values
        return delta

    return await asyncio.to_thread(decode_tiles)


async def store_result(context: ModelContext, result: StandInResult, content: bytes) -> None:
    """Store the first result of its version. `content` is its update file, or else empty."""
    if bool(content) != bool(result.summary.member_ids):
        raise InvalidUpdateError(
            "a result must have an update file if and only if summary.member_ids is not empty"
        )
    metadata, version = context.metadata, result.summary.base_version
    key, version_key = (keys.build_key(p, version) for p in (keys.STAND_IN_RESULTS, keys.VERSIONS))
    members = keys.build_range(keys.MEMBERS, keys_only=True)
    snapshot = await metadata.read(
        key, version_key, keys.PUBLISHED, keys.STAND_IN_REVOCATION, members
    )
    if snapshot.get(key):
        return
    retained = find_record(snapshot, version_key, RetainedVersion)
    lineage = get_record(snapshot, keys.PUBLISHED, Published).lineage
    if not retained or retained.model.digest != result.digest or lineage.is_discarded(version):
        raise RequestError("conflict", f"version {version} has another digest, or is discarded")
    if result.revocation_token != get_revision(snapshot, keys.STAND_IN_REVOCATION):
        raise RequestError("conflict", "a member was revoked since the task; get a new task")
    if lineage.schema_version != context.schema_version:
        raise UnavailableError("the model is being replaced")
    _check_member_ids(result, {keys.parse_last_part(e.key) for e in snapshot.list(keys.MEMBERS)})
    revisions = {key: 0, keys.STAND_IN_REVOCATION: result.revocation_token}
    if content:
        is_stored = await _store_row(context, result, content, key, revisions)
    else:
        puts = {key: encode_json(StoredResult(result, None))}
        is_stored = await metadata.commit(Transaction(revisions, puts)) is not None
    if not is_stored and not (await metadata.read(key)).get(key):
        raise UnavailableError("a member was revoked, or storing the row took too long")


def _check_member_ids(result: StandInResult, enrolled_ids: set[str]) -> None:
    """Reports repeat these IDs, and each one in the summary adds to the stand-in's weight."""
    for name, member_ids in (
        ("summary.member_ids", result.summary.member_ids),
        ("similar_member_ids", result.similar_member_ids),
        ("failed_member_ids", result.failed_member_ids),
        ("diverged_member_ids", result.diverged_member_ids),
    ):
        if unknown_ids := set(member_ids) - enrolled_ids:
            raise InvalidUpdateError(
                f"{name} lists {min(unknown_ids)!r:.80}, which is not a member of the model"
            )
        if len(set(member_ids)) < len(member_ids):
            raise InvalidUpdateError(f"{name} lists a member twice")


async def _store_row(
    context: ModelContext,
    result: StandInResult,
    content: bytes,
    key: str,
    revisions: dict[str, int],
) -> bool:
    node, schema = context.node, await context.admission_schema.read_schema()
    with open(create_memory_file("stand-in"), "wb", buffering=0) as memory:
        await asyncio.to_thread(memory.write, content)
        file = UpdateFile(
            schema, view_weights(np.frombuffer(content, np.uint8))[1], memory.fileno()
        )
        await asyncio.to_thread(file.check_constrained_tensors)

        async def read_range(start: int, stop: int) -> memoryview:
            tile_indexes = range(start // file.tile_size, stop // file.tile_size)
            return (await asyncio.to_thread(file.read_tiles, tile_indexes))[0]

        row = create_row_reference("stand_in", schema, file.encoding)
        async with declare_intent(node.metadata, row) as intent:
            await write_object(node.network, row, read_range, node.reserved_bytes)
            puts = {key: encode_json(StoredResult(result, row))}
            return await intent.commit(context.metadata, Transaction(revisions, puts))
