"""The report pages, for an alliance whose worst members leave and whose later versions break."""

import re

import numpy as np
import pytest
from playwright.sync_api import expect
from support.alliance import (
    LARGE_MEMBER_IDS,
    SMALL_MEMBER_IDS,
    commit_next_version,
    create_alliance,
    create_evaluation,
)
from support.browser import (
    TIMEOUT_MILLISECONDS,
    download_rows,
    get_tile_value,
    list_member_names,
    open_page,
    sign_in,
    wait_until_loaded,
)
from support.cluster import start_cluster
from support.commands import run_command
from support.raw_api import RawApi, connect_members

REPORT_PAGE_NAMES = ("overview", "members", "layers", "rounds")
ABSENCE_ROUND, TIE_ROUND, REGRESSION_ROUND, FAILED_ROUND = 3, 4, 5, 6

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    member_ids = SMALL_MEMBER_IDS + LARGE_MEMBER_IDS
    regression = {"accuracy": None, "uses_local_tensors": True}
    with create_alliance(tmp_path_factory.mktemp("alliance")) as cluster:
        for evaluations in (
            {member_id: {"accuracy": 13 / 16} for member_id in member_ids},
            {
                member_id: regression | {"loss": -index, "metrics": {"<b>r2": index - 2}}
                for index, member_id in enumerate(member_ids)
            },
            {member_id: {"loss": None} for member_id in member_ids},
        ):
            commit_next_version(cluster, evaluations)
        yield cluster


def open_round(page, cluster, round_number, page_name="overview", kit=None):
    sign_in(page, cluster.servers[0].url, kit or cluster.admin_kit, "cluster")
    page.evaluate(f"location.hash = 'page={page_name}&round={round_number}'")
    wait_until_loaded(page, page_name)


def test_figures_with_absent_members_lead_for_every_metric(page, cluster):
    open_round(page, cluster, ABSENCE_ROUND)
    expect(page.locator("#overview-tiles")).to_contain_text("AUC; 95.0% without absent members")
    page.get_by_label("Metric").select_option("balanced_accuracy")
    expect(get_tile_value(page, "Worst 10%")).to_have_text("55.0%")
    expect(get_tile_value(page, "Gap")).to_have_text("35.0")
    expect(page.locator("#overview-tiles")).to_contain_text("Balanced accuracy; 90.0% without")
    page.locator("#accuracy-chart").focus()
    for key in ("Home", "ArrowRight", "ArrowRight"):
        page.keyboard.press(key)
    expect(page.locator("#accuracy-chart .tooltip")).to_contain_text("Worst 10% 55.0%")
    page.get_by_label("Metric").select_option("recall")
    expect(get_tile_value(page, "Worst 10%")).to_have_text("20.0%")
    page.get_by_label("Metric").select_option(label="AUC")
    expect(get_tile_value(page, "Worst 10%")).to_have_text("60.0%")
    open_page(page, "rounds")
    expect(page.locator("#round-rows .is-selected")).to_contain_text("60.0%")


def test_csv_matches_the_filtered_table_and_can_keep_ids_as_text(page, cluster):
    open_round(page, cluster, ABSENCE_ROUND, "members")
    page.get_by_label("Filter").select_option("behind")
    assert list_member_names(page) == SMALL_MEMBER_IDS
    rows = download_rows(page, "Download CSV")
    assert [row["member_id"] for row in rows] == SMALL_MEMBER_IDS
    assert {(row["state"], row["last_known_metric:auc"]) for row in rows} == {
        ("Absent 1 round; Behind", "0.6")
    }
    assert download_rows(page, "IDs as text")[0]["member_id"] == '="021000021"'


def test_search_ignores_strokes_and_the_url_keeps_the_selection(page, cluster):
    open_round(page, cluster, ABSENCE_ROUND, "members")
    page.get_by_label("Filter").select_option("absent")
    page.get_by_label("Search").fill("tromso")
    page.reload()
    expect(page.locator("#member-rows bdi")).to_have_text(["Tromsø"])
    expect(page.get_by_label("Filter")).to_have_value("absent")


def test_page_and_command_round_alike(page, cluster):
    open_round(page, cluster, TIE_ROUND)
    assert "81.2%" in run_command(cluster.admin_kit, "report", TIE_ROUND)
    expect(get_tile_value(page, "Mean")).to_have_text("81.2%")
    fractions = [numerator / 2000 for numerator in range(2001)]
    script = "async (values) => values.map((await import('./dashboard/format.js')).formatPercent)"
    assert page.evaluate(script, fractions) == [f"{fraction:.1%}" for fraction in fractions]


def test_back_button_restores_the_round_number(page, cluster):
    open_round(page, cluster, 1)
    page.locator("#round").fill("2")
    page.keyboard.press("Enter")
    expect(page.locator("#accuracy-chart")).to_contain_text("Round 2")
    page.go_back()
    expect(page.locator("#round")).to_have_value("1")
    for page_name in REPORT_PAGE_NAMES:
        open_page(page, page_name)
        expect(page.locator("#report-caption")).to_contain_text("Round 1,")


