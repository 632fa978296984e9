"""Lets the running peers confirm a disk after a reboot, if they have no majority without it.

After etcd has exited, the server stores the token of its session with each of those peers, the
witnesses. It starts etcd again only once a token is invalid: after its own request to a witness, or
after a revocation, which follows the return of an absent voter. So if all tokens are still valid,
etcd has not run since, and the disk that holds them is current.
See journal/clean-stops.md.
"""

import asyncio
import logging
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from layerfair._support.concurrency import get_first_result
from layerfair._support.quorum import get_majority_count, get_minority_count
from layerfair.config import ServerAddress, ServerConfig
from layerfair.errors import UnavailableError
from layerfair.supervisor.disk import CleanStop, DiskRecord, Position, save_record
from layerfair.supervisor.etcd_cluster import commit_barrier
from layerfair.supervisor.local_disk import LocalDisk
from layerfair.supervisor.peers import PeerReport, Peers
from layerfair.supervisor.waiting import RETRY_DELAY_SECONDS

WITNESS_CHECK_DELAY_SECONDS = 2.0
"""A peer that stops within this time is no witness, as when all servers are stopped together."""
_BARRIER_TIMEOUT_SECONDS = 0.9

logger = logging.getLogger(__name__)


def select_witness_tokens(server_count: int, reports: Iterable[PeerReport]) -> dict[str, str]:
    """Return the tokens of the best connected voters that are a bare majority with this server.

    Every majority of the other servers then includes a witness. With fewer voters, return none.
    """
    voters = [report for report in reports if report.is_voting and report.session_tokens.current]

    def count_links(voter: PeerReport) -> int:
        return sum(
            voter.can_reach(r.server_name) and r.can_reach(voter.server_name) for r in voters
        )

    witness_count = get_majority_count(server_count) - 1
    witnesses = sorted(voters, key=count_links, reverse=True)[:witness_count]
    tokens = {report.server_name: report.session_tokens.current or "" for report in witnesses}
    return tokens if len(tokens) == witness_count else {}


def may_record_stop(
    has_started: bool, is_proven: bool, is_confirmed: bool, has_witnesses: bool
) -> bool:
    """Return whether a new stop may prove the disk, and replace the witnesses of the last one.

    Until `decide_start` has let etcd start, a confirmed disk must keep its waits, and the earlier
    witnesses may all hold valid tokens.
    """
    return is_proven and (has_started or not (is_confirmed or has_witnesses))


def is_confirmed_by_witnesses(
    record: DiskRecord, last_entry: tuple[int, int], reports: Iterable[PeerReport]
) -> bool:
    """`last_entry` is the end of the Raft log, which can be reverted without the record."""
    if (stop := record.latest_stop) is None or last_entry < stop.last_entry:
        return False
    tokens = {report.server_name: report.session_tokens.previous for report in reports}
    return stop.tokens.items() <= tokens.items()


def get_witness_waiver_path(config: ServerConfig, record: DiskRecord) -> Path:
    """With this file, an operator states that the process of a witness has ended."""
    join_revision, sequence = record.position
    return config.metadata_directory / f"witness-ended-v1-{join_revision}-{sequence}"


async def _wait_for_barrier(peers: Peers, voter: ServerAddress) -> None:
    async with peers.connect_to_server(voter) as store:
        while True:
            # A request that was forwarded to this server, as the leader, is lost.
            with suppress(UnavailableError, TimeoutError):
                return await asyncio.wait_for(commit_barrier(store), _BARRIER_TIMEOUT_SECONDS)
            await asyncio.sleep(RETRY_DELAY_SECONDS)


async def _find_witnesses(peers: Peers) -> dict[str, PeerReport]:
    """Return none if the other servers commit without this one. That they run does not show it."""
    server_count, reports = len(peers.servers), await peers.fetch_reports()
    if not select_witness_tokens(server_count, reports.values()):
        return {}
    voters = peers.list_voters(reports)
    if len(voters) < get_majority_count(server_count):
        await asyncio.sleep(WITNESS_CHECK_DELAY_SECONDS)
    else:
        with suppress(TimeoutError):
            async with asyncio.timeout(WITNESS_CHECK_DELAY_SECONDS):
                await get_first_result(_wait_for_barrier(peers, voter) for voter in voters)
            return {}
        reports = await peers.fetch_named_reports([voter.name for voter in voters])
    peers.witness_names = tuple(select_witness_tokens(server_count, reports.values()))
    return await peers.fetch_named_reports(peers.witness_names)


async def _renew_tokens(peers: Peers, record: DiskRecord, stop: CleanStop) -> DiskRecord | None:
    """The disk's check has used up the tokens, although etcd has not run.

    The witnesses and the position stay the same, so the record proves no more than before.
    """
    peers.witness_names = tuple(stop.tokens)
    reports = await peers.fetch_named_reports(stop.tokens)
    if not is_confirmed_by_witnesses(record, stop.last_entry, reports.values()):
        return None
    tokens = {name: reports[name].session_tokens.current for name in stop.tokens}
    return record.model_copy(update={"clean_stop": stop.model_copy(update={"tokens": tokens})})


async def save_clean_stop(config: ServerConfig, disk: LocalDisk, peers: Peers) -> None:
    """Call this when the process ends, while etcd does not run."""
    server_count, record = len(config.servers), disk.record
    if config.assume_disk_never_reverted or not get_minority_count(server_count):
        return
    if record is None or record.fault or record.is_rollback_accepted:
        return
    if record.is_founding or not record.is_voter:
        return
    stop = record.latest_stop
    if not may_record_stop(disk.has_started, bool(disk.is_proven), disk.is_confirmed, bool(stop)):
        if stop and not disk.has_started and (record := await _renew_tokens(peers, record, stop)):
            await asyncio.to_thread(save_record, config, record)
        return
    reports = await _find_witnesses(peers)
    if not (tokens := select_witness_tokens(server_count, reports.values())):
        return
    # This exposes every copy without the tokens. A cancelled write may have stored sequence + 1.
    position = Position(record.position.join_revision, record.position.sequence + 2)
    stop = CleanStop(
        position=position,
        last_entry=disk.get_last_entry(),
        tokens=tokens,
        generations={name: reports[name].generation for name in tokens},
    )
    await disk.save_record(record.model_copy(update={"position": position, "clean_stop": stop}))
    logger.info("the next start needs %s, which can confirm this disk", ", ".join(tokens))
