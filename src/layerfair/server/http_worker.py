"""An HTTP worker process: the API for members and administrators, and bulk data for peers."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from aiohttp import web

from layerfair._support.channel import Channel
from layerfair._support.concurrency import PrioritySemaphore, gather_or_cancel
from layerfair.compute.disk_reserve import get_reserved_bytes
from layerfair.compute.row_objects import get_row_size
from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError
from layerfair.rpc import PeerTable
from layerfair.server import dashboard
from layerfair.server.api import (
    activation,
    admin,
    admin_backups,
    admin_model,
    admin_moves,
    attachments,
    comparisons,
    downloads,
    erasures,
    final_seal,
    invitations,
    metrics,
    models,
    move_target,
    openapi,
    releases,
    reports,
    retained_releases,
    stand_ins,
    statistics,
    status,
    updates,
)
from layerfair.server.api.access import (
    LIMITER,
    close_unauthenticated,
    confirm_admin_response,
    control_access,
    forbid_caching,
)
from layerfair.server.api.congestion import (
    MEMBER_CONNECTIONS,
    MemberConnections,
    refuse_while_congested,
)
from layerfair.server.api.member_limits import MemberLimiter, allocate_buckets
from layerfair.server.api.model_selection import list_model_routes, select_model
from layerfair.server.api.parsing import MAX_JSON_BYTES
from layerfair.server.api.peer_routes import create_peer_application
from layerfair.server.api.problems import report_problems
from layerfair.server.api.request_counters import (
    COUNTERS,
    RequestCounters,
    allocate_counters,
    count_requests,
)
from layerfair.server.api.served_model import SERVED_MODELS, ServedModels
from layerfair.server.api.transfer_memory import TRANSFER_MEMORY, TransferMemory
from layerfair.server.listener import start_listener
from layerfair.server.metadata_forwarding import forward_metadata_requests
from layerfair.server.model_context import ModelContext, open_model_context
from layerfair.server.node import NODE, open_node
from layerfair.tensors import ModelSchema
from layerfair.tls.contexts import (
    create_api_context,
    create_peer_server_context,
    reload_certificates,
)

API_MODULES = (
    downloads,
    updates,
    reports,
    releases,
    retained_releases,
    attachments,
    stand_ins,
    status,
    admin,
    admin_backups,
    admin_model,
    admin_moves,
    models,
    erasures,
    invitations,
    statistics,
    comparisons,
    metrics,
    openapi,
)
_MIN_SLOT_BYTES = 4 << 20
# Each slot needs a connection to every server, whose handshake costs more than a small upload.
_MAX_SLOT_COUNT = 8
_DISK_THREAD_COUNT = 32
_API_READ_BUFFER_BYTES = 256 * 1024
# Whatever is buffered when a member has sent its last byte still delays its receipt.
_API_SOCKET_BUFFER_BYTES = 512 * 1024
_PEER_READ_BUFFER_BYTES = 2 << 20


class SharedMemory:
    """What the HTTP workers of one server share. It outlives each of them."""

    def __init__(self, worker_count: int) -> None:
        self.worker_count = worker_count
        self.counters = allocate_counters(worker_count)
        self.buckets = allocate_buckets()


def create_api_application(
    context: ModelContext, memory: SharedMemory, worker_index: int
) -> web.Application:
    application = web.Application(
        middlewares=[
            count_requests,
            updates.record_refusals,
            report_problems,
            activation.refuse_while_empty,
            refuse_while_congested,
            control_access,
            select_model,
        ],
        client_max_size=MAX_JSON_BYTES,
    )
    # Updates smaller than a batch get more slots, which keeps the bytes in flight the same.
    batch_ratio = max(1, _MIN_SLOT_BYTES // get_row_size(context.schema, "int4"))
    application[NODE] = node = context.node
    application[SERVED_MODELS] = ServedModels(context)
    application[MEMBER_CONNECTIONS] = MemberConnections(node)
    application[COUNTERS] = RequestCounters(memory.counters, worker_index)
    application[LIMITER] = MemberLimiter(node.config.limits, memory.buckets, node.scratch.root)
    application[TRANSFER_MEMORY] = TransferMemory(memory.worker_count)
    application.on_response_prepare.extend(
        [close_unauthenticated, forbid_caching, confirm_admin_response, admin_moves.add_server_urls]
    )
    application[updates.INGEST_SLOTS] = PrioritySemaphore(min(_MAX_SLOT_COUNT, batch_ratio))
    application[downloads.SEND_LOCK] = asyncio.Lock()
    for module in (*API_MODULES, activation, move_target, final_seal, dashboard):
        application.add_routes(module.routes)
    application.add_routes(list_model_routes(r for m in API_MODULES for r in m.routes))
    return application


async def serve_http(
    config: ServerConfig,
    schema: ModelSchema,
    schema_version: int,
    table: PeerTable,
    memory: SharedMemory,
    worker_index: int,
    parent: Channel,
) -> None:
    """Send `parent` None once listening, or the ConfigurationError that prevents it."""
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_DISK_THREAD_COUNT))
    node, address = open_node(config, table, get_reserved_bytes(config, schema)), config.address
    context = open_model_context(node, schema, schema_version)
    application = create_api_application(context, memory, worker_index)
    try:
        await start_listener(
            create_peer_application(context),
            config.listen_host,
            address.peer_port,
            create_peer_server_context(config),
            is_shared=True,
            read_bufsize=_PEER_READ_BUFFER_BYTES,
        )
        await start_listener(
            application,
            config.listen_host,
            address.api_port,
            create_api_context(config),
            is_shared=True,
            receive_buffer_bytes=_API_SOCKET_BUFFER_BYTES,
            read_bufsize=_API_READ_BUFFER_BYTES,
            max_field_size=MAX_JSON_BYTES,
            max_headers=64,
        )
    except ConfigurationError as error:
        await parent.send(error)
        await parent.receive()  # Until it is killed. The parent would log an exit as a crash.
        return
    await parent.send(None)
    refusals = application[SERVED_MODELS].default.refusals
    await gather_or_cancel(
        [
            reload_certificates(config),
            refusals.run(),
            node.metadata.watch_final_seal(),
            forward_metadata_requests(node),
        ]
    )
