"""Serve the model, such that no member is given an older version after a newer one."""

import asyncio
import hashlib
import uuid
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from aiohttp import web

from layerfair.admin_actions.audit import Change, add_audit_entry
from layerfair.errors import UnavailableError
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.encodings import (
    BASE_DIGEST_HEADER,
    QUANTIZED_HEADER,
    STEP_MEDIA_TYPE,
    encode_flags,
)
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds import keys
from layerfair.rounds.members import confirm_member
from layerfair.rounds.records import Published, get_record
from layerfair.rounds.served_versions import (
    CallerInputs,
    ModelSelection,
    read_selection_inputs,
    select_version,
)
from layerfair.server.api.access import CALLER, get_origin, reserve_transfer
from layerfair.server.api.conditional import get_byte_range, is_not_modified, satisfies_if_match
from layerfair.server.api.parsing import BODY_TIMEOUT_SECONDS, get_query_integer, parse_seconds
from layerfair.server.api.problems import create_problem
from layerfair.server.api.request_slot import SLOT
from layerfair.server.api.served_model import get_model_context, get_model_name, get_served_model
from layerfair.storage.layout import StoredModel
from layerfair.storage.model_cache import BLOCK_BYTES

MAX_WAIT_SECONDS = 60
MAX_HELD_DIGEST_COUNT = 4
# One download in each iteration of the event loop may start this many bytes. If hundreds did, an
# iteration would be so long that metadata requests time out. Shorter turns lower the throughput,
# and with longer ones a member waits so long for its next turn that it reconnects.
_TURN_BYTES = 2 * BLOCK_BYTES
routes = web.RouteTableDef()


SEND_LOCK = web.AppKey("send_lock", asyncio.Lock)


@dataclass(frozen=True)
class _Representation:
    """A response body, which is the concatenation of `files`."""

    files: tuple[StoredModel, ...]
    entity_tag: str
    base_digest: str | None = None
    """For steps, the model to which they apply."""

    @property
    def size(self) -> int:
        return sum(file.reference.size for file in self.files)


def _select_representation(
    selection: ModelSelection, held_digests: Sequence[str]
) -> _Representation:
    """Choose the smallest of the whole model and the steps since each model that is held."""
    choices = [_Representation((selection.model,), selection.model.digest)]
    for held_digest in held_digests:
        if (files := selection.find_steps(held_digest)) is not None:
            chain_hash = hashlib.sha256("".join(file.digest for file in files).encode()).hexdigest()
            entity_tag = f"{selection.model.digest}-{chain_hash[:32]}"
            choices.append(_Representation(files, entity_tag, held_digest))
    return min(choices, key=lambda choice: choice.size)


@routes.get("/v1/model", name="confirming-model")
async def get_model(request: web.Request) -> web.StreamResponse:
    context, after_version = get_model_context(request), get_query_integer(request, "after_version")
    after_version = -1 if after_version is None else after_version
    wait_seconds = parse_seconds("wait", request.query.get("wait", "0"), MAX_WAIT_SECONDS)
    inputs = await _wait_for_version(request, after_version, wait_seconds) if wait_seconds else None

    def select_model(is_requested: Callable[[ModelSelection], bool]) -> Awaitable[ModelSelection]:
        nonlocal inputs
        snapshot, inputs = inputs, None  # A repeated selection needs a new read.
        return select_version(
            context.metadata, request[CALLER], is_requested, context.schema_version, snapshot
        )

    return await send_selection(request, select_model, after_version)


async def _wait_for_version(
    request: web.Request, after_version: int, timeout: float
) -> Snapshot | None:
    """Return the argument `inputs` of `select_version`.

    A publication ends thousands of waits at once, so the caller's keys are read before the wait.
    """
    watcher, caller = get_served_model(request).watcher, request[CALLER]
    inputs = await read_selection_inputs(get_model_context(request).metadata, caller)
    if get_record(inputs, keys.PUBLISHED, Published).version > after_version:
        return inputs
    caller_inputs = CallerInputs.from_snapshot(inputs, caller)
    del inputs  # The shared values can be large.
    async with request[SLOT].count_as_long_poll() as should_yield:
        await watcher.wait_for_version(request, after_version, timeout, should_yield)
    if watcher.snapshot is None or watcher.version <= after_version:
        return None
    # It has a later version than the first read, and was therefore read during this request.
    return caller_inputs.add_shared_inputs(watcher.snapshot)


