"""Ends etcd's NOSPACE alarm, under which every put fails until the alarm is deactivated."""

import asyncio
import logging
import shutil
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from layerfair._support.concurrency import sleep_until_tick
from layerfair._support.files import sync_path
from layerfair._support.quorum import get_majority_count
from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.metadata import Transaction
from layerfair.metadata.condition import MetadataCondition
from layerfair.metadata.etcd import EtcdStore, parse_alarms
from layerfair.supervisor.etcd_process import get_database_path, list_snapshot_paths
from layerfair.supervisor.peers import Peers
from layerfair.supervisor.stores import read_database_inode
from layerfair.supervisor.waiting import WaitLog

CHECK_INTERVAL_SECONDS = 2.0
MAINTENANCE_TIMEOUT_SECONDS = 300.0
MIN_FREE_SHARE = 0.05
"""The share of the quota that must be free to end the alarm, or be gained by a defragmentation."""
FIRST_STOP_SECONDS = 5.0
MAX_STOP_SECONDS = 3600.0
"""Each restart of a member that is still full raises the alarm once more."""
_ALARM_END_KEY = "cluster/alarm-end"

logger = logging.getLogger(__name__)


async def _read_sizes(store: EtcdStore) -> tuple[int, int]:
    """Return the size of the local database file, and the number of its bytes that are in use."""
    status = await store.gateway.call("maintenance/status", {})
    return int(status["dbSize"]), int(status["dbSizeInUse"])


async def _compact_history(store: EtcdStore) -> None:
    body = {"revision": (await store.read()).revision, "physical": True}
    with suppress(UnavailableError):  # etcd refuses a revision that is already compacted.
        await store.gateway.call("kv/compaction", body, MAINTENANCE_TIMEOUT_SECONDS)


async def _deactivate_alarms(store: EtcdStore) -> None:
    """Deactivate every member's alarm, since it may be down. A full member raises it again."""
    reply = await store.gateway.call("maintenance/alarm", {"action": "GET"})
    for alarm in reply.get("alarms", ()):
        if alarm["alarm"] == "NOSPACE":
            await store.gateway.call("maintenance/alarm", alarm | {"action": "DEACTIVATE"})
    # etcd 3.4 stores its applied index only with a write. Until then, a restart would replay the
    # refused puts without the alarm.
    await store.commit(Transaction(puts={_ALARM_END_KEY: b""}))


class FullDatabaseError(UnavailableError):
    """The local database cannot shrink. `needed_disk_bytes` is 0 unless the disk is the cause."""

    def __init__(self, message: str, needed_disk_bytes: int = 0) -> None:
        super().__init__(message)
        self.needed_disk_bytes = needed_disk_bytes


class UncertainDefragmentationError(Exception):
    """The database file may be older than the one that etcd has open."""


async def defragment_database(store: EtcdStore, config: ServerConfig) -> tuple[int, int]:
    """Defragment durably, and return the inodes of the file before and after.

    Raises UncertainDefragmentationError, after which etcd must restart.
    Before 3.4.38, 3.5.23 and 3.6.5, the defragmented file can overwrite a snapshot that is applied
    meanwhile. A starting etcd refuses that file, so the server rejoins (journal/etcd-defects.md).
    """
    snapshot_paths = list_snapshot_paths(config)
    await store.read()  # The member has then applied those snapshots, and has caught up.
    old_inode = read_database_inode(config) or 0
    try:
        await store.gateway.call("maintenance/defragment", {}, MAINTENANCE_TIMEOUT_SECONDS)
        # Before 3.5.37, 3.6.18 and 3.7.5, etcd does not sync its rename of the new file.
        await asyncio.to_thread(sync_path, get_database_path(config).parent)
        new_inode = get_database_path(config).stat().st_ino
    except (UnavailableError, OSError) as error:
        raise UncertainDefragmentationError(f"a defragmentation failed: {error}") from error
    if list_snapshot_paths(config)[-1:] != snapshot_paths[-1:]:
        raise UncertainDefragmentationError("it stored a snapshot during a defragmentation")
    return old_inode, new_inode


async def _have_peers_space(peers: Peers | None) -> bool:
    """Return whether a majority without this member can end the alarm."""
    with suppress(OSError):
        if peers:
            reports = await peers.fetch_reports()
            return peers.has_connected_majority(r for r in reports.values() if r.has_database_space)
    return False


