"""Read fragments from whichever servers hold them, decoding those that no server holds."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Sequence
from dataclasses import dataclass

from layerfair._support.quorum import get_minority_count
from layerfair.errors import UnavailableError
from layerfair.rpc import gather_with_hedge
from layerfair.rpc.timing import HEARTBEAT_SECONDS, TRANSFER_HEDGE_SECONDS
from layerfair.storage.codec import Buffer, recover_fragments, unwrap_record
from layerfair.storage.layout import CODEC_HEADER_BYTES, ObjectReference
from layerfair.storage.network import ShardNetwork, ShardQuery
from layerfair.storage.shards import RecordAddress

_PREFETCH_BATCH_COUNT = 4
# This many consecutive stripes prefer the same servers, which then read ranges of their parity.
_RUN_STRIPE_COUNT = 64

_Reads = list[tuple[int, RecordAddress]]  # (Request index, address) pairs for one server.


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
    unresponsive_servers: set[int]
    """The servers that have failed to answer a listing or a read."""

    async def read_fragments(self, requests: Sequence[FragmentRequest]) -> list[list[Buffer]]:
        """Return the verified fragments of each request, or raise UnavailableError.

        When a read exceeds the hedge time, other servers are asked too. It stays pending, since it
        may still finish first or be the only source.
        """
        fragments: list[dict[int, Buffer]] = [{} for _ in requests]
        table, reachable = self.network.table, set(self.network.list_reachable())
        self.unresponsive_servers.update(set(range(table.server_count)) - reachable)
        avoided = reachable.difference(self.network.list_preferred())
        candidates = [self._rank_holders(request, reachable, avoided) for request in requests]
        pending: dict[int, tuple[asyncio.Task[Buffer], _Reads]] = {}
        failed_servers: set[int] = set()
        try:
            while True:
                try:
                    reads = self._plan_reads(
                        requests, fragments, candidates, failed_servers | pending.keys(), avoided
                    )
                except UnavailableError:
                    if not pending:
                        raise
                    tasks = [task for task, _ in pending.values()]
                    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                else:
                    if not reads:
                        break
                    for index, server_reads in reads.items():
                        call = self.network.read_records(index, [a for _, a in server_reads])
                        pending[index] = asyncio.create_task(call), server_reads
                    await gather_with_hedge(
                        table,
                        {index: asyncio.shield(pending[index][0]) for index in reads},
                        required_count=len(reads) - get_minority_count(table.server_count),
                        min_hedge_seconds=TRANSFER_HEDGE_SECONDS,
                    )
                for index in [index for index, (task, _) in pending.items() if task.done()]:
                    task, server_reads = pending.pop(index)
                    try:
                        self._unwrap_records(server_reads, memoryview(task.result()), fragments)
                    except (UnavailableError, OSError):
                        failed_servers.add(index)
                        self.unresponsive_servers.add(index)
        finally:
            for task, _ in pending.values():
                task.cancel()
        return [
            recover_fragments(
                self.network.get_layout(r.reference), r.stripe_index, available, r.shard_indexes
            )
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

    def _rank_holders(
        self, request: FragmentRequest, reachable: set[int], avoided: set[int]
    ) -> list[tuple[int, int]]:
        """Prefer eligible servers, then local shards, then chunks, which are in the page cache."""
        table, layout = self.network.table, self.network.get_layout(request.reference)
        rotation = hash((request.reference.object_id, request.stripe_index // _RUN_STRIPE_COUNT))
        return sorted(
            (h for h in self.holders.get(request.reference.object_id, ()) if h[0] in reachable),
            key=lambda holder: (
                holder[0] in avoided,
                holder[0] != self.network.server_index,
                layout.get_fragment_index(holder[1], request.stripe_index) >= layout.data_count,
                (holder[0] + rotation) % table.server_count,
            ),
        )

    def _plan_reads(
        self,
        requests: Sequence[FragmentRequest],
        fragments: list[dict[int, Buffer]],
        candidates: list[list[tuple[int, int]]],
        unusable_servers: set[int],
        avoided: set[int],
    ) -> dict[int, _Reads]:
        """Return the next reads by server, and remove them from `candidates` unless this raises."""
        choices = [
            self._choose_reads(
                request, available, [h for h in holders if h[0] not in unusable_servers], avoided
            )
            for request, available, holders in zip(requests, fragments, candidates, strict=True)
        ]
        reads: dict[int, _Reads] = defaultdict(list)
        for request_index, (request, holders) in enumerate(zip(requests, choices, strict=True)):
            for server_index, shard_index in holders:
                candidates[request_index].remove((server_index, shard_index))
                address = RecordAddress(request.reference, shard_index, request.stripe_index)
                reads[server_index].append((request_index, address))
        return reads

    def _choose_reads(
        self,
        request: FragmentRequest,
        available: dict[int, Buffer],
        candidates: list[tuple[int, int]],
        avoided: set[int],
    ) -> list[tuple[int, int]]:
        """Choose between the requested shards and any k shards, by the cost of reading them."""
        missing = [index for index in request.shard_indexes if index not in available]
        data_count = self.network.get_layout(request.reference).data_count
        required_count = data_count - len(available)
        if not missing or required_count <= 0:
            return []
        best_holders: dict[int, tuple[int, int]] = {}
        for holder in candidates:
            if holder[1] not in available:
                best_holders.setdefault(holder[1], holder)
        options = []
        if all(index in best_holders for index in missing):
            options.append([best_holders[index] for index in missing])
        if len(best_holders) >= required_count:
            options.append(list(best_holders.values())[:required_count])
        if not options and not self.unresponsive_servers:
            raise ObjectLostError(request.reference.object_id)
        if not options:
            raise UnavailableError(
                f"stripe {request.stripe_index} of object {request.reference.object_id} has "
                f"{len(available) + len(best_holders)} of the {data_count} readable fragments "
                "that it needs"
            )
        return min(
            options,
            key=lambda holders: (
                any(index in avoided for index, _ in holders),
                sum(index != self.network.server_index for index, _ in holders),
            ),
        )

    def _unwrap_records(
        self,
        reads: _Reads,
        records: memoryview,
        fragments: list[dict[int, Buffer]],
    ) -> None:
        offset = 0
        for request_index, address in reads:
            stop = offset + self.network.get_layout(address.reference).record_size
            fragment = unwrap_record(
                address.reference.object_id,
                address.shard_index,
                address.stripe_index,
                records[offset:stop],
            )
            if fragment is not None:
                fragments[request_index][address.shard_index] = fragment
            offset = stop


async def open_reader(
    network: ShardNetwork, object_ids: Iterable[str], is_intact_required: bool = False
) -> ObjectReader:
    """Ask every reachable server which shards of these objects it holds.

    An ineligible server gets a short timeout, unless the others hold too few shards.
    """
    query, table = ShardQuery(list(object_ids), is_intact_required), network.table
    slow_indexes = set(network.list_reachable()).difference(network.list_preferred())
    reader = await _query_holders(network, query, slow_indexes)
    if slow_indexes & reader.unresponsive_servers and any(
        len({shard for _, shard in reader.holders.get(object_id, ())}) < table.majority_count
        for object_id in query.object_ids
    ):
        return await _query_holders(network, query, set())
    return reader


async def _query_holders(
    network: ShardNetwork, query: ShardQuery, slow_indexes: set[int]
) -> ObjectReader:
    async def list_shards(index: int) -> dict[str, list[int]]:
        async with asyncio.timeout(HEARTBEAT_SECONDS if index in slow_indexes else None):
            return await network.list_shards(index, query)

    listings, _ = await gather_with_hedge(
        network.table,
        {index: list_shards(index) for index in network.list_reachable()},
        required_count=network.table.majority_count - len(slow_indexes),
        min_hedge_seconds=TRANSFER_HEDGE_SECONDS,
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
