"""Choose which holders a reader asks for which stripes. Nothing here does I/O."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cache, lru_cache

from layerfair.storage.layout import Layout

Holder = tuple[int, int]
"""A server index and a shard index."""


@dataclass(frozen=True)
class Sources:
    own_index: int
    holders: tuple[Holder, ...]
    """The best first."""
    avoided_indexes: frozenset[int]
    unresponsive_indexes: frozenset[int]


@lru_cache(maxsize=128)  # After a failure, all rows of a round need the same few plans.
def choose_reads(
    layout: Layout,
    required: Sequence[tuple[int, Sequence[int]]],
    available_shards: frozenset[int],
    sources: Sources,
) -> Mapping[Holder, tuple[int, ...]] | None:
    """Return each holder's stripes: of the required shards or of any k, whichever costs less.

    `required` pairs stripe indexes with shard indexes. Returns None if too few shards are held.
    """
    best_holders: dict[int, Holder] = {}
    for holder in sources.holders:
        if holder[1] not in available_shards:
            best_holders.setdefault(holder[1], holder)
    missing = defaultdict(list)
    for stripe_index, shard_indexes in required:
        for shard_index in shard_indexes:
            if shard_index not in available_shards:
                missing[shard_index].append(stripe_index)
    options = []  # Decoding a stripe costs as much as transferring one more record.
    if missing.keys() <= best_holders.keys():
        options.append(({best_holders[shard]: item for shard, item in missing.items()}, 0))
    if len(best_holders) >= (count := layout.data_count - len(available_shards)):
        stripes, holders = [index for index, _ in required], [*best_holders.values()]
        options.append((_choose_sources(layout, stripes, holders, count, sources), len(stripes)))
    if not options:
        return None
    choice, _ = min(
        options,
        key=lambda option: (
            any(index in sources.avoided_indexes for index, _ in option[0]),
            option[1]
            + sum(len(item) for h, item in option[0].items() if h[0] != sources.own_index),
        ),
    )
    return {holder: tuple(indexes) for holder, indexes in choice.items()}


def _choose_sources(
    layout: Layout, stripes: list[int], holders: list[Holder], count: int, sources: Sources
) -> dict[Holder, list[int]]:
    """Choose `count` holders for each stripe. Prefer chunks: parity may be only on the disk."""
    last_resorts = sources.avoided_indexes | sources.unresponsive_indexes

    @cache
    def choose_holders(stripe_index: int) -> list[Holder]:
        return sorted(
            holders,
            key=lambda holder: (
                holder[0] in last_resorts,
                holder[0] != sources.own_index,
                layout.get_fragment_index(holder[1], stripe_index) >= layout.data_count,
            ),
        )[:count]

    stripes_by_holder = defaultdict(list)
    for index in stripes:
        for holder in choose_holders(index % layout.server_count):  # The layout's period.
            stripes_by_holder[holder].append(index)
    return stripes_by_holder
