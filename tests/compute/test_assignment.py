"""A further failure moves only the failed server's work, and the rest stays balanced."""

import itertools

import numpy as np
import pytest

from layerfair.compute.assignment import assign_chunks, assign_layers
from layerfair.storage.layout import get_layout
from layerfair.tensors import build_schema

SCHEMA = build_schema({f"layer{i}.weight": np.zeros(2000, np.float32) for i in range(40)})
LAYOUT = get_layout(763 * 17408, 9, 17408)


def find_chunk_owners(servers):
    shares = assign_chunks(LAYOUT, servers).items()
    return {chunk: index for index, share in shares for chunk in share.home + share.substitute}


def find_layer_owners(servers):
    return dict(enumerate(assign_layers(SCHEMA, 600, 9, servers)[0]))


def test_next_owner_of_every_layer_has_its_copy():
    schema = build_schema({f"layer{i}.weight": np.zeros(2000, np.float32) for i in range(7)})
    holders = assign_layers(schema, 1000, 9, range(9))
    for failed_indexes in itertools.combinations(range(9), 4):
        (owners,) = assign_layers(schema, 1000, 9, [i for i in range(9) if i not in failed_indexes])
        for index, owner in enumerate(owners):
            assert owner in [servers[index] for servers in holders]


@pytest.mark.parametrize(
    ("row_count", "copy_count"), [(64, 0), (1000, 4), (4000, 3), (5000, 2), (8000, 0)]
)
def test_copies_are_limited_by_their_gain_and_memory(row_count, copy_count):
    assert len(assign_layers(SCHEMA, row_count, 9, range(9))) == 1 + copy_count


@pytest.mark.parametrize(
    ("find_owners", "max_imbalance"), [(find_chunk_owners, 1.2), (find_layer_owners, 1.75)]
)
def test_failure_moves_only_the_work_of_the_failed_server(find_owners, max_imbalance):
    for failed_indexes in itertools.combinations(range(9), 4):
        previous = find_owners(servers := tuple(range(9)))
        for failed_index in failed_indexes:
            owners = find_owners(servers := tuple(i for i in servers if i != failed_index))
            moved = {item for item, owner in previous.items() if owners[item] != owner}
            assert moved == {item for item, owner in previous.items() if owner == failed_index}
            max_count = np.bincount([*owners.values()]).max()
            assert max_count <= max_imbalance * len(owners) / len(servers)
            previous = owners
