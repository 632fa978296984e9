"""Which shards each server must hold for an object to survive the loss of any f servers (P3)."""

import itertools
from collections.abc import Mapping, Sequence
from functools import lru_cache

from layerfair._support.quorum import get_majority_count, get_minority_count

Placement = Mapping[int, frozenset[int]]


def get_shard_index_limit(server_count: int) -> int:
    """Return an upper bound of shard indexes.

    No plan gives a server more than k shards, and each takes the lowest unused indexes.
    """
    return server_count * (1 + get_majority_count(server_count))


def is_durable(placement: Placement, server_count: int) -> bool:
    """Check the durability invariant by enumeration, independently of `plan_placement`."""
    return _survives_any_minority(frozenset(placement.items()), server_count)


@lru_cache(maxsize=1024)
def _survives_any_minority(
    holdings: frozenset[tuple[int, frozenset[int]]], server_count: int
) -> bool:
    data_count = get_majority_count(server_count)
    survivor_count = len(holdings) - get_minority_count(server_count)
    return survivor_count > 0 and all(
        len(frozenset().union(*(shards for _, shards in survivors))) >= data_count
        for survivors in itertools.combinations(holdings, survivor_count)
    )


def plan_extra_shards(placement: Placement, server_index: int, server_count: int) -> list[int]:
    """Return the shards to add to one server, so that every set of survivors with it has k shards.

    The other sets are their own servers' responsibility, so repairs need no coordination.
    """
    return list(_plan_extra_shards(frozenset(placement.items()), server_index, server_count))


@lru_cache(maxsize=1024)
def _plan_extra_shards(
    holdings: frozenset[tuple[int, frozenset[int]]], server_index: int, server_count: int
) -> tuple[int, ...]:
    others = dict(holdings)
    own_shards = others.pop(server_index)
    other_survivor_count = max(0, len(others) - get_minority_count(server_count))
    available_count = min(
        len(own_shards.union(*survivors))
        for survivors in itertools.combinations(others.values(), other_survivor_count)
    )
    # A sole survivor may duplicate the others' shards.
    used = own_shards.union(*others.values()) if other_survivor_count else own_shards
    unused = (index for index in itertools.count() if index not in used)
    return tuple(
        itertools.islice(unused, max(0, get_majority_count(server_count) - available_count))
    )


def plan_placement(
    server_indexes: Sequence[int], server_count: int, stored: Placement, rotation: int = 0
) -> dict[int, frozenset[int]]:
    """Extend `stored` to a durable placement on `server_indexes`, which must be a majority.

    Absent servers' home shards are assigned before extra parity, since they hold raw chunks and
    can be copied home later. `rotation` varies which servers take the larger share.
    """
    data_count = get_majority_count(server_count)
    survivor_count = len(server_indexes) - get_minority_count(server_count)
    share, remainder = divmod(data_count, survivor_count)
    placement = {index: {index, *stored.get(index, ())} for index in server_indexes}
    ordered = sorted(
        server_indexes, key=lambda i: (len(placement[i]), (i + rotation) % server_count)
    )
    absent = [index for index in range(server_count) if index not in placement]
    for rank, index in enumerate(ordered):
        shards = placement[index]
        # A sole survivor needs k distinct shards of its own, and may duplicate the others'.
        used = shards if survivor_count == 1 else set().union(*placement.values())
        unused = (
            i for i in itertools.chain(absent, itertools.count(server_count)) if i not in used
        )
        required_count = share + (remainder > 0 and rank >= survivor_count - remainder)
        shards.update(list(itertools.islice(unused, max(0, required_count - len(shards)))))
    return {index: frozenset(shards) for index, shards in placement.items()}
