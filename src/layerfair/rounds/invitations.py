"""The stored invitations. An approval or an enrollment deletes one, and a restore all."""

from dataclasses import dataclass
from typing import Literal

from layerfair.metadata import Snapshot
from layerfair.rounds import keys
from layerfair.rounds.records import find_record

InvitationState = Literal["invited", "expired", "pending"]


@dataclass(frozen=True)
class StoredInvitation:
    member_id: str
    secret_hash: str
    expires_at: float
    credential_hash: str | None = None
    """Set by the redemption. The credential is not valid until it is approved."""
    redeemed_at: float | None = None
    address: str | None = None

    def get_state(self, now: float) -> InvitationState:
        if self.credential_hash:
            return "pending"
        return "invited" if now < self.expires_at else "expired"


def get_invitation_key(member_id: str) -> str:
    return keys.build_key(keys.INVITATIONS, member_id)


def find_invitation(snapshot: Snapshot, member_id: str) -> StoredInvitation | None:
    return find_record(snapshot, get_invitation_key(member_id), StoredInvitation)
