"""Bring one server's shards in line with the catalog: collect garbage, and repair shards."""

import asyncio
import logging
import time
import uuid
from collections import defaultdict
from dataclasses import dataclass, field, replace

from layerfair._support.task_failures import TaskFailures
from layerfair._support.text import format_count
from layerfair.errors import UnavailableError
from layerfair.metadata import RECHECK_SECONDS, MetadataStore, Range, Snapshot
from layerfair.storage.catalog import (
    INTENT_PREFIX,
    OBJECT_PREFIX,
    SCANNED_OBJECTS_PER_SECOND,
    list_objects,
)
from layerfair.storage.codec import Buffer, compute_fragment_checksum
from layerfair.storage.confirmation import confirm_snapshot
from layerfair.storage.layout import ObjectReference
from layerfair.storage.network import ShardNetwork, ShardQuery
from layerfair.storage.placement import plan_extra_shards
from layerfair.storage.reader import FragmentRequest, ObjectReader, open_reader, query_holders
from layerfair.storage.scrubber import ShardScrubber
from layerfair.storage.shards import REPAIR_WRITER_PREFIX, ShardId, ShardWrite, flatten_shards

logger = logging.getLogger(__name__)
_REPAIR_CONCURRENCY = 8
_REPAIR_GROUP_SIZE = 64
# Of the repair rate, while members wait for a round. Its stages may need a repair, so it is not 0.
_PUBLISHING_RATE_SHARE = 0.1
# A repair that failed waits this multiple of the time that it took.
_REPAIR_BACKOFF_FACTOR = 10
_MAX_REPAIR_BACKOFF_SECONDS = 20.0
_OBJECTS = Range(OBJECT_PREFIX, is_prefix=True)
_INTENTS = Range(INTENT_PREFIX, is_prefix=True)


def _list_intent_ids(snapshot: Snapshot) -> set[str]:
    return {entry.key.removeprefix(INTENT_PREFIX) for entry in snapshot.list(INTENT_PREFIX)}


