"""The control process's tasks for the disk: collect, repair and scrub shards, and evict files."""

import asyncio
import time
from contextlib import suppress

from layerfair._support.concurrency import gather_or_cancel, get_seconds_until_tick, repeat_forever
from layerfair._support.task_failures import TaskFailures
from layerfair.compute.row_objects import get_row_encoding
from layerfair.server.erased_files import ErasedFileDeleter
from layerfair.server.model_group import ModelGroup
from layerfair.server.node import Node
from layerfair.server.spool import delete_expired_uploads, evict_partial_uploads
from layerfair.storage.catalog import SCANNED_OBJECTS_PER_SECOND
from layerfair.storage.maintenance import ShardMaintainer
from layerfair.storage.scrubber import ShardScrubber

_MAINTENANCE_SECONDS = 1.0
# Every upload changes the catalog, which all servers then read. While no shard is missing, a large
# catalog is read less often.
_COMPLETE_OBJECTS_PER_SECOND = 200
_MAX_COMPLETE_PAUSE_SECONDS = 10.0


class StorageTasks:
    def __init__(self, node: Node, models: ModelGroup, task_failures: TaskFailures) -> None:
        self._node = node
        self._models = models
        self._scrubber = ShardScrubber(node.network, task_failures, models.is_stage_running)
        self.maintainer = ShardMaintainer(
            node.network,
            node.metadata,
            node.config.limits.repair_bytes_per_second,
            node.reserved_bytes,
            self._scrubber,
            task_failures,
        )
        self._were_all_complete = False
        self._scrubbed_at = time.monotonic()

    async def run(self) -> None:
        maintainer, track_task = self.maintainer, self.maintainer.task_failures.track_task
        steps = (
            self._delete_partial_uploads,
            ErasedFileDeleter(self._node).follow_erasures,
            track_task("garbage collection", self._collect_garbage),
            track_task("verifying shards", self._verify_shards),
            track_task("scrubbing", self._scrub_if_due),
            maintainer.repair_shards,
            track_task("deleting extra shards", maintainer.release_extra_shards),
        )
        await gather_or_cancel(repeat_forever(step, _MAINTENANCE_SECONDS) for step in steps)

    async def _delete_partial_uploads(self) -> None:
        uploads = self._node.scratch.uploads
        self.maintainer.reserved_bytes = self._node.reserved_bytes  # It follows the models.

        def delete_uploads() -> None:
            self._node.network.local.spare_files.delete_surplus_files(self._node.reserved_bytes)
            delete_expired_uploads(uploads)
            evict_partial_uploads(uploads, self._node.reserved_bytes)

        await asyncio.to_thread(delete_uploads)

    async def _collect_garbage(self) -> None:
        maintainer, table = self.maintainer, self._node.table
        # A running pass or solve still needs its fetched tiles after an absent server has returned.
        are_all_complete = not self._models.is_using_saved_tiles() and all(
            table.is_up(index) and table.get_health(index).is_complete
            for index in range(table.server_count)
        )
        if are_all_complete == self._were_all_complete and not await maintainer.is_collection_due():
            return
        await maintainer.collect_garbage()
        self._were_all_complete = are_all_complete
        # Fetched tiles replace the shards of absent servers, missing ones, and those of format 1.
        needed_ids = (
            {r.object_id for r in maintainer.missing or ()}
            | {object_id for object_id in maintainer.objects if not get_row_encoding(object_id)}
            if are_all_complete
            else maintainer.objects
        )
        await asyncio.to_thread(self._node.scratch.delete_decoded_except, needed_ids)
        object_count, pause_seconds = len(maintainer.objects), 0.0
        if are_all_complete and not maintainer.missing_shard_count:
            pause_seconds = object_count / _COMPLETE_OBJECTS_PER_SECOND
        pause_seconds = min(pause_seconds, _MAX_COMPLETE_PAUSE_SECONDS)
        await asyncio.sleep(max(pause_seconds, object_count / SCANNED_OBJECTS_PER_SECOND))

    async def _verify_shards(self) -> None:
        scrubber = self._scrubber
        # No request is made when a repair ends, or when the object of a listed shard is recorded.
        with suppress(TimeoutError):
            async with asyncio.timeout(get_seconds_until_tick(_MAINTENANCE_SECONDS)):
                await scrubber.verification_requested.wait()
        scrubber.verification_requested.clear()
        if scrubber.has_unverified_shards(objects := self.maintainer.objects):
            await scrubber.verify_shards(objects)
            if not scrubber.has_unverified_shards(objects):
                await self._models.scrub_archive_indexes()

    async def _scrub_if_due(self) -> None:
        if time.monotonic() - self._scrubbed_at >= self._node.config.limits.scrub_interval_seconds:
            await self._scrubber.scrub_shards(self.maintainer.objects)
            await self._models.scrub_archive_indexes()
            self._scrubbed_at = time.monotonic()