async def send_selection(
    request: web.Request,
    select_model: Callable[[Callable[[ModelSelection], bool]], Awaitable[ModelSelection]],
    after_version: int = -1,
) -> web.StreamResponse:
    """Send the result of `select_model`, whose argument tells whether a model passes If-Match."""
    context = get_model_context(request)
    held_digests = request.query.get("held_digest", "").split(",")[:MAX_HELD_DIGEST_COUNT]

    def is_requested(selection: ModelSelection) -> bool:
        return satisfies_if_match(
            request, _select_representation(selection, held_digests).entity_tag
        )

    while True:
        selection = await select_model(is_requested)
        if selection.version <= after_version:
            return web.Response(status=204, headers=selection.headers)
        body, cache = _select_representation(selection, held_digests), context.node.scratch.models
        if missing := [file for file in body.files if not cache.contains(file.reference)]:
            # Rebuilding takes a while, so the choice is made again afterwards.
            try:
                await cache.ensure_cached(context.node.network, missing[0])
            except UnavailableError:
                if missing[0] == selection.model:
                    raise
                held_digests = []  # The whole model makes an unreadable step unnecessary.
        elif request.method == "HEAD" or await _record_download(request, selection, body):
            break
    if is_not_modified(request, body.entity_tag):
        return web.Response(status=304, headers=_build_headers(selection, body))
    byte_range = get_byte_range(request, body.entity_tag, body.size)
    if byte_range is not None and not byte_range:
        problem = create_problem("invalid_range", f"the range is outside the {body.size} bytes")
        problem.headers["Content-Range"] = f"bytes */{body.size}"
        return problem
    return await _send_representation(request, selection, body, byte_range)


async def _record_download(
    request: web.Request, selection: ModelSelection, body: _Representation
) -> bool:
    """Commit the selection's transaction and an export's audit entry. False means a conflict."""
    metadata, caller = get_model_context(request).metadata, request[CALLER]
    transaction = selection.transaction
    if caller.named_credential and _has_content(request, body):
        # Revoking the credential writes the audit count, which the entry compares.
        snapshot = selection.inputs or await metadata.read(keys.AUDIT_COUNT, caller.credential_key)
        confirm_member(snapshot, caller.credential_key, None)
        details: dict[str, object] = {"version": selection.version, "path": request.path}
        if (model_name := get_model_name(request)) != DEFAULT_MODEL:
            details = {"model": model_name, **details}
        change = Change(transaction or Transaction(), details)
        origin = get_origin(request, uuid.uuid4().hex)
        transaction = add_audit_entry(snapshot, "model.export", change, origin)
    return transaction is None or await metadata.commit(transaction) is not None


def _has_content(request: web.Request, body: _Representation) -> bool:
    if is_not_modified(request, body.entity_tag):
        return False
    byte_range = get_byte_range(request, body.entity_tag, body.size)
    return byte_range is None or bool(byte_range)


async def send_model(
    request: web.Request, selection: ModelSelection, byte_range: range | None = None
) -> web.StreamResponse:
    """Send a whole model to the administrator, to whom P2 does not apply."""
    body = _Representation((selection.model,), selection.model.digest)
    if request.method != "HEAD":
        node = get_model_context(request).node
        await node.scratch.models.ensure_cached(node.network, selection.model, node.reserved_bytes)
    return await _send_representation(request, selection, body, byte_range)


def _build_headers(selection: ModelSelection, body: _Representation) -> dict[str, str]:
    headers = {
        **selection.headers,
        "Content-Type": STEP_MEDIA_TYPE if body.base_digest else "application/octet-stream",
        "Layerfair-Version": str(selection.version),
        "Layerfair-Digest": selection.model.digest,
        "Layerfair-Size": str(body.size),  # A proxy may drop Content-Length.
        "ETag": f'"{body.entity_tag}"',
        "Accept-Ranges": "bytes",
    }
    return headers | ({BASE_DIGEST_HEADER: body.base_digest} if body.base_digest else {})


async def _send_representation(
    request: web.Request, selection: ModelSelection, body: _Representation, byte_range: range | None
) -> web.StreamResponse:
    headers, context = _build_headers(selection, body), get_model_context(request)
    is_replaced = selection.version < context.schema_version
    schema = await context.read_schema(selection.version) if is_replaced else context.schema
    headers[QUANTIZED_HEADER] = encode_flags([schema.is_quantized(t) for t in schema.tensors])
    if byte_range:
        headers["Content-Range"] = f"bytes {byte_range[0]}-{byte_range[-1]}/{body.size}"
    response = web.StreamResponse(status=206 if byte_range else 200, headers=headers)
    start, stop = (byte_range.start, byte_range.stop) if byte_range else (0, body.size)
    response.content_length = stop - start
    if request.method == "HEAD":
        return response
    with reserve_transfer(request, stop - start):
        for file in body.files:
            size = file.reference.size
            await _send_file(request, response, file, range(max(0, start), min(size, stop)))
            start, stop = start - size, stop - size
    return response


async def _send_file(
    request: web.Request, response: web.StreamResponse, file: StoredModel, remaining: range
) -> None:
    node = get_model_context(request).node
    while remaining:
        await node.scratch.models.ensure_cached(node.network, file)
        with node.scratch.models.open(file.reference) as cached:
            await response.prepare(request)
            while remaining:
                if remaining.start % _TURN_BYTES == 0:
                    async with request.app[SEND_LOCK]:
                        await asyncio.sleep(0)
                stop = min(remaining.stop, (remaining.start // BLOCK_BYTES + 1) * BLOCK_BYTES)
                try:
                    block = cached.read(remaining.start, stop)
                except UnavailableError:
                    break  # The corrupt file was evicted, and the outer loop rebuilds it.
                async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
                    await response.write(block)
                remaining = range(stop, remaining.stop)
