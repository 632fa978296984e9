"""Sends a request to as few servers as must answer it, and to more only if one fails or is slow."""

import asyncio
import time
from collections.abc import Callable, Coroutine
from typing import Any

from layerfair.errors import UnavailableError

# Under load or between sites, a fixed delay would hedge every request, which adds to the load.
_DELAY_FACTOR = 3
_MAX_ADAPTIVE_DELAY_SECONDS = 0.5
_SMOOTHING_WEIGHT = 0.2
# In a race, all servers are asked at once. The first race only opens the connections.
_FIRST_RACE_NUMBERS = (8, 16, 32)
_CALLS_PER_RACE = 64


class HedgedRequests:
    """Prefers the servers that answered first when it last asked all, such as the nearest ones."""

    def __init__(self, server_indexes: list[int], required_count: int) -> None:
        self.server_indexes = server_indexes
        """In the order of preference."""
        self._required_count = required_count
        self._mean_seconds = 0.0
        self._call_count = 0
        self._surplus_requests: set[asyncio.Task[object]] = set()

    async def wait_for_replies(
        self,
        send_request: Callable[[int], Coroutine[Any, Any, None]],
        wait_for_hedge: Callable[[], Coroutine[Any, Any, object]],
    ) -> None:
        """Return once `send_request` has returned for `required_count` server indexes.

        The remaining servers are asked after a failure, or once `wait_for_hedge` has returned and
        the call has taken much longer than recent ones. Surplus requests are left to finish, since
        a cancellation closes their connections.
        Raises the exception of `wait_for_hedge`, or UnavailableError if too many requests failed.
        """
        indexes, required_count = self.server_indexes, self._required_count
        started_at = time.monotonic()

        async def wait_for_timer() -> None:
            await wait_for_hedge()
            delay = min(_MAX_ADAPTIVE_DELAY_SECONDS, _DELAY_FACTOR * self._mean_seconds)
            await asyncio.sleep(started_at + delay - time.monotonic())

        timer: asyncio.Task[object] = asyncio.create_task(wait_for_timer())
        self._call_count += 1
        is_race = self._call_count in _FIRST_RACE_NUMBERS or not self._call_count % _CALLS_PER_RACE
        first_indexes = indexes if is_race else indexes[:required_count]
        requests = [asyncio.create_task(send_request(i)) for i in first_indexes]
        pending: set[asyncio.Task[object]] = {timer, *requests}
        try:
            while True:
                _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                if timer.done():
                    timer.result()
                errors = {
                    index: request.exception()
                    for index, request in zip(indexes, requests, strict=False)
                    if request.done()
                }
                failures = list(filter(None, errors.values()))
                for error in failures:
                    if not isinstance(error, UnavailableError):
                        raise error
                if len(errors) - len(failures) >= required_count:
                    if len(requests) > required_count:
                        self.server_indexes = sorted(
                            indexes, key=lambda i: bool(errors.get(i, True))
                        )
                    seconds = time.monotonic() - started_at
                    self._mean_seconds += _SMOOTHING_WEIGHT * (seconds - self._mean_seconds)
                    for request in pending - {timer}:
                        self._surplus_requests.add(request)
                        request.add_done_callback(self._forget_request)
                    return
                if len(indexes) - len(failures) < required_count:
                    raise UnavailableError("; ".join(map(str, failures)))
                if failures or timer.done():
                    added = [asyncio.create_task(send_request(i)) for i in indexes[len(requests) :]]
                    requests += added
                    pending.update(added)
        finally:
            for task in {timer, *requests} - self._surplus_requests:
                discard_task(task)

    def close(self) -> None:
        for request in self._surplus_requests:
            request.cancel()

    def _forget_request(self, request: asyncio.Task[object]) -> None:
        self._surplus_requests.remove(request)
        discard_task(request)


def discard_task(task: asyncio.Task[Any]) -> None:
    """Cancel `task`, and mark its exception as retrieved."""
    task.cancel()
    task.add_done_callback(lambda done: done.cancelled() or done.exception())
