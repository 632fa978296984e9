"""Write an object so that it meets the durability invariant."""

import errno
import logging
import random
import uuid
from collections.abc import Callable, Iterable
from contextlib import AbstractAsyncContextManager, nullcontext

from layerfair.concurrency import gather_or_cancel
from layerfair.errors import UnavailableError
from layerfair.peers import PeerError, gather_with_hedge
from layerfair.storage.codec import Buffer, encode_stripes
from layerfair.storage.layout import ObjectReference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.placement import Placement, is_durable, plan_placement
from layerfair.storage.shards import ShardWrite

logger = logging.getLogger(__name__)
_MIN_HEDGE_SECONDS = 3.0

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
    """Return once the object survives the loss of any f servers, or raise UnavailableError."""
    table = network.table
    stored: dict[int, frozenset[int]] = {}
    errors: dict[int, Exception] = {}
    rotation = random.randrange(table.server_count)
    while not is_durable(stored, table.server_count):
        server_indexes = table.select_servers(excluded=frozenset(errors))
        if len(server_indexes) < table.majority_count:
            raise _describe_failure(len(server_indexes), table.majority_count, errors.values())
        placement = plan_placement(server_indexes, table.server_count, stored, rotation)
        unwritten = {
            index: missing
            for index, shards in placement.items()
            if (missing := shards - stored.get(index, frozenset()))
        }
        if not unwritten:
            raise UnavailableError(f"placement {placement} of {reference.object_id} is not durable")
        spare_count = len(server_indexes) - table.majority_count
        errors |= await _write_shards(
            network, reference, source, unwritten, spare_count, reserved_bytes
        )
        stored = {i: shards for i, shards in (stored | placement).items() if i not in errors}


async def _write_shards(
    network: ShardNetwork,
    reference: ObjectReference,
    source: ByteSource,
    placement: Placement,
    spare_count: int,
    reserved_bytes: int,
) -> dict[int, Exception]:
    """Write the shards in one pass over the source, and return the errors by server.

    Up to `spare_count` servers may be dropped for being slow.
    """
    layout = network.get_layout(reference)
    writer_id = uuid.uuid4().hex
    errors: dict[int, Exception] = {}

    async def append_batch(index: int, stripes: range, records: dict[int, bytes]) -> None:
        await gather_or_cancel(
            network.append(
                index,
                ShardWrite(reference, shard, writer_id, stripes.start, reserved_bytes),
                records[shard],
            )
            for shard in placement[index]
        )

    for stripes in layout.list_batches():
        targets = [index for index in placement if index not in errors]
        if not targets or len(errors) > spare_count:
            return dict.fromkeys(targets, PeerError("the write was abandoned")) | errors
        async with source(*layout.get_byte_range(stripes)) as content:
            shard_indexes = {shard for index in targets for shard in placement[index]}
            records = encode_stripes(reference.object_id, layout, stripes, content, shard_indexes)
            _, batch_errors = await gather_with_hedge(
                network.table,
                {index: append_batch(index, stripes, records) for index in targets},
                required_count=max(len(placement) - spare_count, len(targets) // 2 + 1),
                min_hedge_seconds=_MIN_HEDGE_SECONDS,
            )
            del content, records
        for error in batch_errors.values():
            logger.warning("a server is left out of %s: %s", reference.object_id, error)
        errors |= batch_errors
    return errors


def _describe_failure(
    usable_count: int, required_count: int, errors: Iterable[Exception]
) -> UnavailableError:
    errors = list(errors)
    is_disk_full = any(
        getattr(error, "errno", None) == errno.ENOSPC or getattr(error, "status", None) == 507
        for error in errors
    )
    message = f"{usable_count} server(s) can store the object, {required_count} are required"
    error_type = InsufficientStorageError if is_disk_full else UnavailableError
    return error_type("; ".join([message, *sorted({str(error) for error in errors})]))
