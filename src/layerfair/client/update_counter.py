"""Count the updates that a member loop sends toward its `round_count`.

The servers can read an update that they refuse, so it counts too. For a private loop, `round_count`
is a privacy budget, which every run with the same state directory shares.
"""

from collections.abc import Callable
from pathlib import Path

from layerfair.client.state import PRIVACY_FILE_NAME, PRIVATE_COUNT_KEY, StateFile
from layerfair.protocol.receipts import Receipt


class UpdateCounter:
    """`is_private` can become true in a training, which may create the optimizer of Opacus."""

    def __init__(
        self, state_directory: Path, round_count: int | None, is_private: Callable[[], bool]
    ) -> None:
        self._state_file = StateFile(state_directory, PRIVACY_FILE_NAME)
        self.round_count, self.is_private = round_count, is_private
        self._sent_count, self._last_round_number = 0, 0
        self._has_reservation = False

    def reserve_update(self) -> None:
        """Durably count a private update before it is saved. Idempotent until `add_update`."""
        if self.is_private() and not self._has_reservation:
            with self._state_file.edit() as state:
                state[PRIVATE_COUNT_KEY] = state.get(PRIVATE_COUNT_KEY, 0) + 1
            self._has_reservation = True

    def add_update(self, receipt: Receipt | None) -> None:
        """Record an update that was sent. `receipt` is None if it was refused."""
        self._sent_count += 1
        self._has_reservation = False
        if self.round_count is not None and receipt and receipt.state != "rejected":
            self._last_round_number = receipt.round_number

    def has_pending_update(self, version: int) -> bool:
        """Return whether the last counted update's round follows `version`."""
        return version < self._last_round_number

    def is_exhausted(self) -> bool:
        """Return whether another update would exceed `round_count`."""
        if self.round_count is None:
            return False
        state = self._state_file.read() if self.is_private() else {}
        return max(self._sent_count, int(state.get(PRIVATE_COUNT_KEY, 0))) >= self.round_count

    def describe_earlier_runs(self) -> str | None:
        """Return why an exhausted loop has sent fewer than `round_count` updates, if it has."""
        if self._sent_count == self.round_count:
            return None
        return (
            f"the privacy budget of round_count={self.round_count} is spent, of which this run "
            f"sent {self._sent_count}; to send more updates, raise round_count or, for entirely "
            f"new training rows, delete {self._state_file.path}"
        )
