"""Decides whether the local etcd member may resume under its old ID.

Evidence of damage stops a member from voting. Only a write that the other servers commit without
it permits discarding its files. See docs/metadata-recovery.md.
"""

import asyncio
import random
import shlex
import time
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress

from layerfair._support.device_reads import DAMAGE_ERRORS
from layerfair._support.quorum import get_majority_count, get_minority_count
from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata.condition import MetadataCondition
from layerfair.supervisor import etcd_cluster
from layerfair.supervisor.bolt_file import read_applied_index
from layerfair.supervisor.disk import DiskRecord, Position
from layerfair.supervisor.disk_proof import describe_recovery
from layerfair.supervisor.etcd_process import get_database_path, get_etcd_directory, has_raft_log
from layerfair.supervisor.file_scrub import find_database_damage
from layerfair.supervisor.local_disk import LocalDisk
from layerfair.supervisor.peers import PeerReport, Peers
from layerfair.supervisor.raft_log import delete_unused_log, read_log_end
from layerfair.supervisor.unproven_peers import describe_absent_unproven_peers, save_unproven_peers
from layerfair.supervisor.waiting import RETRY_DELAY_SECONDS, WaitLog

ABSENT_PEER_TIMEOUT_SECONDS = 2.0
"""Without a quorum: how long to wait for the remaining peers once enough disks are present."""
BARRIER_TIMEOUT_SECONDS = 6.0
"""How long enough running peers get to form a quorum without this server."""

_Rank = tuple[bool, tuple[int, int], str]
_LOWEST_RANK: _Rank = False, (0, 0), ""


def find_rollback(record: DiskRecord, reports: Iterable[PeerReport]) -> str | None:
    for report in reports:
        positions = report.record.observed_positions if report.record else {}
        if (observed := positions.get(record.server_name, Position())) > record.position:
            return (
                f"the disk is an old copy: it is at {record.position}, "
                f"and {report.server_name} has recorded {observed}"
            )
    return None


async def _check_files(
    config: ServerConfig, disk: LocalDisk, record: DiskRecord
) -> tuple[str | None, bool]:
    """Return a fault, and whether the log may have lost entries that are too recent for one."""
    directory, database_path = get_etcd_directory(config), get_database_path(config)
    if record.is_founding:
        with suppress(OSError):  # An unreadable log is reported below.
            await delete_unused_log(directory)
    if not has_raft_log(config):
        return None if record.is_founding else "the Raft log is missing", False
    try:
        applied_index = await asyncio.to_thread(read_applied_index, database_path)
        if not disk.database_damage:
            disk.database_damage = await asyncio.to_thread(find_database_damage, config)
        log_end = await read_log_end(directory, lambda path: path.read_bytes())
    except OSError as error:
        if error.errno not in DAMAGE_ERRORS:
            raise
        return f"a file in {directory} is unreadable: {error.strerror}", True
    disk.last_entry = log_end.last_term, log_end.last_index
    description = f"the Raft log ends at entry {log_end.last_index}"
    if log_end.last_index < record.log_index:
        return f"{description}, and it had entry {record.log_index}", True
    # etcd would skip the entries in between, and apply the later ones to an older state.
    if log_end.last_index < applied_index:
        return f"{description}, and the database at {applied_index}", True
    # `--accept-rollback` reads this fault from the record.
    await disk.save_fault(disk.copies.find_log_rollback(record, log_end))
    return None, await asyncio.to_thread(log_end.is_damaged)


async def _check_for_lost_writes(
    config: ServerConfig, record: DiskRecord, peers: Peers, reports: Mapping[str, PeerReport]
) -> None:
    """Raise UnavailableError if any voter has the position that this server saw committed."""
    observed = record.observed_positions[record.server_name]
    for voter in peers.list_voters(reports):
        if reports[voter.name].database_state == "verified":
            async with peers.connect_to_server(voter) as store:
                positions = (await etcd_cluster.read_cluster_state(store)).positions
            if positions.get(record.server_name, Position()) >= observed:
                raise UnavailableError(f"the other servers disagree on {config.address.name}")


