"""Detect a connection that was silently dropped after an upload's last byte was written to it.

A busy server can take minutes to send a receipt, so the silence alone proves nothing.
"""

import threading
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any

from layerfair.client.call import DeadlineExceededError
from layerfair.client.errors import RetryableError
from layerfair.errors import LayerfairError

_POLL_SECONDS = 4.0
# A server reads a little of every queued upload every 2 s.
_STALLED_POLL_COUNT = 3


class ReceiptMonitor:
    """Calls `get_state`, which is `GET /v1/uploads/{upload_id}`, on a background thread."""

    def __init__(self, get_state: Callable[[], Mapping[str, Any]], file_size: int) -> None:
        self._get_state = get_state
        self._file_size = file_size
        self._polled_at = 0.0
        self._states: list[Mapping[str, Any]] = []

    def check_connection(self, active_at: float) -> None:
        """Raise RetryableError if the server has finished the upload, or lacks its last bytes."""
        states = self._states[-_STALLED_POLL_COUNT:]
        if any("receipt" in state for state in states):
            raise RetryableError("the server has admitted the update, but no receipt arrived")
        offsets = [state["offset"] for state in states]
        if len(offsets) == _STALLED_POLL_COUNT and min(offsets) == max(offsets) < self._file_size:
            raise RetryableError(f"the upload stopped arriving at byte {offsets[0]}")
        if (now := time.monotonic()) - max(active_at, self._polled_at) > _POLL_SECONDS:
            self._polled_at = now
            threading.Thread(target=self._poll_state, daemon=True).start()

    def _poll_state(self) -> None:
        with suppress(RetryableError, LayerfairError, DeadlineExceededError):
            self._states.append(self._get_state())
