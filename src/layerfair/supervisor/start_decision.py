"""Decides whether the local etcd member may resume under its old ID, without I/O or a clock.

Evidence of damage stops a member from voting. Only a write that the other servers commit without
it permits discarding its files. `disk_check` supplies the inputs, and
tests/supervisor/test_start_interleavings.py enumerates them. See docs/metadata-recovery.md.
"""

import shlex
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from enum import Enum, auto
from pathlib import Path

from layerfair._support.quorum import get_majority_count, get_minority_count
from layerfair.supervisor.disk import DiskRecord, Position
from layerfair.supervisor.disk_proof import describe_recovery
from layerfair.supervisor.membership import EtcdMember
from layerfair.supervisor.peers import PeerReport

LogEntry = tuple[int, int]
"""The term and the index of a Raft entry."""
_Rank = tuple[bool, LogEntry, str]
_LOWEST_RANK: _Rank = False, (0, 0), ""


@dataclass(frozen=True)
class DiskState:
    """What a server knows without asking its peers. See `LocalDisk` for the shared fields."""

    server_name: str
    server_names: tuple[str, ...]
    server_directory: Path
    record: DiskRecord | None
    is_proven: bool = False
    is_confirmed: bool = False
    has_raft_log: bool = True
    last_entry: LogEntry = (0, 0)
    database_damage: str | None = None
    defect: str | None = None
    """Damage that leaves the Raft log valid, so the member resumes if the others lack a quorum."""
    is_start_announced: bool = False
    is_withdrawn: bool = False
    marker_paths: Mapping[str, Path] = field(default_factory=dict)
    """The existing files of `unproven_peers`, by server name."""
    witness_waiver_path: Path | None = None
    """The file that ends the wait for the witnesses of `clean_stop`. None if it exists."""

    @property
    def fault(self) -> str | None:
        return self.record.fault if self.record else "the disk holds no usable etcd member"

    @property
    def majority_count(self) -> int:
        return get_majority_count(len(self.server_names))


@dataclass(frozen=True)
class Timeouts:
    absent_peer_seconds: float
    """Without a quorum: how long to wait for the remaining peers once enough disks are present."""
    barrier_seconds: float
    """How long enough running peers get to form a quorum without this server."""


class Probe(Enum):
    """A request to the peers' etcd members, which is sent only if its result can end a wait."""

    BARRIER = auto()
    COMMITTED_ENTRIES = auto()


@dataclass(frozen=True)
class QuorumView:
    """What the other servers store about this one, read after they have committed a barrier."""

    position: Position
    member: EtcdMember | None


@dataclass(frozen=True)
class ProbeResults:
    """The defaults stand for a request that has failed, or was not sent."""

    quorum: QuorumView | None = None
    has_barrier: bool = False
    """The peers have committed an entry just now, or since this server announced its start."""
    committed_entries: Mapping[str, LogEntry | None] | None = None
    """The last committed entry of each voter, or None for one that did not answer."""


@dataclass(frozen=True)
class Start:
    has_barrier: bool = False
    """A quorum without this member holds every committed write, which proves the disk."""
    is_rollback_cancelled: bool = False
    """The other servers have kept the later writes, so the accepted disk need not seal them."""


@dataclass(frozen=True)
class Rejoin:
    reason: str


@dataclass(frozen=True)
class Exit:
    """The other servers have lost committed writes, of which this disk may hold the only copy."""


@dataclass(frozen=True)
class Wait:
    reason: str | None = None
    """None if only a timeout or the announcement remains. Any other value restarts the timeout."""
    probes: tuple[Probe, ...] = ()
    is_start_announced: bool = False


Decision = Start | Rejoin | Exit | Wait


def is_quorum_view_needed(disk: DiskState, reports: Collection[PeerReport]) -> bool:
    """Return whether to request `ProbeResults.quorum` before calling `decide_start`."""
    return _may_have_quorum(disk, reports) or bool(_find_suspected_fault(disk, reports))


