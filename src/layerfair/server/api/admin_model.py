"""The administrator's route that replaces the model."""

import asyncio
import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import asdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
from aiohttp import web

from layerfair._support.memory import create_memory_file
from layerfair._support.serialization import decode_json
from layerfair.admin_actions.attachments import AttachmentCopy, read_attachments
from layerfair.admin_actions.audit import Action, Origin, read_request_entry
from layerfair.admin_actions.model_replacement import (
    ModelOptions,
    import_replacement,
    request_replacement,
)
from layerfair.backup.manifest import compute_file_digest
from layerfair.compute.disk_reserve import estimate_reserved_bytes, get_reserved_bytes
from layerfair.errors import RequestError
from layerfair.protocol.models import OPTIONS_HEADER, OPTIONS_SIZE_HEADER, check_model_name
from layerfair.rounds import keys
from layerfair.rounds.last_known import LastKnownByVersion
from layerfair.rounds.records import Published, get_record
from layerfair.server.api.access import get_origin
from layerfair.server.api.admin import apply_release_action, parse_token, read_versions
from layerfair.server.api.parsing import BODY_TIMEOUT_SECONDS, MAX_MEMBER_LIST_BYTES, parse_integer
from layerfair.server.api.served_model import SERVED_MODELS, get_model_context
from layerfair.server.model_capacity import check_schema_fits
from layerfair.server.model_context import ModelContext
from layerfair.server.node import NODE
from layerfair.server.spool import Spool
from layerfair.storage.catalog import declare_intent
from layerfair.storage.layout import StoredModel, create_reference
from layerfair.storage.writer import create_memory_source, write_object

routes = web.RouteTableDef()


def _get_options_size(request: web.Request) -> int:
    text, max_size = request.headers.get(OPTIONS_SIZE_HEADER, "0"), request.content_length or 0
    return parse_integer(OPTIONS_SIZE_HEADER, text, min(max_size, MAX_MEMBER_LIST_BYTES))


def get_file_size(request: web.Request) -> int:
    return (request.content_length or 0) - _get_options_size(request)


async def read_options(request: web.Request) -> bytes:
    """Return the start of the body, or else the header, which proxies limit to about 8 KB."""
    if not (size := _get_options_size(request)):
        return request.headers.get(OPTIONS_HEADER, "{}").encode(errors="replace")
    try:
        return await asyncio.wait_for(request.content.readexactly(size), BODY_TIMEOUT_SECONDS)
    except TimeoutError:
        raise RequestError("request_timeout", "the body did not arrive in time") from None


@routes.put("/v1/admin/model")
async def replace_model(request: web.Request) -> web.Response:
    context = get_model_context(request)
    origin = get_origin(request, parse_token("request_id", request.query.get("request_id", "")))
    encoded_options = await read_options(request)
    try:
        options = decode_json(ModelOptions, encoded_options)
    except ValueError:
        raise RequestError(
            "invalid_request",
            f"{OPTIONS_HEADER} must be a JSON object with any of layers, buffers, frozen and "
            "attachments",
        ) from None
    attachments = None
    if source := options.attachments:
        served = await request.app[SERVED_MODELS].read_model(check_model_name(source.model_name))
        attachments = await read_attachments(served.context.metadata, source.version)
    # A smaller model may be the way out of a disk that is too small for the current one.
    estimate = estimate_reserved_bytes(context.node.config, request.content_length or 0)
    async with receive_model_file(request, min(context.node.reserved_bytes, estimate)) as upload:
        await _store_model(context, *upload, options, attachments, origin)
    return web.json_response(
        (await read_request_entry(context.metadata, origin.request_id)).details
    )


class ModelUpload(NamedTuple):
    received_path: Path
    imported_path: Path
    """For the copy in the published layout. It has no checksum yet, so it is kept off the disk."""
    spool: Spool


@asynccontextmanager
async def receive_model_file(
    request: web.Request, reserved_bytes: int
) -> AsyncIterator[ModelUpload]:
    node, size = request.app[NODE], get_file_size(request)
    if request.content_length is None:
        raise RequestError("length_required", "an upload needs a Content-Length header")
    # The upload, and this server's shard.
    if node.network.local.get_free_bytes() < reserved_bytes + 2 * size:
        raise RequestError(
            "insufficient_storage", f"{node.config.address.name} lacks disk space for the model"
        )
    with tempfile.TemporaryDirectory(dir=node.scratch.root) as directory:
        path = Path(directory, "upload")
        with path.open("w+b") as file, open(create_memory_file("model"), "rb") as copy:
            spool = Spool(file.fileno(), request.content, 0, size, reserved_bytes)
            await spool.receive_until(size)
            yield ModelUpload(path, Path(f"/proc/self/fd/{copy.fileno()}"), spool)


async def _store_model(
    context: ModelContext,
    upload_path: Path,
    path: Path,
    spool: Spool,
    options: ModelOptions,
    attachments: AttachmentCopy | None,
    origin: Origin,
) -> None:
    published = get_record(await context.metadata.read(keys.PUBLISHED), keys.PUBLISHED, Published)
    previous = await context.read_schema(published.version)
    try:
        schema = await asyncio.to_thread(import_replacement, upload_path, path, options, previous)
    except ValueError as error:
        raise RequestError("invalid_request", f"cannot use the model file: {error}") from None
    await check_schema_fits(context.node, context.name, schema)
    upload_digest, digest = await asyncio.gather(
        *(asyncio.to_thread(compute_file_digest, file) for file in (upload_path, path))
    )
    await spool.verify_content()
    content = np.memmap(path, np.uint8, mode="r").data
    model = StoredModel(create_reference("model", len(content)), digest)
    async with declare_intent(context.node.metadata, model.reference) as intent:
        source, reserved_bytes = (
            create_memory_source(content),
            get_reserved_bytes(context.node.config, schema),
        )
        await write_object(context.node.network, model.reference, source, reserved_bytes)
        arguments = [upload_digest, asdict(options)]

        async def create_action(last_known: LastKnownByVersion) -> Action:
            versions = await read_versions(context)
            best_version = next((entry.version for entry in versions if entry.is_best), None)
            return request_replacement(
                arguments, model, schema, intent, best_version, last_known, attachments
            )

        await apply_release_action(context, create_action, origin)
