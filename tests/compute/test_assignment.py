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
    return dict(enumerate(assign_layers(SCHEMA, 600, 9, servers)))


@pytest.mark.parametrize("find_owners", [find_chunk_owners, find_layer_owners])
def test_failure_moves_only_the_work_of_the_failed_server(find_owners):
    for failed_indexes in itertools.combinations(range(9), 4):
        previous = find_owners(servers := tuple(range(9)))
        for failed_index in failed_indexes:
            owners = find_owners(servers := tuple(i for i in servers if i != failed_index))
            moved = {item for item, owner in previous.items() if owners[item] != owner}
            assert moved == {item for item, owner in previous.items() if owner == failed_index}
            assert np.bincount([*owners.values()]).max() <= 1.2 * len(owners) / len(servers) + 1
            previous = owners
