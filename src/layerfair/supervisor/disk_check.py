"""Reads the disk and asks the peers until `decide_start` lets the member start or rejoin."""

import asyncio
import random
import time
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace

from layerfair._support.device_reads import DAMAGE_ERRORS
from layerfair.config import ServerAddress, ServerConfig
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata.condition import MetadataCondition
from layerfair.supervisor import etcd_cluster
from layerfair.supervisor.bolt_file import read_applied_index
from layerfair.supervisor.clean_stop import get_witness_waiver_path, is_confirmed_by_witnesses
from layerfair.supervisor.database_rebuild import has_well_formed_peer
from layerfair.supervisor.disk import DiskRecord, Position
from layerfair.supervisor.etcd_process import get_database_path, get_etcd_directory, has_raft_log
from layerfair.supervisor.file_scrub import find_database_damage
from layerfair.supervisor.local_disk import LocalDisk
from layerfair.supervisor.peers import PeerReport, Peers
from layerfair.supervisor.raft_log import delete_unused_log
from layerfair.supervisor.start_decision import (
    Decision,
    DiskState,
    Exit,
    LogEntry,
    Probe,
    ProbeResults,
    QuorumView,
    Rejoin,
    Start,
    Timeouts,
    Wait,
    decide_start,
    find_rollback,
    is_quorum_view_needed,
    should_withdraw,
)
from layerfair.supervisor.unproven_peers import (
    get_withdrawal_path,
    read_markers,
    save_unproven_peers,
    save_withdrawal,
)
from layerfair.supervisor.waiting import RETRY_DELAY_SECONDS, WaitLog

ABSENT_PEER_TIMEOUT_SECONDS = 2.0
BARRIER_TIMEOUT_SECONDS = 6.0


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
        log_end = await disk.read_log_end()
    except OSError as error:
        if error.errno not in DAMAGE_ERRORS:
            raise
        return f"a file in {directory} is unreadable: {error.strerror}", True
    description = f"the Raft log ends at entry {log_end.last_index}"
    if log_end.last_index < record.log_index:
        return f"{description}, and it had entry {record.log_index}", True
    # etcd would skip the entries in between, and apply the later ones to an older state.
    if log_end.last_index < applied_index:
        return f"{description}, and the database at {applied_index}", True
    # `--accept-rollback` reads this fault from the record.
    await disk.save_fault(disk.copies.find_log_rollback(record, log_end))
    is_behind = disk.copies.is_behind_last_start(disk.last_entry)
    if stop := record.latest_stop:  # It has replaced the copy in memory.
        is_behind |= disk.last_entry < stop.last_entry
    return None, is_behind or await asyncio.to_thread(log_end.is_damaged)


def _is_confirmed_without_operator(
    config: ServerConfig, disk: LocalDisk, reports: Mapping[str, PeerReport]
) -> bool:
    """An unused disk may have replaced a lost one, which is no revert."""
    record = disk.record
    if record is None or record.fault or record.is_rollback_accepted or record.is_founding:
        return False
    return not disk.copies.is_log_truncated() and (
        config.assume_disk_never_reverted
        or is_confirmed_by_witnesses(record, disk.last_entry, reports.values())
    )


async def _update_disk_state(
    config: ServerConfig,
    disk: LocalDisk,
    reports: Mapping[str, PeerReport],
    is_log_suspect: bool,
    defect: str | None,
) -> DiskState:
    """Store what `reports` show about this disk and those of the peers."""
    is_confirmed = False
    if (record := disk.record) and not record.fault:
        # A record of an earlier release has no checksum, so its evidence is not made permanent.
        verified = (r for r in reports.values() if r.record and r.record.deployment_id)
        await disk.save_fault(find_rollback(record, verified))
        has_cluster_run = any(r.record and not r.record.is_founding for r in reports.values())
        disk.is_proven = disk.copies.is_proven(record, is_log_suspect, has_cluster_run)
        is_confirmed = disk.copies.is_confirmed(record)
        disk.is_withdrawn = get_withdrawal_path(config, record).exists()
        if disk.is_withdrawn:
            disk.is_proven = disk.is_proven and is_confirmed
        if not (disk.is_proven or is_log_suspect):
            disk.is_proven = is_confirmed = _is_confirmed_without_operator(config, disk, reports)
        disk.is_confirmed = is_confirmed
        if not disk.is_proven or is_confirmed:
            disk.marked_peer_names = await asyncio.to_thread(
                save_unproven_peers, config, record, reports
            )
    waiver_path = get_witness_waiver_path(config, record) if record else None
    return DiskState(
        server_name=config.address.name,
        server_names=tuple(server.name for server in config.servers),
        server_directory=config.directory,
        record=disk.record,
        is_proven=bool(disk.is_proven),
        is_confirmed=is_confirmed,
        has_raft_log=has_raft_log(config),
        last_entry=disk.last_entry,
        database_damage=disk.database_damage,
        defect=defect,
        is_start_announced=disk.is_start_announced,
        is_withdrawn=disk.is_withdrawn,
        marker_paths=read_markers(config, record) if record and is_confirmed else {},
        witness_waiver_path=None if waiver_path and waiver_path.exists() else waiver_path,
    )


async def _check_for_lost_writes(
    name: str, observed: Position, peers: Peers, reports: Mapping[str, PeerReport]
) -> None:
    """Raise UnavailableError if any voter has the position that server `name` saw committed."""
    for voter in peers.list_voters(reports):
        if reports[voter.name].database_state == "verified":
            async with peers.connect_to_server(voter) as store:
                positions = (await etcd_cluster.read_cluster_state(store)).positions
            if positions.get(name, Position()) >= observed:
                raise UnavailableError(f"the other servers disagree on {name}")