def decide_start(
    disk: DiskState,
    reports: Collection[PeerReport],
    results: ProbeResults,
    elapsed_seconds: float,
    timeouts: Timeouts,
) -> Decision:
    """`elapsed_seconds` counts from the latest `Wait` with a reason, or from the first call."""
    if results.quorum:
        return _decide_with_quorum(disk, reports, results.quorum)
    if suspected_fault := _find_suspected_fault(disk, reports):
        recovery = describe_recovery(disk.server_directory, suspected_fault)
        return Wait(f"{suspected_fault}; {recovery}")
    if reason := _describe_missing_disks(disk, reports) or _describe_damage(disk, reports):
        return Wait(reason)
    if reason := _describe_absent_witnesses(disk, reports):
        return Wait(reason)
    is_log_complete = results.has_barrier or _has_latest_log(disk, reports, results)
    if not is_log_complete and (wait := _find_unsafe_election(disk, reports)):
        return wait
    if not results.has_barrier and (reason := _describe_blocked_link(disk, reports)):
        return Wait(reason)
    timeout = timeouts.absent_peer_seconds if _list_absent_names(disk, reports) else 0.0
    # A quorum of the other servers may yet show a fault, or permit a repair.
    is_quorum_expected = _may_have_quorum(disk, reports) or _has_quorum_without_disk(disk, reports)
    if is_quorum_expected or disk.database_damage:
        timeout = timeouts.barrier_seconds
    # An earlier announcement would stop the confirmed disks for which this server waits.
    if elapsed_seconds < timeout:
        return Wait(is_start_announced=results.has_barrier)
    if _needs_announcement(disk):
        return Wait(is_start_announced=True)
    return Start(results.has_barrier)


def find_rollback(record: DiskRecord, reports: Iterable[PeerReport]) -> str | None:
    for report in reports:
        positions = report.record.observed_positions if report.record else {}
        if (observed := positions.get(record.server_name, Position())) > record.position:
            return (
                f"the disk is an old copy: it is at {record.position}, "
                f"and {report.server_name} has recorded {observed}"
            )
    return None


def _find_suspected_fault(disk: DiskState, reports: Iterable[PeerReport]) -> str | None:
    return disk.fault or (find_rollback(disk.record, reports) if disk.record else None)


def _may_have_quorum(disk: DiskState, reports: Iterable[PeerReport]) -> bool:
    return sum(report.is_voting for report in reports) >= disk.majority_count


def _decide_with_quorum(
    disk: DiskState, reports: Iterable[PeerReport], quorum: QuorumView
) -> Decision:
    """After the barrier, a rollback that is too recent for any peer's record loses no write."""
    record = disk.record
    if record and quorum.position < record.observed_positions.get(disk.server_name, Position()):
        return Exit()
    fault = disk.fault or (
        _find_quorum_fault(record, disk.has_raft_log, quorum) if record else None
    )
    reason = "; ".join(filter(None, [fault, disk.database_damage or disk.defect]))
    if reason:
        return Rejoin(reason)
    if _needs_announcement(disk):
        return Wait(is_start_announced=True)
    has_accepted_peer = any(item.record and item.record.is_rollback_accepted for item in reports)
    is_accepted = record is not None and record.is_rollback_accepted
    return Start(has_barrier=True, is_rollback_cancelled=is_accepted and not has_accepted_peer)


def _find_quorum_fault(record: DiskRecord, has_raft_log: bool, quorum: QuorumView) -> str | None:
    if (committed := quorum.position) > record.position:
        return f"the disk is an old copy: it is at {record.position}, and announced {committed}"
    if quorum.member is None or record.member_id not in (None, quorum.member.member_id):
        return "its etcd member was removed"
    if quorum.member.has_started and not has_raft_log:
        return "its etcd member has run before, and the Raft log is missing"
    return None


def _list_absent_names(disk: DiskState, reports: Iterable[PeerReport]) -> list[str]:
    present_names = {disk.server_name, *(report.server_name for report in reports)}
    return [name for name in disk.server_names if name not in present_names]


def _describe_confirmation(disk: DiskState) -> str:
    return (
        "this disk was neither damaged nor restored from a snapshot or copy, run on this machine: "
        f"layerfair server {shlex.quote(str(disk.server_directory))} --confirm-disk"
    )


def _describe_missing_disks(disk: DiskState, reports: Collection[PeerReport]) -> str | None:
    """Return why a member without a known fault may not start while there is no quorum."""
    minority_count = get_minority_count(len(disk.server_names))
    usable = [report for report in reports if report.has_usable_disk]
    # With fewer disks no quorum can form, and a peer that arrives later may know of a rollback.
    if len(usable) < minority_count:
        return (
            f"{1 + len(usable)} of the {minority_count + 1} needed servers have a usable disk and "
            "answer on supervisor_port"
        )
    # A rollback goes unnoticed only if each server that has recorded it is absent or reverted.
    absent_names = ", ".join(_list_absent_names(disk, reports))
    proven_count = sum(bool(report.is_disk_proven) for report in usable)
    if disk.is_proven or not absent_names or proven_count >= disk.majority_count:
        return None
    if disk.record and disk.record.is_rollback_accepted:
        accepted = [item for item in usable if item.record and item.record.is_rollback_accepted]
        if len(accepted) >= minority_count:
            return None
        return (
            f"the disk is an old copy, and {absent_names} cannot be reached and may "
            "hold the later writes. Start the missing servers, or restore a backup"
        )
    return (
        "after a late first start, a reboot, an upgrade or damage to the end of its Raft log, "
        f"this server cannot tell whether its disk has lost writes while {absent_names} cannot be "
        f"reached. Start the missing servers or, if {_describe_confirmation(disk)}"
    )


