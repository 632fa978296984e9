"""Replaces a damaged database by an earlier state, on which etcd then replays the Raft log.

The entries that a snapshot has skipped come from the peers' logs. The member keeps its ID, its
term, its vote and its last entry, so the rules for old disks are unchanged.
See journal/database-rebuild.md.
"""

import asyncio
import logging
import shutil
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.files import create_directory, replace_file, stage_file, sync_path
from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.supervisor.bolt_file import PLACEHOLDER_BUCKET, Buckets
from layerfair.supervisor.bolt_writer import write_buckets
from layerfair.supervisor.content_digest import save_digest
from layerfair.supervisor.database_checkpoint import (
    Checkpoint,
    get_applied_index,
    load_checkpoint,
    read_retained_state,
)
from layerfair.supervisor.etcd_cluster import commit_barrier
from layerfair.supervisor.etcd_process import get_etcd_directory, list_snapshot_paths
from layerfair.supervisor.file_scrub import get_discard_marker_path
from layerfair.supervisor.log_history import LogHistory, get_snapshot_id, read_log_history
from layerfair.supervisor.peers import PeerReport, Peers
from layerfair.supervisor.provenance import Provenance
from layerfair.supervisor.raft_log import (
    ENTRY_RECORD,
    METADATA_RECORD,
    SNAPSHOT_RECORD,
    STATE_RECORD,
    encode_segment,
    is_snapshot_intact,
    list_segments,
    write_segment,
)

_FIRST_RETRY_DELAY_SECONDS = 1.0
_MAX_RETRY_DELAY_SECONDS = 30.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _RebuildPlan:
    checkpoint: Checkpoint
    buckets: Buckets
    snapshot_files: dict[str, bytes]
    records: list[tuple[int, bytes]]


async def has_well_formed_peer(peers: Peers, reports: Mapping[str, PeerReport]) -> bool:
    """Return whether a rejoin, which discards the log and the retained file, has a source.

    A voter may not know of its damage yet, and a lagging one is about to receive a snapshot. So
    only a check of its file after a barrier counts.
    """
    for voter in peers.list_voters(reports):
        if not reports[voter.name].is_database_malformed:
            with suppress(UnavailableError):
                async with peers.connect_to_server(voter) as store:
                    await commit_barrier(store)
                report = await peers.fetch_checked_report(voter)
                if report and report.is_voting and report.is_database_malformed is False:
                    return True
    return False


def _find_snapshot(
    config: ServerConfig, history: LogHistory, applied_index: int
) -> tuple[bytes, dict[str, bytes]] | None:
    """Return the record and the file of the last snapshot from which etcd can reach the index."""
    paths = {path.name: path for path in list_snapshot_paths(config)}
    for record in reversed(history.snapshots):
        term, index = get_snapshot_id(record)
        if index == 0:
            return record, {}
        path = paths.get(f"{term:016x}-{index:016x}.snap")
        if index <= applied_index and path and is_snapshot_intact(content := path.read_bytes()):
            return record, {path.name: content}
    return None


async def _collect_entries(
    peers: Peers, history: LogHistory, base_index: int
) -> list[bytes] | None:
    """Return the local log from `base_index` on, or None if no reachable peer can fill a gap."""
    first_id, entries = history.get_last_id(), list[bytes]()
    while first_id and first_id[1] > base_index:
        if not (run := history.find_entries(base_index, first_id)).entries:
            reports = await peers.fetch_reports()  # A paused peer would cost a long timeout.
            servers = [server for server in peers.list_others() if server.name in reports]
            while servers and not run.entries:
                run = await peers.fetch_entries(servers.pop(), base_index, first_id)
        first_id, entries = run.base_id if run.entries else None, run.entries + entries
    return entries if first_id else None


async def _plan_rebuild(
    config: ServerConfig, peers: Peers, allows_placeholder: bool
) -> _RebuildPlan | None:
    if (checkpoint := await asyncio.to_thread(load_checkpoint, config)) is None:
        return None
    history = await read_log_history(get_etcd_directory(config))
    buckets = await asyncio.to_thread(read_retained_state, config, checkpoint, history)
    # Only a rejoin removes the operator's marker, so a rebuilt file would count as damaged too.
    if buckets is None or get_discard_marker_path(config).exists():
        if not allows_placeholder:
            return None
        buckets = checkpoint.decode_buckets() | {b"key": {}, PLACEHOLDER_BUCKET: {}}
    applied_index = get_applied_index(buckets)
    if not (found := await asyncio.to_thread(_find_snapshot, config, history, applied_index)):
        return None
    snapshot, snapshot_files = found
    if (entries := await _collect_entries(peers, history, get_snapshot_id(snapshot)[1])) is None:
        return None
    earlier_run = history.find_entries(0, get_snapshot_id(snapshot))  # A peer may need it.
    records = [
        (METADATA_RECORD, history.last_records[METADATA_RECORD]),
        *(earlier_run.list_records() if earlier_run.entries else ()),
        (SNAPSHOT_RECORD, snapshot),
        *((ENTRY_RECORD, entry) for entry in entries),
        (STATE_RECORD, history.last_records[STATE_RECORD]),
    ]
    return _RebuildPlan(checkpoint, buckets, snapshot_files, records)


