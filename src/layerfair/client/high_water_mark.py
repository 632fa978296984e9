"""The highest version or release that a member has received, below which it accepts none (P2)."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Literal

from layerfair.client.errors import ModelVersionError, PersistentFailureError
from layerfair.client.state import StateFile


@dataclass(frozen=True)
class HighWaterMark:
    """`state_file` holds the number under the key `kind`, and its digest."""

    state_file: StateFile
    kind: Literal["version", "release"]

    def check_number(self, state: Mapping[str, Any], number: int, digest: str) -> None:
        """Raise if a response contradicts the `state` that was read before its request."""
        known_number, known_digest = state.get(self.kind, -1), state.get("digest")
        if number < known_number or (number == known_number and digest != known_digest):
            raise PersistentFailureError(
                ModelVersionError(
                    f"the server offers {self.kind} {number} with digest {digest}, but this member "
                    f"has received {self.kind} {known_number} with digest {known_digest} (recorded "
                    f"in {self.state_file.path}); if the operator restored a backup, it needs a "
                    "higher --last-version"
                )
            )

    def record_number(self, number: int, digest: str, timeout: float) -> bool:
        """Raise the mark durably. Return False if it is already higher."""
        state = self.state_file.read(timeout)
        if (state.get(self.kind), state.get("digest")) == (number, digest):
            return True  # Without the lock, which a paused process may hold.
        with self.state_file.edit(timeout) as state:
            if number < state.get(self.kind, 0):
                return False
            self.check_number(state, number, digest)
            state.update({self.kind: number, "digest": digest})
        return True
