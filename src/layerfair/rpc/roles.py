"""Decide which servers may hold each role, from the reports that one server receives.

Nothing here does I/O or reads a clock. The servers need not agree on the result. A server receives
the report of every server in a fully connected majority that it belongs to, so it can find that
majority alone. Any two majorities intersect, so a server that reaches a majority also receives a
report from every such group elsewhere. See journal/roles.md.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass

from layerfair._support.quorum import get_majority_count
from layerfair.rpc.lag import get_limit, get_reference, is_read_slower
from layerfair.rpc.reports import Link, Rank, Ranks, ServerHealth

Reports = Mapping[int, ServerHealth]
"""By server index: one server's own report, and those of the servers that answer its heartbeats."""


@dataclass(frozen=True)
class Roles:
    """The eligible servers for each role, as one server sees them."""

    ranks: Ranks
    can_coordinate: bool
    participant_indexes: tuple[int, ...]
    """The servers that compute a round if this one coordinates: a majority, or none."""
    storage_indexes: tuple[int, ...]
    """The servers that this one writes to, and prefers to read from: a majority, or none."""
    straggler_indexes: frozenset[int]
    """The servers that every role omits, because their CPU, disk or links are slow.

    A majority remains without them. Nothing should wait for these while the others succeed.
    """
    slow_server_indexes: frozenset[int]
    """The servers that would be participants if their CPU, disk and workers kept up."""
    bypassed_indexes: frozenset[int]
    """The servers that are not for storage because their links to this one are stalled."""
    leader_indexes: tuple[int, ...]
    """The servers that may lead etcd next, if this one leads it now."""
    is_leader_stalled: bool
    is_leader_cut_off: bool
    """The links between etcd's leader and so many servers are stalled that it lacks a majority."""
    has_stalled_links: bool
    has_fast_majority: bool
    """Some majority, with or without this server, is fully connected without a stalled link."""
    is_congested: bool
    """Stalled links make this server worse for members than another, so it refuses them."""

    @property
    def can_serve_members(self) -> bool:
        return bool(self.storage_indexes) and not self.is_congested


@dataclass(frozen=True)
class _Group:
    indexes: tuple[int, ...]
    rank: Rank


def assign_roles(own_index: int, server_count: int, reports: Reports) -> Roles:
    """Give each role to the servers with the fewest defects, so that a common one moves nothing."""
    own, majority_count = reports[own_index], get_majority_count(server_count)

    def list_links(get_targets: Callable[[ServerHealth], Iterable[int]]) -> list[Link]:
        return [(index, other) for index in reports for other in get_targets(reports[index])]

    def list_servers(has_defect: Callable[[ServerHealth], bool]) -> list[Link]:
        return [(index, index) for index in reports if has_defect(reports[index])]

    def select_group(required_index: int | None, *conflict_classes: Sequence[Link]) -> _Group:
        return _select_group(reports, own_index, majority_count, required_index, conflict_classes)

    cut_links = list_links(lambda report: report.down_indexes + report.blocked_indexes)
    stalled_links = list_links(lambda report: report.stalled_indexes)
    # After a partition, a peer that still lists this server as down has not probed it again.
    stale_links = {(i, own_index) for i in reports if own_index in reports[i].down_indexes}
    stalled_peers = _list_peers(set(stalled_links) - stale_links, own_index)
    etcd_cut_peers = _list_peers(list_links(lambda report: report.etcd_blocked_indexes), own_index)
    failing_disks = list_servers(lambda report: report.has_problem("disk_failing"))
    failing_servers = failing_disks + list_servers(lambda report: report.has_stalled_workers)
    # Until an attempt has failed, a disk's reserve may suffice for the round.
    full_disks = list_servers(lambda r: own.failed_attempt_count > 0 and r.has_problem("disk_full"))

    stragglers: frozenset[int] = frozenset()
    lags = [
        _orient_slow_links(list_links(lambda report: report.slow_indexes), reports),
        list_servers(lambda report: "disk" in report.slow_resources),
        list_servers(lambda report: not {"cpu", "timer"}.isdisjoint(report.slow_resources)),
    ]
    defects = cut_links, failing_servers, stalled_links, full_disks, own.failed_links
    if suspects := {index for links in lags for link in links for index in link}:
        usable, fast = select_group(None, *defects), select_group(None, *defects, *lags)
        stragglers = frozenset(suspects).intersection(usable.indexes).difference(fast.indexes)
    omitted = _exclude_servers(stragglers)

    participants = select_group(own_index, *defects, omitted)
    slow_servers = stragglers.union(index for index, _ in failing_servers)
    if slow_servers:
        link_defects = (links for links in (*defects, lags[0]) if links is not failing_servers)
        slow_servers = slow_servers.intersection(select_group(own_index, *link_defects).indexes)
    followers = select_group(own_index, cut_links + _exclude_servers(etcd_cut_peers), stalled_links)
    # An object that any majority stores is readable from any other, so only own links matter.
    storage = select_group(
        None,
        _exclude_servers(own.blocked_indexes),
        _exclude_servers(stalled_peers),
        failing_servers,
        omitted,
        _exclude_servers(own.lagging_indexes),
    )
    is_leader_stalled = sum(r.is_metadata_slow for r in reports.values()) >= majority_count
    read_seconds = [r.metadata_read_seconds for index, r in reports.items() if index != own_index]
    is_slow_follower = (
        own.is_metadata_slow
        and own.has_metadata_contact
        and not is_leader_stalled
        # Under load, all reads take about as long as the limit, and only some servers exceed it.
        and is_read_slower(own.metadata_read_seconds, read_seconds, majority_count)
    )
    has_failing_disk = own.has_problem("disk_failing")
    peer_ranks = {i: r.ranks for i, r in reports.items() if r.ranks and i != own_index}
    leader_ranks = {index: other.leader for index, other in peer_ranks.items()}
    # Such a leader is about to be replaced, so members need not leave its followers.
    is_leader_cut_off = (
        server_count - len(_list_peers(stalled_links, own.leader_index)) < majority_count
    )
    ranks = Ranks(
        coordinator=(
            not participants.indexes,
            # Such a leader can keep its contact for longer than its followers do.
            not own.has_metadata_contact or (is_leader_cut_off and own.leader_index == own_index),
            *participants.rank[1:],
            own.leader_index in stalled_peers | etcd_cut_peers,
            # A change of coordinator would discard the running attempt, which can take minutes.
            is_slow_follower and not own.is_publishing,
            own.is_too_full_to_coordinate and not own.is_publishing,
            has_failing_disk,
        ),
        leader=(*followers.rank, has_failing_disk, own_index in stragglers),
        member_traffic=(
            *storage.rank[:2],
            own.leader_index in stalled_peers and not is_leader_cut_off,
            is_slow_follower,
        ),
    )
    has_better_peer = any(
        other.member_traffic < ranks.member_traffic
        for index, other in peer_ranks.items()
        if reports[index].is_ready or own.is_metadata_slow
    )
    return Roles(
        ranks=ranks,
        can_coordinate=bool(participants.indexes)
        and all(ranks.coordinator <= other.coordinator for other in peer_ranks.values()),
        participant_indexes=participants.indexes,
        storage_indexes=storage.indexes,
        straggler_indexes=stragglers,
        slow_server_indexes=slow_servers,
        bypassed_indexes=frozenset(stalled_peers).difference(storage.indexes),
        leader_indexes=_list_leaders(
            own_index, server_count, leader_ranks | {own_index: ranks.leader}, etcd_cut_peers
        ),
        is_leader_stalled=is_leader_stalled,
        is_leader_cut_off=is_leader_cut_off,
        has_stalled_links=bool(stalled_peers),
        has_fast_majority=not any(min([ranks.leader, *leader_ranks.values()])[:2]),
        # A saturated link also delays heartbeats, so the better peers may appear to be down.
        is_congested=has_better_peer if storage.indexes else bool(stalled_peers),
    )


