"""Which server computes each chunk, which is one tile of every row."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import zip_longest

from layerfair.storage.layout import Layout
from layerfair.storage.placement import list_home_shards


@dataclass(frozen=True)
class ChunkShare:
    home: tuple[int, ...]
    substitute: tuple[int, ...]
    """Chunks of other servers' shards, which this server reads from its own copies."""


@lru_cache(maxsize=4)
def assign_chunks(layout: Layout, owner_indexes: tuple[int, ...]) -> dict[int, ChunkShare]:
    """Give all owners equally many chunks, each from a shard that the owner stores."""
    server_count = layout.server_count
    counts_by_shard = _balance_chunk_counts(layout, owner_indexes)
    home: dict[int, list[int]] = {index: [] for index in owner_indexes}
    substitute: dict[int, list[int]] = {index: [] for index in owner_indexes}
    for shard_index, counts in enumerate(counts_by_shard):
        chunks = range(shard_index, layout.chunk_count, server_count)
        for owner, count in counts.items():
            (home if owner == shard_index else substitute)[owner] += chunks[:count]
            chunks = chunks[count:]
    return {i: ChunkShare(tuple(home[i]), tuple(sorted(substitute[i]))) for i in owner_indexes}


def _balance_chunk_counts(layout: Layout, owner_indexes: tuple[int, ...]) -> list[dict[int, int]]:
    """Return by shard, then by holder, the number of chunks. A healthy cluster moves none."""
    server_count = layout.server_count
    loads, counts_by_shard = dict.fromkeys(owner_indexes, 0), []
    for shard_index in range(server_count):
        holders = [i for i in owner_indexes if shard_index in list_home_shards(i, server_count)]
        counts_by_shard.append(dict.fromkeys(holders, 0))
        owner = shard_index if shard_index in holders else holders[0]
        counts_by_shard[-1][owner] = len(range(shard_index, layout.chunk_count, server_count))
        loads[owner] += counts_by_shard[-1][owner]
    # Absent servers' chunks move first, so that most owners keep their cached home chunks.
    ordered = sorted(range(server_count), key=lambda index: index in owner_indexes)
    is_changed = True
    while is_changed:
        is_changed = False
        for counts in (counts_by_shard[index] for index in ordered):
            while any(counts.values()):
                source = max((i for i in counts if counts[i]), key=loads.__getitem__)
                target = min(counts, key=loads.__getitem__)
                if loads[source] - loads[target] < 2:
                    break
                for index, change in ((source, -1), (target, 1)):
                    counts[index] += change
                    loads[index] += change
                is_changed = True
    return counts_by_shard


def split_share(
    layout: Layout, owner_indexes: tuple[int, ...], server_index: int, task_count: int
) -> list[list[int]]:
    """Return one server's chunks by task. Tasks that wait for the network alternate with others."""
    share = assign_chunks(layout, owner_indexes).get(server_index, ChunkShare((), ()))
    pairs = zip_longest(
        split_chunks(layout, share.substitute, task_count),
        split_chunks(layout, share.home, task_count),
    )
    return [run for pair in pairs for run in pair if run]


def split_chunks(layout: Layout, chunks: Sequence[int], task_count: int) -> list[list[int]]:
    """Split into at most `task_count` runs of similar length that never divide a stripe."""
    runs: list[list[int]] = [[] for _ in range(task_count)]
    run_index, stripe_index = 0, None
    for position, chunk_index in enumerate(chunks):
        if chunk_index // layout.data_count != stripe_index:
            run_index = position * task_count // len(chunks)
            stripe_index = chunk_index // layout.data_count
        runs[run_index].append(chunk_index)
    return [run for run in runs if run]
