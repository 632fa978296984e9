"""The routes that members write to: updates, their receipts, and evaluations."""

import re
import time
from dataclasses import replace
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

from layerfair._support.concurrency import PrioritySemaphore
from layerfair.errors import RequestError
from layerfair.protocol.evaluation import SAVED_HEADER
from layerfair.protocol.receipts import Receipt
from layerfair.protocol.uploads import OFFSET_HEADER, PREFIX_DIGEST_HEADER
from layerfair.rounds import keys
from layerfair.rounds.evaluations import record_evaluation
from layerfair.rounds.members import confirm_member
from layerfair.rounds.records import OpenRound, get_record
from layerfair.rounds.refusals import Refusal, RefusedUpload
from layerfair.server.admission import Submission, check_admissible, match_duplicate
from layerfair.server.api.access import CALLER, get_member_id, parse_authorization, reserve_transfer
from layerfair.server.api.parsing import (
    parse_evaluation,
    parse_integer,
    parse_json_object,
    parse_update_id,
    read_json_object,
)
from layerfair.server.api.problems import find_problem
from layerfair.server.api.served_model import find_served_model, get_model_context
from layerfair.server.finished_uploads import find_update_id, record_finished_upload
from layerfair.server.ingest import UpdateStream, ensure_disk_space, ingest_update, open_update_file
from layerfair.server.spool import Extent, get_upload_path, get_upload_size, open_spool
from layerfair.tensors.update_file import get_max_file_size

INGEST_SLOTS = web.AppKey("ingest_slots", PrioritySemaphore)
# aiohttp's default pattern for a path parameter excludes braces, and proxies decode slashes.
_UPDATE_PATH = r"/v1/updates/{update_id:[\s\S]+}"
_MAX_REFUSAL_DETAIL_LENGTH = 300
routes = web.RouteTableDef()


def _get_update_id(request: web.Request) -> str:
    """Prefer the query's ID, since a proxy that decodes slashes also normalizes the path."""
    return parse_update_id(request.query.get("update_id", request.match_info["update_id"]))


def _parse_submission(request: web.Request) -> Submission:
    member_id, headers = get_member_id(request), request.headers
    version = parse_integer("Layerfair-Base-Version", headers.get("Layerfair-Base-Version"))
    document = parse_json_object("Layerfair-Evaluation", headers.get("Layerfair-Evaluation"))
    return Submission(
        update_id=_get_update_id(request),
        base=parse_evaluation(member_id, version, document),
        credential_key=request[CALLER].credential_key,
    )


def _parse_extent(request: web.Request) -> Extent:
    offset = parse_integer(OFFSET_HEADER, request.headers.get(OFFSET_HEADER, "0"))
    if request.content_length is None:
        raise RequestError("length_required", "an upload needs a Content-Length header")
    digest = request.headers.get(PREFIX_DIGEST_HEADER)
    if digest is not None and not re.fullmatch("[0-9a-f]{64}", digest):
        raise RequestError(
            "invalid_request",
            f"{PREFIX_DIGEST_HEADER} must be 64 lowercase hex digits, received {digest!r:.80}",
        )
    return Extent(offset, offset + request.content_length, digest)


def _get_upload_path(request: web.Request, upload_id: str) -> Path:
    context, member_id = get_model_context(request), get_member_id(request)
    return get_upload_path(context.node.scratch.uploads, context.name, member_id, upload_id)


@routes.put(_UPDATE_PATH, name="confirming-update")
async def put_update(request: web.Request) -> web.Response:
    submission, extent = _parse_submission(request), _parse_extent(request)
    # The body is buffered during the first read already, and a refusal should cost no read.
    with reserve_transfer(request, extent.total_size):
        return web.json_response(vars(await _receive_update(request, submission, extent)))


