"""No difference of two anonymous reports may be one member's named score."""

import json

import pytest
from support.alliance import commit_next_version
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.known_issues import check_promise, mark_known_issue
from support.raw_api import RawApi, connect_members
from support.raw_releases import ReleaseDriver, create_scores, find_notice, start_release_cluster

SCORES = {"metrics": {"auc": 0.8}}
LAST_SCORES = {"metrics": {"auc": 0.4}}


@pytest.fixture
def cluster(tmp_path):
    settings = {"round_seconds": 0.01, "evaluation_timeout": 120, "release_approval": "manual"}
    with start_cluster(tmp_path / "cluster", member_count=4, **settings) as cluster:
        yield cluster


def commit_first_version(cluster):
    """Every member but the last evaluates it."""
    return commit_next_version(cluster, dict.fromkeys(list(cluster.member_kits)[:3], SCORES))


def evaluate_with_all_members(members, model):
    for member in reversed(members):
        scores = LAST_SCORES if member is members[-1] else SCORES
        assert member.put_evaluation(model, **scores).status == 204
    return members[0].wait_for_report(model.version)


def commit_scaled_update(members, base, scale):
    delta = {name: values * scale for name, values in base.create_delta().items()}
    assert members[0].put_update(f"scaled-{base.version}", base, delta).status == 200
    return evaluate_with_all_members(members, members[0].fetch_model(base.version))


def test_release_of_a_version_has_no_named_scores(cluster):
    members, _ = connect_members(cluster), commit_first_version(cluster)
    model = commit_next_version(cluster, dict.fromkeys(cluster.member_kits, SCORES))
    run_command(cluster.admin_kit, "model", "rollback", 1)
    evaluate_with_all_members(members, members[0].fetch_model(model.version))
    for version in (1, 3):
        run_command(cluster.admin_kit, "model", "release", version)
        report = members[0].get_json("/v1/releases/latest")
        assert (report["metrics"], report["own_result"]["metrics"]) == ({}, SCORES["metrics"])
        assert "auc" in RawApi(cluster.admin_kit).get_json("/v1/releases/latest")["metrics"]
    assert "auc" in members[0].get_json("/v1/reports/1")["metrics"]


def test_round_whose_update_keeps_the_digest_has_no_named_scores(cluster):
    members = connect_members(cluster)
    base = members[0].fetch_model()
    report = commit_scaled_update(members, base, 0)
    assert (report["digest"], report["update_count"], report["metrics"]) == (base.digest, 1, {})
    assert members[0].get_json("/v1/report-summaries")["summaries"][0]["metrics"] == {}
    assert "auc" in RawApi(cluster.admin_kit).get_json("/v1/reports/1")["metrics"]


@pytest.mark.parametrize("scale", [1, -1])
def test_round_that_repeats_a_discarded_version_has_no_named_scores(cluster, scale):
    members = connect_members(cluster)
    first = commit_scaled_update(members, members[0].fetch_model(), 1)
    run_command(cluster.admin_kit, "model", "rollback", 0)
    evaluate_with_all_members(members, restored := members[0].fetch_model(1))
    second = commit_scaled_update(members, restored, scale)
    assert "auc" in first["metrics"]
    assert (second["digest"] == first["digest"]) == (scale == 1) == (not second["metrics"])
    assert "auc" in RawApi(cluster.admin_kit).get_json("/v1/reports/3")["metrics"]


@mark_known_issue("without noise, the means of two versions with equal scores differ by one member")
def test_two_versions_with_equal_scores_do_not_give_a_new_members_score(cluster):
    members, base = connect_members(cluster), commit_first_version(cluster)
    reports = [members[0].get_json("/v1/reports/1"), commit_scaled_update(members, base, 0.001)]
    assert reports[0]["digest"] != reports[1]["digest"]
    groups = [report["metrics"]["auc"]["all_members"] for report in reports if report["metrics"]]
    sums = [group["mean"] * group["member_count"] for group in groups]
    is_disclosed = len(sums) == 2 and abs(sums[1] - sums[0] - LAST_SCORES["metrics"]["auc"]) < 0.01
    check_promise(not is_disclosed, f"the sums of auc are {sums}")


@pytest.mark.parametrize("case", ["average", "interval-1", "rollback", "zero-steps"])
def test_average_of_one_version_has_no_named_scores(tmp_path, case):
    interval = 1 if case == "interval-1" else 2
    with start_release_cluster(tmp_path, member_count=3, release_interval=interval) as cluster:
        driver = ReleaseDriver(cluster)
        driver.decide_candidate()
        if case == "average":  # The average has started once it has given a candidate.
            driver.decide_candidate()
        elif case == "rollback":
            model = driver.complete_round()
            run_command(cluster.admin_kit, "model", "rollback", model.version - 1)
            wait_until(lambda: find_notice(driver.member))
        elif case == "zero-steps":
            driver.create_delta = lambda model: {n: 0 * a for n, a in model.create_delta().items()}
        notice = driver.open_candidate()
        body = {
            "candidate": create_scores(notice.digest, 0.9) | SCORES,
            "release": create_scores(notice.release_digest, 0.5) | LAST_SCORES,
        }
        path = f"/v1/candidates/{notice.number}"
        for member in driver.members:
            response = member.request("PUT", f"{path}/evaluation", json.dumps(body).encode())
            assert response.status == 204
        wait_until(lambda: driver.admin.request("GET", path).status == 200)
        for report_path in (path, "/v1/releases/latest"):
            assert bool(driver.member.get_json(report_path)["metrics"]) == (case == "average")
            assert "auc" in driver.admin.get_json(report_path)["metrics"]