def _describe_damage(disk: DiskState, reports: Collection[PeerReport]) -> str | None:
    """As a leader it would copy the damage to lagging members, so it votes as a last resort."""
    if disk.database_damage and _list_absent_names(disk, reports):
        return f"{disk.database_damage}; start the missing servers"
    return None


def _describe_absent_witnesses(disk: DiskState, reports: Collection[PeerReport]) -> str | None:
    """While all tokens are valid, they would confirm a copy that lacks the later writes."""
    stop, path = disk.record and disk.record.latest_stop, disk.witness_waiver_path
    if not (stop and path):
        return None
    for report in reports:
        # A request to a witness's replacement invalidates no token of the replaced machine.
        is_same_machine = report.generation == stop.generations.get(report.server_name, 0)
        is_witness = report.server_name in stop.tokens and is_same_machine
        if is_witness or report.revoked_tokens & {*stop.tokens.values()}:
            return None
    return (
        f"this server was stopped while its majority consisted of it and {', '.join(stop.tokens)}, "
        "which cannot be reached or was replaced. Start one of those machines or, once none of "
        f"their processes can resume, run on this machine: touch {shlex.quote(str(path))}"
    )


def _find_unsafe_election(disk: DiskState, reports: Collection[PeerReport]) -> Wait | None:
    """Return a `Wait` if this member's vote could elect a leader without the latest log."""
    probes = (Probe.COMMITTED_ENTRIES,) if _find_latest_entry(disk, reports) else ()
    if _is_outranked(disk, reports):
        return Wait(
            "this disk may have lost its last writes, so the other servers must form a majority "
            f"first. If they cannot, and {_describe_confirmation(disk)}",
            (Probe.BARRIER, *probes) if _may_have_quorum(disk, reports) else probes,
        )
    reason = None
    if disk.is_confirmed:
        reason = _describe_unproven_voters(disk, reports) or _describe_marked_peers(disk, reports)
    if not disk.is_proven:
        reason = reason or _describe_unaware_peers(disk, reports)
    return Wait(reason, probes) if reason else None


def _list_voter_entries(reports: Iterable[PeerReport]) -> list[LogEntry]:
    return [
        report.last_entry
        for report in reports
        if report.has_usable_disk and report.record and report.record.is_voter
        if not report.is_database_malformed
    ]


def _find_latest_entry(disk: DiskState, reports: Collection[PeerReport]) -> LogEntry | None:
    """Return the latest entry of all servers, if every quorum with this member holds it.

    A peer of an earlier release, or one that has not checked its disk, reports entry (0, 0).
    """
    entries = [report.last_entry for report in reports if report.last_entry > (0, 0)]
    if disk.database_damage or len(entries) < len(disk.server_names) - 1:
        return None
    latest_entry = max(disk.last_entry, *entries)
    is_replicated = _list_voter_entries(reports).count(latest_entry) >= disk.majority_count
    return latest_entry if is_replicated or latest_entry == disk.last_entry else None


def _has_latest_log(
    disk: DiskState, reports: Collection[PeerReport], results: ProbeResults
) -> bool:
    """Return whether each quorum with this log has every entry that is known to be committed."""
    entries, latest_entry = results.committed_entries, _find_latest_entry(disk, reports)
    if entries is None or latest_entry is None:
        return False

    # A report covers the acknowledged writes, but not the entries of later reads.
    def is_covered(voter: PeerReport) -> bool:
        if (entry := entries[voter.server_name]) is None:  # etcd answers after its first quorum.
            return voter.database_state == "unverified" and not voter.has_reached_quorum
        return entry <= latest_entry

    voters = (report for report in reports if report.is_voting)
    return all(map(is_covered, voters))


