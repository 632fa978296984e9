"""The messages of `layerfair cluster activate`. They are not part of the public API."""

from dataclasses import dataclass
from typing import Literal

ACTIVATION_PATH = "/activation"


@dataclass(frozen=True)
class ActivationState:
    deployment_id: str
    server_name: str
    stage: Literal["empty", "founding", "joining", "active"]
    """A founding server was activated and awaits its first quorum. An active one has had that."""
    nonce: str = ""
    """Identifies the running process of an empty server."""

    def encode_message(self) -> bytes:
        """Return what the authority signs to activate this process, and no other."""
        return f"layerfair activation {self.deployment_id} {self.server_name} {self.nonce}".encode()
