"""The two ends of a WebSocket over which a process sends its requests to a `RequestMerger`."""

import asyncio
import itertools
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import aiohttp
from aiohttp import web
from pydantic import ConfigDict, with_config

from layerfair._support.serialization import decode_json, encode_json
from layerfair._support.timeouts import extend_timeout, timeout_unless_overloaded
from layerfair.errors import UnavailableError
from layerfair.metadata.batching import resolve_futures
from layerfair.metadata.etcd import MAX_MERGED_RANGES
from layerfair.metadata.merging import RequestMerger
from layerfair.metadata.store import Range, RangeResult, Snapshot, Transaction

READ_TIMEOUT_SECONDS = 1.5
"""The process then reads through its own server's member."""
COMMIT_TIMEOUT_SECONDS = 3.0
# Those timeouts count from the connection's latest reply, up to this multiple. A server that still
# answers only has a backlog, and direct requests would multiply the load that caused it.
_MAX_TIMEOUT_FACTOR = 4
# After this process was busy, its timers fire before it has read the replies that arrived.
_RECEIVE_SECONDS = 0.02

_BASE64_CONFIG = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")


@with_config(_BASE64_CONFIG)
@dataclass
class _Request:
    """A transaction if it has `puts`, and otherwise a read."""

    request_id: int
    ranges: list[Range] = field(default_factory=list)
    expected_revisions: dict[str, int] = field(default_factory=dict)
    puts: dict[str, bytes] = field(default_factory=dict)
    deletes: list[str] = field(default_factory=list)
    checksummed_keys: list[str] = field(default_factory=list)


@with_config(_BASE64_CONFIG)
@dataclass
class _Reply:
    request_id: int
    revision: int | None = None
    results: list[RangeResult] = field(default_factory=list)
    """In the order of the request's ranges."""
    error: str | None = None


async def _execute_request(merger: RequestMerger, request: _Request) -> _Reply:
    transaction = Transaction(
        request.expected_revisions, request.puts, request.deletes, (), request.checksummed_keys
    )
    try:
        result = await merger.submit(transaction if request.puts else request.ranges)
    except UnavailableError as error:
        return _Reply(request.request_id, error=str(error))
    if isinstance(result, Snapshot):
        results = [result.results[item] for item in request.ranges]
        return _Reply(request.request_id, result.revision, results)
    return _Reply(request.request_id, result)


async def serve_requests(merger: RequestMerger, stream: web.WebSocketResponse) -> None:
    """Return once `stream` is closed."""

    async def answer_request(request: _Request) -> None:
        reply = await _execute_request(merger, request)
        with suppress(ConnectionError):
            await stream.send_bytes(encode_json(reply))

    async with asyncio.TaskGroup() as tasks:
        async for message in stream:
            if message.type is not aiohttp.WSMsgType.BINARY:
                break
            tasks.create_task(answer_request(decode_json(_Request, message.data)))


class MergerConnection:
    """`receive_replies` must run while a request is pending."""

    def __init__(self, stream: aiohttp.ClientWebSocketResponse, server_name: str) -> None:
        self.failure: str | None = None
        """Once it is set, new requests must not use this connection."""
        self.reply_count = 0
        self._stream = stream
        self._server_name = server_name
        self._request_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[_Reply]] = {}
        self._replied_at = 0.0
        self._queued_reads: list[tuple[list[Range], asyncio.Future[Snapshot]]] = []
        self._queued_ranges: set[Range] = set()
        self._read_tasks: set[asyncio.Task[None]] = set()

    async def read(self, ranges: list[Range]) -> Snapshot:
        """The reads of one iteration of the event loop share a request, as after a publication."""
        if len(self._queued_ranges.union(ranges)) > MAX_MERGED_RANGES:
            self._send_reads()
        loop = asyncio.get_running_loop()
        if not self._queued_reads:
            loop.call_soon(self._send_reads)
        future: asyncio.Future[Snapshot] = loop.create_future()
        self._queued_reads.append((ranges, future))
        self._queued_ranges.update(ranges)
        return await future

    def _send_reads(self) -> None:
        if self._queued_reads:
            task = asyncio.create_task(resolve_futures(self._read_batch, self._queued_reads))
            self._read_tasks.add(task)
            task.add_done_callback(self._read_tasks.remove)
            self._queued_reads, self._queued_ranges = [], set()

    async def _read_batch(self, reads: Sequence[list[Range]]) -> list[Snapshot]:
        request = _Request(next(self._request_ids), list({item for read in reads for item in read}))
        reply = await self._send_request(request, READ_TIMEOUT_SECONDS)
        results = dict(zip(request.ranges, reply.results, strict=True))
        return [Snapshot(reply.revision or 0, {r: results[r] for r in read}) for read in reads]

    async def commit(self, transaction: Transaction) -> int | None:
        request = _Request(
            next(self._request_ids),
            expected_revisions=dict(transaction.expected_revisions),
            puts=dict(transaction.puts),
            deletes=list(transaction.deletes),
            checksummed_keys=[k for k in transaction.puts if k in transaction.checksummed_keys],
        )
        return (await self._send_request(request, COMMIT_TIMEOUT_SECONDS)).revision

    async def receive_replies(self) -> None:
        """Return once the connection is closed."""
        try:
            async for message in self._stream:
                if message.type is not aiohttp.WSMsgType.BINARY:
                    break
                self._replied_at, self.reply_count = time.monotonic(), self.reply_count + 1
                self._deliver_reply(decode_json(_Reply, message.data))
        finally:
            self.failure = self.failure or f"the connection to {self._server_name} was closed"
            for request_id in self._replies:
                self._deliver_reply(_Reply(request_id, error="the connection was closed"))

    async def wait_for_pending_replies(self) -> None:
        if self._replies:
            await asyncio.wait(self._replies.values())

    def _deliver_reply(self, reply: _Reply) -> None:
        if (future := self._replies.get(reply.request_id)) and not future.done():
            future.set_result(reply)

    async def _wait_for_reply(self, future: asyncio.Future[_Reply], timeout: float) -> _Reply:
        started_at, was_expired = time.monotonic(), False
        while not future.done():
            latest_start = started_at + (_MAX_TIMEOUT_FACTOR - 1) * timeout
            counted_from = min(max(started_at, self._replied_at), latest_start)
            seconds = counted_from + extend_timeout(timeout) - time.monotonic()
            if seconds <= 0 and was_expired:
                raise TimeoutError
            was_expired = seconds <= 0
            # The overload factor can fall meanwhile.
            await asyncio.wait([future], timeout=min(max(seconds, _RECEIVE_SECONDS), timeout))
        return future.result()

    async def _send_request(self, request: _Request, timeout: float) -> _Reply:
        future = self._replies[request.request_id] = asyncio.get_running_loop().create_future()
        try:
            async with timeout_unless_overloaded(timeout):
                await self._stream.send_bytes(encode_json(request))
            reply = await self._wait_for_reply(future, timeout)
            if (cause := reply.error) is None:
                return reply
        except (aiohttp.ClientError, OSError) as error:
            cause = str(error) or f"no reply in {timeout:g} s"
        finally:
            self._replies.pop(request.request_id).cancel()
        self.failure = f"a metadata request through {self._server_name} failed: {cause}"
        raise UnavailableError(self.failure)
