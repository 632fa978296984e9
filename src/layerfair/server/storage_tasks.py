"""The control process's tasks for the disk: collect, repair and scrub shards, and evict files."""

import asyncio
from collections.abc import Awaitable

from layerfair._support.concurrency import gather_or_cancel, repeat_forever
from layerfair._support.task_failures import TaskFailures
from layerfair.compute.row_objects import get_row_encoding
from layerfair.server.model_tasks import ModelTasks
from layerfair.server.node import Node
from layerfair.server.spool import delete_expired_uploads, evict_partial_uploads
from layerfair.storage.catalog import SCANNED_OBJECTS_PER_SECOND
from layerfair.storage.maintenance import ShardMaintainer

_MAINTENANCE_SECONDS = 1.0
_MAX_FIRST_SCRUB_SECONDS = 600


class StorageTasks:
    def __init__(self, node: Node, model: ModelTasks, task_failures: TaskFailures) -> None:
        self._node = node
        self._model = model
        self.maintainer = ShardMaintainer(
            node.network,
            node.metadata,
            node.config.limits.repair_bytes_per_second,
            node.reserved_bytes,
            task_failures,
        )
        self._were_all_complete = False

    async def run(self) -> None:
        maintainer, track_task = self.maintainer, self.maintainer.task_failures.track_task
        steps = (
            self._delete_partial_uploads,
            track_task("garbage collection", self._collect_garbage),
            maintainer.repair_shards,
            track_task("deleting extra shards", maintainer.release_extra_shards),
        )
        loops: list[Awaitable[None]] = [
            repeat_forever(step, _MAINTENANCE_SECONDS) for step in steps
        ]
        await gather_or_cancel([*loops, self._scrub_periodically()])

    async def _delete_partial_uploads(self) -> None:
        uploads = self._node.scratch.uploads

        def delete_uploads() -> None:
            delete_expired_uploads(uploads)
            evict_partial_uploads(uploads, self._node.reserved_bytes)

        await asyncio.to_thread(delete_uploads)

    async def _collect_garbage(self) -> None:
        maintainer, table = self.maintainer, self._node.table
        # A job keeps its owners, so it needs its fetched tiles after an absent server has returned.
        are_all_complete = not self._model.grams.is_using_saved_tiles() and all(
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
        await asyncio.sleep(len(maintainer.objects) / SCANNED_OBJECTS_PER_SECOND)

    async def _scrub_periodically(self) -> None:
        interval = self._node.config.limits.scrub_interval_seconds
        # The first pass comes early, so that a server that restarts often is scrubbed too.
        await self.maintainer.wait_for_scrub_request(min(interval, _MAX_FIRST_SCRUB_SECONDS))
        scrub_shards = self.maintainer.task_failures.track_task(
            "scrubbing", self.maintainer.scrub_shards
        )

        async def scrub_and_wait() -> None:
            await scrub_shards()
            await self._model.scrub_archive_index()
            await self.maintainer.wait_for_scrub_request(interval)

        await repeat_forever(scrub_and_wait, _MAINTENANCE_SECONDS)
