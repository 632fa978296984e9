"""The routes that list, add and retire models, and choose their members."""

import asyncio
import time

import numpy as np
from aiohttp import web

from layerfair.admin_actions import models
from layerfair.admin_actions.attachments import read_attachments
from layerfair.admin_actions.audit import Action, Origin, apply_action, read_request_entry
from layerfair.admin_actions.round_control import get_retained_version
from layerfair.backup.manifest import compute_file_digest
from layerfair.config import parse_settings
from layerfair.coordinator.backup_holds import hold_objects
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import Snapshot
from layerfair.protocol.models import DEFAULT_MODEL, MODELS_PATH, OPTIONS_HEADER, check_model_name
from layerfair.rounds import keys
from layerfair.rounds.aborts import has_uncommitted_updates
from layerfair.rounds.models import ModelRecord, list_model_records, read_all_models, select_model
from layerfair.rounds.records import Published, find_record, get_record, get_settings
from layerfair.server.api import model_documents as documents
from layerfair.server.api.access import CALLER
from layerfair.server.api.admin import parse_origin
from layerfair.server.api.admin_model import (
    get_file_size,
    read_options,
    receive_model_file,
)
from layerfair.server.api.parsing import (
    MAX_MEMBER_LIST_BYTES,
    parse_json_object,
    read_body,
)
from layerfair.server.api.served_model import SERVED_MODELS
from layerfair.server.model_addition import NewModel, add_model, keep_first_outcome
from layerfair.server.model_capacity import check_eligible_members_fit
from layerfair.server.node import NODE
from layerfair.storage.reader import read_object
from layerfair.tensors.model_file import import_weights, map_weights

routes = web.RouteTableDef()


@routes.get(MODELS_PATH)
async def list_models(request: web.Request) -> web.Response:
    """A member sees the models for which it is eligible."""
    model_ranges = (keys.PUBLISHED, keys.COMMITTED, *keys.SETTINGS_KEYS)
    snapshot = await read_all_models(request.app[NODE].metadata, (), model_ranges)
    member_id = request[CALLER].member_id

    def describe_model(record: ModelRecord) -> documents.ListedModel:
        model, is_listed = select_model(snapshot, record.name), record.member_ids is not None
        is_paused = get_settings(model).paused
        return documents.ListedModel(
            name=record.name,
            state="retired" if not record.is_active else "paused" if is_paused else "training",
            published_version=get_record(model, keys.PUBLISHED, Published).version,
            committed_version=get_record(model, keys.COMMITTED, int),
            champion_name=record.champion_name,
            member_ids=list(record.member_ids or ()) if is_listed and not member_id else None,
        )

    listed = [
        describe_model(record).model_dump()
        for record in (ModelRecord(DEFAULT_MODEL, 0), *list_model_records(snapshot))
        if member_id is None or record.member_ids is None or member_id in record.member_ids
    ]
    return web.json_response({"models": listed})


@routes.put("/v1/admin/models/{name}")
async def put_model(request: web.Request) -> web.Response:
    origin = parse_origin(request)
    document = parse_json_object(OPTIONS_HEADER, await read_options(request))
    options = parse_settings(documents.NewModelOptions, document, f"invalid {OPTIONS_HEADER}")
    record = ModelRecord(
        check_model_name(request.match_info["name"]),
        time.time(),
        member_ids=models.sort_member_ids(options.member_ids),
        champion_name=options.champion_name,
    )
    if options.source is None:
        await _add_uploaded_model(request, record, options, origin)
    elif get_file_size(request) or options.layers or options.buffers or options.frozen:
        raise RequestError(
            "invalid_request", "source excludes a model file, layers, buffers and frozen"
        )
    else:
        node, arguments = request.app[NODE], [record.name, options.model_dump()]
        async with (
            keep_first_outcome(node, arguments, origin),
            hold_objects(node.metadata) as narrow_hold,
        ):
            new = await _read_source(request, record, options.source, options)
            await narrow_hold()
            await add_model(node, new, arguments, origin)
    entry = await read_request_entry(request.app[NODE].metadata, origin.request_id)
    return web.json_response(entry.details)


