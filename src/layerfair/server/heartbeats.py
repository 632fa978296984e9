"""Exchange the servers' reports, and keep the peer table current.

Each server sends its heartbeats over WebSockets, at a fraction of an HTTP request's CPU time. A
heartbeat is empty if the report is unchanged. The cost of heartbeats grows with the square of the
server count, so a large cluster with little traffic omits every second empty one. That delays no
detection, since every timeout counts from the latest heartbeat.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial

import aiohttp
from aiohttp import web

from layerfair._support.serialization import decode_json, encode_json
from layerfair.config import ServerConfig
from layerfair.protocol.status import ServerProblem
from layerfair.rpc import PeerClient, PeerError, PeerTable, ServerHealth
from layerfair.rpc.handshake import MISMATCH_STATUS
from layerfair.rpc.timing import DUPLICATE_SECONDS, FAILURE_SECONDS, HEARTBEAT_SECONDS
from layerfair.server.busy_control import BUSY_PATH
from layerfair.supervisor.peers import Machine

logger = logging.getLogger(__name__)

_HEARTBEAT_PATH = "/heartbeat"
# It ends FAILURE_SECONDS after the missing heartbeat was due.
_LAST_REQUEST_SECONDS = HEARTBEAT_SECONDS + FAILURE_SECONDS - DUPLICATE_SECONDS
_MIN_LARGE_SERVER_COUNT = 7
_MIN_QUIET_INTERVAL_SECONDS = 1.5 * HEARTBEAT_SECONDS


def list_machines(config: ServerConfig, table: PeerTable) -> dict[str, Machine]:
    """Describe the servers that send heartbeats, by name."""
    return {
        config.servers[index].name: Machine(
            generation=(health := table.get_health(index)).generation,
            is_complete=health.is_ready
            and health.has_all_shards
            and not health.has_problem("disk_failing"),
            is_etcd_blocked=index in table.get_health(config.server_index).etcd_blocked_indexes,
        )
        for index in table.list_up()
    }


def _get_terms(report: ServerHealth) -> tuple[int, int]:
    return report.claimed_term, report.observed_term


@dataclass
class ReportPublisher:
    """Sends this server's report to the servers that ask for it."""

    table: PeerTable
    server_index: int
    _report: ServerHealth | None = None
    _published: asyncio.Event = field(default_factory=asyncio.Event)
    _heartbeat_due: asyncio.Event = field(default_factory=asyncio.Event)
    _sent_at: float = 0.0

    def publish_report(self, report: ServerHealth) -> None:
        """Record `report`, and send a heartbeat if one is due."""
        is_quiet = self.table.server_count >= _MIN_LARGE_SERVER_COUNT and report.traffic == "low"
        if self.table.set_health(self.server_index, report) or self._report is None:
            self._report, is_quiet = report, False
        if not is_quiet or time.monotonic() - self._sent_at >= _MIN_QUIET_INTERVAL_SECONDS:
            self._sent_at = time.monotonic()
            self._heartbeat_due.set()
            self._heartbeat_due.clear()
        self._published.set()
        self._published.clear()

    async def wait_for_report(self) -> None:
        await self._published.wait()

    def create_routes(self) -> list[web.RouteDef]:
        return [
            web.post(_HEARTBEAT_PATH, self._send_report),
            web.get(_HEARTBEAT_PATH, self._stream_reports),
        ]

    async def _send_report(self, request: web.Request) -> web.Response:
        if self._report is None:
            return web.Response(status=503, text="the server is starting")
        return web.Response(body=encode_json(self._report))

    async def _stream_reports(self, request: web.Request) -> web.StreamResponse:
        stream, sent_report = web.WebSocketResponse(compress=False), None
        await stream.prepare(request)
        with suppress(ConnectionError):
            while True:
                content = b"" if self._report is sent_report else encode_json(self._report)
                sent_report = self._report
                await stream.send_bytes(content)
                await self._heartbeat_due.wait()
        return stream