def find_live_term(reports: Reports) -> int:
    """Return the highest term whose coordinator is active and within two links, or 0."""
    return max(max(report.claimed_term, report.observed_term) for report in reports.values())


def _list_peers(links: Iterable[Link], server_index: int | None) -> set[int]:
    """Return the servers that one of `links`, in either direction, connects to `server_index`."""
    return {i for link in links if server_index in link for i in link if i != server_index}


def _orient_slow_links(links: Sequence[Link], reports: Reports) -> list[Link]:
    """Make a source whose other links are slow too the target, which is omitted in a tie."""
    if not links:
        return []
    ranges = {index: report.probe_ranges.get("link", (0, 0)) for index, report in reports.items()}
    reference = get_reference(list(ranges.values()), get_majority_count(len(ranges)))
    return [
        link[::-1] if ranges[link[0]][1] > get_limit("link", reference) else link for link in links
    ]


def _exclude_servers(indexes: Iterable[int]) -> list[Link]:
    return [(index, index) for index in indexes]


def _list_leaders(
    own_index: int, server_count: int, ranks: Mapping[int, Rank], etcd_cut_peers: set[int]
) -> tuple[int, ...]:
    """Return the servers of the best rank among those to which `own_index` can transfer a role."""
    linked_indexes = [index for index in range(server_count) if index not in etcd_cut_peers]
    best_rank = min(ranks[index] for index in linked_indexes if index in ranks)
    has_no_group = ranks[own_index] == best_rank and best_rank[0]
    may_exist = len(ranks) < get_majority_count(server_count) or not min(ranks.values())[0]
    # Only the leader can transfer its role, so without reports it has to try the other servers.
    if has_no_group and may_exist and (unknown := [i for i in linked_indexes if i not in ranks]):
        return tuple(unknown)
    return tuple(index for index in linked_indexes if ranks.get(index) == best_rank)


def _select_group(
    reports: Reports,
    own_index: int,
    majority_count: int,
    required_index: int | None,
    conflict_classes: Sequence[Sequence[Link]],
) -> _Group:
    """Return the largest majority that has `required_index`, and not both ends of any conflict.

    The first class of conflicts is mandatory. Each further one is ignored, and counts in the rank,
    if it would leave no majority. Ties keep the current participants, then the source of a link.
    """
    current_indexes = frozenset(reports[own_index].participant_indexes)

    def find_largest(indexes: frozenset[int], conflicts: Sequence[Link]) -> frozenset[int]:
        """Branch on which end of a conflict to remove. There are at most 2 ** (f + 1) leaves."""
        if len(indexes) < majority_count:
            return frozenset()
        if not (conflicts := [link for link in conflicts if indexes.issuperset(link)]):
            return indexes
        ends = [index for index in dict.fromkeys(conflicts[0][::-1]) if index != required_index]
        return max(
            (find_largest(indexes - {index}, conflicts) for index in ends),
            key=lambda option: (len(option), len(option & current_indexes)),
            default=frozenset(),
        )

    avoided: list[Link] = []
    selected: frozenset[int] = frozenset()
    rank: list[bool] = []
    for conflicts in conflict_classes:
        if found := find_largest(frozenset(reports), [*avoided, *conflicts]):
            selected, avoided = found, [*avoided, *conflicts]
        elif not selected:
            return _Group((), (True,) * len(conflict_classes))
        rank.append(not found)
    return _Group(tuple(sorted(selected)), tuple(rank))