async def _check_against_quorum(
    config: ServerConfig, disk: LocalDisk, peers: Peers, reports: Mapping[str, PeerReport]
) -> str | None:
    async with peers.connect_to_voter(reports) as store:
        # After the barrier, a quorum without this server holds every committed write. A rollback
        # too recent for any peer's record can then no longer lose one.
        await etcd_cluster.commit_barrier(store)
        state = await etcd_cluster.read_cluster_state(store)
        membership = await etcd_cluster.read_membership(store)
    peers.learn_addresses(state.addresses)
    if (record := disk.record) is None:
        return None
    committed = state.positions.get(record.server_name, Position())
    if committed < record.observed_positions.get(record.server_name, Position()):
        await _check_for_lost_writes(config, record, peers, reports)
        await disk.save_fault("the disk's history has diverged from the cluster's")
        raise ConfigurationError(
            "the other servers have lost writes that this server saw committed, so "
            f"{config.data_directory} may hold the only copy of them, and is left unchanged. To "
            "give up those writes and rejoin, move that directory aside and start the server again"
        )
    if committed > record.position:
        return f"the disk is an old copy: it is at {record.position}, and announced {committed}"
    member = membership.find_member(config.address.etcd_peer_url)
    if member is None or record.member_id not in (None, member.member_id):
        return "its etcd member was removed"
    if member.has_started and not has_raft_log(config):
        return "its etcd member has run before, and the Raft log is missing"
    return None


def _is_dispensable(config: ServerConfig, disk: LocalDisk, reports: Iterable[PeerReport]) -> bool:
    """Return whether the disk is unproven, and a majority of proven ones may start without it."""
    count = sum(item.has_usable_disk and item.is_disk_proven is not False for item in reports)
    return not disk.is_proven and count >= get_majority_count(len(config.servers))


async def _has_latest_log(disk: LocalDisk, peers: Peers, reports: Mapping[str, PeerReport]) -> bool:
    """Return whether the log has every entry that any server knows to be committed.

    A peer of an earlier release, or one that has not checked its disk, reports entry (0, 0).
    """
    count = sum((0, 0) < item.last_entry <= disk.last_entry for item in reports.values())
    if disk.database_damage or count < len(peers.servers) - 1:
        return False
    # A report covers the acknowledged writes, but not the entries of later reads.
    for voter in peers.list_voters(reports):
        try:
            async with peers.connect_to_server(voter) as store:
                status = await store.gateway.call("maintenance/status", {})
        except UnavailableError:
            report = reports[voter.name]
            if report.database_state == "unverified" and not report.has_reached_quorum:
                continue  # etcd answers only after its first quorum.
            return False
        if (int(status.get("raftTerm", 0)), int(status.get("raftIndex", 0))) > disk.last_entry:
            return False
    return True


def _is_outranked(config: ServerConfig, disk: LocalDisk, reports: Collection[PeerReport]) -> bool:
    """Return whether the disk is unproven, and a majority of better ones starts without it.

    It may have lost its last entries, and could then elect a leader that lacks them. So unproven
    disks only complete a bare majority, those with the latest logs first. That majority's election
    needs every vote, including that of the latest log.
    """
    record = disk.record
    if disk.is_proven or record is None or record.is_rollback_accepted:
        return False
    own_rank = not disk.database_damage, disk.last_entry, config.address.name
    if not record.may_be_voter:  # No quorum needs it, unless it was reverted after its promotion.
        own_rank = _LOWEST_RANK
    # A running member is part of that majority, whatever its rank.
    waiting = [report for report in reports if not report.may_be_voting]
    count = len(reports) - len(waiting) + _count_better_disks(own_rank, waiting)
    return count >= get_majority_count(len(config.servers))


def _get_rank(report: PeerReport) -> _Rank:
    return not report.is_database_malformed, report.last_entry, report.server_name


def _count_better_disks(rank: _Rank, reports: Iterable[PeerReport]) -> int:
    return sum(
        item.is_disk_proven is not False or _get_rank(item) > rank
        for item in reports
        if item.has_usable_disk and item.record and item.record.may_be_voter
    )


