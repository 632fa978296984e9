"""When an etcd leader that no probe finds at fault gives way."""

import pytest

from layerfair.rpc import ServerHealth
from layerfair.rpc.roles import assign_roles
from layerfair.rpc.succession import LeaderSuccession


def list_transfers(slow_count, seconds):
    """Return (time, new leader) for three servers, of which `slow_count` have slow reads."""
    ranks = assign_roles(0, 3, dict.fromkeys(range(3), ServerHealth())).ranks
    reports = {i: ServerHealth(ranks=ranks, is_metadata_slow=i < slow_count) for i in range(3)}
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


def test_stalled_leaders_give_way_in_turn_and_ever_less_often():
    assert list_transfers(2, 150) == [(5, 1), (11, 2), (19, 0), (35, 1), (67, 2), (131, 0)]
