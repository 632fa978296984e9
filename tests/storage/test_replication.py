import itertools

import pytest

from layerfair.compute.assignment import assign_chunks
from layerfair.storage.layout import get_layout
from layerfair.storage.placement import list_home_shards, plan_placement


def list_majorities(server_count):
    sizes = range(server_count // 2 + 1, server_count + 1)
    return [c for size in sizes for c in itertools.combinations(range(server_count), size)]


@pytest.mark.parametrize("server_count", [1, 2, 3, 4, 5, 9])
def test_every_shard_survives_any_minority_after_a_degraded_write(server_count):
    for writers in list_majorities(server_count):
        placement = plan_placement(writers, server_count, {})
        for lost in itertools.combinations(range(server_count), (server_count - 1) // 2):
            shards = set().union(*(placement[i] for i in writers if i not in lost))
            assert shards == set(range(server_count))


@pytest.mark.parametrize("server_count", [3, 5, 9])
def test_survivors_compute_equal_shares_from_their_own_shards(server_count):
    layout = get_layout(100_000_000, server_count)
    for owners in list_majorities(server_count):
        chunks = {i: s.home + s.substitute for i, s in assign_chunks(layout, owners).items()}
        assert sorted(itertools.chain(*chunks.values())) == list(range(layout.chunk_count))
        for owner, indexes in chunks.items():
            assert {i % server_count for i in indexes} <= list_home_shards(owner, server_count)
            assert len(indexes) <= layout.chunk_count / len(owners) + 3
