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
