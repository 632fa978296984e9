"""Shares one change stream per prefix among all waiters of a process."""

import asyncio
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress
from dataclasses import dataclass, field

from layerfair.errors import UnavailableError

IDLE_TIMEOUT_SECONDS = 10.0
RECONNECT_DELAY_SECONDS = 0.25

StreamChanges = Callable[[str, int], AsyncGenerator[int, None]]
"""Given a prefix and a revision, yields the revisions of later changes under that prefix."""


@dataclass
class _Subscription:
    revision: int
    """No change after this revision has been observed."""
    changed: asyncio.Event = field(default_factory=asyncio.Event)
    waiter_count: int = 0
    idle_timer: asyncio.TimerHandle | None = None


class ChangeNotifier:
    def __init__(self, stream_changes: StreamChanges) -> None:
        self._stream_changes = stream_changes
        self._subscriptions: dict[str, _Subscription] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}

    async def wait_for_change(self, prefix: str, after_revision: int, timeout: float) -> None:
        if prefix not in self._subscriptions:
            self._subscriptions[prefix] = _Subscription(after_revision)
            self._tasks[prefix] = asyncio.create_task(self._follow_changes(prefix))
        subscription = self._subscriptions[prefix]
        if subscription.idle_timer is not None:
            subscription.idle_timer.cancel()
        subscription.waiter_count += 1
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    while subscription.revision <= after_revision:
                        await subscription.changed.wait()
        finally:
            subscription.waiter_count -= 1
            if subscription.waiter_count == 0:
                subscription.idle_timer = asyncio.get_running_loop().call_later(
                    IDLE_TIMEOUT_SECONDS, self._unsubscribe, prefix
                )

    async def close(self) -> None:
        tasks = list(self._tasks.values())
        for prefix in list(self._tasks):
            self._unsubscribe(prefix)
        await asyncio.gather(*tasks, return_exceptions=True)

    def _unsubscribe(self, prefix: str) -> None:
        if self._subscriptions.pop(prefix, None) is not None:
            self._tasks.pop(prefix).cancel()

    async def _follow_changes(self, prefix: str) -> None:
        subscription = self._subscriptions[prefix]
        while True:
            with suppress(UnavailableError):
                async with aclosing(self._stream_changes(prefix, subscription.revision)) as stream:
                    async for revision in stream:
                        subscription.revision = max(subscription.revision, revision)
                        subscription.changed.set()
                        subscription.changed.clear()
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)
