"""Which roles a server with a slow CPU, disk or link loses."""

from dataclasses import replace

import pytest

from layerfair.rpc import ServerHealth
from layerfair.rpc.roles import assign_roles

SLOW_CPU = {"slow_resources": ("cpu",)}
SLOW_DISK = {"slow_resources": ("disk",)}


def assign_all_roles(fields_by_index, down_indexes=()):
    """Return the roles of five servers, once they have exchanged their ranks."""
    reports = {
        index: ServerHealth(is_ready=True, **fields_by_index.get(index, {}))
        for index in range(5)
        if index not in down_indexes
    }
    reports = {i: replace(r, ranks=assign_roles(i, 5, reports).ranks) for i, r in reports.items()}
    return {index: assign_roles(index, 5, reports) for index in reports}


@pytest.mark.parametrize(
    ("fields_by_index", "down_indexes", "expected_indexes"),
    [
        ({1: SLOW_CPU}, (), {1}),
        ({1: {"slow_resources": ("timer",)}}, (), {1}),
        ({1: SLOW_CPU, 3: SLOW_DISK}, (), {1, 3}),
        ({1: {"slow_indexes": (0, 2, 3, 4)}}, (), {1}),
        ({0: {"slow_indexes": (4,)}, 2: {"slow_indexes": (4,)}}, (), {4}),
        ({0: {"slow_indexes": (4,)}}, (), {4}),
        ({0: {"slow_indexes": (4,), "probe_ranges": {"link": (0.09, 0.3)}}}, (), {0}),
        ({1: SLOW_CPU}, (4,), {1}),
        ({1: SLOW_CPU, 3: SLOW_DISK}, (4,), {3}),
        ({1: SLOW_CPU}, (3, 4), set()),
    ],
)
def test_stragglers_lose_every_role_while_a_majority_remains(
    fields_by_index, down_indexes, expected_indexes
):
    roles_by_index = assign_all_roles(fields_by_index, down_indexes)
    fast_indexes = tuple(sorted(roles_by_index.keys() - expected_indexes))
    for index, roles in roles_by_index.items():
        assert roles.straggler_indexes == expected_indexes
        assert roles.storage_indexes == roles.leader_indexes == fast_indexes
        assert roles.can_coordinate == (index in fast_indexes)
        assert not roles.can_coordinate or roles.participant_indexes == fast_indexes
        assert roles.can_serve_members  # It may be the only server that a member reaches.


def test_straggler_is_used_if_the_others_are_not_fully_connected():
    fields_by_index = {0: SLOW_CPU, 3: {"blocked_indexes": (1, 2)}, 4: {"blocked_indexes": (1, 2)}}
    roles = assign_all_roles(fields_by_index)[1]
    assert (roles.can_coordinate, roles.participant_indexes) == (True, (0, 1, 2))
