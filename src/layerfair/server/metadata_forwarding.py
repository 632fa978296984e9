"""In a large deployment, HTTP workers send their metadata requests to the server of etcd's leader.

A process there merges them (`metadata_merger.py`). The choice of that server affects only
speed. A worker without a working connection uses its own server's etcd member.
"""

import asyncio
import time
from contextlib import suppress

import aiohttp

from layerfair._support.concurrency import get_first_result, repeat_forever, sleep_until_tick
from layerfair._support.sockets import configure_peer_socket
from layerfair.config import format_url
from layerfair.errors import UnavailableError
from layerfair.metadata.confirmed import ConfirmedStore
from layerfair.metadata.forwarded import MergerConnection
from layerfair.metadata.gateway import create_probed_socket
from layerfair.rounds import keys
from layerfair.rpc.backoff import Backoff
from layerfair.rpc.handshake import Handshake
from layerfair.rpc.timing import FAILURE_SECONDS, HEARTBEAT_SECONDS
from layerfair.server.metadata_merger import ALPN_PROTOCOL, REQUESTS_PATH
from layerfair.server.node import Node
from layerfair.tls.contexts import create_peer_client_context

MIN_MEMBER_COUNT = 64
"""Fewer members would wait for batches that they cannot fill."""
_CHECK_SECONDS = 0.5
# The failure of a connection that has served this many requests does not lengthen the backoff.
_MIN_USEFUL_REPLY_COUNT = 50


async def forward_metadata_requests(node: Node) -> None:
    """Run for ever, unless the server is the only one."""
    if isinstance(store := node.metadata.backend, ConfirmedStore):
        await _wait_for_members(store)
        await repeat_forever(_Forwarder(node, store).forward_to_leader, _CHECK_SECONDS)


async def _wait_for_members(store: ConfirmedStore) -> None:
    while True:
        with suppress(UnavailableError):
            snapshot = await store.read(keys.build_range(keys.MEMBERS, count_only=True))
            if (missing_count := MIN_MEMBER_COUNT - snapshot.count(keys.MEMBERS)) <= 0:
                return
            await store.wait_for_change(keys.MEMBERS, snapshot.revision, key_count=missing_count)
        await sleep_until_tick(_CHECK_SECONDS)


class _Forwarder:
    def __init__(self, node: Node, store: ConfirmedStore) -> None:
        self._table = node.table
        self._config = node.config
        self._store = store
        self._handshake = Handshake(node.config, None)
        tls = create_peer_client_context(node.config)
        tls.set_alpn_protocols([ALPN_PROTOCOL])
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                ssl=tls,
                socket_factory=lambda address: configure_peer_socket(create_probed_socket(address)),
            ),
            timeout=aiohttp.ClientTimeout(total=None),
        )
        self._backoff = Backoff()

    async def forward_to_leader(self) -> None:
        """Return once the leader has changed, and raise UnavailableError if a request failed."""
        if (index := self._choose_server()) is None or self._backoff.is_active(time.monotonic()):
            return
        name = (server := self._config.servers[index]).name
        try:
            async with asyncio.timeout(self._table.scale_timeout(FAILURE_SECONDS)):
                stream = await self._session.ws_connect(
                    format_url(server.host, server.control_port) + REQUESTS_PATH,
                    headers=self._handshake.build_request_headers(name),
                    timeout=aiohttp.ClientWSTimeout(ws_close=HEARTBEAT_SECONDS),
                )
            async with stream:
                connection = MergerConnection(stream, name)
                await get_first_result(
                    [connection.receive_replies(), self._use_connection(connection, index)]
                )
        except (aiohttp.ClientError, OSError, UnavailableError) as error:
            self._backoff.record_failure(time.monotonic())
            cause = str(error) or "timeout"
            raise UnavailableError(f"{name} does not merge metadata requests: {cause}") from error

    async def _use_connection(self, connection: MergerConnection, index: int) -> None:
        # Unlike a read, a commit cannot be repeated, so none goes to a server that fails reads.
        await connection.read([])
        self._store.forwarder = connection
        try:
            while self._choose_server() == index and not connection.failure:
                await sleep_until_tick(_CHECK_SECONDS)
        finally:
            self._store.forwarder = None
        if self._table.is_up(index):
            await connection.wait_for_pending_replies()
        if connection.reply_count >= _MIN_USEFUL_REPLY_COUNT:
            self._backoff = Backoff()
        if connection.failure:
            raise UnavailableError(connection.failure)

    def _choose_server(self) -> int | None:
        table = self._table
        own_health = table.get_health(self._config.server_index)
        if (index := own_health.leader_index) is None or not own_health.is_ready:
            return None
        is_usable = table.is_up(index) and table.get_health(index).is_ready
        straggler_indexes = table.get_roles(self._config.server_index).straggler_indexes
        return index if is_usable and index not in straggler_indexes else None
