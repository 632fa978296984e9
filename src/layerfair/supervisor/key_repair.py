"""Restores the keys that a damaged leader has copied to the other servers.

etcd replaces the database of a lagging member by the leader's, even if it was the last intact one.
A hard link keeps the replaced file until its successor is verified. Entries of that file are
written back only if they make the database match a content digest, which depends on neither file.
See journal/key-repair.md.
"""

import asyncio
import json
import logging
import os
import random
from base64 import b64decode, b64encode
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple

from layerfair._support.files import sync_path
from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.metadata.etcd import LARGE_READ_TIMEOUT_SECONDS, EtcdStore
from layerfair.supervisor.bolt_file import read_entries
from layerfair.supervisor.content_digest import DIGEST_MODULUS, REPAIR_KEY, ContentDigest
from layerfair.supervisor.etcd_process import MAX_LOG_ENTRY_COUNT, get_database_path
from layerfair.supervisor.peers import Peers
from layerfair.supervisor.stored_entries import StoredEntry, scan_entries

_ORDER_KEY = b"cluster/repair-order"
"""The original revisions of the restored keys. No database is verified while it exists."""
_MAX_CONFLICT_DELAY_SECONDS = 2.0

logger = logging.getLogger(__name__)


class KeyChange(NamedTuple):
    """None stands for an absent key."""

    key: bytes
    current: StoredEntry | None
    original: StoredEntry | None

    def compute_digest_change(self) -> int:
        return sum_hashes([self.original]) - sum_hashes([self.current])


def sum_hashes(entries: Iterable[StoredEntry | None]) -> int:
    return sum(entry.compute_hash() for entry in entries if entry) % DIGEST_MODULUS


def get_retained_database_path(config: ServerConfig) -> Path:
    return config.metadata_directory / "retained-database-v1"


def retain_database(config: ServerConfig, inode: int | None) -> None:
    """Link the database file if it still is `inode`, and release the previous one."""
    path = get_retained_database_path(config)
    with suppress(OSError):
        if path.stat().st_ino == inode:
            return
    staged_path = path.with_name(f".{path.name}")
    with suppress(OSError):  # On a full disk, for example. The next comparison tries again.
        staged_path.unlink(missing_ok=True)
        os.link(get_database_path(config), staged_path)
        if staged_path.stat().st_ino == inode:
            staged_path.replace(path)
            sync_path(path.parent)
        staged_path.unlink(missing_ok=True)


def _find_run(changes: Sequence[KeyChange], digest_change: int) -> Sequence[KeyChange] | None:
    """Return consecutive `changes` that add up to `digest_change`, modulo `DIGEST_MODULUS`."""
    total, start_by_total = 0, {0: 0}
    for end, change in enumerate(changes, 1):
        total = (total + change.compute_digest_change()) % DIGEST_MODULUS
        if (start := start_by_total.get((total - digest_change) % DIGEST_MODULUS)) is not None:
            return changes[start:end]
        start_by_total[total] = end
    return None


def plan_repair(
    originals: Mapping[bytes, StoredEntry], entries: Mapping[bytes, StoredEntry], digest_value: int
) -> list[KeyChange]:
    """Return the changes that give `entries` the `digest_value`, or none if `originals` cannot.

    `originals` are of an earlier revision. A key that is absent or newer in `entries` may have
    been deleted or written since. Pages are ordered by revision, so damaged keys are consecutive.
    """
    last_revision = max((entry.revision for entry in originals.values()), default=0)
    damaged, absent, newer = [], [], []
    for key in sorted(originals.keys() | entries.keys()):
        change = KeyChange(key, entry := entries.get(key), original := originals.get(key))
        if entry is None:
            absent.append(change)
        elif entry.revision <= last_revision and entry != original:
            damaged.append(change)
        elif original and entry != original:
            newer.append(change)
    repaired_value = sum_hashes(entries.values()) + sum(c.compute_digest_change() for c in damaged)
    if (remainder := (digest_value - repaired_value) % DIGEST_MODULUS) == 0:
        return damaged
    for candidates in (absent, newer):
        candidates.sort(key=lambda change: change.original.revision if change.original else 0)
        if run := _find_run(candidates, remainder):
            return [*damaged, *run]
    return []


def _encode_bytes(data: bytes) -> str:
    return b64encode(data).decode()