def test_outage_shows_no_figures_under_another_rounds_number(page, cluster):
    open_round(page, cluster, 2, "members")
    cluster.servers[0].kill()
    try:
        assert len(download_rows(page, "Download CSV")) == 8
        page.locator("#round").fill("1")
        page.keyboard.press("Enter")
        expect(page.locator("#placeholder")).to_have_text("Round 1 cannot be loaded.")
        expect(page.locator("#page-members")).to_be_hidden()
    finally:
        cluster.start()
    expect(page.locator("#report-caption")).to_contain_text("Round 1,")


@pytest.mark.parametrize("member_id", [None, "Tromsø"])
@pytest.mark.parametrize(
    ("round_number", "expected_text"),
    [(REGRESSION_ROUND, "8 with local tensors"), (FAILED_ROUND, "8 of 8 evaluations")],
)
def test_rounds_without_accuracies_render(page, cluster, member_id, round_number, expected_text):
    open_round(page, cluster, round_number, kit=cluster.member_kits.get(member_id))
    expect(page.locator("main")).to_contain_text(expected_text)
    if round_number == REGRESSION_ROUND:
        expected_decile = "\N{EN DASH}" if member_id else "-2.000"  # The others' are private.
        expect(get_tile_value(page, "Lowest 10%")).to_have_text(expected_decile)
        assert ("Your <b>r2 is -1.000." in page.inner_text("main")) == bool(member_id)
        expect(page.locator("#history-title")).to_have_text("<b>r2 by round")
    for page_name in REPORT_PAGE_NAMES:
        open_page(page, page_name)
        expect(page.locator(f"#page-{page_name}")).to_be_visible()
        assert not re.search("NaN(?! or)|undefined|null|Infinity", page.inner_html("main"))


def test_frozen_layers_outliers_and_new_members_distort_no_figure(page, tmp_path):
    settings = {"round_seconds": 0.01, "evaluation_timeout": 0, "min_updates": 11}
    with start_cluster(tmp_path, member_count=12, **settings) as cluster:
        members = connect_members(cluster)[:11]
        model = members[0].fetch_model()
        for _ in range(10):
            delta = model.create_delta(model.version)
            for member in members:
                scales = {"fc1": np.float32(-1000 if member is members[0] else 1), "fc2": 0}
                scaled = {name: scales[name[:3]] * array for name, array in delta.items()}
                assert member.put_update(f"update-{model.version}", model, scaled).status == 200
            model = members[0].fetch_model(model.version)
        members[0].put_evaluation(model)
        report = members[0].wait_for_report(10)
        assert report["outlier_member_ids"] == [members[0].member_id]
        sign_in(page, cluster.servers[0].url, cluster.admin_kit, "layers")
        cosine = report["layers"][0]["min_cosine"]
        assert cosine > 0.1
        expect(get_tile_value(page, "Minimum cosine")).to_have_text(f"{cosine:.3f}")
        expect(page.locator("#layer-rows tr").last).to_contain_text("\N{EN DASH}frozen")
        expect(page.locator("#layer-tiles")).to_contain_text(
            "Of 10 live updates, besides 1 outlier"
        )
        open_page(page, "members")
        expect(page.get_by_label("Filter")).to_contain_text("Absent 10 rounds or more (0)")
        expect(page.get_by_label("Filter")).to_contain_text("Never evaluated (1)")
        open_page(page, "rounds")
        number, unit = page.locator("#round-rows td").nth(5).inner_text().split()
        open_seconds = float(number) / {"ms": 1000, "s": 1}[unit]
        assert open_seconds == pytest.approx(report["closed_at"] - report["opened_at"], rel=0.01)


def test_confusion_matrix_of_one_class_measures_no_balanced_accuracy(page, tmp_path):
    one_class = {"accuracy": 1, "sample_count": 60, "confusion_matrix": [[60, 0], [0, 0]]}
    others = dict.fromkeys(("member-002", "member-003"), create_evaluation(1000, 0.9, 0.5, 0.8))
    evaluations = {"member-001": one_class} | others
    with start_cluster(tmp_path, round_seconds=0.01, primary_metric="balanced_accuracy") as cluster:
        kit = cluster.admin_kit
        for member_ids in (evaluations, ["member-002"]):
            version = commit_next_version(cluster, {k: evaluations[k] for k in member_ids}).version
            report = RawApi(kit).wait_for_report(version)
            prefix = "" if "member-001" in member_ids else "last_known_"
            assert report["members"]["member-001"][f"{prefix}balanced_accuracy"] is None
            assert report["headline"]["all_members"]["mean"] == pytest.approx(0.7)
        output = " ".join(run_command(kit, "report").split())
        assert not re.search("(?<!accuracy )100.0% at version", output)
        open_round(page, cluster, 1, "members")
        row = page.locator("tr", has_text="member-001")
        expect(row.get_by_text("100.0%", exact=True)).to_have_count(1)
