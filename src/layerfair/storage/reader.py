"""Read fragments from whichever servers hold them."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Sequence
from dataclasses import dataclass

from layerfair.errors import UnavailableError
from layerfair.peers import gather_with_hedge
from layerfair.storage.codec import Buffer, unwrap_record
from layerfair.storage.layout import CODEC_HEADER_BYTES, ObjectReference
from layerfair.storage.network import ShardNetwork, ShardQuery
from layerfair.storage.shards import RecordAddress

_MIN_HEDGE_SECONDS = 3.0
_PREFETCH_BATCH_COUNT = 4


class ObjectLostError(UnavailableError):
    """Every server answered, and together they hold too few intact fragments of the object."""

    def __init__(self, object_id: str) -> None:
        super().__init__(object_id)
        self.object_id = object_id

    def __str__(self) -> str:
        return f"object {self.object_id} is lost or corrupt on more than a minority of servers"


@dataclass(frozen=True)
class FragmentRequest:
    reference: ObjectReference
    stripe_index: int
    shard_indexes: tuple[int, ...]


@dataclass(frozen=True)
class ObjectReader:
    """`holders` maps an object ID to its (server index, shard index) pairs when it was opened."""

    network: ShardNetwork
    holders: dict[str, list[tuple[int, int]]]
    silent_servers: set[int]
    """The servers that have failed to answer a listing or a read."""

    async def read_fragments(self, requests: Sequence[FragmentRequest]) -> list[list[Buffer]]:
        """Return the verified fragments of each request, or raise UnavailableError."""
        fragments: list[dict[int, Buffer]] = [{} for _ in requests]
        table = self.network.table
        self.silent_servers.update(set(range(table.server_count)).difference(table.list_up()))
        candidates = [self._rank_holders(request) for request in requests]
        while True:
            reads: dict[int, list[tuple[int, RecordAddress]]] = defaultdict(list)
            for position, request in enumerate(requests):
                for holder in self._choose_reads(
                    request, fragments[position], candidates[position]
                ):
                    candidates[position].remove(holder)
                    address = RecordAddress(request.reference, holder[1], request.stripe_index)
                    reads[holder[0]].append((position, address))
            if not reads:
                break
            responses, errors = await gather_with_hedge(
                table,
                {i: self.network.read_records(i, [a for _, a in reads[i]]) for i in reads},
                required_count=len(reads),
                min_hedge_seconds=_MIN_HEDGE_SECONDS,
            )
            self.silent_servers.update(errors)
            candidates = [[h for h in holders if h[0] not in errors] for holders in candidates]
            for server_index, records in responses.items():
                self._unwrap_records(reads[server_index], memoryview(records), fragments)
        return [
            [available[index] for index in r.shard_indexes]
            for r, available in zip(requests, fragments, strict=True)
        ]

    async def read_stripes(self, reference: ObjectReference, stripes: range) -> bytes:
        layout = self.network.get_layout(reference)
        fragments = await self.read_fragments(
            [FragmentRequest(reference, index, layout.list_data_shards(index)) for index in stripes]
        )
        start, stop = layout.get_byte_range(stripes)
        chunks = (memoryview(f)[CODEC_HEADER_BYTES:] for stripe in fragments for f in stripe)
        return b"".join(chunks)[: stop - start]

    async def stream_object(self, reference: ObjectReference) -> AsyncIterator[bytes]:
        batches = self.network.get_layout(reference).list_batches()
        for start in range(0, len(batches), _PREFETCH_BATCH_COUNT):
            group = batches[start : start + _PREFETCH_BATCH_COUNT]
            for content in await asyncio.gather(*(self.read_stripes(reference, b) for b in group)):
                yield content

    def _rank_holders(self, request: FragmentRequest) -> list[tuple[int, int]]:
        """Prefer local shards, then fast servers, then the copy that is in the page cache."""
        table = self.network.table
        rotation = hash((request.reference.object_id, request.stripe_index))
        return sorted(
            (h for h in self.holders.get(request.reference.object_id, ()) if table.is_up(h[0])),
            key=lambda holder: (
                holder[0] != self.network.server_index,
                table.is_slow(holder[0]),
                holder[0] != holder[1],
                (holder[0] + rotation) % table.server_count,
            ),
        )

    def _choose_reads(
        self,
        request: FragmentRequest,
        available: dict[int, Buffer],
        candidates: list[tuple[int, int]],
    ) -> list[tuple[int, int]]:
        """Choose the best remaining copy of each requested shard that was not read yet."""
        reads = []
        for shard_index in request.shard_indexes:
            if shard_index in available:
                continue
            holder = next((holder for holder in candidates if holder[1] == shard_index), None)
            if holder is None and not self.silent_servers:
                raise ObjectLostError(request.reference.object_id)
            if holder is None:
                raise UnavailableError(
                    f"stripe {request.stripe_index} of object {request.reference.object_id} has "
                    f"no readable copy in shard {shard_index}"
                )
            reads.append(holder)
        return reads

    def _unwrap_records(
        self,
        reads: list[tuple[int, RecordAddress]],
        records: memoryview,
        fragments: list[dict[int, Buffer]],
    ) -> None:
        offset = 0
        for position, address in reads:
            stop = offset + self.network.get_layout(address.reference).record_size
            fragment = unwrap_record(
                address.reference.object_id,
                address.shard_index,
                address.stripe_index,
                records[offset:stop],
            )
            if fragment is not None:
                fragments[position][address.shard_index] = fragment
            offset = stop


async def open_reader(
    network: ShardNetwork, object_ids: Iterable[str], is_intact_required: bool = False
) -> ObjectReader:
    """Ask every server that is up which shards of these objects it holds."""
    query = ShardQuery(list(object_ids), is_intact_required)
    listings, _ = await gather_with_hedge(
        network.table,
        {index: network.list_shards(index, query) for index in network.table.list_up()},
        required_count=network.table.majority_count,
        min_hedge_seconds=_MIN_HEDGE_SECONDS,
    )
    holders: dict[str, list[tuple[int, int]]] = defaultdict(list)
    for server_index, listing in listings.items():
        for object_id, shard_indexes in listing.items():
            holders[object_id] += [(server_index, shard_index) for shard_index in shard_indexes]
    return ObjectReader(
        network, dict(holders), set(range(network.table.server_count)) - listings.keys()
    )


async def read_object(network: ShardNetwork, reference: ObjectReference) -> bytes:
    reader = await open_reader(network, [reference.object_id])
    return b"".join([content async for content in reader.stream_object(reference)])
