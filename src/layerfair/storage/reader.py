"""Read fragments from whichever servers hold them, decoding those that no server holds."""

import asyncio
import random
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from layerfair._support.quorum import get_minority_count
from layerfair.errors import UnavailableError
from layerfair.rpc import gather_with_hedge
from layerfair.rpc.timing import HEARTBEAT_SECONDS, TRANSFER_HEDGE_SECONDS
from layerfair.storage.codec import Buffer, recover_fragments, unwrap_record
from layerfair.storage.layout import CODEC_HEADER_BYTES, ObjectReference
from layerfair.storage.network import ShardNetwork, ShardQuery
from layerfair.storage.read_plan import Holder, Sources, choose_reads
from layerfair.storage.shards import RecordAddress

_PREFETCH_BATCH_COUNT = 4

Holders = dict[str, list[Holder]]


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
    shards_by_stripe: Mapping[int, Sequence[int]]


@dataclass
class _RequestState:
    request: FragmentRequest
    holders: list[Holder]
    """The best first."""
    fragments: dict[int, dict[int, Buffer]] = field(default_factory=lambda: defaultdict(dict))
    """By stripe and shard."""
    requested_stripes: dict[Holder, set[int]] = field(default_factory=dict)


_Reads = list[tuple[_RequestState, RecordAddress]]  # From one server.


