"""Hold a request's concurrency slot. An idle request ends if another needs its slot or memory."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Self

from aiohttp import web

from layerfair._support.concurrency import get_seconds_until_tick
from layerfair._support.sockets import count_transferred_bytes, reset_connection
from layerfair.server.api.member_limits import MemberLimiter, SlotPool
from layerfair.server.api.transfer_memory import TransferMemory

_KEY_DIGITS = 10
# Below the 4 s after which a client abandons a download.
_MIN_IDLE_SECONDS = 3.0
# Longer, because another member's refusal does not show that the client has abandoned a transfer.
_MAX_IDLE_RESERVATION_SECONDS = 10.0
_CHECK_SECONDS = 0.5


class RequestSlot:
    """Entering raises `rate_limited` if the credential exceeds a limit."""

    def __init__(self, limiter: MemberLimiter, credential_hash: str, request: web.Request) -> None:
        self._limiter = limiter
        self._key = int(credential_hash[-_KEY_DIGITS:], 16)
        self._protocol = request.protocol
        self._body = request.content
        self._pool = SlotPool.REQUESTS
        self._offset: int | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._active_at = 0.0
        self._byte_count = 0
        self.transfer_memory: TransferMemory | None = None
        """Set if the request has a reservation, which it also gives up while idle."""

    async def __aenter__(self) -> Self:
        self._limiter.take_token(self._key)
        await self._move_to_pool(SlotPool.REQUESTS)
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self._release_slot()

    @asynccontextmanager
    async def count_as_long_poll(self) -> AsyncIterator[Callable[[], bool]]:
        """Yield a function that returns whether the wait must end early."""
        await self._move_to_pool(SlotPool.LONG_POLLS)
        yield self._should_yield
        await self._move_to_pool(SlotPool.REQUESTS)

    async def _move_to_pool(self, pool: SlotPool) -> None:
        self._release_slot()
        self._offset = await self._limiter.acquire_slot(self._key, pool)
        self._pool, self._active_at = pool, time.monotonic()
        if pool is SlotPool.REQUESTS:
            self._schedule_check()

    def _release_slot(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self._offset is not None:
            self._limiter.release_slot(self._offset)
        self._offset = self._timer = None

    def _should_yield(self) -> bool:
        memory = self.transfer_memory
        if memory and memory.refused_at - self._active_at >= _MAX_IDLE_RESERVATION_SECONDS:
            return True
        is_idle = time.monotonic() - self._active_at >= _MIN_IDLE_SECONDS
        return is_idle and self._limiter.is_contended(self._key, self._pool)

    def _schedule_check(self) -> None:
        delay = get_seconds_until_tick(_CHECK_SECONDS)
        self._timer = asyncio.get_running_loop().call_later(delay, self._check_transfer)

    def _check_transfer(self) -> None:
        if (transport := self._protocol.transport) is None:
            return
        if not transport.is_closing():  # A TLS shutdown can wait for a client that does not read.
            self._record_activity(transport)
        if self._should_yield():
            reset_connection(transport)
        else:
            self._schedule_check()

    def _record_activity(self, transport: asyncio.Transport) -> None:
        """A transfer is idle while it waits for the client, and no byte moves."""
        byte_count = count_transferred_bytes(transport.get_extra_info("socket"))
        # Reading is paused while the handler lags behind the client.
        is_awaiting_body = not self._body.is_eof() and transport.is_reading()
        if byte_count != self._byte_count or not (
            is_awaiting_body or self._protocol.writing_paused
        ):
            self._byte_count, self._active_at = byte_count, time.monotonic()


SLOT = web.RequestKey("slot", RequestSlot)
