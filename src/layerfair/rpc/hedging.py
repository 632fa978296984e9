"""Bound how long a slow minority of servers can delay an operation."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

from layerfair.errors import UnavailableError
from layerfair.rpc.client import PeerError
from layerfair.rpc.table import PeerTable

T = TypeVar("T")

# When the majority is itself slow, the cluster is loaded, and dropping a server adds load.
_HEDGE_FACTOR = 4
_POLL_SECONDS = 0.1


class HedgeTimeoutError(PeerError):
    """A server took far longer than the others. `body` has the indexes of all that did: "1,3"."""


class SourcesFailedError(PeerError):
    """Requests to several servers failed. `body` has the indexes of all of them: "1,3"."""


def merge_errors(errors: Mapping[int, Exception]) -> Exception:
    """Return one error that names all failed sources, given the errors of `gather_with_hedge`."""
    peer_errors = {index: error for index, error in errors.items() if isinstance(error, PeerError)}
    for error in peer_errors.values():
        if isinstance(error, HedgeTimeoutError):
            return error
    if not peer_errors:
        return next(iter(errors.values()))
    message = "; ".join(map(str, peer_errors.values()))
    return SourcesFailedError(min(peer_errors), message, body=",".join(map(str, peer_errors)))


async def call_with_duplicate(
    call: Callable[[], Awaitable[T]], delay_seconds: float, duplicate_count: int = 1
) -> T:
    """Repeat `call` after each `delay_seconds` without a result, and return the first success."""
    tasks = {asyncio.ensure_future(call())}
    try:
        while True:
            finished, _ = await asyncio.wait(
                tasks,
                timeout=delay_seconds if duplicate_count else None,
                return_when=asyncio.FIRST_COMPLETED,
            )
            if finished:
                tasks.remove(task := finished.pop())
                if not tasks or task.exception() is None:
                    return task.result()
            else:
                tasks.add(asyncio.ensure_future(call()))
                duplicate_count -= 1
    finally:
        for task in tasks:
            if not task.cancel():
                task.exception()  # Marks a failure as retrieved.


async def gather_with_hedge(
    table: PeerTable,
    calls: Mapping[int, Awaitable[T]],
    required_count: int,
    min_hedge_seconds: float,
    stop_on_error: bool = False,
    max_heartbeat_age: float = math.inf,
    has_retried: asyncio.Event | None = None,
) -> tuple[dict[int, T], dict[int, Exception]]:
    """Await one call per server, and return the results and the errors by server index.

    Once `required_count` calls have succeeded, the others get a bounded time to finish. A server
    that exceeds it, or whose last heartbeat is older than `max_heartbeat_age`, enters backoff.
    Both limits grow with the lag that most servers share. Setting `has_retried` restarts that time.
    """
    started_at = time.monotonic()
    pending = {asyncio.ensure_future(call): index for index, call in calls.items()}
    results: dict[int, T] = {}
    errors: dict[int, Exception] = {}
    deadline = None
    try:
        while pending and not (errors and stop_on_error):
            now = time.monotonic()
            if has_retried and has_retried.is_set():
                has_retried.clear()
                deadline = None
            if deadline is None and len(results) >= required_count:
                min_seconds = table.scale_timeout(min_hedge_seconds)
                deadline = now + max(min_seconds, _HEDGE_FACTOR * (now - started_at))
            finished, _ = await asyncio.wait(
                pending,
                timeout=None if deadline is None else min(_POLL_SECONDS, deadline - now),
                return_when=asyncio.FIRST_COMPLETED,
            )
            for task in finished:
                index = pending.pop(task)
                try:
                    results[index] = task.result()
                except (UnavailableError, OSError) as error:
                    errors[index] = error
            if not finished and (
                time.monotonic() >= (deadline or 0)
                or min(map(table.get_health_age, pending.values()))
                > table.scale_timeout(max_heartbeat_age)
            ):
                for index in pending.values():
                    table.record_timeout(index)
                    errors[index] = HedgeTimeoutError(
                        index,
                        f"server-{index + 1} exceeded the hedge time",
                        body=",".join(map(str, pending.values())),
                    )
                break
    finally:
        for task in pending:
            task.cancel()
    return results, errors
