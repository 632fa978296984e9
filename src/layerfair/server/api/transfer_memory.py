"""Refuse members' transfers whose buffers would exhaust the server's memory. Clients retry."""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from aiohttp import web

from layerfair._support.memory import get_usable_memory_bytes
from layerfair.errors import UnavailableError

# The most that one transfer buffers. Measurements: journal/bugs/transfers-exhaust-memory.md.
_BUFFER_BYTES = 2_500_000
# The rest is for the processes, the round and the stand-in workers.
_MEMORY_SHARE = 0.5


@dataclass
class TransferMemory:
    """One HTTP worker's part of the memory for transfers."""

    worker_count: int

    def __post_init__(self) -> None:
        self._limit_bytes = _MEMORY_SHARE * get_usable_memory_bytes() / self.worker_count
        self._reserved_bytes = 0
        self.refused_at = -math.inf
        """The monotonic time of the latest refusal."""

    @contextmanager
    def reserve_buffers(self, body_size: int) -> Iterator[None]:
        """Raise UnavailableError if the body does not fit. A lone transfer always does."""
        byte_count = min(body_size, _BUFFER_BYTES)
        if byte_count and 0 < self._reserved_bytes > self._limit_bytes - byte_count:
            self.refused_at = time.monotonic()
            raise UnavailableError(
                "this server has no memory for another transfer; retry, or use another server"
            )
        self._reserved_bytes += byte_count
        try:
            yield
        finally:
            self._reserved_bytes -= byte_count


TRANSFER_MEMORY = web.AppKey("transfer_memory", TransferMemory)
IS_TRANSFER_REFUSED = web.RequestKey("is_transfer_refused", bool)
