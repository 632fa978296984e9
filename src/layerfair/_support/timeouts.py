"""Timeouts that grow while all servers are overloaded, since a retry would only add load."""

import asyncio
import ctypes
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

_RECHECK_SECONDS = 0.25
_overload_factor = ctypes.c_double(1)


def share_overload_factor(value: ctypes.c_double) -> None:
    """Have this process read the factor from `value`, which another process may update."""
    global _overload_factor
    _overload_factor = value


def extend_timeout(seconds: float) -> float:
    return seconds * max(1, _overload_factor.value)


@asynccontextmanager
async def timeout_unless_overloaded(seconds: float) -> AsyncIterator[None]:
    """Like `asyncio.timeout(extend_timeout(seconds))`, but follows changes of the factor."""
    loop = asyncio.get_running_loop()
    started_at = loop.time()
    timer: asyncio.TimerHandle

    def check_deadline() -> None:
        nonlocal timer
        if _overload_factor.value > 1 and loop.time() - started_at < extend_timeout(seconds):
            timer = loop.call_later(_RECHECK_SECONDS, check_deadline)
        else:
            timeout.reschedule(loop.time())

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(seconds, check_deadline)
        try:
            yield
        finally:
            timer.cancel()
