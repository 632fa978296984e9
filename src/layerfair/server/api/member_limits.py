"""Limit each credential's request rate and concurrency over all HTTP workers of a server.

A server cannot tell a silently dropped connection from a slow one. A request that finds no free
slot therefore waits briefly, and the credential's idle transfers or long polls give up theirs.
"""

import asyncio
import ctypes
import fcntl
import os
import time
from contextlib import suppress
from enum import IntEnum
from multiprocessing.sharedctypes import RawArray
from pathlib import Path

import numpy as np

from layerfair.config import Limits
from layerfair.errors import RequestError

_BUCKET = np.dtype([("key", np.int64), ("time", np.float64)])
_BUCKET_COUNT = 1 << 15
_MAX_SLOT_COUNT = 1 << 20
# Long enough for a request that has just become idle to notice the contention.
_QUEUE_TIMEOUT_SECONDS = 5.0
_QUEUE_POLL_SECONDS = 0.05
_CONTENTION_SECONDS = 0.5


class SlotPool(IntEnum):
    """A credential has `member_concurrency` slots in each."""

    REQUESTS = 0
    LONG_POLLS = 1
    QUEUED_REQUESTS = 2
    QUEUED_LONG_POLLS = 3


_QUEUE_BY_POOL = {
    SlotPool.REQUESTS: SlotPool.QUEUED_REQUESTS,
    SlotPool.LONG_POLLS: SlotPool.QUEUED_LONG_POLLS,
}


def allocate_buckets() -> "ctypes.Array[ctypes.c_byte]":
    return RawArray(ctypes.c_byte, 2 * _BUCKET_COUNT * _BUCKET.itemsize)


class MemberLimiter:
    """The workers share `memory`, two hash tables in which a collision replaces an entry.

    They hold when each token bucket will be full, and when a request last waited for each pool.

    Each active request locks one byte of an empty file in `directory`, which the kernel releases
    if its worker dies.
    """

    def __init__(
        self, limits: Limits, memory: "ctypes.Array[ctypes.c_byte]", directory: Path
    ) -> None:
        self._limits = limits
        self._locked_offsets: set[int] = set()
        directory.mkdir(0o700, exist_ok=True)  # The disk may have been full at the server's start.
        self._descriptor = os.open(directory / "member-limits", os.O_RDWR | os.O_CREAT, 0o600)
        self._buckets, self._contentions = np.frombuffer(memoryview(memory), _BUCKET).reshape(2, -1)

    async def acquire_slot(self, key: int, pool: SlotPool) -> int:
        """Return the slot's offset, or raise `rate_limited`."""
        pool_key = _get_pool_key(key, pool)
        if (offset := self._lock_slot(pool_key)) is not None:
            return offset
        if (queue_offset := self._lock_slot(_get_pool_key(key, _QUEUE_BY_POOL[pool]))) is not None:
            try:
                deadline = time.monotonic() + _QUEUE_TIMEOUT_SECONDS
                while (now := time.monotonic()) < deadline:
                    self._contentions[pool_key % _BUCKET_COUNT] = pool_key, now
                    await asyncio.sleep(_QUEUE_POLL_SECONDS)
                    if (offset := self._lock_slot(pool_key)) is not None:
                        return offset
            finally:
                self.release_slot(queue_offset)
        noun = "long polls" if pool is SlotPool.LONG_POLLS else "requests"
        raise RequestError(
            "rate_limited", f"more than {self._limits.member_concurrency} concurrent {noun}"
        )

    def release_slot(self, offset: int) -> None:
        fcntl.lockf(self._descriptor, fcntl.LOCK_UN, 1, offset)
        self._locked_offsets.remove(offset)

    def is_contended(self, key: int, pool: SlotPool) -> bool:
        pool_key = _get_pool_key(key, pool)
        stored_key, waited_at = self._contentions[pool_key % _BUCKET_COUNT].item()
        return bool(stored_key == pool_key and time.monotonic() - waited_at < _CONTENTION_SECONDS)

    def _lock_slot(self, pool_key: int) -> int | None:
        concurrency, first_offset = self._limits.member_concurrency, pool_key * _MAX_SLOT_COUNT
        for offset in range(first_offset, first_offset + min(concurrency, _MAX_SLOT_COUNT)):
            if offset not in self._locked_offsets:
                with suppress(BlockingIOError):
                    fcntl.lockf(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
                    self._locked_offsets.add(offset)
                    return offset
        return None

    def take_token(self, key: int) -> None:
        rate, now = self._limits.member_requests_per_second, time.monotonic()
        stored_key, full_at = self._buckets[key % _BUCKET_COUNT].item()
        missing_tokens = max(0.0, full_at - now) * rate if stored_key == key else 0.0
        if missing_tokens + 1 > max(1.0, rate):
            raise RequestError("rate_limited", f"more than {rate:g} requests a second")
        self._buckets[key % _BUCKET_COUNT] = key, now + (missing_tokens + 1) / rate


def _get_pool_key(key: int, pool: SlotPool) -> int:
    return key * len(SlotPool) + pool