@dataclass(frozen=True)
class ObjectReader:
    """`holders` maps an object ID to its (server index, shard index) pairs when it was opened."""

    network: ShardNetwork
    holders: Holders
    unresponsive_servers: set[int]
    """The servers that have failed to answer a listing or a read."""

    async def read_fragments(self, requests: Sequence[FragmentRequest]) -> list[list[Buffer]]:
        """Return the verified fragments of each request in its order, or raise UnavailableError.

        When a read exceeds the hedge time, other servers are asked too. It stays pending, since it
        may still finish first or be the only source.
        """
        table, reachable = self.network.table, set(self.network.list_reachable())
        self.unresponsive_servers.update(set(range(table.server_count)) - reachable)
        avoided = reachable.difference(self.network.list_preferred())
        states = self._rank_holders(requests, reachable, avoided)
        pending: dict[int, tuple[asyncio.Task[Buffer], _Reads]] = {}
        failed_servers: set[int] = set()
        try:
            while True:
                try:
                    reads = self._plan_reads(states, failed_servers | pending.keys(), avoided)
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
                        self._unwrap_records(server_reads, memoryview(task.result()))
                    except (UnavailableError, OSError):
                        failed_servers.add(index)
                        self.unresponsive_servers.add(index)
        finally:
            for task, _ in pending.values():
                task.cancel()
        return list(map(self._recover_fragments, states))

    async def read_stripes(self, reference: ObjectReference, stripes: range) -> bytes:
        layout = self.network.get_layout(reference)
        request = FragmentRequest(reference, {i: layout.list_data_shards(i) for i in stripes})
        (fragments,) = await self.read_fragments([request])
        start, stop = layout.get_byte_range(stripes)
        chunks = (memoryview(fragment)[CODEC_HEADER_BYTES:] for fragment in fragments)
        return b"".join(chunks)[: stop - start]

    async def stream_object(self, reference: ObjectReference) -> AsyncIterator[bytes]:
        batches = self.network.get_layout(reference).list_batches()
        for start in range(0, len(batches), _PREFETCH_BATCH_COUNT):
            group = batches[start : start + _PREFETCH_BATCH_COUNT]
            for content in await asyncio.gather(*(self.read_stripes(reference, b) for b in group)):
                yield content

    def _rank_holders(
        self, requests: Sequence[FragmentRequest], reachable: set[int], avoided: set[int]
    ) -> list[_RequestState]:
        """Prefer eligible servers, then local shards. Each call prefers other remote servers."""
        own_index, unresponsive = self.network.server_index, self.unresponsive_servers
        ranks = {
            index: (index in avoided, index in unresponsive, index != own_index, random.random())
            for index in reachable
        }
        states = []
        for request in requests:
            holders = (
                h for h in self.holders.get(request.reference.object_id, ()) if h[0] in ranks
            )
            states.append(_RequestState(request, sorted(holders, key=lambda h: ranks[h[0]])))
        return states

    def _plan_reads(
        self, states: Sequence[_RequestState], unusable_servers: set[int], avoided: set[int]
    ) -> dict[int, _Reads]:
        """Return the next reads by server, and record them in `states` unless this raises.

        A request's stripes are planned together at first, and one at a time after a failure.
        """
        choices, data_count = [], self.network.table.majority_count
        for state in states:
            stripes, requested = state.request.shards_by_stripe, state.requested_stripes
            incomplete = [
                index
                for index, shards in stripes.items()
                if len(available := state.fragments[index]) < data_count
                and not all(map(available.__contains__, shards))
            ]
            for group in [[index] for index in incomplete] if requested else [incomplete]:
                candidates = tuple(
                    holder
                    for holder in state.holders
                    if holder[0] not in unusable_servers
                    and group[0] not in requested.get(holder, ())
                )
                choices.append((state, self._choose_reads(state, group, candidates, avoided)))
        reads: dict[int, _Reads] = defaultdict(list)
        for state, choice in choices:
            for holder, indexes in choice.items():
                state.requested_stripes.setdefault(holder, set()).update(indexes)
                address = RecordAddress(state.request.reference, holder[1], indexes)
                reads[holder[0]].append((state, address))
        return reads

    def _choose_reads(
        self,
        state: _RequestState,
        stripes: list[int],
        candidates: tuple[Holder, ...],
        avoided: set[int],
    ) -> Mapping[Holder, tuple[int, ...]]:
        """All `stripes` have fragments of the same shards so far."""
        request, available = state.request, frozenset(state.fragments[stripes[0]])
        layout = self.network.get_layout(request.reference)
        sources = Sources(
            self.network.server_index,
            candidates,
            frozenset(avoided),
            frozenset(self.unresponsive_servers),
        )
        required = tuple((index, tuple(request.shards_by_stripe[index])) for index in stripes)
        if (choice := choose_reads(layout, required, available, sources)) is not None:
            return choice
        if not self.unresponsive_servers:
            raise ObjectLostError(request.reference.object_id)
        raise UnavailableError(
            f"stripe {stripes[0]} of object {request.reference.object_id} has "
            f"{len(available.union(shard for _, shard in candidates))} of the "
            f"{layout.data_count} readable fragments that it needs"
        )

    def _unwrap_records(self, reads: _Reads, records: memoryview) -> None:
        offset = 0
        for state, address in reads:
            object_id, shard_index = address.reference.object_id, address.shard_index
            size = self.network.get_layout(address.reference).record_size
            for stripe_index in address.stripe_indexes:
                record, offset = records[offset : offset + size], offset + size
                if fragment := unwrap_record(object_id, shard_index, stripe_index, record):
                    state.fragments[stripe_index][shard_index] = fragment

    def _recover_fragments(self, state: _RequestState) -> list[Buffer]:
        layout = self.network.get_layout(state.request.reference)
        return [
            fragment
            for index, shards in state.request.shards_by_stripe.items()
            for fragment in recover_fragments(layout, index, state.fragments[index], shards)
        ]


async def open_reader(
    network: ShardNetwork, object_ids: Iterable[str], is_intact_required: bool = False
) -> ObjectReader:
    """Ask every reachable server which shards of these objects it holds.

    An ineligible server gets a short timeout, unless the others hold too few shards.
    """
    query, table = ShardQuery(list(object_ids), is_intact_required), network.table
    slow_indexes = set(network.list_reachable()).difference(network.list_preferred())
    reader = await query_holders(network, query, slow_indexes)
    if slow_indexes & reader.unresponsive_servers and any(
        len({shard for _, shard in reader.holders.get(object_id, ())}) < table.majority_count
        for object_id in query.object_ids
    ):
        return await query_holders(network, query, set())
    return reader


async def query_holders(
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
    holders: Holders = defaultdict(list)
    for server_index, listing in listings.items():
        for object_id, shard_indexes in listing.items():
            holders[object_id] += [(server_index, shard_index) for shard_index in shard_indexes]
    return ObjectReader(
        network, dict(holders), set(range(network.table.server_count)) - listings.keys()
    )


async def read_object(network: ShardNetwork, reference: ObjectReference) -> bytes:
    reader = await open_reader(network, [reference.object_id])
    return b"".join([content async for content in reader.stream_object(reference)])
