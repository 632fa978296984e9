"""Sends a request to as few servers as must answer it, and to more only if one fails or is slow."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from layerfair.errors import UnavailableError


class HedgedRequests:
    """Prefers the servers that answered the previous request."""

    def __init__(self, server_indexes: list[int], required_count: int) -> None:
        self._server_indexes = server_indexes
        self._required_count = required_count

    async def wait_for_replies(
        self,
        send_request: Callable[[int], Coroutine[Any, Any, None]],
        wait_for_hedge: Callable[[], Coroutine[Any, Any, object]],
    ) -> None:
        """Return once `send_request` has returned for `required_count` server indexes.

        The remaining servers are asked after a failure, or once `wait_for_hedge` has returned.
        Raises the exception of `wait_for_hedge`, or UnavailableError if too many requests failed.
        """
        indexes, required_count = self._server_indexes, self._required_count
        timer: asyncio.Task[object] = asyncio.create_task(wait_for_hedge())
        requests = [asyncio.create_task(send_request(i)) for i in indexes[:required_count]]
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
                    self._server_indexes = sorted(indexes, key=lambda i: bool(errors.get(i, True)))
                    return
                if len(indexes) - len(failures) < required_count:
                    raise UnavailableError("; ".join(map(str, failures)))
                if failures or timer.done():
                    added = [asyncio.create_task(send_request(i)) for i in indexes[len(requests) :]]
                    requests += added
                    pending.update(added)
        finally:
            for task in (timer, *requests):
                discard_task(task)


def discard_task(task: asyncio.Task[Any]) -> None:
    """Cancel `task`, and mark its exception as retrieved."""
    task.cancel()
    task.add_done_callback(lambda done: done.cancelled() or done.exception())
