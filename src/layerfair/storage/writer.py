"""Write an object so that it survives the loss of any f servers (P1, P3)."""

import errno
import logging
import uuid
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from functools import cached_property

from layerfair._support.concurrency import gather_or_cancel
from layerfair.errors import UnavailableError
from layerfair.rpc import gather_with_hedge
from layerfair.rpc.timing import MAX_WRITE_SILENCE_SECONDS, TRANSFER_HEDGE_SECONDS
from layerfair.storage.codec import Buffer, encode_stripes
from layerfair.storage.layout import Layout, ObjectReference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.placement import is_durable, plan_placement
from layerfair.storage.shards import ShardWrite

logger = logging.getLogger(__name__)

# Returns the object's bytes from start to stop.
ByteSource = Callable[[int, int], Awaitable[Buffer]]


class InsufficientStorageError(UnavailableError):
    """Too few servers accepted a write, and at least one of the others was out of disk space."""


def create_memory_source(content: Buffer) -> ByteSource:
    async def read_range(start: int, stop: int) -> Buffer:
        return memoryview(content)[start:stop]

    return read_range


async def write_object(
    network: ShardNetwork, reference: ObjectReference, source: ByteSource, reserved_bytes: int = 0
) -> None:
    """Return once the object survives the loss of any f servers, or raise UnavailableError."""
    writer = ObjectWriter(network, reference, reserved_bytes)
    while (index := writer.select_next_batch()) < len(writer.batches):
        content = await source(*writer.layout.get_byte_range(writer.batches[index]))
        await writer.write_batch(index, content)


@dataclass
class ObjectWriter:
    """Stores an object batch by batch, in the order that `select_next_batch` gives.

    When a server fails, the others are assigned extra shards, so earlier batches are selected
    again. Their content must be the same each time.
    """

    network: ShardNetwork
    reference: ObjectReference
    reserved_bytes: int
    placement: dict[int, frozenset[int]] = field(default_factory=dict)
    _batch_counts: Counter[tuple[int, int]] = field(default_factory=Counter)
    """The batches that have been stored, by (server index, shard index)."""
    _errors: dict[int, Exception] = field(default_factory=dict)
    _writer_id: str = field(default_factory=lambda: uuid.uuid4().hex)

    @property
    def layout(self) -> Layout:
        return self.network.get_layout(self.reference)

    @cached_property
    def batches(self) -> list[range]:
        return self.layout.list_batches()

    def select_next_batch(self) -> int:
        """Return the index of the batch to write, or the batch count once the object is durable.

        Raises UnavailableError if too few servers remain.
        """
        if self._count_stored_batches() < len(self.batches):
            self._update_placement()
        if not is_durable(self.placement, self.network.table.server_count):
            raise UnavailableError(
                f"placement {self.placement} of {self.reference.object_id} is not durable"
            )
        return self._count_stored_batches()

    def _count_stored_batches(self) -> int:
        targets = ((index, shard) for index, shards in self.placement.items() for shard in shards)
        return min((self._batch_counts[target] for target in targets), default=0)

    def _update_placement(self) -> None:
        """Drop failed servers. Others are added only if no majority remains without them."""
        table, reachable = self.network.table, self.network.list_reachable()
        for index in self.placement.keys() - reachable:
            self._errors.setdefault(index, UnavailableError(f"server-{index + 1} went down"))
        servers = [index for index in self.placement if index not in self._errors]
        for list_candidates in (self.network.list_preferred, self.network.list_reachable):
            if len(servers) < table.majority_count:
                servers = [index for index in list_candidates() if index not in self._errors]
                self.placement = {}
        if len(servers) < table.majority_count:
            raise _describe_failure(len(servers), table.majority_count, self._errors.values())
        if servers != list(self.placement):
            rotation = hash(self._writer_id)
            self.placement = plan_placement(servers, table.server_count, self.placement, rotation)

    def _list_targets(self, batch_index: int) -> dict[int, list[int]]:
        """Return the shards whose next batch is `batch_index`, by server index."""
        return {
            index: due
            for index, shards in self.placement.items()
            if (due := [s for s in shards if self._batch_counts[index, s] == batch_index])
        }

    async def write_batch(self, batch_index: int, content: Buffer) -> None:
        """Store the selected batch in the shards that lack it, and record the servers that fail."""
        stripes, targets = self.batches[batch_index], self._list_targets(batch_index)
        reference, table = self.reference, self.network.table
        layout, shard_indexes = self.layout, set().union(*targets.values())
        records = encode_stripes(reference.object_id, layout, stripes, content, shard_indexes)

        async def append_shard(index: int, shard: int) -> None:
            write = ShardWrite(
                reference, shard, self._writer_id, stripes.start, self.reserved_bytes
            )
            await self.network.append(index, write, records[shard])
            self._batch_counts[index, shard] += 1

        async def append_shards(index: int) -> None:
            await gather_or_cancel(append_shard(index, shard) for shard in targets[index])

        # Slow servers may be dropped only while a majority remains.
        spare_count = len(self.placement) - table.majority_count
        _, errors = await gather_with_hedge(
            table,
            {index: append_shards(index) for index in targets},
            required_count=max(len(targets) - spare_count, len(targets) // 2 + 1),
            min_hedge_seconds=TRANSFER_HEDGE_SECONDS,
            max_heartbeat_age=MAX_WRITE_SILENCE_SECONDS,
        )
        for error in errors.values():
            logger.warning("a server is left out of %s: %s", reference.object_id, error)
        self._errors |= errors


def _describe_failure(
    usable_count: int, required_count: int, errors: Iterable[Exception]
) -> UnavailableError:
    errors = list(errors)
    is_disk_full = any(
        getattr(error, "errno", None) == errno.ENOSPC or getattr(error, "status", None) == 507
        for error in errors
    )
    message = f"only {usable_count} of the {required_count} required servers can store the object"
    error_type = InsufficientStorageError if is_disk_full else UnavailableError
    return error_type("; ".join([message, *sorted({str(error) for error in errors})]))
