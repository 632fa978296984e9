"""Which shards each server must hold for an object to survive the loss of any f servers (P3)."""

from collections import Counter
from collections.abc import Mapping, Sequence

from layerfair.storage.layout import get_copy_count

Placement = Mapping[int, frozenset[int]]


def list_home_shards(server_index: int, server_count: int) -> frozenset[int]:
    """Chained declustering: shard i is on server i and on the f servers that follow it."""
    return frozenset((server_index - i) % server_count for i in range(get_copy_count(server_count)))


def is_durable(placement: Placement, server_count: int) -> bool:
    copy_counts = Counter(shard for shards in placement.values() for shard in shards)
    return all(copy_counts[i] >= get_copy_count(server_count) for i in range(server_count))


def plan_placement(
    server_indexes: Sequence[int], server_count: int, stored: Placement, rotation: int = 0
) -> dict[int, frozenset[int]]:
    """Extend `stored` to a durable placement on `server_indexes`, which must be a majority.

    An absent server's copies go to the least loaded servers. `rotation` breaks ties.
    """
    placement = {
        index: {*list_home_shards(index, server_count), *stored.get(index, ())}
        for index in server_indexes
    }
    for shard_index in range(server_count):
        candidates = sorted(
            (index for index in placement if shard_index not in placement[index]),
            key=lambda index: (len(placement[index]), (index + rotation) % server_count),
        )
        missing_count = get_copy_count(server_count) - (len(placement) - len(candidates))
        for index in candidates[: max(0, missing_count)]:
            placement[index].add(shard_index)
    return {index: frozenset(shards) for index, shards in placement.items()}