def _is_outranked(disk: DiskState, reports: Collection[PeerReport]) -> bool:
    """Return whether the disk is unproven, and a majority of better ones starts without it.

    It may have lost its last entries, and could then elect a leader that lacks them. So unproven
    disks only complete a bare majority, those with the latest logs first. That majority's election
    needs every vote, including that of the latest log.
    """
    record = disk.record
    if disk.is_proven or record is None or record.is_rollback_accepted:
        return False
    own_rank = not disk.database_damage, disk.last_entry, disk.server_name
    if not record.may_be_voter:  # No quorum needs it, unless it was reverted after its promotion.
        own_rank = _LOWEST_RANK
    # A withdrawn disk comes last, unless it has a later entry than every disk that may start.
    entries = _list_voter_entries(report for report in reports if not report.is_withdrawn)
    if record.is_voter and not (disk.is_withdrawn or disk.database_damage):
        entries.append(disk.last_entry)
    latest_entry = max(entries, default=(0, 0))
    if disk.is_withdrawn and disk.last_entry <= latest_entry:
        own_rank = _LOWEST_RANK
    # A running member is part of that majority, whatever its rank.
    waiting = [report for report in reports if not report.may_be_voting]
    ranked = [
        report
        for report in waiting
        if not report.is_withdrawn or report.is_disk_proven or report.last_entry > latest_entry
    ]
    if own_rank == _LOWEST_RANK:  # Two such disks must not each count on the other to wait.
        ranked = waiting
    count = len(reports) - len(waiting) + _count_better_disks(own_rank, ranked)
    return count >= disk.majority_count


def should_withdraw(
    server_count: int, last_entry: LogEntry, reports: Collection[PeerReport]
) -> bool:
    """Return whether a member whose etcd keeps failing should let a waiting peer rank before it."""
    return (
        1 + len(reports) == server_count
        and any(not report.is_withdrawn for report in _list_waiting_unproven_peers(reports))
        and any(entry >= last_entry for entry in _list_voter_entries(reports))
    )


def _get_rank(report: PeerReport) -> _Rank:
    return not report.is_database_malformed, report.last_entry, report.server_name


def _count_better_disks(rank: _Rank, reports: Iterable[PeerReport]) -> int:
    return sum(
        item.is_disk_proven is not False or _get_rank(item) > rank
        for item in reports
        if item.has_usable_disk and item.record and item.record.may_be_voter
    )


def _describe_unproven_voters(disk: DiskState, reports: Collection[PeerReport]) -> str | None:
    """Return why a confirmed disk may not start: it could elect a leader with an outranked one."""
    names = [
        item.server_name
        for item in reports
        if item.may_be_voting
        and item.is_disk_proven is False
        and (
            _list_absent_names(disk, reports)
            or 1 + _count_better_disks(_get_rank(item), reports) >= disk.majority_count
        )
    ]
    if not names:
        return None
    return (
        f"this disk is confirmed, but etcd runs on {', '.join(names)} with a disk that may have "
        "lost writes. Confirm that disk too, or stop that server"
    )


def _describe_marked_peers(disk: DiskState, reports: Collection[PeerReport]) -> str | None:
    for name in _list_absent_names(disk, reports):
        if path := disk.marker_paths.get(name):
            return (
                f"this disk is confirmed, but {name} no longer answers, and may still run etcd on "
                "a disk that has lost writes. Bring it back or, once none of its processes "
                f"can resume, run on this machine: rm {shlex.quote(str(path))}"
            )
    return None


def _list_waiting_unproven_peers(reports: Iterable[PeerReport]) -> list[PeerReport]:
    return [
        report
        for report in reports
        if report.is_disk_proven is False and not report.is_etcd_running and report.has_usable_disk
    ]


def _describe_blocked_link(disk: DiskState, reports: Collection[PeerReport]) -> str | None:
    for report in _list_waiting_unproven_peers(reports):
        if not disk.is_proven and disk.server_name in report.unreachable_names:
            return f"{report.server_name} does not reach this server's supervisor_port"
    return None


def _describe_unaware_peers(disk: DiskState, reports: Collection[PeerReport]) -> str | None:
    """Each waiting peer must have a marker for this unproven disk. See `unproven_peers`."""
    names = [
        report.server_name
        for report in _list_waiting_unproven_peers(reports)
        if not report.is_start_announced
        and report.marked_peer_names is not None
        and disk.server_name not in report.unreachable_names  # See `_describe_blocked_link`.
        and disk.server_name not in report.marked_peer_names
    ]
    if not names:
        return None
    return (
        f"this disk may have lost its last writes, and {', '.join(names)} has not stored that "
        f"fact. Make its data directory writable or, if {_describe_confirmation(disk)}"
    )


def _has_quorum_without_disk(disk: DiskState, reports: Iterable[PeerReport]) -> bool:
    """Return whether the disk is unproven, and a majority of proven ones may start without it."""
    count = sum(item.has_usable_disk and item.is_disk_proven is not False for item in reports)
    return not disk.is_proven and count >= disk.majority_count


def _needs_announcement(disk: DiskState) -> bool:
    """A pause or a stalled disk can outdate the reports.

    So a start that depends on the peers is announced first, and decided on reports and a barrier
    that were requested after the announcement. Until then, a reverted peer may start because it
    counts on this member not to vote.
    """
    return not disk.is_start_announced and (disk.is_confirmed or not disk.is_proven)
