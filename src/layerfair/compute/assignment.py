"""Which server computes each chunk, which is one tile of every row, and solves each layer.

When a further server fails, only its own work moves, so the others keep what they have computed.
"""

from collections.abc import Container, Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache

from layerfair._support.quorum import get_majority_count
from layerfair.aggregation import LayerShape, partition_layers
from layerfair.storage.layout import Layout
from layerfair.tensors import ModelSchema
from layerfair.tensors.sketches import round_row_count
from layerfair.tensors.tiles import get_tiling

# Of the copies of Gram matrices on one server.
_MAX_COPY_BYTES = 480 << 20
# The number of copies changes only at multiples of this, since each change starts a new session.
_COPY_ROW_STEP = 1024
# Rows² x values of the mean layer. With fewer, a copy costs more than it is likely to save.
_MIN_COPIED_PRODUCTS = 1e9


def _list_successors(
    item_index: int, item_count: int, server_count: int, available: Container[int]
) -> Iterator[int]:
    """Split the items into one range per server. An unavailable server's range is split in turn.

    Yield the item's owner, and then each server that would own it if the earlier ones failed.
    """
    candidates, position = list(range(server_count)), 2 * item_index + 1
    while candidates:
        index, position = divmod(position * len(candidates), 2 * item_count)
        if (owner := candidates.pop(index)) in available:
            yield owner


def list_layer_shapes(schema: ModelSchema) -> list[LayerShape]:
    return [LayerShape(layer.name, layer.size, layer.is_buffer) for layer in schema.layers]


def assign_layers(
    schema: ModelSchema,
    row_count: int,
    server_count: int,
    server_indexes: Sequence[int],
    frozen_indexes: Sequence[int] = (),
) -> list[tuple[int, ...]]:
    """Return the layers' owners, and then for each copy the servers that would own them next.

    Partitions for more rows are unions of those for fewer.
    """
    copied_count = min(round_row_count(row_count), row_count + -row_count % _COPY_ROW_STEP)
    row_count, layers = round_row_count(row_count), list_layer_shapes(schema)
    partitions = partition_layers(layers, row_count, frozen_indexes)
    copy_count = 0
    if row_count**2 * schema.coordinate_count > _MIN_COPIED_PRODUCTS * len(layers):
        copy_bytes = 2 * copied_count**2 * len(layers) / len(server_indexes)  # Float32 triangles.
        max_failure_count = max(0, len(server_indexes) - get_majority_count(server_count))
        copy_count = min(max_failure_count, int(_MAX_COPY_BYTES / copy_bytes))
    holders = [
        _list_successors(index, len(partitions), server_count, server_indexes)
        for index, partition in enumerate(partitions)
        for _ in partition
    ]
    return [tuple(next(servers) for servers in holders) for _ in range(1 + copy_count)]


@dataclass(frozen=True)
class ChunkShare:
    home: tuple[int, ...]
    substitute: tuple[int, ...]
    """Chunks whose home server is not an owner."""


@lru_cache(maxsize=4)
def assign_chunks(layout: Layout, owner_indexes: tuple[int, ...]) -> dict[int, ChunkShare]:
    """Assign every chunk to an available server.

    One owner takes all of a stripe's absent chunks, so that the stripe is decoded once. Its stripes
    are mostly consecutive, so that it reads few ranges of each shard.
    """
    home: dict[int, list[int]] = {index: [] for index in owner_indexes}
    substitute: dict[int, list[int]] = {index: [] for index in owner_indexes}
    for chunk_index in range(layout.chunk_count):
        home_index, stripe_index, _ = layout.locate_chunk(chunk_index)
        if home_index in home:
            home[home_index].append(chunk_index)
        else:
            owners = _list_successors(stripe_index, layout.stripe_count, layout.server_count, home)
            substitute[next(owners)].append(chunk_index)
    return {
        index: ChunkShare(tuple(home.get(index, ())), tuple(substitute.get(index, ())))
        for index in range(layout.server_count)
    }


def split_share(
    schema: ModelSchema,
    layout: Layout,
    share: ChunkShare,
    layer_indexes: Container[int],
    task_count: int,
) -> list[list[int]]:
    """Return by task the chunks of `share` that hold a part of these layers."""
    tiles = get_tiling(schema).tiles
    chunks = [
        index
        for index in sorted(share.home + share.substitute)
        if any(piece.tensor.layer_index in layer_indexes for piece in tiles[index])
    ]
    return split_chunks(layout, chunks, task_count)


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
