"""What the pages say about single members and layers."""

import pytest
from playwright.sync_api import expect
from support.alliance import commit_next_version, create_evaluation
from support.browser import (
    TIMEOUT_MILLISECONDS,
    download_rows,
    get_tile_value,
    list_member_names,
    open_page,
    show_round,
    sign_in,
)
from support.cluster import create_small_weights, start_cluster
from support.commands import run_command
from support.raw_api import connect_members

from layerfair import Client, Evaluation
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.member_list import generate_member_ids
from layerfair.config import RoundSettings
from layerfair.tensors.model_file import write_model

STRAIGHT_ID, CURLY_ID, OKINA_ID = "O'Brien", "St. Mary\u2019s", "Hawai\u02bbi \u2013 Maui"
MEMBER_IDS = [STRAIGHT_ID, CURLY_ID, OKINA_ID, *generate_member_ids(52)]

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


@pytest.fixture(scope="module")
def named_cluster(tmp_path_factory):
    """The accuracies increase in the order of MEMBER_IDS, which fill two pages of the table."""
    directory = tmp_path_factory.mktemp("named")
    write_model(create_small_weights(), model_path := directory / "model")
    settings = RoundSettings(round_seconds=0.01, report_visibility="named")
    with LocalCluster.create(
        directory, model_path, 1, MEMBER_IDS, settings, cpu_count=2
    ) as cluster:
        evaluations = {key: {"accuracy": index / 100} for index, key in enumerate(MEMBER_IDS)}
        commit_next_version(cluster, evaluations)
        yield cluster


def test_rank_compares_accuracies_at_the_same_precision(page, tmp_path):
    expected_by_accuracies = {
        (0.8998, 0.8997, 0.8996): "rank 1 of 3 evaluated members, tied with 2 others.",
        (0.9001, 0.9003, 0.95): "rank 2 of 3 evaluated members, tied with 1 other.",
        (0.9, 0.899, 0.901): "rank 2 of 3 evaluated members.",
    }
    with start_cluster(tmp_path, round_seconds=0.01, evaluation_timeout=120) as cluster:
        for accuracies in expected_by_accuracies:
            evaluations = [{"accuracy": accuracy} for accuracy in accuracies]
            commit_next_version(cluster, dict(zip(cluster.member_kits, evaluations, strict=True)))
        sign_in(page, cluster.servers[0].url, next(iter(cluster.member_kits.values())))
        for round_number, expected in enumerate(expected_by_accuracies.values(), 1):
            show_round(page, round_number)
            assert expected in page.inner_text("#own-standing")


def test_accuracy_is_never_called_balanced_accuracy(page, tmp_path):
    balanced = dict.fromkeys(("member-002", "member-003"), create_evaluation(1000, 0.9, 0.5, 0.8))
    with start_cluster(
        tmp_path,
        round_seconds=0.01,
        evaluation_timeout=120,
        report_visibility="named",
        primary_metric="balanced_accuracy",
    ) as cluster:
        commit_next_version(cluster, {"member-001": {"accuracy": 0.97}} | balanced)
        sign_in(page, cluster.servers[0].url, cluster.member_kits["member-001"])
        assert "balanced accuracy is" not in page.inner_text("#own-standing")
        assert "Your accuracy is 97.0%" in page.inner_text("#own-standing")
        assert "accuracy 97.0%" in page.inner_text("#lowest-members")
        assert page.inner_text("#accuracy-chart .legend .purple") == "You (accuracy)"
        note = "omit 1 member with no balanced accuracy"
        assert note in page.inner_text("main")
        open_page(page, "members")
        assert page.locator("#member-rows .is-selected td").nth(1).inner_text() == "\N{EN DASH}"
        row = {row["member_id"]: row for row in download_rows(page, "Download CSV")}["member-001"]
        assert row["accuracy"] == "0.97"
        assert {value for name, value in row.items() if "balanced" in name} == {""}
        commit_next_version(cluster, balanced)
        output = " ".join(run_command(cluster.admin_kit, "report").split())
        assert note in output
        assert "accuracy 97.0% at version 1" in output