async def _commit_entries(
    store: EtcdStore,
    revisions: Mapping[bytes, int],
    puts: Mapping[bytes, bytes],
    deletes: Iterable[bytes] = (),
    relation: Literal["EQUAL", "LESS"] = "EQUAL",
) -> bool:
    """Return whether the keys had `revisions`. Unlike `commit`, this takes any bytes as stored."""
    comparisons = [
        {"key": _encode_bytes(key), "target": "MOD", "result": relation, "mod_revision": revision}
        for key, revision in revisions.items()
    ]
    operations = [{"request_delete_range": {"key": _encode_bytes(key)}} for key in deletes] + [
        {"request_put": {"key": _encode_bytes(key), "value": _encode_bytes(value)}}
        for key, value in puts.items()
    ]
    body = {"compare": comparisons, "success": operations}
    return "succeeded" in await store.gateway.call("kv/txn", body, LARGE_READ_TIMEOUT_SECONDS)


async def apply_changes(store: EtcdStore, changes: Sequence[KeyChange], revision: int) -> bool:
    """Delete first: a put takes counters from the entry before it, on which members can differ.

    The digests keep the original entries until the second step, so nothing is served in between.
    Both steps also succeed on an intact database, which may replay them from the Raft log.
    `changes` are of `revision`, and another repair since then cancels them.
    """
    revision_limits = {
        change.key: 1 + max(entry.revision for entry in (change.current, change.original) if entry)
        for change in changes
    }
    originals = [change.original for change in changes if change.original]
    order = {_encode_bytes(entry.key): entry.revision for entry in originals}
    puts = {entry.key: entry.value for entry in originals}
    # The digests count the events before `REPAIR_KEY` as replacing damaged entries.
    markers = {_ORDER_KEY: json.dumps(order).encode(), REPAIR_KEY: b"%d" % sum_hashes(originals)}
    return await _commit_entries(
        store,
        revision_limits | {REPAIR_KEY: revision + 1},
        {REPAIR_KEY: b"0"},
        revision_limits,
        "LESS",
    ) and await _commit_entries(store, dict.fromkeys([*puts, _ORDER_KEY], 0), puts | markers)


async def restore_key_order(store: EtcdStore) -> None:
    """Finish a repair, if one is in progress. Any server may do that, also several at once.

    Readers rely on the order of revisions, and on their equality within a transaction. So the
    restored keys and all later ones are written again, one original revision at a time.
    """
    while marker := (await store.read(_ORDER_KEY.decode())).get(_ORDER_KEY.decode()):
        order = {b64decode(key): revision for key, revision in json.loads(marker.value).items()}
        first_revision = min(order.values(), default=marker.revision)
        groups: dict[int, list[StoredEntry]] = defaultdict(list)
        async for entry in scan_entries(store):
            if entry.revision <= marker.revision and entry.key not in (_ORDER_KEY, REPAIR_KEY):
                groups[order.get(entry.key, entry.revision)].append(entry)
        guard = {_ORDER_KEY: marker.revision}
        for revision in sorted(revision for revision in groups if revision >= first_revision):
            revisions = guard | {entry.key: entry.revision for entry in groups[revision]}
            puts = {entry.key: entry.value for entry in groups[revision]}
            if not await _commit_entries(store, revisions, puts):
                await asyncio.sleep(random.uniform(0, _MAX_CONFLICT_DELAY_SECONDS))
                break
        else:
            await _commit_entries(store, guard, {}, guard)


async def repair_keys(
    config: ServerConfig, store: EtcdStore, digests: Iterable[ContentDigest | None]
) -> bool:
    """Return whether keys were restored. False if no digest is current, or none can be matched."""
    revision = (await store.read()).revision
    values = {digest.value for digest in digests if digest and digest.revision == revision}
    rows = await asyncio.to_thread(read_entries, get_retained_database_path(config))
    originals = {row[0]: StoredEntry(*row) for row in rows}
    entries = {entry.key: entry async for entry in scan_entries(store, revision)}
    for value in values:
        changes = await asyncio.to_thread(plan_repair, originals, entries, value)
        if changes and await apply_changes(store, changes, revision):
            logger.error(
                "etcd has copied a damaged database between servers; restored %d of its keys "
                "from this server's earlier database. Check the machines' disks and memory",
                len(changes),
            )
            await restore_key_order(store)
            return True
    return False


async def repair_keys_before_snapshot(config: ServerConfig, peers: Peers, last_index: int) -> None:
    """Repair the peers' databases if they wait for this one, and a snapshot will replace it.

    `last_index` is the end of the local Raft log. A member that catches up from the log keeps its
    database, which then takes part in the comparison.
    """
    reports = peers.latest_reports  # Of the disk's check. A request would delay every start.
    for voter in peers.list_voters(reports):
        if config.address.name in reports[voter.name].dissenter_names:
            with suppress(UnavailableError, OSError):
                async with peers.connect_to_server(voter) as store:
                    status = await store.gateway.read_status()
                    if int(status["raftIndex"]) - last_index > MAX_LOG_ENTRY_COUNT:
                        reports = await peers.fetch_reports()
                        digests = [report.content_digest for report in reports.values()]
                        await repair_keys(config, store, digests)
                return
