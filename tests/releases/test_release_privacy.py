"""On running servers, the primary metric decides, and members read only the published scores."""

import json

from support.alliance import commit_next_version, create_evaluation
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.raw_api import connect_members
from support.raw_releases import ReleaseDriver, start_release_cluster

from layerfair.protocol.report import FlatStatistics, OtherScores, Statistics

SCORE_FIELDS = {
    *Statistics.__annotations__,
    *FlatStatistics.__annotations__,
    *OtherScores.__annotations__,
    "behind_member_ids",
}


def test_versions_that_differ_in_unpublished_values_have_equal_anonymous_statistics(tmp_path):
    settings = {"round_seconds": 0.01, "evaluation_timeout": 120, "release_approval": "manual"}
    with start_cluster(tmp_path / "cluster", member_count=4, **settings) as cluster:
        reader, views = connect_members(cluster)[0], []
        for row_count, recall in ((2000, 0.2), (900_000, 0.9)):
            evaluations = dict.fromkeys(cluster.member_kits, create_evaluation(5000, 0.9, 0.5, 0.8))
            evaluations["member-004"] = create_evaluation(row_count, 0.9, recall, 0.4) | {
                "accuracy": 0.9,
                "loss": recall,
                "metrics": {"auc": 0.4, "f1": recall},
            }
            version = commit_next_version(cluster, evaluations).version
            run_command(cluster.admin_kit, "model", "release", version)
            documents = (
                reader.get_json(f"/v1/reports/{version}"),
                reader.get_json("/v1/report-summaries")["summaries"][-1],
                reader.get_json("/v1/releases/latest"),
                reader.get_json("/v1/releases")["releases"][-1],
                reader.get_json("/v1/status")["releases"]["current"],
            )
            views.append([{name: d[name] for name in d.keys() & SCORE_FIELDS} for d in documents])
    assert views[0] == views[1]
    assert {view["headline"]["all_members"]["worst_decile"] for view in views[0]} == {0.4}


def decide_candidate(driver):
    """Its AUC is higher than the release's, and its average precision is lower."""
    notice, evaluation = driver.open_candidate(), create_evaluation(10_000, 1, 0, None)
    body = {
        name: evaluation | {"digest": digest, "loss": 0.5, "metrics": metrics}
        for name, digest, metrics in (
            ("candidate", notice.digest, {"auc": 0.877, "average_precision": 0.28}),
            ("release", notice.release_digest, {"auc": 0.85, "average_precision": 0.3}),
        )
    }
    path = f"/v1/candidates/{notice.number}"
    for member in driver.members:
        assert member.request("PUT", f"{path}/evaluation", json.dumps(body).encode()).status == 204
    wait_until(lambda: driver.admin.request("GET", path).status == 200)
    return driver.admin.get_json(path)


def test_changed_metric_decides_later_candidates_and_changes_no_report(tmp_path):
    with start_release_cluster(tmp_path, member_count=3) as cluster:
        driver = ReleaseDriver(cluster)
        driver.decide_candidate()
        first = decide_candidate(driver)
        assert (first["outcome"], first["headline"]["metric"]) == ("won", "auc")
        for kit in (cluster.admin_kit, cluster.member_kits["member-001"]):
            assert "worst 10% 87.7%, mean 87.7% (AUC)" in run_command(kit, "status")
        metrics = driver.admin.request("GET", "/metrics").body.decode()
        assert 'layerfair_release_headline_metric{metric="auc"} 1' in metrics
        assert "layerfair_release_headline_worst_decile 0.877" in metrics

        run_command(cluster.admin_kit, "cluster", "set", "primary_metric=average_precision")
        second = decide_candidate(driver)
        assert (second["outcome"], second["headline"]["metric"]) == ("lost", "average_precision")
        assert second["reason"] == "its average precision is worse overall"
        assert driver.admin.get_json(f"/v1/candidates/{first['number']}") == first
        status = driver.get_status(driver.member)
        assert status["current"]["reason"] == "the members' evaluations favour it"
        assert "precision" not in status["last_candidate"]["reason"]
