"""Write an object so that it meets the durability invariant."""

import errno
import logging
import uuid
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import AbstractAsyncContextManager, nullcontext
from dataclasses import dataclass, field

from layerfair._support.concurrency import gather_or_cancel
from layerfair.errors import UnavailableError
from layerfair.rpc import gather_with_hedge
from layerfair.storage.codec import Buffer, encode_stripes
from layerfair.storage.layout import ObjectReference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.placement import is_durable, plan_placement
from layerfair.storage.shards import ShardWrite

logger = logging.getLogger(__name__)
_MIN_HEDGE_SECONDS = 3.0
_CATCH_UP_BATCH_COUNT = 6

_Targets = dict[int, list[int]]  # Shard indexes, by server index.

# Yields the object's bytes from start to stop. It is entered again for the same range when a
# server fails, and stays entered while the range is sent, which lets a source limit concurrency.
ByteSource = Callable[[int, int], AbstractAsyncContextManager[Buffer]]


class InsufficientStorageError(UnavailableError):
    """Too few servers accepted a write, and at least one of the others was out of disk space."""


def create_memory_source(content: Buffer) -> ByteSource:
    return lambda start, stop: nullcontext(memoryview(content)[start:stop])


async def write_object(
    network: ShardNetwork, reference: ObjectReference, source: ByteSource, reserved_bytes: int = 0
) -> None:
    """Return once the object survives the loss of any f servers, or raise UnavailableError.

    When a server fails, the others are assigned extra shards, which catch up before the rest go on.
    """
    write = _ObjectWrite(network, reference, reserved_bytes)
    layout = network.get_layout(reference)
    batches = layout.list_batches()

    async def resend_batch(stripes: range, targets: _Targets) -> None:
        async with source(*layout.get_byte_range(stripes)) as content:
            await write.send_batch(stripes, content, targets)

    sent_count = 0
    while (batch_index := write.get_next_batch()) < len(batches):
        # A shard's first batch must precede the others, and its last must follow them.
        stop = min(batch_index + _CATCH_UP_BATCH_COUNT, sent_count, len(batches) - 1)
        if 0 < batch_index < stop - 1:
            targets = write.list_targets(batch_index)
            await gather_or_cancel(
                resend_batch(stripes, targets) for stripes in batches[batch_index:stop]
            )
            write.update_placement()
            continue
        async with source(*layout.get_byte_range(batches[batch_index])) as content:
            # Servers are chosen as late as possible, since the source may have waited long.
            write.update_placement()
            if write.get_next_batch() == batch_index:
                await write.send_batch(
                    batches[batch_index], content, write.list_targets(batch_index)
                )
                sent_count = max(sent_count, batch_index + 1)
            del content
    if not is_durable(write.placement, network.table.server_count):
        raise UnavailableError(
            f"placement {write.placement} of {reference.object_id} is not durable"
        )


@dataclass
class _ObjectWrite:
    network: ShardNetwork
    reference: ObjectReference
    reserved_bytes: int
    placement: dict[int, frozenset[int]] = field(default_factory=dict)
    _batch_counts: Counter[tuple[int, int]] = field(default_factory=Counter)
    """The batches that have been stored, by (server index, shard index)."""
    _errors: dict[int, Exception] = field(default_factory=dict)
    _writer_id: str = field(default_factory=lambda: uuid.uuid4().hex)

    def get_next_batch(self) -> int:
        targets = ((index, shard) for index, shards in self.placement.items() for shard in shards)
        return min((self._batch_counts[target] for target in targets), default=0)

    def update_placement(self) -> None:
        """Drop failed servers. Others are added only if no majority remains without them."""
        table = self.network.table
        for index in self.placement.keys() - table.list_up():
            self._errors.setdefault(index, UnavailableError(f"server-{index + 1} went down"))
        servers = [index for index in self.placement if index not in self._errors]
        if len(servers) < table.majority_count:
            servers = table.select_servers(excluded=frozenset(self._errors))
            self.placement = {}
        if len(servers) < table.majority_count:
            raise _describe_failure(len(servers), table.majority_count, self._errors.values())
        if servers != list(self.placement):
            rotation = hash(self._writer_id)
            self.placement = plan_placement(servers, table.server_count, self.placement, rotation)

    def list_targets(self, batch_index: int) -> _Targets:
        return {
            index: due
            for index, shards in self.placement.items()
            if (due := [s for s in shards if self._batch_counts[index, s] == batch_index])
        }

    async def send_batch(self, stripes: range, content: Buffer, targets: _Targets) -> None:
        reference, table = self.reference, self.network.table
        layout, shard_indexes = self.network.get_layout(reference), set().union(*targets.values())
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
            min_hedge_seconds=_MIN_HEDGE_SECONDS,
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
