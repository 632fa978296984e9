"""Limit each credential's request rate and concurrency over all HTTP workers of a server."""

import ctypes
import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.sharedctypes import RawArray
from pathlib import Path

import numpy as np

from layerfair.config import Limits
from layerfair.errors import RequestError

_BUCKET = np.dtype([("key", np.int64), ("full_at", np.float64)])
_BUCKET_COUNT = 1 << 15
_KEY_DIGITS = 10
_MAX_SLOT_COUNT = 1 << 20


def allocate_buckets() -> "ctypes.Array[ctypes.c_byte]":
    return RawArray(ctypes.c_byte, _BUCKET_COUNT * _BUCKET.itemsize)


class MemberLimiter:
    """The workers share `memory`, a hash table of token buckets in which a collision refills one.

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
        self._buckets = np.frombuffer(memoryview(memory), _BUCKET)

    @contextmanager
    def admit_request(self, credential_hash: str) -> Iterator[None]:
        key = int(credential_hash[-_KEY_DIGITS:], 16)
        offset = self._lock_slot(key)
        try:
            self._take_token(key)
            yield
        finally:
            fcntl.lockf(self._descriptor, fcntl.LOCK_UN, 1, offset)
            self._locked_offsets.remove(offset)

    def _lock_slot(self, key: int) -> int:
        concurrency, first_offset = self._limits.member_concurrency, key * _MAX_SLOT_COUNT
        for offset in range(first_offset, first_offset + min(concurrency, _MAX_SLOT_COUNT)):
            if offset not in self._locked_offsets:
                with suppress(BlockingIOError):
                    fcntl.lockf(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
                    self._locked_offsets.add(offset)
                    return offset
        raise RequestError("rate_limited", f"more than {concurrency} concurrent requests")

    def _take_token(self, key: int) -> None:
        rate, now = self._limits.member_requests_per_second, time.monotonic()
        stored_key, full_at = self._buckets[key % _BUCKET_COUNT].item()
        missing_tokens = max(0.0, full_at - now) * rate if stored_key == key else 0.0
        if missing_tokens + 1 > max(1.0, rate):
            raise RequestError("rate_limited", f"more than {rate:g} requests a second")
        self._buckets[key % _BUCKET_COUNT] = key, now + (missing_tokens + 1) / rate
