"""Members that fail, omit scores, leave or return are shown as the API counts them."""

import pytest
from playwright.sync_api import expect
from support.alliance import commit_next_version, create_evaluation
from support.browser import TIMEOUT_MILLISECONDS, download_rows, open_page, sign_in
from support.cluster import start_cluster
from support.commands import run_command
from support.raw_api import RawApi

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path / "cluster", round_seconds=0.01, evaluation_timeout=120) as cluster:
        yield cluster


def commit_rounds(cluster, round_count):
    for _ in range(round_count):
        commit_next_version(cluster, {"member-001": {}})


def test_member_whose_last_evaluation_failed_counts_as_zero(page, cluster):
    commit_next_version(cluster, {"member-003": {"accuracy": 0.9}, "member-002": {}})
    commit_next_version(cluster, {"member-003": {"loss": None}, "member-002": {}, "member-001": {}})
    commit_rounds(cluster, 1)
    assert RawApi(cluster.admin_kit).wait_for_report(3)["headline"]["all_members"]["mean"] < 0.6
    sign_in(page, cluster.servers[0].url, cluster.admin_kit)
    lowest = page.locator("#lowest-members tr").first
    assert "member-003" in lowest.inner_text()
    expect(lowest).to_contain_text("Last evaluation failed")
    expect(page.locator("#distribution-chart .legend")).to_contain_text("Failed, counted as 0 (1)")
    page.locator("#sign-out").click()
    page.get_by_label("Credential").wait_for()
    sign_in(page, cluster.servers[0].url, cluster.member_kits["member-003"])
    card = page.locator("#own-standing")
    expect(card).to_contain_text("Your accuracy was 90.0% on version 1")
    expect(card).to_contain_text("the alliance's figures count you as 0%")


def test_member_that_omits_a_named_score_keeps_its_current_interval(page, cluster):
    commit_next_version(cluster, {"member-001": {"metrics": {"auc": 0.7}}})
    commit_next_version(cluster, {"member-002": {"metrics": {"auc": 0.9}}, "member-001": {}})
    sign_in(page, cluster.servers[0].url, cluster.admin_kit, "members")
    text = page.locator("#member-rows tr", has_text="member-001").inner_text()
    assert "(70.0%)" in text
    assert "accuracy 71.1% to 86.7%" in text


def test_revocation_is_marked_although_a_revoked_member_returns(page, cluster):
    run_command(cluster.admin_kit, "member", "revoke", "member-003")
    commit_rounds(cluster, 2)
    run_command(cluster.admin_kit, "member", "revoke", "member-002")
    (directory := cluster.directory / "returned").mkdir()
    run_command(cluster.admin_kit, "member", "add", "member-003", cwd=directory)
    commit_rounds(cluster, 2)
    sign_in(page, cluster.servers[0].url, cluster.member_kits["member-001"], "rounds")
    assert page.locator("#round-rows .row-detail").all_inner_texts() == [
        "●1 member revoked, and no longer counted",
        "●1 member added",
    ]


def test_changed_report_visibility_is_marked(page, cluster):
    commit_rounds(cluster, 1)
    run_command(cluster.admin_kit, "cluster", "set", "report_visibility=named")
    commit_rounds(cluster, 1)
    sign_in(page, cluster.servers[0].url, cluster.member_kits["member-001"], "rounds")
    assert "report_visibility changed from anonymous to named" in page.inner_text("#round-rows")


def test_csv_has_the_interval_of_a_member_without_a_confusion_matrix(page, cluster):
    evaluations = dict.fromkeys(cluster.member_kits, create_evaluation(1000, 0.9, 0.5, 0.8))
    run_command(cluster.admin_kit, "cluster", "set", "primary_metric=balanced_accuracy")
    commit_next_version(cluster, evaluations | {"member-001": {}})
    members = RawApi(cluster.admin_kit).wait_for_report(1)["members"]
    sign_in(page, cluster.servers[0].url, cluster.admin_kit)
    open_page(page, "members")
    expect(page.locator("#member-rows")).to_contain_text("accuracy 71.1% to 86.7%")
    row = next(r for r in download_rows(page, "Download CSV") if r["member_id"] == "member-001")
    interval = [float(row["accuracy_low"]), float(row["accuracy_high"])]
    assert interval == members["member-001"]["confidence_interval"]
    assert (row["balanced_accuracy_low"], row["balanced_accuracy_high"]) == ("", "")


def test_member_sees_its_own_scores_without_their_statistics(page, cluster):
    evaluation, kit = create_evaluation(1000, 0.9, 0.5, 0.76), cluster.member_kits["member-001"]
    commit_next_version(cluster, dict.fromkeys(("member-002", "member-001"), evaluation))
    report = RawApi(kit).get_json("/v1/reports/1")
    assert ("recall" in report["scores"], list(report["metrics"])) == (False, ["auc"])
    sign_in(page, cluster.servers[0].url, kit, "members")
    row = next(r for r in download_rows(page, "Download CSV") if r["member_id"] == "member-001")
    assert (row["recall"], row["metric:auc"]) == ("0.5", "0.76")
    for text in ("50.0%", "4.8%", "76.0%"):
        expect(page.locator("#member-rows tr", has_text="member-001")).to_contain_text(text)
    open_page(page, "overview")
    page.get_by_label("Metric").select_option("recall")
    expect(page.locator("#own-standing")).to_contain_text("Your recall is 50.0%.")
    page.get_by_label("Metric").select_option(label="AUC")
    expect(page.locator("#own-standing")).to_contain_text("Your AUC is 76.0%")
    commit_next_version(cluster, {"member-002": evaluation})
    expect(page.locator("#own-standing")).to_contain_text(
        "AUC was 76.0% on version 1, 1 round earlier."
    )