async def wait_for_space(
    config: ServerConfig,
    peers: Peers,
    condition: MetadataCondition,
    error: FullDatabaseError,
    stop_count: int,
) -> None:
    """Keep a full member stopped until it may succeed, or the others need its vote for reads."""
    wait_log = WaitLog("start etcd, whose full database would stop all servers' writes", condition)
    seconds = min(FIRST_STOP_SECONDS * 2 ** min(stop_count, 16), MAX_STOP_SECONDS)
    deadline = time.monotonic() + seconds
    directory = get_database_path(config).parent
    while (
        time.monotonic() < deadline or shutil.disk_usage(directory).free < error.needed_disk_bytes
    ):
        wait_log.report(error)
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        voters = peers.list_voters(await peers.fetch_reports())
        if len(voters) < get_majority_count(len(config.servers)):
            return


class QuotaMaintainer:
    """`defragment` replaces `defragment_database`. Without `peers`, a full member keeps running."""

    def __init__(
        self,
        store: EtcdStore,
        config: ServerConfig,
        peers: Peers | None = None,
        defragment: Callable[[], Awaitable[object]] | None = None,
    ) -> None:
        self.has_space = self.has_had_space = False
        self.stop_reason: FullDatabaseError | None = None
        self._peers = peers
        self._defragment = defragment or partial(defragment_database, store, config)
        self._store = store
        self._config = config
        self._quota_bytes = config.etcd_quota_bytes
        self._database_directory = get_database_path(config).parent
        self._has_defragmented = False  # During the current alarm.

    async def run(self) -> None:
        """Return if etcd must be restarted, or stopped for `stop_reason`."""
        wait_log, has_seen_alarm = WaitLog("reclaim space in etcd's database"), False
        while True:
            await sleep_until_tick(CHECK_INTERVAL_SECONDS)
            try:
                status = await self._store.gateway.read_status()
            except UnavailableError:  # The supervisor already logs that etcd does not answer.
                continue
            has_alarm = "NOSPACE" in parse_alarms(status)
            self.has_space = int(status["dbSize"]) <= (1 - MIN_FREE_SHARE) * self._quota_bytes
            self.has_had_space |= self.has_space
            has_seen_alarm = (has_alarm or has_seen_alarm) and not self.has_space
            if not has_alarm and self.has_space:
                continue
            try:
                await self._reclaim_space(has_alarm)
            except UncertainDefragmentationError as error:
                logger.warning("etcd will be restarted to check its files, because %s", error)
                return
            except FullDatabaseError as error:
                # A full member raises the alarm for all, whenever it applies a put.
                if has_seen_alarm and await _have_peers_space(self._peers):
                    logger.error("etcd will be stopped, because its database is full: %s", error)
                    self.stop_reason = error
                    return
                wait_log.report(error)
            except (UnavailableError, OSError) as error:
                wait_log.report(error)

    async def _reclaim_space(self, has_alarm: bool) -> None:
        store, quota_bytes = self._store, self._quota_bytes
        min_free_bytes = MIN_FREE_SHARE * quota_bytes
        self._has_defragmented &= has_alarm
        if has_alarm:
            await _compact_history(store)
        file_bytes, used_bytes = await _read_sizes(store)
        # etcd counts freed pages as used until a later write, so each alarm gets one attempt.
        # A full file needs no alarm: a member with a smaller file may have deactivated it.
        may_shrink = file_bytes - used_bytes >= min_free_bytes or (
            has_alarm and not self._has_defragmented
        )
        if quota_bytes - file_bytes < min_free_bytes and may_shrink:
            # Older etcd releases crash if the copy does not fit (etcd's issue 18810).
            if (free_bytes := shutil.disk_usage(self._database_directory).free) < used_bytes:
                raise FullDatabaseError(
                    f"a defragmentation needs {used_bytes} bytes of disk, and {free_bytes} are "
                    f"free; free some, or raise etcd_quota_bytes, which is {quota_bytes}",
                    used_bytes,
                )
            logger.warning("defragmenting etcd's database of %d bytes", file_bytes)
            await self._defragment()
            self._has_defragmented = True
            file_bytes, _ = await _read_sizes(store)
        if not has_alarm:
            return
        if quota_bytes - file_bytes < min_free_bytes:
            raise FullDatabaseError(
                f"it has {file_bytes} bytes; raise etcd_quota_bytes, which is {quota_bytes}"
            )
        await _deactivate_alarms(store)
        self._has_defragmented = False
        logger.warning("cleared etcd's NOSPACE alarm; the database has %d bytes", file_bytes)
