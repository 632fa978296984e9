"""Shares one change stream per prefix among all waiters of a process."""

import asyncio
import sys
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Container, Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from itertools import takewhile
from typing import NamedTuple

from layerfair.errors import UnavailableError

IDLE_TIMEOUT_SECONDS = 30.0
"""A stream that has had no waiter for this long ends at the next change or new stream."""
RECONNECT_DELAY_SECONDS = 0.25

_HISTORY_LENGTH = 1024
# Each stream holds a connection to etcd, and each round has new prefixes. Beyond this count, the
# least recently used streams without waiters end, so that short rounds do not exhaust the pool.
_MAX_STREAM_COUNT = 64


class Change(NamedTuple):
    revision: int
    key_count: int = sys.maxsize
    """An upper bound of the keys that were written since the stream's previous change."""


StreamChanges = Callable[[str, int], AsyncGenerator[Change, None]]
"""Given a prefix and a revision, yields the later changes under that prefix."""


@dataclass
class _Subscription:
    history: deque[Change]
    """The first element stands for all earlier changes."""
    used_at: float = 0.0
    waiters: dict[asyncio.Event, tuple[int, int]] = field(default_factory=dict)
    """Each waiter's arguments for `has_changed`."""

    def has_changed(self, after_revision: int, key_count: int) -> bool:
        changes = takewhile(lambda item: item.revision > after_revision, reversed(self.history))
        return sum(change.key_count for change in changes) >= key_count

    def is_idle(self) -> bool:
        return not self.waiters and time.monotonic() - self.used_at > IDLE_TIMEOUT_SECONDS

    def record_change(self, change: Change) -> None:
        if change.revision > self.history[-1].revision:
            self.history.append(change)
            self.history[0] = Change(self.history[0].revision)
        for changed, arguments in self.waiters.items():
            if self.has_changed(*arguments):
                changed.set()


class ChangeNotifier:
    def __init__(self, stream_changes: StreamChanges) -> None:
        self._stream_changes = stream_changes
        self._subscriptions: dict[str, _Subscription] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}

    async def wait_for_change(
        self, prefixes: str | Sequence[str], after_revision: int, timeout: float, key_count: int
    ) -> bool:
        unique_prefixes = {prefixes} if isinstance(prefixes, str) else set(prefixes)
        if not unique_prefixes <= self._subscriptions.keys():
            self._unsubscribe_idle(unique_prefixes)
        subscriptions = [
            self._subscribe_to_prefix(item, after_revision) for item in unique_prefixes
        ]
        if any(item.has_changed(after_revision, key_count) for item in subscriptions):
            return True
        if timeout <= 0:
            return False
        changed = asyncio.Event()
        for subscription in subscriptions:
            subscription.waiters[changed] = after_revision, key_count
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    await changed.wait()
        finally:
            for subscription in subscriptions:
                del subscription.waiters[changed]
                subscription.used_at = time.monotonic()
        return changed.is_set()

    async def close(self) -> None:
        tasks = list(self._tasks.values())
        for prefix in list(self._tasks):
            self._unsubscribe(prefix)
        await asyncio.gather(*tasks, return_exceptions=True)

    def _subscribe_to_prefix(self, prefix: str, revision: int) -> _Subscription:
        if prefix not in self._subscriptions:
            self._subscriptions[prefix] = _Subscription(deque([Change(revision)], _HISTORY_LENGTH))
            self._tasks[prefix] = asyncio.create_task(self._follow_changes(prefix))
        self._subscriptions[prefix].used_at = time.monotonic()
        return self._subscriptions[prefix]

    def _unsubscribe_idle(self, kept_prefixes: Container[str] = ()) -> None:
        newest_first = sorted(self._subscriptions.items(), key=lambda pair: -pair[1].used_at)
        for rank, (prefix, item) in enumerate(newest_first):
            is_surplus = rank >= _MAX_STREAM_COUNT and not item.waiters
            if (is_surplus or item.is_idle()) and prefix not in kept_prefixes:
                self._unsubscribe(prefix)

    def _unsubscribe(self, prefix: str) -> None:
        if self._subscriptions.pop(prefix, None) is not None:
            self._tasks.pop(prefix).cancel()

    async def _follow_changes(self, prefix: str) -> None:
        subscription = self._subscriptions[prefix]
        while True:
            with suppress(UnavailableError):
                revision = subscription.history[-1].revision
                async with aclosing(self._stream_changes(prefix, revision)) as stream:
                    async for change in stream:
                        subscription.record_change(change)
                        self._unsubscribe_idle()
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)
