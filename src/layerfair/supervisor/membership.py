"""Decides how a server obtains a new etcd member. No I/O and no clock.

Invariant: there are at least N - 1 voters, so every quorum has at least f + 1 servers.

etcd cannot make a removal conditional, and a lock with a timeout fails when its holder wakes from
a pause and sends its removal late. So every removal is first announced by compare-and-swap, which
is allowed only when the previously announced member is gone and N - 1 other voters exist. Anyone
may carry out an announced removal. EtcdMember IDs are never reused, so a late one does nothing.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

from pydantic import BaseModel, ConfigDict

from layerfair.config import ServerAddress


@dataclass(frozen=True)
class EtcdMember:
    member_id: int
    peer_url: str
    is_learner: bool = False
    has_started: bool = False


class Removal(BaseModel):
    """The latest announced removal."""

    model_config = ConfigDict(frozen=True)

    format_version: Literal[1] = 1
    member_id: int
    announcer_name: str


@dataclass(frozen=True)
class Membership:
    """`members` was read after `removal`, and is at least as recent."""

    members: tuple[EtcdMember, ...]
    removal: Removal | None
    removal_revision: int

    def find_member(self, peer_url: str) -> EtcdMember | None:
        return next((member for member in self.members if member.peer_url == peer_url), None)

    def count_voters(self, excluded: EtcdMember | None = None) -> int:
        return sum(not member.is_learner and member != excluded for member in self.members)


@dataclass(frozen=True)
class AnnounceRemoval:
    member_id: int


@dataclass(frozen=True)
class RemoveMember:
    member_id: int


@dataclass(frozen=True)
class AddPlaceholder:
    """Add a voter that nobody starts. It counts as a failed server, which its server is."""

    peer_url: str


@dataclass(frozen=True)
class AddLearner:
    """Add this server's new member. It may use the ID in the reply, and no other."""


@dataclass(frozen=True)
class Wait:
    """Another server is rejoining."""


Step = AnnounceRemoval | RemoveMember | AddPlaceholder | AddLearner | Wait


def plan_rejoin_step(
    membership: Membership,
    servers: Sequence[ServerAddress],
    own_address: ServerAddress,
    is_announcer_stalled: bool,
) -> Step:
    """Return the next step for a server without a usable member.

    `is_announcer_stalled` is a guess, and affects progress only.
    """
    members, removal = membership.members, membership.removal
    if removal and any(member.member_id == removal.member_id for member in members):
        return RemoveMember(removal.member_id)

    other_urls = [server.etcd_peer_url for server in servers if server.name != own_address.name]
    # A replaced machine's old member has a URL that belongs to no server.
    unowned = [member for member in members if member.peer_url not in other_urls]
    obsolete = membership.find_member(own_address.etcd_peer_url)
    if obsolete is None and membership.count_voters() >= len(servers):
        obsolete = next(member for member in unowned if not member.is_learner)
    if obsolete and membership.count_voters(excluded=obsolete) >= len(servers) - 1:
        return AnnounceRemoval(obsolete.member_id)

    learner = next((member for member in members if member.is_learner), None)
    if obsolete is None and learner is None:
        return AddLearner()

    # Another server's voter is missing, and must be restored first.
    if removal and removal.announcer_name != own_address.name and not is_announcer_stalled:
        return Wait()
    if learner is not None:
        return AnnounceRemoval(learner.member_id)
    return AddPlaceholder(next(url for url in other_urls if not membership.find_member(url)))
