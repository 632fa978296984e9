"""Logging for retry loops that may run for a long time."""

import logging
import time

from layerfair.metadata.condition import MetadataCondition

RETRY_DELAY_SECONDS = 0.1
FIRST_LOG_DELAY_SECONDS = 5.0
LOG_INTERVAL_SECONDS = 30.0

logger = logging.getLogger(__name__)


class WaitLog:
    """Logs why an action is still waiting, at a bounded rate, and shows that in `condition`."""

    def __init__(self, action: str, condition: MetadataCondition | None = None) -> None:
        self._action = action
        self._condition = condition
        self._next_log_time = time.monotonic() + FIRST_LOG_DELAY_SECONDS

    def report(self, reason: object) -> None:
        if self._condition is not None:
            self._condition.problem = f"waiting to {self._action}: {reason}"
        if time.monotonic() >= self._next_log_time:
            self._next_log_time = time.monotonic() + LOG_INTERVAL_SECONDS
            logger.warning("waiting to %s: %s", self._action, reason)
