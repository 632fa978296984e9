"""Ends etcd's NOSPACE alarm, under which every put fails until the alarm is deactivated."""

import asyncio
import logging
import shutil
from contextlib import suppress

from layerfair._support.concurrency import sleep_until_tick
from layerfair._support.files import sync_path
from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.metadata.etcd import EtcdStore, parse_alarms
from layerfair.metadata.gateway import QuotaExceededError
from layerfair.supervisor.etcd_process import get_database_path, list_snapshot_paths
from layerfair.supervisor.waiting import WaitLog

CHECK_INTERVAL_SECONDS = 2.0
MAINTENANCE_TIMEOUT_SECONDS = 300.0
MIN_FREE_SHARE = 0.05
"""The share of the quota that must be free to end the alarm, or be gained by a defragmentation."""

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


class UncertainDefragmentationError(Exception):
    """The database file may be older than the one that etcd has open."""


async def defragment_database(store: EtcdStore, config: ServerConfig) -> None:
    """Defragment durably, or raise UncertainDefragmentationError, after which etcd must restart.

    Before 3.4.38, 3.5.23 and 3.6.5, the defragmented file can overwrite a snapshot that is applied
    meanwhile. A starting etcd refuses that file, so the server rejoins (journal/etcd-defects.md).
    """
    snapshot_paths = list_snapshot_paths(config)
    await store.read()  # The member has then applied those snapshots, and has caught up.
    try:
        await store.gateway.call("maintenance/defragment", {}, MAINTENANCE_TIMEOUT_SECONDS)
        # Before 3.5.37, 3.6.18 and 3.7.5, etcd does not sync its rename of the new file.
        await asyncio.to_thread(sync_path, get_database_path(config).parent)
    except (UnavailableError, OSError) as error:
        raise UncertainDefragmentationError(f"a defragmentation failed: {error}") from error
    if list_snapshot_paths(config)[-1:] != snapshot_paths[-1:]:
        raise UncertainDefragmentationError("it stored a snapshot during a defragmentation")


class QuotaMaintainer:
    def __init__(self, store: EtcdStore, config: ServerConfig) -> None:
        self._store = store
        self._config = config
        self._quota_bytes = config.etcd_quota_bytes
        self._database_directory = get_database_path(config).parent
        self._has_defragmented = False  # During the current alarm.

    async def run(self) -> None:
        """Return if etcd must be restarted."""
        wait_log = WaitLog("reclaim space in etcd's database")
        while True:
            await sleep_until_tick(CHECK_INTERVAL_SECONDS)
            try:
                status = await self._store.gateway.read_status()
            except UnavailableError:  # The supervisor already logs that etcd does not answer.
                continue
            has_alarm = "NOSPACE" in parse_alarms(status)
            if not has_alarm and int(status["dbSize"]) <= (1 - MIN_FREE_SHARE) * self._quota_bytes:
                continue
            try:
                await self._reclaim_space(has_alarm)
            except UncertainDefragmentationError as error:
                logger.warning("etcd will be restarted to check its files, because %s", error)
                return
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
                raise UnavailableError(
                    f"a defragmentation needs {used_bytes} bytes of disk, and {free_bytes} are "
                    f"free; free some, or raise etcd_quota_bytes, which is {quota_bytes}"
                )
            logger.warning("defragmenting etcd's database of %d bytes", file_bytes)
            await defragment_database(store, self._config)
            self._has_defragmented = True
            file_bytes, _ = await _read_sizes(store)
        if not has_alarm:
            return
        if quota_bytes - file_bytes < min_free_bytes:
            raise QuotaExceededError(
                f"it has {file_bytes} bytes; raise etcd_quota_bytes, which is {quota_bytes}"
            )
        await _deactivate_alarms(store)
        self._has_defragmented = False
        logger.warning("cleared etcd's NOSPACE alarm; the database has %d bytes", file_bytes)
