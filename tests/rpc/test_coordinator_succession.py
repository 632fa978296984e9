"""When a coordinator without the metadata, or with a stalled disk, resigns."""

from dataclasses import replace

import pytest

from layerfair.protocol.status import ServerProblem
from layerfair.rpc import ServerHealth
from layerfair.rpc.roles import assign_roles
from layerfair.rpc.succession import CoordinatorSuccession
from layerfair.rpc.timing import HEARTBEAT_SECONDS

TERM = 7
NO_CONTACT = ServerHealth(has_metadata_contact=False)
FAILING_DISK = ServerHealth(problems=(ServerProblem(code="disk_failing", detail="slow"),))


def list_claims(outages, defective=NO_CONTACT, period=1000, step_count=40):
    """`outages` has each server's start and end of `defective` reports, in every `period`."""
    succession, claims = CoordinatorSuccession(), []
    for now in (step * HEARTBEAT_SECONDS for step in range(step_count)):
        reports = {
            index: defective if start <= now % period < stop else ServerHealth()
            for index, (start, stop) in enumerate(outages)
        }
        for index, report in list(reports.items()):
            reports[index] = replace(report, ranks=assign_roles(index, 3, reports).ranks)
        roles = assign_roles(0, 3, reports)
        claims.append(succession.add_claim(0, reports, roles, TERM, now).claimed_term)
    return claims


@pytest.mark.parametrize("outages", [[(0, 4), (1, 3.5), (2.5, 3.5)], [(0, 6), (0, 3.5), (0, 4)]])
def test_coordinator_keeps_its_role_through_a_common_outage(outages):
    assert set(list_claims(outages)) == {TERM}


@pytest.mark.parametrize("defective", [NO_CONTACT, FAILING_DISK])
def test_coordinator_resigns_only_if_its_own_defect_lasts(defective):
    assert set(list_claims([(0, 3), (0, 0), (0, 0)], defective)) == {TERM}
    assert list_claims([(0, 60), (0, 0), (0, 0)], defective).index(0) * HEARTBEAT_SECONDS <= 4


@pytest.mark.parametrize("defective", [NO_CONTACT, FAILING_DISK])
@pytest.mark.parametrize(("seconds", "period"), [(3.5, 4), (3, 10), (1.5, 2)])
def test_coordinator_resigns_if_its_own_defect_recurs(defective, seconds, period):
    assert 0 in list_claims([(0, seconds), (0, 0), (0, 0)], defective, period, 80)


def test_coordinator_keeps_its_role_through_one_stall_a_minute():
    assert set(list_claims([(0, 3.5), (0, 0), (0, 0)], FAILING_DISK, 60, 2000)) == {TERM}


def assign_roles_with_throttled_leader(own_index, contact_indexes):
    """Server 4 of five leads etcd, and all its links are stalled. Return the reports too."""
    reports = {
        index: ServerHealth(
            leader_index=4,
            has_metadata_contact=index in contact_indexes,
            stalled_indexes=(0, 1, 2, 3) if index == 4 else (4,),
        )
        for index in range(5)
    }
    reports = {i: replace(r, ranks=assign_roles(i, 5, reports).ranks) for i, r in reports.items()}
    return reports, assign_roles(own_index, 5, reports)


def test_throttled_leader_does_not_take_over_while_it_alone_has_contact():
    roles = [assign_roles_with_throttled_leader(index, {4})[1] for index in range(5)]
    assert [item.can_coordinate for item in roles] == [True, True, True, True, False]


def test_coordinator_keeps_its_role_while_a_throttled_leader_is_replaced():
    succession, inputs = CoordinatorSuccession(), assign_roles_with_throttled_leader(0, {1})
    claims = [succession.add_claim(0, *inputs, TERM, now).claimed_term for now in (0, 2, 3.5, 4.5)]
    assert claims == [TERM, TERM, TERM, 0]


@pytest.mark.parametrize(("terms", "expected"), [([TERM], True), ([TERM - 1, TERM], False)])
def test_started_server_waits_less_for_a_claim_than_one_that_saw_the_term_begin(terms, expected):
    succession = CoordinatorSuccession()
    roles = assign_roles(0, 3, dict.fromkeys(range(3), ServerHealth()))
    for term in terms:
        succession.record_stored_term(term, False, 0)
    decisions = [succession.decide_takeover(roles, 0, now) for now in (0.5, 1.5, 2.5)]
    assert decisions == [False, expected, True]
