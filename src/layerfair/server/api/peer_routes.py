"""The routes between servers. Their listeners require a certificate of the deployment's CA."""

import asyncio
import errno
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from layerfair._support.serialization import decode_json, encode_json
from layerfair.archive.lookup import OUTCOME_PATH, OutcomeQuery
from layerfair.compute import messages
from layerfair.compute.assembly import read_payloads
from layerfair.compute.gram_service import GramService
from layerfair.compute.job_order import JobEpoch, JobOrder
from layerfair.compute.model_service import ModelService
from layerfair.deployment_identity import list_identity_paths
from layerfair.errors import UnavailableError
from layerfair.rounds import keys
from layerfair.rounds.records import get_revision
from layerfair.rpc import HedgeTimeoutError, PeerError
from layerfair.rpc.handshake import IDENTITY_PATH, MISMATCH_STATUS, Handshake
from layerfair.rpc.hedging import SourcesFailedError
from layerfair.rpc.server import PeerRequest, PeerServer, ResponseBody, Route
from layerfair.server.link_probes import create_probe_route
from layerfair.server.node import Node
from layerfair.storage import network
from layerfair.storage.codec import Buffer
from layerfair.storage.reader import ObjectLostError
from layerfair.storage.shards import RecordAddress, ShardWrite

logger = logging.getLogger(__name__)

T = TypeVar("T")


def _describe_failure(path: str, error: Exception) -> tuple[int, str]:
    """Return the response's status and text."""
    if isinstance(error, ObjectLostError):
        return messages.OBJECT_LOST_STATUS, error.object_id
    if isinstance(error, HedgeTimeoutError):
        return messages.SOURCE_TIMEOUT_STATUS, f"{error.body} {error}"
    if isinstance(error, PeerError):
        sources = error.body if isinstance(error, SourcesFailedError) else error.server_index
        return messages.SOURCE_FAILED_STATUS, f"{sources} {error}"
    if isinstance(error, UnavailableError | OSError):
        is_disk_full = isinstance(error, OSError) and error.errno == errno.ENOSPC
        return 507 if is_disk_full else 503, str(error)
    logger.error("%s failed unexpectedly", path, exc_info=error)
    return 500, repr(error)


def create_route(path: str, message_type: type[T], call: Callable[[T], Awaitable[Buffer]]) -> Route:
    return path, lambda request: call(decode_json(message_type, request.body))


def _create_application(
    node: Node, routes: list[Route], order: JobOrder | None = None
) -> PeerServer:
    handshake = Handshake(node.config, node.schema_version)
    handlers = dict([*routes, create_probe_route()])

    async def answer_request(request: PeerRequest) -> tuple[int, ResponseBody]:
        if request.path == IDENTITY_PATH and (paths := list_identity_paths(node.config)):
            return 200, paths[0].read_bytes()
        if mismatch := handshake.describe_mismatch(request.headers, "the requesting server"):
            return MISMATCH_STATUS, mismatch.encode()
        if request.path not in handlers:
            return 404, b"there is no such route"
        try:
            if order and "job_number" in request.headers:
                await order.admit_stage(
                    JobEpoch(*(int(request.headers[name]) for name in JobEpoch._fields))
                )
            return 200, await handlers[request.path](request)
        except Exception as error:
            status, text = _describe_failure(request.path, error)
            return status, text.encode()

    return PeerServer(answer_request, handshake.response_headers)


def create_peer_application(node: Node) -> PeerServer:
    """Bulk data, served by every HTTP worker."""
    store = node.network.local

    async def append_records(request: PeerRequest) -> bytes:
        write = decode_json(ShardWrite, request.headers["write"].encode())
        await asyncio.to_thread(store.append, write, request.body)
        return b""

    async def read_records(addresses: list[RecordAddress]) -> Buffer:
        return await asyncio.to_thread(store.read_records, addresses)

    async def list_shards(query: network.ShardQuery) -> Buffer:
        return encode_json(await asyncio.to_thread(network.answer_query, store, query))

    async def send_payloads(request: messages.PayloadsRequest) -> Buffer:
        return await asyncio.to_thread(read_payloads, node.scratch, request)

    return _create_application(
        node,
        [
            (network.APPEND_PATH, append_records),
            create_route(network.READ_PATH, list[RecordAddress], read_records),
            create_route(network.LIST_PATH, network.ShardQuery, list_shards),
            create_route(messages.PAYLOADS_PATH, messages.PayloadsRequest, send_payloads),
            create_route(OUTCOME_PATH, OutcomeQuery, node.lookup.answer_query),
        ],
    )


def create_control_application(
    node: Node, grams: GramService, models: ModelService, heartbeats: list[Route]
) -> PeerServer:
    """The stages of a round, served by the one process that holds their state."""

    async def read_term_revision() -> int:
        return get_revision(await node.metadata.read(keys.TERM), keys.TERM)

    return _create_application(
        node,
        [
            *heartbeats,
            create_route(messages.RESUME_PATH, messages.GramSession, grams.resume_session),
            create_route(messages.GRAM_PATH, messages.GramRequest, grams.compute_partials),
            create_route(messages.PARTIALS_PATH, messages.PartialsRequest, grams.get_partials),
            create_route(messages.REDUCE_PATH, messages.GramSession, grams.reduce_partials),
            create_route(messages.SOLVE_PATH, messages.SolveRequest, grams.solve_layers),
            create_route(messages.COMBINE_PATH, messages.CombineRequest, models.combine_rows),
            create_route(messages.REPLAN_PATH, messages.ReplanRequest, grams.replan_steps),
            create_route(messages.ASSEMBLE_PATH, messages.AssembleRequest, models.assemble_model),
            create_route(messages.RELEASE_PATH, messages.JobRequest, models.release_job),
        ],
        JobOrder(read_term_revision),
    )
