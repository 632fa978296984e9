"""The checker reports each planted bug in releases, and nothing in the same run without one."""

import pytest
from faults.testbed import create_weights
from support.cluster import start_cluster
from support.injection import Injector, check_directory

from layerfair.verification import Workload

EXPECTED_CHECKS = {
    "": set(),
    "cached_release": {"P2.release_stale"},
    "candidate_without_step": {"P2.release_content"},
    "unreleased_winner": {"P3.release_lost"},
    "release_time_of_read": {"P3.release_report_changed"},
    "reused_release_number": {"P4.release_fork"},
    "release_of_other_weights": {"P5.release_source", "P5.release_accuracy"},
    "dropped_pair": {"P5.release_evaluation_lost"},
    "score_without_worst_member": {"P5.release_score"},
    "named_release_report": {"P5.anonymous_release_report", "privacy.release"},
}


@pytest.mark.parametrize("bug_name", EXPECTED_CHECKS, ids=lambda name: name or "control")
def test_checker_reports_exactly_the_planted_runs(tmp_path, monkeypatch, bug_name):
    Injector(tmp_path, monkeypatch, bug_name)
    settings = {"round_seconds": 0.3, "evaluation_timeout": 0.2, "release_interval": 2}
    with (
        start_cluster(tmp_path, create_weights(), member_count=8, **settings) as cluster,
        Workload(cluster.member_kits.values(), tmp_path / "history", interval=0.1) as workload,
    ):
        workload.wait_for_rounds(14)
    checks = {violation.check for violation in check_directory(tmp_path / "history").violations}
    assert checks >= EXPECTED_CHECKS[bug_name]
    assert bool(checks) == bool(bug_name)
