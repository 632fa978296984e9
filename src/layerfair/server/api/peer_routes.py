"""The routes between servers. Their listeners require a certificate of the deployment's CA."""

import asyncio
import errno
import logging
from collections.abc import Awaitable, Callable, Mapping
from functools import cache
from typing import TypeVar, cast

from aiohttp import web
from aiohttp.typedefs import Handler

from layerfair._support.serialization import decode_json, encode_json
from layerfair.archive.index import ArchiveIndex, get_index_directory
from layerfair.archive.lookup import OUTCOME_PATH, OutcomeQuery, RoundLookup
from layerfair.compute import messages
from layerfair.compute.driver import StageError
from layerfair.compute.gram_service import GramService
from layerfair.compute.job_order import JobEpoch, JobOrder
from layerfair.compute.model_service import ModelService
from layerfair.compute.pass_service import PassService
from layerfair.compute.payload_fetching import read_payloads
from layerfair.compute.running_stages import RunningStages
from layerfair.deployment_identity import read_stored_identities
from layerfair.errors import UnavailableError
from layerfair.rounds import keys
from layerfair.rounds.model_store import open_model_store
from layerfair.rounds.records import get_revision
from layerfair.rpc import HedgeTimeoutError, PeerError
from layerfair.rpc.handshake import IDENTITY_PATH, MISMATCH_STATUS, Handshake, parse_model_header
from layerfair.rpc.hedging import SourcesFailedError
from layerfair.rpc.streams import MAX_BODY_BYTES, Header, Message, MessageHandler
from layerfair.server.busy_control import create_busy_route
from layerfair.server.link_probes import create_probe_route
from layerfair.server.listener import MESSAGE_HANDLER
from layerfair.server.model_context import ModelContext
from layerfair.storage import network
from layerfair.storage.codec import Buffer
from layerfair.storage.confirmation import DIGEST_PATH, DigestQuery, answer_digest_query
from layerfair.storage.reader import ObjectLostError
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import RecordAddress, ShardWrite

logger = logging.getLogger(__name__)

T = TypeVar("T")


def _describe_failure(error: Exception) -> tuple[int, str]:
    """Return the response's status and text."""
    if isinstance(error, ObjectLostError):
        return messages.OBJECT_LOST_STATUS, error.object_id
    if isinstance(error, StageError):
        return messages.STAGE_FAILED_STATUS, error.encode_failure()
    if isinstance(error, HedgeTimeoutError):
        return messages.SOURCE_TIMEOUT_STATUS, f"{error.body} {error}"
    if isinstance(error, PeerError):
        sources = error.body if isinstance(error, SourcesFailedError) else error.server_index
        return messages.SOURCE_FAILED_STATUS, f"{sources} {error}"
    if isinstance(error, UnavailableError | OSError):
        is_disk_full = isinstance(error, OSError) and error.errno == errno.ENOSPC
        return 507 if is_disk_full else 503, str(error)
    logger.error("a peer's request failed unexpectedly", exc_info=error)
    return 500, repr(error)