async def _receive_update(request: web.Request, submission: Submission, extent: Extent) -> Receipt:
    context, member_id = get_model_context(request), submission.base.member_id
    upload_id, directory = request.headers.get("Layerfair-Upload-Id"), context.node.scratch.uploads
    path = None if upload_id is None else _get_upload_path(request, upload_id)

    # A duplicate gets its receipt however stale it has become, and however full the disk is.
    snapshot = await context.metadata.read(*submission.list_keys())
    confirm_member(snapshot, submission.credential_key, member_id)
    outcome = await context.lookup.find_outcome(member_id, submission.update_id, snapshot)
    if outcome is None:
        check_admissible(snapshot, submission)
    schema_version = get_record(snapshot, keys.OPEN_ROUND, OpenRound).schema_version
    if not context.schema_version == schema_version <= submission.base.version:
        context = replace(context, schema=await context.read_schema(submission.base.version))
    elif outcome is None:
        context = replace(context, schema=await context.admission_schema.read_schema())
    if (size := extent.total_size) > (limit := get_max_file_size(context.schema)):
        raise RequestError("body_too_large", f"the update has {size} bytes; the limit is {limit}")
    if outcome is None:
        await ensure_disk_space(context.node, size)

    async with open_spool(directory, path, request.content, extent) as spool:
        spool.connection = request.get_extra_info("socket")
        file = await open_update_file(context.schema, spool)
        stream = UpdateStream(submission, spool, file, request.app[INGEST_SLOTS])
        if outcome is None:
            receipt = await ingest_update(
                context, submission, snapshot, spool, stream, extent.offset > 0
            )
        else:
            digest = await stream.process_batches(context)
            # Receiving the body may have taken minutes, in which the receipt can have changed.
            outcome = await context.lookup.find_outcome(member_id, submission.update_id) or outcome
            receipt = match_duplicate(outcome, digest)
        if path:
            record_finished_upload(context.node.scratch, path, submission.update_id)
    return receipt


@web.middleware
async def record_refusals(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Record each refused upload for the operator. This must precede `report_problems`."""
    response = await handler(request)
    if request.match_info.handler is not put_update or not (problem := find_problem(response)):
        return response
    if problem.code == "unavailable" and request.transport is None:
        return response  # The connection was lost.
    try:
        update_id = _get_update_id(request)
    except RequestError:
        update_id = ""
    # The detail can quote the member's text, and is printed on the operator's terminal.
    detail = problem.detail[:_MAX_REFUSAL_DETAIL_LENGTH]
    detail = "".join(character if character.isprintable() else "?" for character in detail)
    upload = RefusedUpload(update_id, Refusal(problem.code, detail, time.time()))
    _, credential_hash = parse_authorization(request)
    if model := find_served_model(request):
        model.refusals.record_upload(credential_hash, upload, CALLER in request)
    return response


@routes.get(_UPDATE_PATH)
async def get_receipt(request: web.Request) -> web.Response:
    member_id, update_id = get_member_id(request), _get_update_id(request)
    outcome = await get_model_context(request).lookup.find_outcome(member_id, update_id)
    if outcome is None:
        raise RequestError("update_not_found", f"update_id {update_id!r} has not been admitted")
    return web.json_response(vars(outcome.receipt))


@routes.get("/v1/uploads/{upload_id}")
async def get_upload_offset(request: web.Request) -> web.Response:
    scratch, member_id = get_model_context(request).node.scratch, get_member_id(request)
    path = _get_upload_path(request, request.match_info["upload_id"])
    state: dict[str, object] = {"offset": get_upload_size(path)}
    if (update_id := find_update_id(scratch, path)) and (
        outcome := await get_model_context(request).lookup.find_outcome(member_id, update_id)
    ):
        state["receipt"] = vars(outcome.receipt)
    return web.json_response(state)


@routes.put("/v1/evaluations/{version}", name="confirming-evaluation")
async def put_evaluation(request: web.Request) -> web.Response:
    member_id, version = (
        get_member_id(request),
        parse_integer("version", request.match_info["version"]),
    )
    bound = parse_evaluation(member_id, version, await read_json_object(request))
    await record_evaluation(
        get_model_context(request).metadata, bound, request[CALLER].credential_key
    )
    return web.Response(status=204, headers={SAVED_HEADER: "true"})