def _describe_unproven_voters(config: ServerConfig, reports: Collection[PeerReport]) -> str:
    """Return why a confirmed disk may not start: it could elect a leader with an outranked one."""
    server_count = len(config.servers)
    names = [
        item.server_name
        for item in reports
        if item.may_be_voting
        and item.is_disk_proven is False
        and (
            len(reports) < server_count - 1
            or 1 + _count_better_disks(_get_rank(item), reports) >= get_majority_count(server_count)
        )
    ]
    if not names:
        return ""
    return (
        f"this disk is confirmed, but etcd runs on {', '.join(names)} with a disk that may have "
        "lost writes. Confirm that disk too, or stop that server"
    )


async def _describe_unaware_peers(
    config: ServerConfig, disk: LocalDisk, peers: Peers, reports: Mapping[str, PeerReport]
) -> str:
    """Each waiting peer must have a marker for this unproven disk. See `unproven_peers`."""
    own_name, names = config.address.name, []
    for report in reports.values():
        if report.is_disk_proven is False and not report.is_etcd_running and report.has_usable_disk:
            if own_name in report.unreachable_names:
                return f"{report.server_name} does not reach this server's supervisor_port"
            marked_names = report.marked_peer_names
            if not (report.is_start_announced or marked_names is None or own_name in marked_names):
                names.append(report.server_name)
    if not names or await _has_latest_log(disk, peers, reports):
        return ""
    return (
        f"this disk may have lost its last writes, and {', '.join(names)} has not stored that "
        "fact. Make its data directory writable or, if this disk was neither damaged nor "
        "restored from a snapshot or copy, run on this machine: "
        f"layerfair server {shlex.quote(str(config.directory))} --confirm-disk"
    )


async def _has_committed_barrier(peers: Peers, reports: Mapping[str, PeerReport]) -> bool:
    """A barrier reads no database, so it also works through servers that are in a dispute."""
    if voters := peers.list_voters(reports):
        with suppress(UnavailableError):
            async with peers.connect_to_server(random.choice(voters)) as store:
                await etcd_cluster.commit_barrier(store)
            return True
    return False


def _describe_obstacle(
    config: ServerConfig, disk: LocalDisk, reports: Collection[PeerReport]
) -> str | None:
    """Return why a member without a known fault may not start while there is no quorum."""
    minority_count = get_minority_count(len(config.servers))
    # With fewer disks no quorum can form, and a peer that arrives later may know of a rollback.
    disk_count = 1 + sum(report.has_usable_disk for report in reports)
    if disk_count <= minority_count:
        return (
            f"{disk_count} of the {minority_count + 1} needed servers have a usable disk and "
            "answer on supervisor_port"
        )
    # A rollback goes unnoticed only if each server that has recorded it is absent or reverted.
    present_names = {config.address.name, *(report.server_name for report in reports)}
    absent_names = [server.name for server in config.servers if server.name not in present_names]
    proven_count = sum(bool(item.has_usable_disk and item.is_disk_proven) for item in reports)
    if disk.is_proven or not absent_names or len(config.servers) - proven_count <= minority_count:
        return None
    if disk.record and disk.record.is_rollback_accepted:
        records = (report.record for report in reports if report.has_usable_disk)
        if 1 + sum(bool(item and item.is_rollback_accepted) for item in records) > minority_count:
            return None
        return (
            f"the disk is an old copy, and {', '.join(absent_names)} cannot be reached and may "
            "hold the later writes. Start the missing servers, or restore a backup"
        )
    return (
        "after a late first start, a reboot, an upgrade or damage to the end of its Raft log, "
        "this server cannot tell "
        f"whether its disk has lost writes while {', '.join(absent_names)} cannot be reached. "
        "Start the missing servers or, if this disk was neither damaged nor restored from a "
        "snapshot or copy, run on this machine: "
        f"layerfair server {shlex.quote(str(config.directory))} --confirm-disk"
    )