@web.middleware
async def _report_failures(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPException:
        raise
    except Exception as error:
        status, text = _describe_failure(error)
        return web.Response(status=status, text=text)


def create_message_handler(
    handshake: Handshake, routes: Mapping[str, Callable[[Message], Awaitable[Buffer]]]
) -> MessageHandler:
    async def run_route(request: Message) -> tuple[int, Buffer]:
        path = request.header.path
        if mismatch := handshake.describe_mismatch(request.header.fields, "the requesting server"):
            return MISMATCH_STATUS, mismatch.encode()
        try:
            return 200, await routes[path](request)
        except Exception as error:
            status, text = _describe_failure(error)
            return status, text.encode()

    async def handle_request(request: Message) -> Message:
        status, body = await run_route(request)
        return Message(Header(handshake.response_headers, status=status), body)

    return handle_request


def create_route(
    path: str, message_type: type[T], call: Callable[[T], Awaitable[Buffer]]
) -> web.RouteDef:
    async def handle_request(request: web.Request) -> web.Response:
        return web.Response(body=await call(decode_json(message_type, await request.read())))

    return web.post(path, handle_request)


def _create_application(context: ModelContext, routes: list[web.RouteDef]) -> web.Application:
    handshake = Handshake(context.node.config, context.schema_version)

    @web.middleware
    async def verify_peer(request: web.Request, handler: Handler) -> web.StreamResponse:
        is_identity_request = request.path == IDENTITY_PATH
        if is_identity_request and not handshake.is_foreign(request.headers):
            for identity in read_stored_identities(context.node.config).values():
                return web.Response(body=identity)
        if mismatch := handshake.describe_mismatch(request.headers, "the requesting server"):
            return web.Response(status=MISMATCH_STATUS, text=mismatch)
        response = await handler(request)
        response.headers.update(handshake.response_headers)
        return response

    application = web.Application(
        middlewares=[verify_peer, _report_failures], client_max_size=MAX_BODY_BYTES
    )
    application.add_routes([*routes, create_probe_route()])
    return application


def create_peer_application(context: ModelContext) -> web.Application:
    """Bulk data, served by every HTTP worker."""
    store, data_directory = context.node.network.local, context.node.config.data_directory

    async def append_records(request: Message) -> Buffer:
        write = decode_json(ShardWrite, request.header.parameters.encode())
        await asyncio.to_thread(store.append, write, request.body)
        return b""

    async def read_records(request: Message) -> Buffer:
        addresses = decode_json(list[RecordAddress], bytes(request.body))
        return await asyncio.to_thread(store.read_records, addresses)

    async def list_shards(query: network.ShardQuery) -> Buffer:
        return encode_json(await asyncio.to_thread(network.answer_query, store, query))

    async def compute_digest(query: DigestQuery) -> Buffer:
        return await answer_digest_query(context.node.metadata.backend, query)

    async def send_payloads(message: Message) -> Buffer:
        request = decode_json(messages.PayloadsRequest, bytes(message.body))
        scratch = Scratch(data_directory, request.model_name)
        return await asyncio.to_thread(read_payloads, scratch, request)

    @cache
    def open_lookup(model_name: str) -> RoundLookup:
        index = ArchiveIndex(get_index_directory(data_directory, model_name))
        return RoundLookup(open_model_store(context.node.metadata, model_name), index)

    async def find_outcome(query: OutcomeQuery) -> Buffer:
        return await open_lookup(query.model_name).answer_query(query)

    application = _create_application(
        context,
        [
            create_route(network.LIST_PATH, network.ShardQuery, list_shards),
            create_route(DIGEST_PATH, DigestQuery, compute_digest),
            create_route(OUTCOME_PATH, OutcomeQuery, find_outcome),
            create_busy_route(context.node.table, context.node.config.server_index),
        ],
    )
    application[MESSAGE_HANDLER] = create_message_handler(
        Handshake(context.node.config, context.schema_version),
        {
            network.APPEND_PATH: append_records,
            network.READ_PATH: read_records,
            messages.PAYLOADS_PATH: send_payloads,
        },
    )
    return application


class StageRoutes:
    """The stages of one model's rounds, served by the one process that holds their state."""

    def __init__(
        self,
        context: ModelContext,
        grams: GramService,
        passes: PassService,
        models: ModelService,
        stages: RunningStages,
    ) -> None:
        async def read_term_revision() -> int:
            return get_revision(await context.node.metadata.read(keys.TERM), keys.TERM)

        self._order, self._stages = JobOrder(read_term_revision), stages
        routes = [
            create_route(messages.RESUME_PATH, messages.GramSession, grams.resume_session),
            create_route(messages.GRAM_PATH, messages.GramRequest, grams.compute_partials),
            create_route(messages.PARTIALS_PATH, messages.PartialsRequest, grams.get_partials),
            create_route(messages.COPY_PATH, messages.CopyRequest, grams.export_copies),
            create_route(messages.REDUCE_PATH, messages.GramSession, grams.reduce_partials),
            create_route(messages.SOLVE_PATH, messages.SolveRequest, passes.solve_layers),
            create_route(messages.COMBINE_PATH, messages.CombineRequest, passes.combine_rows),
            create_route(messages.ASSEMBLE_PATH, messages.AssembleRequest, models.assemble_model),
            create_route(messages.RELEASE_PATH, messages.JobRequest, models.release_job),
        ]
        self._handlers = {route.path: cast(Handler, route.handler) for route in routes}

    async def handle_request(self, request: web.Request) -> web.StreamResponse:
        """Run the stage, unless it belongs to an earlier job."""
        if (handler := self._handlers.get(request.path)) is None:
            raise web.HTTPNotFound
        if "job_number" not in request.query:
            return await handler(request)
        await request.read()  # The body can be delayed for longer than the headers.
        epoch = JobEpoch(*(int(request.query[key]) for key in JobEpoch._fields))
        await self._order.admit_stage(epoch)
        with self._stages.track_stage(epoch, request.path):
            return await handler(request)


def create_control_application(
    context: ModelContext,
    find_stage_routes: Callable[[str, int], Awaitable[StageRoutes]],
    heartbeats: list[web.RouteDef],
) -> web.Application:
    async def run_stage(request: web.Request) -> web.StreamResponse:
        routes = await find_stage_routes(*parse_model_header(request.headers))
        return await routes.handle_request(request)

    return _create_application(context, [*heartbeats, web.post("/compute/{stage}", run_stage)])
