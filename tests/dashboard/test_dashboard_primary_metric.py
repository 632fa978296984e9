"""The pages show the primary metric, and say whom their figures omit."""

import json

import pytest
from playwright.sync_api import expect
from support.alliance import commit_next_version, create_evaluation
from support.browser import TIMEOUT_MILLISECONDS, get_tile_value, open_page, read_tooltip, sign_in
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.raw_releases import ReleaseDriver, start_release_cluster

SETTINGS = {"round_seconds": 0.01, "evaluation_timeout": 120}
ONE_CLASS = {"accuracy": 0.66, "sample_count": 1000, "confusion_matrix": [[660, 340], [0, 0]]}

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


def commit_evaluations(cluster, evaluations):
    commit_next_version(cluster, dict(zip(cluster.member_kits, evaluations, strict=True)))


@pytest.mark.parametrize(
    ("setting", "name", "label"),
    [
        ("auc", "auc", "AUC"),
        ("recall_at_alert_rate", "recall_at_0.07", "recall at an alert rate of 7%"),
    ],
)
def test_anonymous_member_is_ranked_by_the_primary_metric(page, tmp_path, setting, name, label):
    with start_cluster(tmp_path, primary_metric=setting, alert_rate=0.07, **SETTINGS) as cluster:
        evaluation = create_evaluation(100_000, 0.9, 0.9, 0.5)
        commit_evaluations(
            cluster, [evaluation | {"metrics": {name: v}} for v in (0.6, 0.85, 0.95)]
        )
        sign_in(page, cluster.servers[0].url, cluster.member_kits["member-001"])
        text = page.inner_text("#own-standing")
        assert f"Your {label} is 60.0% (95% interval" in text
        assert f"By {label}, you rank 3 of 3" in text
        assert get_tile_value(page, "Mean").inner_text() == "80.0%"
        assert get_tile_value(page, "Gap").inner_text() == "20.0"
        assert "largest" not in page.inner_text("main")
        assert "60.0%" in read_tooltip(page, 1).partition("Worst")[0]
        open_page(page, "members")
        cells = page.locator("#member-rows td:nth-child(2)")
        assert cells.all_inner_texts() == ["60.0%", "85.0%", "95.0%"]


def test_member_with_rows_of_one_class_is_behind_and_has_its_line(page, tmp_path):
    with start_cluster(tmp_path, member_count=10, **SETTINGS) as cluster:
        commit_evaluations(cluster, [ONE_CLASS, *[create_evaluation(1000, 0.9, 0.5, 0.8)] * 9])
        sign_in(page, cluster.servers[0].url, cluster.member_kits["member-001"])
        assert "You (accuracy)" in page.inner_text("#accuracy-chart .legend")
        assert "66.0%" in read_tooltip(page, 1)
        row = page.inner_text("#lowest-members .is-selected").split()
        assert row == ["member-001", "accuracy", "66.0%", "Behind"]
        assert "omit 1 member with no AUC" in page.inner_text("main")


def test_tile_names_a_failed_evaluation_instead_of_absent_members(page, tmp_path):
    with start_cluster(tmp_path, **SETTINGS) as cluster:
        commit_evaluations(cluster, [{"loss": None}, {}, {}])
        sign_in(page, cluster.servers[0].url, cluster.admin_kit)
        assert "80.0% without 1 failed evaluation" in page.inner_text("#overview-tiles")
        assert "absent" not in page.inner_text("#overview-tiles")


def test_loss_lists_the_worst_members_first(page, tmp_path):
    with start_cluster(tmp_path, member_count=10, **SETTINGS) as cluster:
        commit_evaluations(cluster, [{"loss": index} for index in range(10)])
        sign_in(page, cluster.servers[0].url, cluster.admin_kit)
        page.get_by_label("Metric").select_option("loss")
        expect(page.locator("#lowest-measure")).to_have_text("Loss")
        names = page.locator("#lowest-members bdi").all_inner_texts()
        assert names == list(cluster.member_kits)[:1:-1]
        assert page.inner_text("#lowest-title") == "Highest losses"


def test_comparison_has_the_mean_of_the_command_if_a_member_sends_no_matrix(page, tmp_path):
    matrix = {"accuracy": 0.86, "confusion_matrix": [[81, 9], [5, 5]]}
    with start_release_cluster(tmp_path) as cluster:
        notice = (driver := ReleaseDriver(cluster)).open_candidate()
        for member, fields in zip(driver.members, [matrix, matrix, {"accuracy": 1}], strict=True):
            scores = {"digest": notice.digest, "loss": 0.5, "sample_count": 100} | fields
            body = json.dumps({"candidate": scores}).encode()
            assert member.request("PUT", "/v1/candidates/1/evaluation", body).status == 204
        wait_until(lambda: driver.get_status()["current"])
        output = run_command(cluster.admin_kit, "report", "--candidate", 1)
        assert "Balanced accuracy 70.0% 70.0%" in " ".join(output.split())
        sign_in(page, cluster.servers[0].url, cluster.admin_kit, "releases")
        text = page.inner_text("#comparison-rows").replace("\N{EN DASH}", "")
        assert "Balanced accuracy Worst 10% 70.0% Mean 70.0%" in " ".join(text.split())
