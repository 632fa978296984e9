"""Pause the coordinator's stand-in worker from a round's close until its publication.

A low priority does not suffice: the kernel then gives the worker a core, and two compute workers
share another. Measurements: journal/stand-in-speed.md.
"""

import threading
import time
from dataclasses import dataclass, field
from typing import NoReturn

from layerfair.metadata import RECHECK_SECONDS, MetadataStore
from layerfair.rounds import keys
from layerfair.rounds.records import OpenRound, Published, get_record

_ROUND_KEYS = (keys.OPEN_ROUND, keys.PUBLISHED)
# A round that takes longer is stuck, or waits for a failover.
_MAX_PAUSE_SECONDS = 120.0


@dataclass
class RoundPause:
    """No pause outlasts the time since the previous one, so tasks get at least half of the time."""

    _condition: threading.Condition = field(default_factory=threading.Condition)
    _closed_round: int | None = None
    _resume_time: float = field(default_factory=lambda: time.monotonic())

    def set_closed_round(self, round_number: int | None) -> None:
        """`round_number` is closed and not yet published. None ends the pause."""
        with self._condition:
            if round_number != self._closed_round:
                now = time.monotonic()
                self._resume_time = min(self._resume_time, now)
                if round_number is not None:
                    self._resume_time = now + min(now - self._resume_time, _MAX_PAUSE_SECONDS)
                self._closed_round = round_number
                self._condition.notify_all()

    def get_remaining_seconds(self) -> float:
        return max(0.0, self._resume_time - time.monotonic())

    def wait_until_resumed(self) -> None:
        """Block a task's thread."""
        with self._condition:
            while seconds := self.get_remaining_seconds():
                self._condition.wait(seconds)

    async def watch_rounds(self, metadata: MetadataStore) -> NoReturn:
        while True:
            snapshot = await metadata.read(*_ROUND_KEYS)
            next_version = get_record(snapshot, keys.PUBLISHED, Published).version + 1
            is_closed = get_record(snapshot, keys.OPEN_ROUND, OpenRound).number > next_version
            self.set_closed_round(next_version if is_closed else None)
            await metadata.wait_for_change(_ROUND_KEYS, snapshot.revision, RECHECK_SECONDS)
