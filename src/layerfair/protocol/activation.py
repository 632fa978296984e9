"""The messages of `layerfair cluster activate`. They are not part of the public API."""

from dataclasses import dataclass
from typing import Literal

ACTIVATION_PATH = "/activation"
PREPARATION_PATH = "/activation/preparation"


@dataclass(frozen=True)
class ActivationState:
    deployment_id: str
    server_name: str
    stage: Literal["empty", "founding", "joining", "active"]
    """A founding server was activated and awaits its first quorum. An active one has had that."""
    nonce: str = ""
    """Identifies the running process of an empty server."""
    stored_nonce: str | None = None
    """On a prepared server's disk until it has metadata. It is "" before that, and None in 0.5."""

    @property
    def founder_nonce(self) -> str:
        """What the activation record holds. Once the server is prepared, restarts keep it."""
        return self.stored_nonce or self.nonce

    def encode_message(self, action: str = "activation") -> bytes:
        """Return what the authority signs to activate or prepare this process, and no other."""
        return f"layerfair {action} {self.deployment_id} {self.server_name} {self.nonce}".encode()
