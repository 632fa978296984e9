"""A deployment's move to other servers."""

from dataclasses import dataclass
from typing import Literal

# During a move, every response lists the old and the new servers' URLs, separated by spaces.
SERVERS_HEADER = "Layerfair-Servers"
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
