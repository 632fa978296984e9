"""Bring one server's shards in line with the catalog: collect, repair and scrub."""

import asyncio
import logging
import time
import uuid
from dataclasses import dataclass, field, replace

from layerfair._support.text import format_count
from layerfair.errors import UnavailableError
from layerfair.metadata import RECHECK_SECONDS, MetadataStore, Range, Snapshot
from layerfair.storage.catalog import INTENT_PREFIX, OBJECT_PREFIX, list_objects
from layerfair.storage.codec import Buffer, compute_fragment_checksum
from layerfair.storage.layout import ObjectReference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.reader import FragmentRequest, ObjectReader, open_reader
from layerfair.storage.shards import RecordAddress, ShardWrite

logger = logging.getLogger(__name__)
_REPAIR_CONCURRENCY = 8
_REPAIR_GROUP_SIZE = 64
_SCRUB_BYTES_PER_SECOND = 50e6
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
    objects: dict[str, ObjectReference] = field(default_factory=dict)
    missing: list[ObjectReference] | None = None
    """The objects whose home shard this server lacks. None until the first collection."""
    _throttled_until: float = 0.0
    # These describe the latest collection.
    _revision: int = 0
    _change_times: list[int] | None = None
    _full_read_due_at: float = 0.0
    _damaged: set[tuple[str, int]] = field(default_factory=set)
    _extras: dict[str, set[int]] = field(default_factory=dict)

    @property
    def is_complete(self) -> bool:
        return self.missing is not None and len(self.missing) <= max(4, len(self.objects) // 10)

    async def is_collection_due(self) -> bool:
        """Return whether the files or the catalog may have changed since the latest collection."""
        return (
            await asyncio.to_thread(self.network.local.get_change_times) != self._change_times
            or await self.metadata.wait_for_change(OBJECT_PREFIX, self._revision, 0)
            or time.monotonic() >= self._full_read_due_at
        )

    async def collect_garbage(self) -> None:
        """Delete the files of unrecorded objects, and find missing, damaged and extra shards."""
        # Listing comes first: a listed file's intent then precedes the snapshot, so its absence
        # from the snapshot proves that the object was aborted or released.
        local, self._change_times = self.network.local, None
        change_times, stored_ids = await asyncio.to_thread(
            lambda: (local.get_change_times(), local.list_object_ids())
        )
        intent_ids = await self._read_new_objects()
        # Only a read of the whole catalog permits a deletion.
        if intent_ids is None or stored_ids - self.objects.keys() - intent_ids:
            intent_ids = await self._read_all_objects()
            await asyncio.to_thread(
                local.delete_objects, stored_ids - self.objects.keys() - intent_ids
            )
        await asyncio.to_thread(self._classify_shards)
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

    async def _read_all_objects(self) -> set[str]:
        """Replace `objects`, and return the intents' IDs."""
        snapshot = await self.metadata.read(_OBJECTS, _INTENTS)
        self.objects = {reference.object_id: reference for reference in list_objects(snapshot)}
        self._revision = snapshot.revision
        self._full_read_due_at = time.monotonic() + RECHECK_SECONDS
        return _list_intent_ids(snapshot)

    def _classify_shards(self) -> None:
        local, own_index = self.network.local, self.network.server_index
        shards, self._damaged = local.list_shards(), local.list_damaged_shards()
        self.missing = [
            reference
            for object_id, reference in self.objects.items()
            if own_index not in shards.get(object_id, ()) or (object_id, own_index) in self._damaged
        ]
        self._extras = {
            object_id: set(indexes) - {own_index}
            for object_id, indexes in shards.items()
            if indexes != [own_index] and object_id in self.objects
        }

    async def repair_shards(self) -> None:
        """Rebuild missing and damaged shards. One unreadable object does not block the others."""
        own_index = self.network.server_index
        shards = {(r.object_id, own_index) for r in self.missing or ()} | self._damaged
        pending = sorted(shards)
        errors: dict[str, Exception] = {}

        async def repair_next(reader: ObjectReader, group: list[tuple[str, int]]) -> None:
            while group:
                object_id, shard_index = group.pop()
                try:
                    if reference := self.objects.get(object_id):
                        await self._rebuild_shard(reader, reference, shard_index)
                except (UnavailableError, OSError) as error:
                    errors[OBJECT_PREFIX + object_id] = error

        for start in range(0, len(pending), _REPAIR_GROUP_SIZE):
            intact = await asyncio.to_thread(self.network.local.list_intact_shards)
            group = pending[start : start + _REPAIR_GROUP_SIZE]
            group = [shard for shard in group if shard[1] not in intact.get(shard[0], ())]
            reader = await open_reader(self.network, [object_id for object_id, _ in group])
            await asyncio.gather(*(repair_next(reader, group) for _ in range(_REPAIR_CONCURRENCY)))
        if errors:
            # An object that was released meanwhile is expected to be unreadable.
            snapshot = await self.metadata.read(
                Range(OBJECT_PREFIX, is_prefix=True, keys_only=True)
            )
            if failures := [error for key, error in errors.items() if snapshot.get(key)]:
                raise UnavailableError(
                    f"{format_count(len(failures), 'shard')} could not be rebuilt: {failures[0]}"
                )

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
                    await asyncio.to_thread(local.delete_shard, object_id, shard_index)

    async def scrub_shards(self) -> None:
        """Read every record once, which marks the shards that are corrupt."""
        local = self.network.local
        for object_id, shard_indexes in (await asyncio.to_thread(local.list_shards)).items():
            if (reference := self.objects.get(object_id)) is None:
                continue
            for stripes in self.network.get_layout(reference).list_batches():
                addresses = [RecordAddress(reference, i, tuple(stripes)) for i in shard_indexes]
                records = await asyncio.to_thread(local.read_records, addresses)
                await asyncio.sleep(len(records) / _SCRUB_BYTES_PER_SECOND)

    async def _rebuild_shard(
        self, reader: ObjectReader, reference: ObjectReference, shard_index: int
    ) -> None:
        layout, object_id = self.network.get_layout(reference), reference.object_id
        writer_id = uuid.uuid4().hex
        is_copy = any(
            index != self.network.server_index and shard == shard_index
            for index, shard in reader.holders.get(object_id, ())
        )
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
                ShardWrite(reference, shard_index, writer_id, stripes.start, self.reserved_bytes),
                b"".join(parts),
            )

    async def _throttle(self, byte_count: int) -> None:
        now = time.monotonic()
        start = max(now, self._throttled_until)
        self._throttled_until = start + byte_count / self.repair_bytes_per_second
        await asyncio.sleep(start - now)