@dataclass
class PeerMonitor:
    """`client` must not be shared, so that a heartbeat never queues behind bulk data.

    `on_change` is called for the events that can end a lease, so that none waits for a heartbeat.
    """

    client: PeerClient
    server_index: int
    server_name: str
    on_change: Callable[[], None]
    worker_client: PeerClient | None = None
    """For `peer_port`, where the server's HTTP workers explain a missing heartbeat."""
    _message_count: int = 0

    async def follow_reports(self) -> None:
        """Record the server's reports until they stop, and then mark it down."""
        table, index = self.client.table, self.server_index
        try:
            await self._request_report(FAILURE_SECONDS)
            while True:
                await self._follow_stream()
        except PeerError as error:
            was_up, is_mismatch = table.is_up(index), error.status == MISMATCH_STATUS
            problem = ServerProblem(code="identity_mismatch", detail=error.body)
            is_new_mismatch = is_mismatch and problem not in table.get_health(index).problems
            table.mark_down(index, problem if is_mismatch else None)
            if was_up or is_new_mismatch:
                logger.warning("%s is down: %s", self.server_name, error)
                self.on_change()

    async def _follow_stream(self) -> None:
        """Return once a request has replaced a stream that ended or stalled, or raise PeerError."""
        get_age = partial(self.client.table.get_health_age, self.server_index)
        stream, started_at = asyncio.create_task(self._read_stream()), time.monotonic()
        try:
            while not stream.done():
                await asyncio.wait([stream], timeout=DUPLICATE_SECONDS - get_age())
                if get_age() >= DUPLICATE_SECONDS:
                    try:
                        return await self._replace_stream()
                    except PeerError:
                        if get_age() >= _LAST_REQUEST_SECONDS:  # Else the stream has resumed.
                            raise
            stream.result()
            # Streams that always fail must not make this a busy loop.
            await asyncio.sleep(started_at + HEARTBEAT_SECONDS - time.monotonic())
            await self._request_report(_LAST_REQUEST_SECONDS)
        finally:
            stream.cancel()

    async def _replace_stream(self) -> None:
        message_count = self._message_count
        extension = asyncio.create_task(self._extend_while_busy())
        try:
            await self._request_report(_LAST_REQUEST_SECONDS)
        finally:
            extension.cancel()
        # A busy server would have sent a heartbeat too, so the network has dropped the stream.
        if message_count == self._message_count:
            self.client.table.discard_connections(self.server_index)

    async def _extend_while_busy(self) -> None:
        """Count each confirmation that the control process computes as a heartbeat."""
        while client := self.worker_client:
            with suppress(PeerError):
                send = client.request_unconditionally
                await send(self.server_index, BUSY_PATH, b"", None, _LAST_REQUEST_SECONDS)
                # Link probes would otherwise attribute their timeouts to the network.
                report = replace(client.table.get_health(self.server_index), is_responsive=False)
                client.table.set_health(self.server_index, report)
            await asyncio.sleep(HEARTBEAT_SECONDS)

    async def _request_report(self, timeout: float) -> None:
        """Unlike a stream, a request verifies both identities and describes a mismatch."""
        send = self.client.request_unconditionally
        timeout = self.client.table.extend_for_starvation(timeout)
        self._record_report(await send(self.server_index, _HEARTBEAT_PATH, b"", None, timeout))

    async def _read_stream(self) -> None:
        """Return when the stream ends, or the server's machine is replaced."""
        url = self.client.get_url(self.server_index)
        with suppress(aiohttp.ClientError, aiohttp.WSMessageTypeError, OSError):
            async with await self.client.open_stream(self.server_index, _HEARTBEAT_PATH) as stream:
                while url == self.client.get_url(self.server_index):
                    self._record_report(await stream.receive_bytes())
                    self._message_count += 1

    def _record_report(self, content: bytes) -> None:
        table, index = self.client.table, self.server_index
        if not table.is_up(index):
            logger.info("%s is up", self.server_name)
        previous = table.get_health(index)
        report = decode_json(ServerHealth, content) if content else previous
        table.set_health(index, report)
        if _get_terms(report) != _get_terms(previous):
            self.on_change()
