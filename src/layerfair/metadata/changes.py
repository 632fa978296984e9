"""Shares one change stream per prefix among all waiters of a process."""

import asyncio
import time
from collections.abc import AsyncGenerator, Callable, Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass, field

from layerfair.errors import UnavailableError

IDLE_TIMEOUT_SECONDS = 30.0
"""A stream that has had no waiter for this long ends at its next change."""
RECONNECT_DELAY_SECONDS = 0.25

StreamChanges = Callable[[str, int], AsyncGenerator[int, None]]
"""Given a prefix and a revision, yields the revisions of later changes under that prefix."""


@dataclass
class _Subscription:
    revision: int
    """No change after this revision has been observed."""
    used_at: float = 0.0
    min_revisions: dict[asyncio.Event, int] = field(default_factory=dict)
    """The revision that wakes each waiter."""


class ChangeNotifier:
    def __init__(self, stream_changes: StreamChanges) -> None:
        self._stream_changes = stream_changes
        self._subscriptions: dict[str, _Subscription] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}

    async def wait_for_change(
        self, prefixes: str | Sequence[str], after_revision: int, timeout: float, change_count: int
    ) -> bool:
        subscriptions = [
            self._subscribe(prefix, after_revision)
            for prefix in ([prefixes] if isinstance(prefixes, str) else set(prefixes))
        ]
        # Each change has a revision of its own.
        changed, min_revision = asyncio.Event(), after_revision + change_count
        if any(subscription.revision >= min_revision for subscription in subscriptions):
            return True
        if timeout <= 0:
            return False
        for subscription in subscriptions:
            subscription.min_revisions[changed] = min_revision
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    await changed.wait()
        finally:
            for subscription in subscriptions:
                del subscription.min_revisions[changed]
                subscription.used_at = time.monotonic()
        return changed.is_set()

    async def close(self) -> None:
        tasks = list(self._tasks.values())
        for prefix in list(self._tasks):
            self._unsubscribe(prefix)
        await asyncio.gather(*tasks, return_exceptions=True)

    def _subscribe(self, prefix: str, revision: int) -> _Subscription:
        if prefix not in self._subscriptions:
            self._subscriptions[prefix] = _Subscription(revision)
            self._tasks[prefix] = asyncio.create_task(self._follow_changes(prefix))
        self._subscriptions[prefix].used_at = time.monotonic()
        return self._subscriptions[prefix]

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
                        for changed, min_revision in subscription.min_revisions.items():
                            if revision >= min_revision:
                                changed.set()
                        idle_seconds = time.monotonic() - subscription.used_at
                        if not subscription.min_revisions and idle_seconds > IDLE_TIMEOUT_SECONDS:
                            self._unsubscribe(prefix)
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)
