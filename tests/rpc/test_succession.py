"""Which role is transferred when reads from etcd are slow, and no probe finds the cause."""

from dataclasses import replace

import pytest

from layerfair.rpc import ServerHealth
from layerfair.rpc.roles import assign_roles
from layerfair.rpc.succession import LeaderSuccession


def create_reports(slow_count, **fields):
    """Return the reports of three servers, of which the first `slow_count` have slow reads."""
    ranks = assign_roles(0, 3, dict.fromkeys(range(3), ServerHealth())).ranks
    return {
        index: ServerHealth(
            is_ready=True, ranks=ranks, is_metadata_slow=index < slow_count, **fields
        )
        for index in range(3)
    }


def list_transfers(slow_count, seconds):
    """Return the time and the target of each transfer."""
    reports = create_reports(slow_count)
    successions, transfers = [LeaderSuccession() for _ in reports], [(0, 0)]
    for now in range(seconds):
        leader_index = transfers[-1][1]
        for index, succession in enumerate(successions):
            roles = assign_roles(index, 3, reports)
            successor_index = succession.choose_successor(index, leader_index, roles, now)
            if successor_index is not None:
                transfers.append((now, successor_index))
    return transfers[1:]


@pytest.mark.parametrize("slow_count", [0, 1])
def test_leader_stays_while_a_majority_has_fast_reads(slow_count):
    assert list_transfers(slow_count, 100) == []


def test_stalled_leaders_resign_in_turn_and_ever_less_often():
    assert list_transfers(2, 150) == [(3, 1), (7, 2), (15, 0), (31, 1), (63, 2), (127, 0)]


@pytest.mark.parametrize(
    ("slow_count", "is_publishing", "expected"),
    [(1, False, (False, False)), (1, True, (True, False)), (2, False, (True, True))],
)
def test_follower_resigns_if_only_a_minority_has_slow_reads(slow_count, is_publishing, expected):
    roles = assign_roles(0, 3, create_reports(slow_count, is_publishing=is_publishing))
    assert (roles.can_coordinate, roles.can_serve_members) == expected


@pytest.mark.parametrize(("peer_seconds", "expected"), [(0.125, False), (0.35, True)])
def test_follower_keeps_its_roles_unless_its_reads_are_far_slower(peer_seconds, expected):
    reports = create_reports(1, metadata_read_seconds=peer_seconds)
    reports[0] = replace(reports[0], metadata_read_seconds=0.5)
    roles = assign_roles(0, 3, reports)
    assert (roles.can_coordinate, roles.can_serve_members) == (expected, expected)