def test_table_returns_to_its_first_page_when_the_url_changes_the_filter(page, named_cluster):
    sign_in(page, named_cluster.servers[0].url, named_cluster.admin_kit, "members")
    page.get_by_role("button", name="Next").click()
    page.evaluate("location.hash = 'page=members&filter=evaluated'")
    expect(page.get_by_label("Filter")).to_have_value("evaluated")
    assert page.inner_text("#member-count") == "1 to 50 of 55"
    page.get_by_role("button", name="Next").click()
    page.go_back()
    expect(page.get_by_label("Filter")).to_have_value("all")
    assert page.inner_text("#member-count") == "1 to 50 of 55"


def test_own_row_is_the_first_of_every_page(page, named_cluster):
    own_id = MEMBER_IDS[-2]
    sign_in(page, named_cluster.servers[0].url, named_cluster.member_kits[own_id], "members")
    first_names = list_member_names(page)
    page.get_by_role("button", name="Next").click()
    second_names = list_member_names(page)
    assert first_names[0] == second_names[0] == own_id
    assert first_names[1:] + second_names[1:] == [key for key in MEMBER_IDS if key != own_id]
    page.get_by_label("Search").fill("brien")
    assert list_member_names(page) == [STRAIGHT_ID]


def test_search_accepts_any_apostrophe_or_none(page, named_cluster):
    sign_in(page, named_cluster.servers[0].url, named_cluster.admin_kit, "members")
    templates = {"o{}brien": STRAIGHT_ID, "mary{}s": CURLY_ID, "hawai{}i - m": OKINA_ID}
    for template, expected_id in templates.items():
        for apostrophe in ("", *"'\u2019\u2018\u02bc`\u00b4"):
            page.get_by_label("Search").fill(template.format(apostrophe))
            assert list_member_names(page) == [expected_id]


def test_update_of_a_revoked_member_is_not_counted_as_submitted(page, tmp_path):
    with start_cluster(tmp_path, round_seconds=600) as cluster:
        for member in connect_members(cluster):
            assert member.put_update("update", member.fetch_model()).status == 200
        run_command(cluster.admin_kit, "member", "revoke", "member-003")
        sign_in(page, cluster.servers[0].url, cluster.admin_kit, "cluster")
        assert "2 of 2 members submitted" in page.inner_text("#cluster-tiles")
        assert "2 updates in round 1" in page.inner_text("#status-bar")
        assert "updates from 2 of 2 members" in run_command(cluster.admin_kit, "status")


def commit_opposed_updates(cluster):
    """Commit round 1 with a gradient from member-001 and the opposite weight change."""
    evaluation = Evaluation(0.5, 0.8, 100)
    members = connect_members(cluster)
    delta = members[0].fetch_model().create_delta()
    with Client(cluster.member_kits["member-001"], upload_dtype="float32") as client:
        client.submit_delta(client.fetch_model(), delta, evaluation, update_direction="gradient")
    opposite = {name: -2 * array for name, array in delta.items()}
    assert members[1].put_update("update", members[1].fetch_model(), opposite).status == 200
    for member in members:
        assert member.put_evaluation(member.fetch_model(0)).status == 204
    members[0].wait_for_report(1)


def test_layers_page_reports_uncorrected_conflicts_with_averaging(page, tmp_path):
    with start_cluster(tmp_path, member_count=2, min_updates=2, strategy="average") as cluster:
        commit_opposed_updates(cluster)
        sign_in(page, cluster.servers[0].url, cluster.admin_kit, "layers")
        expect(get_tile_value(page, "Minimum cosine")).to_have_text("-1.000")
        text = page.inner_text("#page-layers")
        assert [word for word in ("corrected", "at least", "solved") if word in text] == []
        assert "leaves conflicts in the step" in text


def test_blocked_layers_and_the_kind_of_each_update_are_shown(page, tmp_path):
    with start_cluster(tmp_path, member_count=2, min_updates=2) as cluster:
        commit_opposed_updates(cluster)
        sign_in(page, cluster.servers[0].url, cluster.admin_kit)
        assert "2 layers blocked" in page.inner_text("#status-bar")
        assert "2 of 2 layers blocked" in page.inner_text("main")
        open_page(page, "layers")
        assert "2 blocked, 0 on the fallback" in page.inner_text("#layer-tiles")
        open_page(page, "members")
        expect(page.locator("#member-rows td:last-child")).to_have_text(
            ["Gradient", "Weight change"]
        )
        rows = download_rows(page, "Download CSV")
        assert [row["update_direction"] for row in rows] == ["gradient", "weights"]
