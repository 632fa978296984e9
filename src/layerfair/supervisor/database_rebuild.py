"""Rebuilds the local database file once snapshots have left only malformed ones.

The readable rows are completed from the retained file, and the result is installed only if it
matches a content digest. The Raft log and the applied index stay, so the member keeps its vote.
See journal/database-rebuild.md.
"""

import asyncio
import logging
from collections.abc import Collection, Mapping
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from layerfair._support.files import stage_file, sync_path
from layerfair._support.quorum import get_minority_count
from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.supervisor.bolt_file import (
    Buckets,
    Rows,
    decode_row,
    find_structural_damage,
    list_live_entries,
    salvage_buckets,
)
from layerfair.supervisor.bolt_writer import write_buckets
from layerfair.supervisor.content_digest import (
    ContentDigest,
    DigestTracker,
    load_digest,
    save_digest,
    sync_digest,
)
from layerfair.supervisor.etcd_cluster import commit_barrier
from layerfair.supervisor.etcd_process import get_database_path
from layerfair.supervisor.key_repair import get_retained_database_path, plan_repair, sum_hashes
from layerfair.supervisor.peers import PeerReport, Peers
from layerfair.supervisor.stored_entries import StoredEntry

_POLL_INTERVAL_SECONDS = 1.0
_MAX_RETRY_DELAY_SECONDS = 60.0

logger = logging.getLogger(__name__)


def _index_entries(rows: Rows) -> dict[bytes, StoredEntry]:
    return {entry[0]: StoredEntry(*entry) for entry in list_live_entries(sorted(rows.items()))}


def _restore_rows(rows: Rows, retained_rows: Rows, digest_value: int) -> Rows:
    changes = plan_repair(_index_entries(retained_rows), _index_entries(rows), digest_value)
    changed_keys = {change.key for change in changes}
    originals = {change.original for change in changes}
    return {
        revision: message
        for revision, message in rows.items()
        if decode_row(revision, message)[0] not in changed_keys
    } | {row[0]: row[1] for row in retained_rows.items() if decode_row(*row) in originals}


def _plan_rebuild(config: ServerConfig, digest: ContentDigest) -> Buckets | None:
    """Return contents that match `digest`, or None if there are none or the file is well-formed."""
    path = get_database_path(config)
    if not find_structural_damage(path) or not (buckets := salvage_buckets(path)):
        return None
    retained_rows = salvage_buckets(get_retained_database_path(config)).get(b"key", {})
    rows = _restore_rows(buckets[b"key"], retained_rows, digest.value)
    # etcd resumes at the later of these two revisions.
    last_revision = max([*rows, buckets[b"meta"].get(b"finishedCompactRev", b"")])
    contents = int.from_bytes(last_revision[:8]), sum_hashes(_index_entries(rows).values())
    return buckets | {b"key": rows} if contents == (digest.revision, digest.value) else None


def _select_digests(digests: Collection[ContentDigest | None]) -> list[ContentDigest]:
    """An older digest misses the later writes, and that of a replaced file may have its damage."""
    revision = max((digest.revision for digest in digests if digest), default=0)
    return [digest for digest in digests if digest and digest.inode and digest.revision == revision]


async def has_well_formed_peer(peers: Peers, reports: Mapping[str, PeerReport]) -> bool:
    """Return whether a rejoin, which discards the digest and the retained file, has a source.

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


async def wait_until_rebuildable(
    config: ServerConfig, peers: Peers, tracker: DigestTracker
) -> ContentDigest:
    """Return the digest for `rebuild_database`, once no running peer can supply a database."""
    retry_delay = _POLL_INTERVAL_SECONDS
    while True:
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        with suppress(OSError):
            reports = await peers.fetch_reports()
            voters = [reports[voter.name] for voter in peers.list_voters(reports)]
            has_majority = len(voters) >= get_minority_count(len(peers.servers))
            if has_majority and all(report.is_database_malformed for report in voters):
                reported_digests = [report.content_digest for report in voters]
                for digest in _select_digests([tracker.read_digest(), *reported_digests]):
                    if await asyncio.to_thread(_plan_rebuild, config, digest):
                        return digest
                await asyncio.sleep(retry_delay)
                retry_delay = min(2 * retry_delay, _MAX_RETRY_DELAY_SECONDS)


def _get_rebuilt_path(config: ServerConfig) -> Path:
    return config.metadata_directory / "rebuilt-database-v1"


def rebuild_database(config: ServerConfig, digest: ContentDigest) -> bool:
    """Return whether the file was replaced. etcd must not be running.

    The local digest may be the only one with an inode, so it never loses that inode. Saving it with
    the new file's inode commits the rebuild.
    """
    if (buckets := _plan_rebuild(config, digest)) is None:
        return False
    with stage_file(path := _get_rebuilt_path(config)) as staged_path:
        staged_path.touch(0o600)
        with staged_path.open("wb") as file:
            write_buckets(file, buckets)
    save_digest(config, replace(digest, inode=path.stat().st_ino))
    return finish_rebuild(config)


def finish_rebuild(config: ServerConfig) -> bool:
    """Install a committed rebuild and return True, or delete another. Call before etcd starts."""
    if not (path := _get_rebuilt_path(config)).exists():
        return False
    if (digest := load_digest(config)) is None or digest.inode != path.stat().st_ino:
        path.unlink()
        return False
    sync_digest(config)
    sync_path(path.replace(get_database_path(config)).parent)
    sync_path(path.parent)
    logger.error(
        "the etcd databases of all running servers were malformed; rebuilt this one at revision "
        "%d. Check the machines' disks and memory",
        digest.revision,
    )
    return True
