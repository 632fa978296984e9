"""Decides whether the local etcd member may resume under its old ID."""

import asyncio
import logging
import time
from collections.abc import Iterable
from contextlib import suppress

from layerfair._support.quorum import get_majority_count, get_minority_count
from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor import etcd_cluster
from layerfair.supervisor.disk import DiskRecord, Position
from layerfair.supervisor.etcd_process import has_raft_log
from layerfair.supervisor.peers import PeerReport, Peers
from layerfair.supervisor.waiting import RETRY_DELAY_SECONDS, WaitLog

ABSENT_PEER_TIMEOUT_SECONDS = 2.0
"""Without a quorum: how long to wait for the remaining peers once enough disks are present."""
BARRIER_TIMEOUT_SECONDS = 6.0
"""How long enough running peers get to form a quorum without this server."""

logger = logging.getLogger(__name__)


def find_rollback(record: DiskRecord, reports: Iterable[PeerReport]) -> str | None:
    for report in reports:
        positions = report.record.observed_positions if report.record else {}
        if (observed := positions.get(record.server_name, Position())) > record.position:
            return (
                f"the disk is an old copy: it is at {record.position}, "
                f"and {report.server_name} has recorded {observed}"
            )
    return None


async def _check_against_quorum(
    config: ServerConfig, record: DiskRecord, peers: Peers, store: EtcdStore
) -> str | None:
    # After the barrier, a quorum without this server holds every committed write. A rollback
    # too recent for any peer's record can then no longer lose one.
    await etcd_cluster.commit_barrier(store)
    await etcd_cluster.publish_address(store, config.address)
    state = await etcd_cluster.read_cluster_state(store)
    peers.learn_addresses(state.addresses)
    committed = state.positions.get(record.server_name, Position())
    if committed > record.position:
        return f"the disk is an old copy: it is at {record.position}, and announced {committed}"
    if committed < record.observed_positions.get(record.server_name, Position()):
        logger.critical(
            "the cluster has lost writes that this server saw committed, after more than a "
            "minority of servers failed; this server now adopts the cluster's history"
        )
        return "the disk's history has diverged from the cluster's"
    member = (await etcd_cluster.read_membership(store)).find_member(config.address.etcd_peer_url)
    if member is None or record.member_id not in (None, member.member_id):
        return "its etcd member was removed"
    if member.has_started and not has_raft_log(config):
        return "its etcd member has run before, and the Raft log is missing"
    return None


async def find_disk_fault(
    config: ServerConfig, record: DiskRecord, peers: Peers, is_etcd_failing: bool
) -> str | None:
    """Return why the disk must be discarded, or None once it is safe to start etcd on it."""
    server_count = len(peers.servers)
    min_disk_count = get_minority_count(server_count) + 1
    wait_log = WaitLog("start etcd")
    enough_disks_time = time.monotonic()
    while True:
        reports = await peers.fetch_reports()
        if rollback := find_rollback(record, reports.values()):
            return rollback
        voter_count = sum(report.is_voting for report in reports.values())
        may_have_quorum = voter_count >= get_majority_count(server_count)
        if may_have_quorum:
            with suppress(UnavailableError):
                async with peers.connect_to_voter(reports) as store:
                    fault = await _check_against_quorum(config, record, peers, store)
                # Giving up a member that cannot run is safe only while the others have a quorum.
                return fault or ("etcd keeps failing on it" if is_etcd_failing else None)

        # With fewer disks no quorum can form, and a peer that arrives later may know of a rollback.
        disk_count = 1 + sum(report.record is not None for report in reports.values())
        if disk_count < min_disk_count:
            wait_log.report(f"{disk_count} of the {min_disk_count} needed servers are present")
            enough_disks_time = time.monotonic()
        else:
            timeout = ABSENT_PEER_TIMEOUT_SECONDS if len(reports) < server_count - 1 else 0.0
            timeout = BARRIER_TIMEOUT_SECONDS if may_have_quorum else timeout
            if time.monotonic() - enough_disks_time >= timeout:
                return None
        await asyncio.sleep(RETRY_DELAY_SECONDS)
