"""Exchange the servers' reports, and keep the peer table current.

Each server asks every other over a WebSocket, which costs a fraction of an HTTP request's CPU time.
The answer follows at the next heartbeat, and is empty if the report is unchanged.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field

import aiohttp
from aiohttp import web

from layerfair._support.serialization import decode_json, encode_json
from layerfair.protocol.status import ServerProblem
from layerfair.rpc import PeerClient, PeerError, PeerTable, ServerHealth
from layerfair.rpc.handshake import MISMATCH_STATUS
from layerfair.rpc.hedging import call_with_duplicate
from layerfair.rpc.timing import DUPLICATE_SECONDS, FAILURE_SECONDS, HEARTBEAT_SECONDS

logger = logging.getLogger(__name__)

_HEARTBEAT_PATH = "/heartbeat"


def _get_terms(report: ServerHealth) -> tuple[int, int]:
    return report.claimed_term, report.observed_term


@dataclass
class ReportPublisher:
    """Sends this server's report to the servers that ask for it."""

    table: PeerTable
    server_index: int
    _report: ServerHealth | None = None
    _published: asyncio.Event = field(default_factory=asyncio.Event)

    def publish_report(self, report: ServerHealth) -> None:
        """Record `report`, and answer the waiting servers."""
        if self.table.set_health(self.server_index, report) or self._report is None:
            self._report = report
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
            async for _ in stream:
                if self._report is sent_report:
                    await self.wait_for_report()
                content = b"" if self._report is sent_report else encode_json(self._report)
                sent_report = self._report
                await stream.send_bytes(content)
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
    _stream: tuple[str, aiohttp.ClientWebSocketResponse] | None = None
    """The idle stream with its URL, which changes when the server's machine is replaced."""

    async def follow_reports(self) -> None:
        """Record the server's reports until one fails to arrive, and then mark it down."""
        table, index = self.client.table, self.server_index
        try:
            # Unlike a stream, a request verifies both identities and describes a mismatch.
            content = await self._receive_report(self._request_report)
            if not table.is_up(index):
                logger.info("%s is up", self.server_name)
            while True:
                previous = table.get_health(index)
                report = decode_json(ServerHealth, content) if content else previous
                table.set_health(index, report)
                if _get_terms(report) != _get_terms(previous):
                    self.on_change()
                content = await self._receive_report(self._read_stream)
        except PeerError as error:
            was_up, is_mismatch = table.is_up(index), error.status == MISMATCH_STATUS
            problem = ServerProblem(code="identity_mismatch", detail=error.body)
            is_new_mismatch = is_mismatch and problem not in table.get_health(index).problems
            table.mark_down(index, problem if is_mismatch else None)
            if was_up or is_new_mismatch:
                logger.warning("%s is down: %s", self.server_name, error)
                self.on_change()

    async def _receive_report(self, receive: Callable[[], Awaitable[bytes]]) -> bytes:
        """Return the result of `receive`, or of a request on another connection if it stalls."""
        calls = iter((receive, self._request_report))
        try:
            async with asyncio.timeout(HEARTBEAT_SECONDS + FAILURE_SECONDS):
                return await call_with_duplicate(lambda: next(calls)(), DUPLICATE_SECONDS)
        except TimeoutError:
            message = f"no heartbeat arrived within {FAILURE_SECONDS:g} s"
            raise PeerError(self.server_index, message) from None

    async def _request_report(self) -> bytes:
        return await self.client.request_unconditionally(
            self.server_index, _HEARTBEAT_PATH, b"", None, FAILURE_SECONDS
        )

    async def _read_stream(self) -> bytes:
        """Return the stream's next message. If the stream ends, a request finds out why."""
        url = self.client.get_url(self.server_index) + _HEARTBEAT_PATH
        (stream_url, stream), self._stream = self._stream or (url, None), None
        is_new = stream is None
        try:
            with suppress(aiohttp.ClientError, aiohttp.WSMessageTypeError, OSError):
                stream = stream or await self.client.open_stream(self.server_index, _HEARTBEAT_PATH)
                await stream.send_bytes(b"")
                content = await stream.receive_bytes()
                if stream_url == url:
                    self._stream = url, stream
                    return content
        finally:
            if stream and not self._stream:
                await stream.close()
        if is_new:  # Otherwise streams that always fail would make this a busy loop.
            await asyncio.sleep(HEARTBEAT_SECONDS)
        return await self._request_report()
