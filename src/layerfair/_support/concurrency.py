"""Small asyncio building blocks."""

import asyncio
import heapq
import itertools
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager
from typing import NoReturn, TypeVar

from layerfair.errors import ModelRetiredError, UnavailableError

T = TypeVar("T")
logger = logging.getLogger(__name__)

_STARTUP_SECONDS = 10.0
_TICK_ORIGIN = time.monotonic()
# A timer can fire slightly early, which must not repeat its tick.
_MIN_TICK_SHARE = 0.1


async def gather_or_cancel(awaitables: Iterable[Awaitable[T]]) -> list[T]:
    """Like asyncio.gather, but the first failure cancels the rest."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def get_first_result(awaitables: Iterable[Awaitable[T]]) -> T:
    """Return or raise the outcome of the first to finish, once the rest have been cancelled."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0].pop().result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def run_until_failure(*awaitables: Awaitable[None]) -> None:
    """Raise the first failure, after the other tasks have been cancelled and have finished."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
        for task in done:
            task.result()
    finally:
        # Exactly once: a second cancellation would interrupt etcd's leadership handover.
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


def get_seconds_until_tick(interval: float) -> float:
    """Return the time until the next multiple of `interval`.

    Waking a process costs more than most periodic tasks do, so their timers fire together.
    """
    min_seconds = _MIN_TICK_SHARE * interval
    return interval and min_seconds + (_TICK_ORIGIN - time.monotonic() - min_seconds) % interval


async def sleep_until_tick(interval: float) -> None:
    await asyncio.sleep(get_seconds_until_tick(interval))


async def repeat_forever(step: Callable[[], Awaitable[object]], interval: float) -> NoReturn:
    """Run `step` again at the next multiple of `interval` after each return or failure.

    Unavailability is expected while the servers start, and is logged only if it outlasts that.
    """
    last_message, started_at = None, time.monotonic()
    while True:
        try:
            await step()
            last_message = None
        except ModelRetiredError:
            await asyncio.Event().wait()  # Until the task's owner cancels it.
        except (UnavailableError, OSError) as error:
            is_starting = time.monotonic() - started_at < _STARTUP_SECONDS
            if is_starting and isinstance(error, UnavailableError):
                logger.debug("%s will be retried: %s", step.__qualname__, error)
            elif str(error) != last_message:
                logger.warning("%s will be retried: %s", step.__qualname__, error)
                last_message = str(error)
        except Exception:
            logger.exception("%s failed unexpectedly", step.__qualname__)
        await sleep_until_tick(interval)


class PrioritySemaphore:
    """A semaphore that admits the waiter with the lowest priority value first."""

    def __init__(self, slot_count: int) -> None:
        self._free_count = slot_count
        self._waiters: list[tuple[float, int, asyncio.Future[None]]] = []
        self._sequence = itertools.count()

    @asynccontextmanager
    async def acquire(
        self, priority: float, on_wait: Callable[[], Awaitable[None]], interval: float
    ) -> AsyncIterator[None]:
        """Call `on_wait`, which must be brief, after every `interval` seconds of waiting."""
        if self._free_count:
            self._free_count -= 1
        else:
            waiter = asyncio.get_running_loop().create_future()
            heapq.heappush(self._waiters, (priority, next(self._sequence), waiter))
            try:
                while not (await asyncio.wait([waiter], timeout=interval))[0]:
                    await on_wait()
            except BaseException:
                if not waiter.cancel():
                    self._release()
                raise
        try:
            yield
        finally:
            self._release()

    def _release(self) -> None:
        while self._waiters:
            waiter = heapq.heappop(self._waiters)[2]
            if not waiter.done():
                waiter.set_result(None)
                return
        self._free_count += 1