async def _add_uploaded_model(
    request: web.Request, record: ModelRecord, options: documents.NewModelOptions, origin: Origin
) -> None:
    async with receive_model_file(request, request.app[NODE].reserved_bytes) as upload:

        def import_model() -> NewModel:
            weights, header = map_weights(upload.received_path)
            patterns = options.layers or {}, options.buffers or (), options.frozen or ()
            schema = import_weights(weights, header.metadata, upload.imported_path, *patterns)
            content = np.memmap(upload.imported_path, np.uint8, mode="r").data
            digest = compute_file_digest(upload.imported_path)
            return NewModel(record, content, digest, schema, options.settings)

        try:
            new = await asyncio.to_thread(import_model)
        except ValueError as error:
            raise RequestError("invalid_request", f"cannot use the model file: {error}") from None
        await upload.spool.verify_content()
        arguments = [record.name, new.digest, options.model_dump()]
        async with keep_first_outcome(request.app[NODE], arguments, origin):
            await add_model(request.app[NODE], new, arguments, origin)


def _select_version(snapshot: Snapshot, source: documents.ModelSource) -> int:
    """The default is the last committed version, if it can replace an uncommitted latest one."""
    if source.version is not None:
        return source.version
    published = get_record(snapshot, keys.PUBLISHED, Published)
    if source.includes_history or not has_uncommitted_updates(snapshot, published.model):
        return published.version
    version = get_record(snapshot, keys.COMMITTED, int)
    is_retained = snapshot.get(keys.build_key(keys.VERSIONS, version)) is not None
    is_usable = is_retained and not published.lineage.is_discarded(version)
    return version if is_usable else published.version


async def _read_source(
    request: web.Request,
    record: ModelRecord,
    source: documents.ModelSource,
    options: documents.NewModelOptions,
) -> NewModel:
    context = (await request.app[SERVED_MODELS].read_model(source.model_name)).context
    ranges = map(keys.build_range, (keys.VERSIONS, keys.MEMBERS))
    snapshot = await context.metadata.read(
        keys.PUBLISHED, keys.COMMITTED, keys.REVOCATIONS, *ranges
    )
    published = get_record(snapshot, keys.PUBLISHED, Published)
    version = _select_version(snapshot, source)
    retained = get_retained_version(snapshot, version)
    if retained.is_aborted:
        raise RequestError(
            "conflict", f"version {version} contains rejected updates; copy an earlier version"
        )
    if source.includes_history and (version != published.version or not published.checkpoint):
        raise RequestError(
            "conflict",
            f"model {source.model_name!r} has no history of version {version}: only the latest "
            f"version of an active model has one, after the first round. The latest is "
            f"{published.version}",
        )
    if has_uncommitted_updates(snapshot, retained.model):
        raise UnavailableError(
            f"version {version} of model {source.model_name!r} is not committed yet, so its "
            "updates may still be rejected. Its members must evaluate it first"
        )
    revoked_ids = set(find_record(snapshot, keys.REVOCATIONS, list[str]) or ())
    enrollments = models.list_enrollments(snapshot).items()
    return NewModel(
        record,
        await read_object(context.node.network, retained.model.reference),
        retained.model.digest,
        await context.read_schema(version),
        options.settings,
        published if source.includes_history else None,
        {key: enrolled_at for key, enrolled_at in enrollments if key not in revoked_ids},
        (await read_attachments(context.metadata, version)).plan_writes([], 0),
    )


async def _apply_action(request: web.Request, action: Action) -> web.Response:
    await apply_action(request.app[NODE].metadata, action, parse_origin(request))
    return web.Response(status=204)


@routes.put("/v1/admin/models/{name}/members")
async def put_eligible_members(request: web.Request) -> web.Response:
    document = parse_json_object("the body", await read_body(request, MAX_MEMBER_LIST_BYTES))
    body = parse_settings(documents.EligibleMembers, document, "invalid body")
    name = check_model_name(request.match_info["name"])
    await check_eligible_members_fit(request.app[NODE], name, body.member_ids)
    return await _apply_action(request, models.set_eligible_members(name, body.member_ids))


@routes.post("/v1/admin/models/{name}/retire")
async def retire_model(request: web.Request) -> web.Response:
    name = check_model_name(request.match_info["name"])
    return await _apply_action(request, models.retire_model(name))