async def find_disk_fault(
    config: ServerConfig,
    disk: LocalDisk,
    peers: Peers,
    condition: MetadataCondition,
    defect: str | None,
) -> str | None:
    """Return why the disk can now be discarded, or None once it is safe to start etcd on it.

    A member with a `defect` has a valid Raft log, so it resumes if the others lack a quorum.
    """
    is_log_suspect = False
    if record := disk.record:
        if not (record.fault or record.is_rollback_accepted):
            await disk.save_fault(disk.copies.find_rollback(record))
        if not disk.get_fault():
            fault, is_log_suspect = await _check_files(config, disk, record)
            disk.set_fault(fault)
        defect = disk.database_damage or defect
    elif not config.metadata_directory.exists():
        return disk.get_fault()
    wait_log, ready_time = WaitLog("start etcd", condition), time.monotonic()
    has_barrier = False
    while True:
        reports = await peers.fetch_reports()
        if record and not disk.get_fault():
            # A record of an earlier release has no checksum, so its evidence is not made permanent.
            verified = (r for r in reports.values() if r.record and r.record.deployment_id)
            await disk.save_fault(find_rollback(record, verified))
            has_cluster_run = any(r.record and not r.record.is_founding for r in reports.values())
            disk.is_proven = disk.copies.is_proven(record, is_log_suspect, has_cluster_run)
            if not disk.is_proven or disk.copies.is_confirmed(record):
                disk.marked_peer_names = await asyncio.to_thread(
                    save_unproven_peers, config, record, reports
                )
        fault = disk.get_fault()
        suspicion = fault or (record and find_rollback(record, reports.values()))
        may_have_quorum = len(peers.list_voters(reports)) >= get_majority_count(len(peers.servers))
        if may_have_quorum or suspicion:
            with suppress(UnavailableError):
                found = await _check_against_quorum(config, disk, peers, reports)
                disk.is_proven = True  # The barrier has made its last entries dispensable.
                return "; ".join(filter(None, [fault or found, defect])) or None
        if suspicion:
            obstacle = f"{suspicion}; {describe_recovery(config, suspicion)}"
        else:
            obstacle = _describe_obstacle(config, disk, reports.values()) or ""
        if disk.database_damage and len(reports) < len(peers.servers) - 1:
            # As a leader it would copy the damage to lagging members, so it votes as a last resort.
            obstacle = obstacle or f"{disk.database_damage}; start the missing servers"
        if not obstacle and _is_outranked(config, disk, reports.values()):
            has_barrier = has_barrier or (
                may_have_quorum and await _has_committed_barrier(peers, reports)
            )
            if not (has_barrier or await _has_latest_log(disk, peers, reports)):
                obstacle = (
                    "this disk may have lost its last writes, so the other servers must form a "
                    "majority first. If they cannot, and this disk was neither damaged nor "
                    "restored from a snapshot or copy, run on this machine: "
                    f"layerfair server {shlex.quote(str(config.directory))} --confirm-disk"
                )
        is_confirmed = record is not None and disk.copies.is_confirmed(record)
        if not obstacle and record and not has_barrier and is_confirmed:
            obstacle = _describe_unproven_voters(config, reports.values())
            obstacle = obstacle or describe_absent_unproven_peers(config, record, reports)
            if obstacle and await _has_latest_log(disk, peers, reports):
                obstacle = ""
        if not (obstacle or disk.is_proven or has_barrier):
            obstacle = await _describe_unaware_peers(config, disk, peers, reports)
        # A pause or a stalled disk can outdate `reports`. So a start that depends on the peers is
        # announced first, and decided on reports that were requested after the announcement.
        is_decision_final = disk.is_start_announced or (disk.is_proven and not is_confirmed)
        if obstacle:
            disk.is_start_announced = False
            wait_log.report(obstacle)
            ready_time = time.monotonic()
        else:
            timeout = ABSENT_PEER_TIMEOUT_SECONDS if len(reports) < len(peers.servers) - 1 else 0.0
            # A quorum of the other servers may yet show a fault, or permit a repair.
            if (
                may_have_quorum
                or disk.database_damage
                or _is_dispensable(config, disk, reports.values())
            ):
                timeout = BARRIER_TIMEOUT_SECONDS
            # An earlier announcement would stop the confirmed disks for which this server waits.
            disk.is_start_announced = time.monotonic() - ready_time >= timeout
            if is_decision_final and disk.is_start_announced:
                disk.is_proven = disk.is_proven or has_barrier
                return None
        await asyncio.sleep(RETRY_DELAY_SECONDS)