async def request_database_checks(peers: Peers) -> None:
    """The sender of a malformed snapshot then gives up its leadership, and answers no request."""
    with suppress(OSError):
        voters = peers.list_voters(await peers.fetch_reports())
        await gather_or_cancel(map(peers.fetch_checked_report, voters))


async def wait_until_rebuildable(config: ServerConfig, peers: Peers) -> None:
    """Return once `rebuild_database` is likely to succeed, so that etcd should stop."""
    await request_database_checks(peers)
    retry_delay = _FIRST_RETRY_DELAY_SECONDS
    while True:
        with suppress(OSError):  # etcd can delete a file meanwhile.
            if await _plan_rebuild(config, peers, allows_placeholder=False):
                return
        await asyncio.sleep(retry_delay)
        retry_delay = min(2 * retry_delay, _MAX_RETRY_DELAY_SECONDS)


def _get_rebuilt_directory(config: ServerConfig) -> Path:
    return config.metadata_directory / "rebuilt-member-v1"


def _get_unused_directory(config: ServerConfig) -> Path:
    """Holds the new files until they are complete, and the old ones until they are deleted."""
    return config.metadata_directory / "unused-member-v1"


def _write_member(config: ServerConfig, plan: _RebuildPlan, directory: Path) -> None:
    create_directory(directory / "snap")
    with stage_file(directory / "snap/db") as path:
        path.touch(0o600)
        with path.open("wb") as file:
            write_buckets(file, plan.buckets)
    for name, content in plan.snapshot_files.items():
        replace_file(directory / "snap" / name, content)
    # An earlier name would look like a truncated log. See `read_log_extent`.
    sequence = int(list_segments(get_etcd_directory(config))[-1].name[:16], 16) + 1
    write_segment(directory / "wal", sequence, encode_segment(plan.records))


def _install_plan(config: ServerConfig, plan: _RebuildPlan) -> None:
    """The rename commits the rebuild. The digest and the provenance hold only for the new inode."""
    directory, checkpoint = _get_unused_directory(config), plan.checkpoint
    try:
        _write_member(config, plan, directory)
        if PLACEHOLDER_BUCKET not in plan.buckets:
            inode, provenance = (directory / "snap/db").stat().st_ino, Provenance(config)
            save_digest(config, checkpoint.digest and replace(checkpoint.digest, inode=inode))
            provenance.set_independent_inode(None if checkpoint.is_copy else inode)
            provenance.save_changes()
        sync_path(directory.rename(_get_rebuilt_directory(config)).parent)
    finally:
        finish_rebuild(config)


def finish_rebuild(config: ServerConfig) -> None:
    """Install a committed rebuild, and delete any other. Call this before etcd's files are read."""
    member_directory, unused = get_etcd_directory(config) / "member", _get_unused_directory(config)
    if (rebuilt_directory := _get_rebuilt_directory(config)).exists():
        if member_directory.exists():
            member_directory.rename(unused)
        rebuilt_directory.rename(member_directory)
        sync_path(member_directory.parent)
        sync_path(config.metadata_directory)
    shutil.rmtree(unused, ignore_errors=True)


async def rebuild_database(config: ServerConfig, peers: Peers, allows_placeholder: bool) -> bool:
    """Return whether the database is intact again. etcd must not be running.

    With `allows_placeholder`, a member without an intact earlier file gets one without keys, which
    counts as malformed. It can then vote, which the intact members may need in order to replace it.
    """
    if (plan := await _plan_rebuild(config, peers, allows_placeholder)) is None:
        return False
    await asyncio.to_thread(_install_plan, config, plan)
    if PLACEHOLDER_BUCKET in plan.buckets:
        logger.error("etcd cannot run on its malformed database; it now votes with an empty one")
        return False
    logger.error(
        "a snapshot has supplied a damaged etcd database; rebuilt this one from its earlier file "
        "and the Raft log. Check the machines' disks and memory"
    )
    return True