async def _fetch_quorum_view(
    disk: DiskState, peers: Peers, reports: Mapping[str, PeerReport]
) -> QuorumView:
    async with peers.connect_to_voter(reports) as store:
        await etcd_cluster.commit_barrier(store)
        state = await etcd_cluster.read_cluster_state(store)
        membership = await etcd_cluster.read_membership(store)
    peers.learn_addresses(state.addresses)
    name = disk.server_name
    committed = state.positions.get(name, Position())
    observed = disk.record.observed_positions.get(name, Position()) if disk.record else Position()
    if committed < observed:
        await _check_for_lost_writes(name, observed, peers, reports)
    address = peers.servers[disk.server_names.index(name)]
    is_rejoin_optional = (disk.database_damage or disk.defect) and not disk.fault
    if is_rejoin_optional and not await has_well_formed_peer(peers, reports):
        raise UnavailableError("no running server has a well-formed etcd database to copy")
    return QuorumView(committed, membership.find_member(address.etcd_peer_url))


async def _has_committed_barrier(peers: Peers, reports: Mapping[str, PeerReport]) -> bool:
    """A barrier reads no database, so it also works through servers that are in a dispute."""
    with suppress(UnavailableError):
        async with peers.connect_to_server(random.choice(peers.list_voters(reports))) as store:
            await etcd_cluster.commit_barrier(store)
        return True
    return False


async def _fetch_committed_entry(peers: Peers, voter: ServerAddress) -> LogEntry | None:
    with suppress(UnavailableError):
        async with peers.connect_to_server(voter) as store:
            status = await store.gateway.call("maintenance/status", {})
        return int(status.get("raftTerm", 0)), int(status.get("raftIndex", 0))
    return None


async def _probe_and_decide(
    disk: DiskState,
    peers: Peers,
    reports: Mapping[str, PeerReport],
    has_barrier: bool,
    ready_time: float,
) -> tuple[Decision, bool]:
    """Return the decision after each probe that it asks for, and the new `has_barrier`."""
    results, sent_probes = ProbeResults(has_barrier=has_barrier), set[Probe]()
    timeouts = Timeouts(ABSENT_PEER_TIMEOUT_SECONDS, BARRIER_TIMEOUT_SECONDS)
    if is_quorum_view_needed(disk, reports.values()):
        with suppress(UnavailableError):
            results = replace(results, quorum=await _fetch_quorum_view(disk, peers, reports))
    while True:
        elapsed_seconds = time.monotonic() - ready_time
        decision = decide_start(disk, reports.values(), results, elapsed_seconds, timeouts)
        probes = decision.probes if isinstance(decision, Wait) else ()
        if (probe := next((item for item in probes if item not in sent_probes), None)) is None:
            return decision, results.has_barrier
        sent_probes.add(probe)
        if probe is Probe.BARRIER:
            results = replace(results, has_barrier=await _has_committed_barrier(peers, reports))
        else:
            voters = peers.list_voters(reports)
            entries = {voter.name: await _fetch_committed_entry(peers, voter) for voter in voters}
            results = replace(results, committed_entries=entries)


async def find_disk_fault(
    config: ServerConfig,
    disk: LocalDisk,
    peers: Peers,
    condition: MetadataCondition,
    defect: str | None,
    is_failing: bool,
) -> str | None:
    """Return why the disk can now be discarded, or None once it is safe to start etcd on it.

    `is_failing` means that the latest runs of etcd were all short, or that one had no quorum.
    """
    is_log_suspect = False
    if record := disk.record:
        if not (record.fault or record.is_rollback_accepted):
            await disk.save_fault(disk.copies.find_rollback(record))
        if not disk.get_fault():
            fault, is_log_suspect = await _check_files(config, disk, record)
            disk.set_fault(fault)
    elif not config.metadata_directory.exists():
        return disk.get_fault()
    wait_log, ready_time = WaitLog("start etcd", condition), time.monotonic()
    has_barrier = False
    while True:
        reports = await peers.fetch_reports()
        state = await _update_disk_state(config, disk, reports, is_log_suspect, defect)
        is_due = is_failing and not (state.fault or state.is_withdrawn or state.is_confirmed)
        is_due = is_due and should_withdraw(len(config.servers), disk.last_entry, reports.values())
        if record and is_due:
            await asyncio.to_thread(save_withdrawal, config, record)
            state = await _update_disk_state(config, disk, reports, is_log_suspect, defect)
        decision, has_barrier = await _probe_and_decide(
            state, peers, reports, has_barrier, ready_time
        )
        match decision:
            case Start():
                disk.is_start_announced = True
                disk.is_proven = disk.is_proven or decision.has_barrier
                if record and disk.is_withdrawn and decision.has_barrier:
                    get_withdrawal_path(config, record).unlink(missing_ok=True)
                    disk.is_withdrawn = False
                if record and decision.is_rollback_cancelled:
                    await disk.save_record(
                        record.model_copy(update={"is_rollback_accepted": False})
                    )
                return None
            case Rejoin():
                disk.is_proven = True  # After the barrier, no quorum needs its last entries.
                return decision.reason
            case Exit():
                await disk.save_fault("the disk's history has diverged from the cluster's")
                raise ConfigurationError(
                    "the other servers have lost writes that this server saw committed, so "
                    f"{config.data_directory} may hold the only copy of them, and is left "
                    "unchanged. To give up those writes and rejoin, move that directory aside and "
                    "start the server again"
                )
        disk.is_start_announced = decision.is_start_announced
        has_barrier &= state.is_start_announced and decision.is_start_announced
        if decision.reason:
            wait_log.report(decision.reason)
            ready_time = time.monotonic()
        await asyncio.sleep(RETRY_DELAY_SECONDS)
