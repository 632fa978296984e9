"""Bring one server's shards in line with the catalog: collect, repair and scrub."""

import asyncio
import logging
import time
import uuid
from dataclasses import dataclass, field

from layerfair._support.text import format_count
from layerfair.errors import UnavailableError
from layerfair.metadata import MetadataStore, Range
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

    @property
    def is_complete(self) -> bool:
        return self.missing is not None and len(self.missing) <= max(4, len(self.objects) // 10)

    async def collect_garbage(self) -> None:
        # Listing comes first: a listed file's intent then precedes the snapshot, so its absence
        # from the snapshot proves that the object was aborted or released.
        local = self.network.local
        stored_ids = await asyncio.to_thread(local.list_object_ids)
        snapshot = await self.metadata.read(
            Range(OBJECT_PREFIX, is_prefix=True), Range(INTENT_PREFIX, is_prefix=True)
        )
        self.objects = {reference.object_id: reference for reference in list_objects(snapshot)}
        intent_ids = {e.key.removeprefix(INTENT_PREFIX) for e in snapshot.list(INTENT_PREFIX)}
        garbage_ids = stored_ids - self.objects.keys() - intent_ids
        await asyncio.to_thread(local.delete_objects, garbage_ids)
        shards = await asyncio.to_thread(local.list_intact_shards)
        self.missing = [
            reference
            for object_id, reference in self.objects.items()
            if self.network.server_index not in shards.get(object_id, ())
        ]

    async def repair_shards(self) -> None:
        """Rebuild missing and damaged shards. One unreadable object does not block the others."""
        damaged = await asyncio.to_thread(self.network.local.list_damaged_shards)
        shards = {(r.object_id, self.network.server_index) for r in self.missing or ()} | damaged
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
        table, local = self.network.table, self.network.local
        extras = {
            object_id: extra_indexes
            for object_id, indexes in (await asyncio.to_thread(local.list_shards)).items()
            if (extra_indexes := set(indexes) - {self.network.server_index})
            and object_id in self.objects
        }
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
                addresses = [RecordAddress(reference, i, s) for i in shard_indexes for s in stripes]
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
            requests = [FragmentRequest(reference, index, (shard_index,)) for index in stripes]
            parts: list[Buffer] = []
            for index, (fragment,) in zip(
                stripes, await reader.read_fragments(requests), strict=True
            ):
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
