"""The checker reports each planted bug, and nothing in the same scenario without the bug."""

import random
from contextlib import closing

import pytest
from faults.testbed import assert_compact_rounds, create_weights
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.injection import FAULT_TIMEOUT_SECONDS, Injector, check_directory

from layerfair.protocol.kit import load_kit
from layerfair.verification import Workload
from layerfair.verification.http_session import HttpSession

AUDIT_TIMEOUT_SECONDS = 30
# A restart of the paused coordinator would drop its transaction, and the fault would not fire.
CONSTANTS = {"unfenced_coordinator": {"processes.control_monitor._MAX_IDLE_SECONDS": 3600.0}}


def lose_power_everywhere(cluster, injector, workload):
    for server in cluster.servers:
        server.pause()
    for server in cluster.servers:
        injector.discard_unsynced_data(server)
    cluster.start()


def fail_publications(point):
    def inject_faults(cluster, injector, workload):
        for _ in range(5):
            injector.arm(point, "fail")
            injector.wait_for_fault(cluster, point, "fail")
            workload.wait_for_rounds(2)

    return inject_faults


def record_idle_status(cluster, workload):
    """Record statuses in the history until every closed round is published."""
    kit = load_kit(cluster.admin_kit)

    def is_idle():
        event = session.get_status()
        status = event.response
        return event.status == 200 and status["published_version"] == status["open_round"] - 1

    with closing(HttpSession(kit, workload.writer, random.Random(0), kit.server_urls)) as session:
        wait_until(is_idle, FAULT_TIMEOUT_SECONDS)


def pause_coordinator_before_publication(cluster, injector, workload):
    """An accepted late publication makes the successor publish the later versions again.

    While no round closes, the last of them stays the latest, so both of its digests are recorded.
    """
    injector.arm("before_publish", "pause")
    injector.wait_for_fault(cluster, "before_publish", "pause")
    workload.wait_for_rounds(4)
    run_command(cluster.admin_kit, "cluster", "pause")
    record_idle_status(cluster, workload)
    injector.resume()
    injector.wait_for_delivery()
    record_idle_status(cluster, workload)
    run_command(cluster.admin_kit, "cluster", "resume")
    expected_count = workload.acknowledgement_count + 1
    wait_until(lambda: workload.acknowledgement_count >= expected_count)


def isolate_one_server(cluster, injector, workload):
    injector.set_isolated(cluster.servers[0], True)
    workload.wait_for_rounds(6)
    injector.set_isolated(cluster.servers[0], False)


def run_without_faults(cluster, injector, workload):
    workload.wait_for_rounds(3)


def run_many_rounds(cluster, injector, workload):
    workload.wait_for_rounds(12)


def destroy_a_server_after_degraded_writes(cluster, injector, workload):
    absent, destroyed, _ = cluster.servers
    absent.kill()
    workload.wait_for_rounds(3)
    destroyed.wipe()
    absent.start()
    absent.wait_until_ready()


SCENARIOS = {
    "acknowledgement_before_fsync": (lose_power_everywhere, "P3.data_lost"),
    "requeued_round": (fail_publications("after_publish"), "P1.applied_twice"),
    "repeated_step": (fail_publications("before_publish"), "replay.weights"),
    "unfenced_coordinator": (pause_coordinator_before_publication, "P4.fork"),
    "stale_read": (isolate_one_server, "P2.stale_read"),
    "report_of_another_version": (run_without_faults, "P5.accuracy"),
    "unguarded_rounding": (run_many_rounds, "fairness.conflict"),
    "incomplete_step_chain": (run_many_rounds, "P2.content"),
    "insufficient_parity": (destroy_a_server_after_degraded_writes, "run.incomplete"),
}


@pytest.mark.parametrize("is_planted", [True, False], ids=["planted", "control"])
@pytest.mark.parametrize("bug_name", SCENARIOS)
def test_checker_reports_exactly_the_planted_runs(tmp_path, monkeypatch, bug_name, is_planted):
    inject_faults, expected_check = SCENARIOS[bug_name]
    constants = CONSTANTS.get(bug_name)
    injector = Injector(tmp_path, monkeypatch, bug_name if is_planted else "", constants)
    settings = {"round_seconds": 0.2, "evaluation_timeout": 0.2}
    with (
        start_cluster(tmp_path, create_weights(), 3, member_count=10, **settings) as cluster,
        Workload(
            cluster.member_kits.values(),
            tmp_path / "history",
            seed=1,
            audit_timeout=AUDIT_TIMEOUT_SECONDS,
        ) as workload,
    ):
        workload.wait_for_rounds(3)
        inject_faults(cluster, injector, workload)
    result = check_directory(tmp_path / "history")
    print(bug_name, sorted({violation.check for violation in result.violations}))
    if is_planted:
        assert expected_check in {violation.check for violation in result.violations}
    else:
        assert result.violations == []
        assert_compact_rounds(result)
        assert result.replayed_round_count >= workload.latest_version
