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
_CATCH_UP_BATCH_COUNT = 6

_Targets = dict[int, list[int]]  # Shard indexes, by server index.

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
    writer = ObjectWriter(network, reference, source, reserved_bytes)
    for stripes in writer.batches:
        await writer.append_batch(await source(*writer.layout.get_byte_range(stripes)))


@dataclass
class ObjectWriter:
    """Stores an object batch by batch. The object is durable once the last append has returned.

    When a server fails, the others are assigned extra shards. Their earlier batches are read from
    `appended`, which must return the bytes that were appended.
    """

    network: ShardNetwork
    reference: ObjectReference
    appended: ByteSource
    reserved_bytes: int
    _appended_count: int = 0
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

    async def append_batch(self, content: Buffer) -> None:
        """Store the next batch in every shard of the placement, or raise UnavailableError."""
        batches, new_index = self.batches, self._appended_count
        self._update_placement()
        while (index := self._get_next_batch()) <= new_index:
            targets = self._list_targets(index)
            if index == new_index:
                await self._send_batch(batches[index], content, targets)
            else:
                # A shard's first batch must precede the others, and its last must follow them.
                stop = min(index + _CATCH_UP_BATCH_COUNT, new_index) if index else 1
                await gather_or_cancel(self._resend_batch(s, targets) for s in batches[index:stop])
            if self._get_next_batch() <= new_index:
                self._update_placement()
        self._appended_count += 1
        if not is_durable(self.placement, self.network.table.server_count):
            raise UnavailableError(
                f"placement {self.placement} of {self.reference.object_id} is not durable"
            )

    async def _resend_batch(self, stripes: range, targets: _Targets) -> None:
        content = await self.appended(*self.layout.get_byte_range(stripes))
        await self._send_batch(stripes, content, targets)

    def _get_next_batch(self) -> int:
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

    def _list_targets(self, batch_index: int) -> _Targets:
        return {
            index: due
            for index, shards in self.placement.items()
            if (due := [s for s in shards if self._batch_counts[index, s] == batch_index])
        }

    async def _send_batch(self, stripes: range, content: Buffer, targets: _Targets) -> None:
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
