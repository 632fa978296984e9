"""Decides how a server obtains a new etcd member. No I/O and no clock.

Invariants: there are at least N - 1 voters, so every quorum has at least f + 1 servers. A voter
that has started is removed only for the server whose name it has.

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
    name: str = ""
    """Its server's name. A member publishes it when it first starts, before any promotion."""

    def find_owner_name(self, servers: Sequence[ServerAddress]) -> str | None:
        """A URL identifies only a member that never started, since addresses change."""
        return self.name or next(
            (server.name for server in servers if server.etcd_peer_url == self.peer_url), None
        )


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
    """Another server must act first."""

    reason: str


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

    owner_names = {member: member.find_owner_name(servers) for member in members}
    own_url, own_name = own_address.etcd_peer_url, own_address.name
    candidates = [member for member in members if owner_names[member] == own_name]
    if not candidates and membership.count_voters() >= len(servers):
        # These never started, and have the URL of a machine that was replaced since.
        candidates = [m for m in members if owner_names[m] is None and not m.is_learner]
    obsolete = min(candidates, key=lambda member: member.peer_url == own_url, default=None)
    if obsolete and membership.count_voters(excluded=obsolete) >= len(servers) - 1:
        return AnnounceRemoval(obsolete.member_id)

    if obsolete is None and (holder := membership.find_member(own_url)):
        return Wait(f"the etcd member of {holder.name} still has the URL {own_url}")
    learner = next((member for member in members if member.is_learner), None)
    if obsolete is None and learner is None:
        return AddLearner()

    # Another server's voter is missing, and must be restored first.
    if removal and removal.announcer_name != own_name and not is_announcer_stalled:
        return Wait("another server is rejoining")
    if learner is not None:
        return AnnounceRemoval(learner.member_id)
    # The URL of the server without a member may still be that of another server's old member.
    server = min(
        (server for server in servers if not membership.find_member(server.etcd_peer_url)),
        key=lambda server: (server.name in owner_names.values(), server.name != own_name),
    )
    return AddPlaceholder(server.etcd_peer_url)