@dataclass
class ShardMaintainer:
    network: ShardNetwork
    metadata: MetadataStore
    repair_bytes_per_second: float
    reserved_bytes: int
    scrubber: ShardScrubber
    task_failures: TaskFailures
    objects: dict[str, ObjectReference] = field(default_factory=dict)
    missing: list[ObjectReference] | None = None
    """The objects whose home shard this server lacks. None until the first collection."""
    _released_ids: set[ShardId] = field(default_factory=set)
    """Extra shards that were deleted on purpose, until a collection has noticed."""
    _throttled_until: float = 0.0
    _retry_times: dict[str, float] = field(default_factory=dict)
    _repair_errors: dict[str, Exception] = field(default_factory=dict)
    _unchecked_ids: set[str] = field(default_factory=set)
    """The objects whose extra shards here have changed, until a majority has listed its shards."""
    _deficient_ids: set[str] = field(default_factory=set)
    """The objects for which this server must build extra shards."""
    # These describe the latest collection.
    _revision: int = 0
    _change_times: list[int] | None = None
    _full_read_due_at: float = 0.0
    _damaged: set[ShardId] = field(default_factory=set)
    _shard_ids: set[ShardId] | None = None
    _extras: dict[str, set[int]] = field(default_factory=dict)

    @property
    def is_complete(self) -> bool:
        return self.missing is not None and len(self.missing) <= max(4, len(self.objects) // 10)

    @property
    def has_unverified_shards(self) -> bool:
        return (
            self._shard_ids is None
            or self.network.table.has_unmarked_damage.value
            or self.scrubber.has_unverified_shards(self.objects)
        )

    @property
    def missing_shard_count(self) -> int:
        """Counts damaged shards too, and at least one for each object that lacks extra shards."""
        shards = {(r.object_id, self.network.server_index) for r in self.missing or ()}
        shards.update(shard for shard in self._damaged if shard[0] in self.objects)
        incomplete_ids = self._unchecked_ids | self._deficient_ids
        return len(shards) + len(incomplete_ids.difference(object_id for object_id, _ in shards))

    async def is_collection_due(self) -> bool:
        """Return whether the files or the catalog may have changed since the latest collection."""
        with self.task_failures.track_disk_call("garbage collection"):
            change_times = await asyncio.to_thread(self.network.local.get_change_times)
        return (
            change_times != self._change_times
            or bool(self._unchecked_ids)
            or self.network.table.has_unmarked_damage.value
            or await self.metadata.wait_for_change(OBJECT_PREFIX, self._revision, 0)
            or time.monotonic() >= self._full_read_due_at
        )

    async def collect_garbage(self) -> None:
        """Delete the files of unrecorded objects, and find missing, damaged and extra shards."""
        # Listing comes first: a listed file's intent then precedes the snapshot, so its absence
        # from the snapshot proves that the object was aborted or released.
        local, self._change_times = self.network.local, None
        with self.task_failures.track_disk_call("garbage collection"):
            change_times, stored_ids = await asyncio.to_thread(
                lambda: (local.get_change_times(), local.list_object_ids())
            )
        intent_ids = await self._read_new_objects()
        snapshot = None
        # Only a read of the whole catalog permits a deletion.
        if intent_ids is None or stored_ids - self.objects.keys() - intent_ids:
            intent_ids = _list_intent_ids(snapshot := await self._read_all_objects())
        await asyncio.to_thread(local.delete_abandoned_writes, self.objects)
        await self._classify_shards()
        if snapshot and (unrecorded_ids := stored_ids - self.objects.keys() - intent_ids):
            await confirm_snapshot(self.network, snapshot)
            await asyncio.to_thread(local.delete_objects, unrecorded_ids)
        if stored_ids.isdisjoint(intent_ids):  # Nothing signals that an intent was aborted.
            self._change_times = change_times

    async def _read_new_objects(self) -> set[str] | None:
        """Extend `objects` and return the intents' IDs, or return None if a full read is due."""
        if time.monotonic() >= self._full_read_due_at:
            return None
        snapshot = await self.metadata.read(
            replace(_OBJECTS, after_revision=self._revision),
            replace(_OBJECTS, count_only=True),
            _INTENTS,
        )
        objects = self.objects | {item.object_id: item for item in list_objects(snapshot)}
        if len(objects) != snapshot.count(OBJECT_PREFIX):  # Some have been released.
            return None
        self.objects, self._revision = objects, snapshot.revision
        return _list_intent_ids(snapshot)

    async def _read_all_objects(self) -> Snapshot:
        """Replace `objects`, and return the snapshot of the catalog."""
        snapshot = await self.metadata.read(_OBJECTS, _INTENTS)
        self.objects = {reference.object_id: reference for reference in list_objects(snapshot)}
        self._revision = snapshot.revision
        self._full_read_due_at = time.monotonic() + RECHECK_SECONDS
        return snapshot

    async def _classify_shards(self) -> None:
        local, own_index = self.network.local, self.network.server_index
        shards, damaged_ids = await asyncio.to_thread(
            lambda: (local.list_shards(), local.list_damaged_shards())
        )
        self._record_listing(shard_ids := flatten_shards(shards), damaged_ids)
        intact_ids = shard_ids - damaged_ids
        missing = [r for r in self.objects.values() if (r.object_id, own_index) not in intact_ids]
        extras = {
            object_id: set(indexes) - {own_index}
            for object_id, indexes in shards.items()
            if indexes != [own_index] and object_id in self.objects
        }
        if self.missing is None:  # Extra shards are recorded nowhere, so any may have been lost.
            await self._find_deficient_objects(set(self.objects))
        self._unchecked_ids.intersection_update(self.objects)
        unchecked_ids = self._unchecked_ids.union(
            object_id
            for object_id, indexes in self._extras.items()
            if not indexes <= extras.get(object_id, set())
        ).intersection(self.objects)
        self.missing, self._extras = missing, extras
        self._deficient_ids.intersection_update(self.objects)
        try:
            await self._find_deficient_objects(unchecked_ids)
        except UnavailableError:
            self._unchecked_ids |= unchecked_ids
            raise
        self._unchecked_ids -= unchecked_ids
        self.scrubber.retain_shards(shard_ids)  # Only now do the deleted ones count as missing.

    def _record_listing(self, shard_ids: set[ShardId], damaged_ids: set[ShardId]) -> None:
        """Have every shard verified at the start, and after any sign of damage.

        The fault that corrupted or deleted one shard may have damaged others that nothing reads.
        """
        has_unmarked_damage = self.network.table.has_unmarked_damage
        deleted_ids = (self._shard_ids or set()) - shard_ids - self._released_ids
        if (
            self._shard_ids is None
            or has_unmarked_damage.value
            or damaged_ids - self._damaged
            or any(object_id in self.objects for object_id, _ in deleted_ids)
        ):
            has_unmarked_damage.value = False
            self.scrubber.request_verification(shard_ids | deleted_ids)
        self._shard_ids, self._damaged = shard_ids, damaged_ids
        self._released_ids &= shard_ids

    async def _find_deficient_objects(self, object_ids: set[str]) -> None:
        """Ask the other servers whether this one holds enough shards of these objects.

        Only objects with an extra shard on some server count. The others have all their home
        shards, and would otherwise be encoded again during every outage.
        """
        if not object_ids:
            return
        table = self.network.table
        reader = await query_holders(self.network, ShardQuery(list(object_ids), True), set())
        if table.server_count - len(reader.unresponsive_servers) < table.majority_count:
            raise UnavailableError("no majority of servers has listed its shards")
        self._deficient_ids.update(
            object_id
            for object_id, holders in reader.holders.items()
            if any(index != shard for index, shard in holders)
            and self._plan_extra_shards(reader, object_id, set())
        )

    def _plan_extra_shards(
        self, reader: ObjectReader, object_id: str, rebuilt_indexes: set[int]
    ) -> list[int]:
        """Return the shards that this server needs beyond its home shard and `rebuilt_indexes`."""
        own_index = self.network.server_index
        placement: dict[int, frozenset[int]] = defaultdict(frozenset)
        placement[own_index] = frozenset({own_index, *rebuilt_indexes})
        for server_index, shard_index in reader.holders.get(object_id, ()):
            placement[server_index] |= {shard_index}
        return plan_extra_shards(placement, own_index, self.network.table.server_count)

    async def repair_shards(self) -> None:
        """Rebuild missing and damaged shards. One unreadable object does not block the others."""
        shard_indexes: dict[str, set[int]] = defaultdict(set)
        for object_id, shard_index in self._damaged:
            shard_indexes[object_id].add(shard_index)
        object_ids = {*shard_indexes, *self._deficient_ids}
        object_ids.update(reference.object_id for reference in self.missing or ())
        self._retry_times = {i: t for i, t in self._retry_times.items() if t > time.monotonic()}
        errors = self._repair_errors = {
            object_id: error
            for object_id, error in self._repair_errors.items()
            if object_id in object_ids and object_id in self._retry_times
        }
        pending = sorted(object_ids - errors.keys())

        async def repair_next(reader: ObjectReader, intact: ObjectReader, group: list[str]) -> None:
            while group:
                object_id, started_at = group.pop(), time.monotonic()
                try:
                    if reference := self.objects.get(object_id):
                        await self._repair_object(
                            reader, intact, reference, shard_indexes[object_id]
                        )
                except (UnavailableError, OSError) as error:
                    delay = _REPAIR_BACKOFF_FACTOR * (time.monotonic() - started_at)
                    retry_time = time.monotonic() + min(delay, _MAX_REPAIR_BACKOFF_SECONDS)
                    errors[object_id], self._retry_times[object_id] = error, retry_time

        for start in range(0, len(pending), _REPAIR_GROUP_SIZE):
            group = pending[start : start + _REPAIR_GROUP_SIZE]
            reader, intact = await asyncio.gather(
                open_reader(self.network, group),
                open_reader(self.network, group, is_intact_required=True),
            )
            await asyncio.gather(
                *(repair_next(reader, intact, group) for _ in range(_REPAIR_CONCURRENCY))
            )
        if errors:
            # An object that was released meanwhile is expected to be unreadable.
            snapshot = await self.metadata.read(
                Range(OBJECT_PREFIX, is_prefix=True, keys_only=True)
            )
            if failures := [
                e for i, e in sorted(errors.items()) if snapshot.get(OBJECT_PREFIX + i)
            ]:
                raise UnavailableError(
                    f"{format_count(len(failures), 'shard')} could not be rebuilt: {failures[0]}"
                )

    async def _repair_object(
        self,
        reader: ObjectReader,
        intact: ObjectReader,
        reference: ObjectReference,
        damaged_indexes: set[int],
    ) -> None:
        """`reader` lists all shards, and `intact` only those that are not marked as damaged."""
        object_id, own_index = reference.object_id, self.network.server_index
        extra_indexes = self._plan_extra_shards(intact, object_id, damaged_indexes)
        # The home shard comes last, so that an interrupted repair leaves the object in `missing`.
        for shard_index in [*sorted(damaged_indexes - {own_index}), *extra_indexes, own_index]:
            if (own_index, shard_index) not in intact.holders.get(object_id, ()):
                await self._rebuild_shard(reader, reference, shard_index)
        if extra_indexes:  # No collection has listed them, so none would notice their loss.
            self._unchecked_ids.add(object_id)
        self._deficient_ids.discard(object_id)

    async def release_extra_shards(self) -> None:
        """Delete the extra shards of degraded writes once every home shard is intact."""
        table, local, extras = self.network.table, self.network.local, self._extras
        if not extras or len(table.list_up()) < table.server_count:
            return
        reader = await open_reader(self.network, extras, is_intact_required=True)
        home_shards = {(index, index) for index in range(table.server_count)}
        for object_id, shard_indexes in extras.items():
            if home_shards <= set(reader.holders.get(object_id, ())):
                for shard_index in shard_indexes:
                    self._released_ids.add((object_id, shard_index))
                    await asyncio.to_thread(local.delete_shard, object_id, shard_index)
        # Every server answers for all of these objects, until the last one is repaired.
        await asyncio.sleep(len(extras) / SCANNED_OBJECTS_PER_SECOND)

    async def _rebuild_shard(
        self, reader: ObjectReader, reference: ObjectReference, shard_index: int
    ) -> None:
        layout, object_id = self.network.get_layout(reference), reference.object_id
        writer_id = REPAIR_WRITER_PREFIX + uuid.uuid4().hex
        write = ShardWrite(reference, shard_index, writer_id, 0, self.reserved_bytes)
        is_copy = any(
            index != self.network.server_index and shard == shard_index
            for index, shard in reader.holders.get(object_id, ())
        )
        try:
            for stripes in layout.list_batches():
                await self._throttle(
                    len(stripes) * (layout.chunk_size if is_copy else layout.stripe_size)
                )
                request = FragmentRequest(reference, dict.fromkeys(stripes, (shard_index,)))
                (fragments,) = await reader.read_fragments([request])
                parts: list[Buffer] = []
                for index, fragment in zip(stripes, fragments, strict=True):
                    checksum = compute_fragment_checksum(object_id, shard_index, index, fragment)
                    parts += (checksum, fragment)
                await self.network.append(
                    self.network.server_index,
                    replace(write, first_stripe=stripes.start),
                    b"".join(parts),
                )
        except BaseException:
            await asyncio.to_thread(self.network.local.discard_write, write)
            raise

    async def _throttle(self, byte_count: int) -> None:
        now, table, rate = time.monotonic(), self.network.table, self.repair_bytes_per_second
        if any(table.get_health(index).is_publishing for index in table.list_up()):
            rate *= _PUBLISHING_RATE_SHARE
        start = max(now, self._throttled_until)
        self._throttled_until = start + byte_count / rate
        await asyncio.sleep(start - now)
