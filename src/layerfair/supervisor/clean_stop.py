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
from pathlib import Path

from layerfair._support.quorum import get_majority_count, get_minority_count
from layerfair.config import ServerConfig
from layerfair.supervisor.disk import CleanStop, DiskRecord, Position
from layerfair.supervisor.local_disk import LocalDisk
from layerfair.supervisor.peers import PeerReport, Peers

WITNESS_CHECK_DELAY_SECONDS = 2.0
"""A peer that stops within this time is no witness, as when all servers are stopped together."""

logger = logging.getLogger(__name__)


def select_witness_tokens(server_count: int, reports: Iterable[PeerReport]) -> dict[str, str]:
    """Return no token unless this server completes a bare majority.

    Every majority of the other servers then includes a witness.
    """
    tokens = {r.server_name: r.session_tokens.current or "" for r in reports if r.is_voting}
    is_needed = len(tokens) == get_majority_count(server_count) - 1
    return tokens if is_needed and all(tokens.values()) else {}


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


async def save_clean_stop(config: ServerConfig, disk: LocalDisk, peers: Peers) -> None:
    """Call this only after a run of etcd that has reached a quorum, and has exited."""
    server_count, record = len(config.servers), disk.record
    if config.assume_disk_never_reverted or not get_minority_count(server_count):
        return
    if record is None or record.fault or record.is_rollback_accepted or not record.is_voter:
        return
    if tokens := select_witness_tokens(server_count, (await peers.fetch_reports()).values()):
        await asyncio.sleep(WITNESS_CHECK_DELAY_SECONDS)
        peers.witness_names = tuple(tokens)
        reports = await peers.fetch_named_reports(tokens)
        tokens = select_witness_tokens(server_count, reports.values())
    if not tokens:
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
