"""Which server computes each chunk, which is one tile of every row."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import zip_longest

from layerfair.storage.layout import Layout


@dataclass(frozen=True)
class ChunkShare:
    home: tuple[int, ...]
    substitute: tuple[int, ...]
    """Chunks whose home server is not an owner."""


@lru_cache(maxsize=4)
def assign_chunks(layout: Layout, owner_indexes: tuple[int, ...]) -> dict[int, ChunkShare]:
    """Assign every chunk to an available server.

    One owner takes all of a stripe's absent chunks, so that the stripe is decoded once. Its stripes
    are consecutive, so that it reads one range of each shard.
    """
    home: dict[int, list[int]] = {index: [] for index in owner_indexes}
    substitute: dict[int, list[int]] = {index: [] for index in owner_indexes}
    for chunk_index in range(layout.chunk_count):
        home_index, stripe_index, _ = layout.locate_chunk(chunk_index)
        if home_index in home:
            home[home_index].append(chunk_index)
        else:
            owner = owner_indexes[stripe_index * len(owner_indexes) // layout.stripe_count]
            substitute[owner].append(chunk_index)
    return {index: ChunkShare(tuple(home[index]), tuple(substitute[index])) for index in home}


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
    for list_index, chunk_index in enumerate(chunks):
        if chunk_index // layout.data_count != stripe_index:
            run_index = list_index * task_count // len(chunks)
            stripe_index = chunk_index // layout.data_count
        runs[run_index].append(chunk_index)
    return [run for run in runs if run]
