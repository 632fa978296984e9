"""A deployment's move to other servers."""

from dataclasses import dataclass
from typing import Literal

# During a move, every response lists the old and the new servers' URLs, separated by spaces.
SERVERS_HEADER = "Layerfair-Servers"
# The IDs of the moves that a request has followed. A new server may have an old one's address.
FORWARDED_HEADER = "Layerfair-Forwarded"
# In the response to a forwarded `GET /readyz`: the serial numbers, separated by spaces.
REVOKED_SERIALS_HEADER = "Layerfair-Revoked-Serials"
MoveState = Literal["copying", "sealed", "activated", "abandoned"]


@dataclass(frozen=True)
class Move:
    """A move to the servers at `server_urls`. The states "activated" and "abandoned" are final."""

    move_id: str
    state: MoveState
    server_urls: tuple[str, ...]


def derive_move_id(credential_hash: str) -> str:
    """Return the ID of the move whose new servers accept this credential."""
    return credential_hash[:32]
