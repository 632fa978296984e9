"""Gather the step's payloads from the servers that computed them. See journal/close-path.md."""

import asyncio
import itertools
import os
from collections.abc import Mapping, Sequence

from layerfair._support.quorum import get_minority_count
from layerfair._support.serialization import encode_json
from layerfair.compute.assembly import (
    PayloadSource,
    get_job_path,
    get_payload_offset,
    verify_payload,
)
from layerfair.compute.messages import PAYLOADS_PATH, PayloadsRequest
from layerfair.rpc.hedging import gather_with_hedge, merge_errors
from layerfair.rpc.timing import FETCH_HEDGE_SECONDS
from layerfair.storage.codec import Buffer
from layerfair.storage.network import ShardNetwork
from layerfair.storage.scratch import Scratch
from layerfair.tensors.tiles import Piece

# A group costs one request to every server. In TCP's slow start, each doubling of the connections
# saves a round trip. `rpc/streams.py` keeps eight open, and the checkpoint and repairs need two.
CONCURRENT_GROUP_COUNT = 6
_MIN_GROUP_BYTES = 128 << 10
_MAX_GROUP_BYTES = 8 << 20


def read_payloads(scratch: Scratch, request: PayloadsRequest) -> bytes:
    with get_job_path(scratch, request.job_id, "payloads").open("rb", buffering=0) as file:
        return b"".join(os.pread(file.fileno(), size, offset) for offset, size in request.extents)


def group_payloads(sources: Mapping[int, PayloadSource], step_size: int) -> list[list[int]]:
    """Return one piece index for each distinct payload, in ranges of the step file."""
    size = min(_MAX_GROUP_BYTES, max(_MIN_GROUP_BYTES, -(-step_size // CONCURRENT_GROUP_COUNT)))
    indexes = {source.record.payload_offset: index for index, source in sources.items()}
    groups = itertools.groupby(sorted(indexes), lambda offset: offset // size)
    return [[indexes[offset] for offset in offsets] for _, offsets in groups]


async def gather_payloads(
    network: ShardNetwork,
    scratch: Scratch,
    job_id: str,
    group: Sequence[tuple[Piece, PayloadSource]],
) -> None:
    """Write a group of `group_payloads` to the step file."""
    payloads = await fetch_payloads(network, scratch, job_id, group)

    def write_payloads() -> None:
        with get_job_path(scratch, job_id, "step").open("r+b") as file:
            file.seek(group[0][1].record.payload_offset)
            file.write(b"".join(payloads[piece.index] for piece, _ in group))

    await asyncio.to_thread(write_payloads)


async def fetch_payloads(
    network: ShardNetwork,
    scratch: Scratch,
    job_id: str,
    group: Sequence[tuple[Piece, PayloadSource]],
) -> dict[int, memoryview]:
    """Return the verified payloads by piece index."""
    payloads = {}

    async def request_payloads(server_index: int, request: PayloadsRequest) -> Buffer:
        if server_index == network.server_index:
            return await asyncio.to_thread(read_payloads, scratch, request)
        return await network.peers.transfer(server_index, PAYLOADS_PATH, encode_json(request))

    async def fetch_from(server_index: int) -> None:
        owned = [pair for pair in group if pair[1].server_index == server_index]
        extents = tuple((get_payload_offset(p), source.record.payload_size) for p, source in owned)
        request = PayloadsRequest(job_id, extents, scratch.model_name)
        content = memoryview(await request_payloads(server_index, request))
        for piece, source in owned:
            size = source.record.payload_size
            payloads[piece.index], content = content[:size], content[size:]
            verify_payload(piece, payloads[piece.index], source.digest, server_index)

    fetches = {index: fetch_from(index) for index in {source.server_index for _, source in group}}
    required_count = len(fetches) - get_minority_count(network.table.server_count)
    # One unreachable source blocks every other server, so the stage's own hedge would never start.
    _, errors = await gather_with_hedge(
        network.table, fetches, max(1, required_count), FETCH_HEDGE_SECONDS
    )
    if errors:
        raise merge_errors(errors)
    return payloads
