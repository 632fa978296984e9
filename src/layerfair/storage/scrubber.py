"""Verify one server's shards against their checksums, as the device holds them."""

import asyncio
import itertools
import time
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.device_reads import DeviceReader
from layerfair._support.task_failures import TaskFailures
from layerfair.storage.layout import ObjectReference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.shards import ShardId, flatten_shards

# See journal/shard-verification.md for the measurements behind these.
_READER_COUNT = 4
_READ_BYTES = 4 << 20
_PERIODIC_BYTES_PER_SECOND = 50e6
# While the server is busy, a reader pauses for this multiple of each read's duration.
_BUSY_PAUSE_RATIO = 20
_MAX_PAUSE_SECONDS = 1.0


@dataclass
class ShardScrubber:
    """A shard stays unverified until a read of all its records succeeds, or it is deleted.

    A corrupt shard therefore stays unverified also if its mark cannot be written or is lost.
    """

    network: ShardNetwork
    task_failures: TaskFailures
    is_busy: Callable[[], bool]
    verification_requested: asyncio.Event = field(default_factory=asyncio.Event)
    _unverified: dict[ShardId, int] = field(default_factory=dict)
    """By shard, the number of the latest request. A read that started before it does not count."""
    _request_numbers: Iterator[int] = field(default_factory=itertools.count)

    def has_unverified_shards(self, object_ids: Container[str]) -> bool:
        return any(object_id in object_ids for object_id, _ in self._unverified)

    def request_verification(self, shard_ids: Iterable[ShardId]) -> None:
        self._unverified |= dict.fromkeys(shard_ids, next(self._request_numbers))
        self.verification_requested.set()

    def retain_shards(self, shard_ids: Container[ShardId]) -> None:
        self._unverified = {key: n for key, n in self._unverified.items() if key in shard_ids}

    async def verify_shards(self, objects: Mapping[str, ObjectReference]) -> None:
        """Read the unverified shards of `objects` at full speed, except those awaiting a repair."""
        with self.task_failures.track_disk_call("scrubbing"):
            damaged_ids = await asyncio.to_thread(self.network.local.list_damaged_shards)
        pending_ids = iter(
            [i for i in self._unverified if i[0] in objects and i not in damaged_ids]
        )

        def get_pause(byte_count: int, seconds: float) -> float:
            return min(_BUSY_PAUSE_RATIO * seconds, _MAX_PAUSE_SECONDS) if self.is_busy() else 0

        async def verify_pending() -> None:
            reader = DeviceReader()
            for shard_id in pending_ids:
                request_number = self._unverified.get(shard_id)
                is_intact = await self._read_shard(
                    reader, objects[shard_id[0]], shard_id[1], get_pause
                )
                if is_intact and self._unverified.get(shard_id) == request_number:
                    self._unverified.pop(shard_id, None)

        await gather_or_cancel(verify_pending() for _ in range(_READER_COUNT))

    async def scrub_shards(self, objects: Mapping[str, ObjectReference]) -> None:
        """Read every shard of `objects` slowly, to find damage that nothing has indicated."""
        with self.task_failures.track_disk_call("scrubbing"):
            shards = await asyncio.to_thread(self.network.local.list_shards)
        reader = DeviceReader()
        for object_id, shard_index in flatten_shards(shards):
            if reference := objects.get(object_id):
                await self._read_shard(
                    reader,
                    reference,
                    shard_index,
                    lambda size, _: size / _PERIODIC_BYTES_PER_SECOND,
                )

    async def _read_shard(
        self,
        reader: DeviceReader,
        reference: ObjectReference,
        shard_index: int,
        get_pause: Callable[[int, float], float],
    ) -> bool:
        """Return whether the shard is intact. `get_pause` takes a read's size and duration."""
        layout = self.network.get_layout(reference)
        read_stripe_count = max(1, _READ_BYTES // layout.record_size)
        for start in range(0, layout.stripe_count, read_stripe_count):
            stripes = range(start, min(start + read_stripe_count, layout.stripe_count))
            started_at = time.monotonic()
            with self.task_failures.track_disk_call("scrubbing"):
                if not await asyncio.to_thread(
                    self.network.local.scrub_records, reader, reference, shard_index, stripes
                ):
                    return False
            seconds = time.monotonic() - started_at
            await asyncio.sleep(get_pause(len(stripes) * layout.record_size, seconds))
        return True
