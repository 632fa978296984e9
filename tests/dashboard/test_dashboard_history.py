"""The dashboard of a deployment whose history is partly archived."""

import csv
import re
from importlib.resources import files

import pytest
import urllib3
from playwright.sync_api import expect
from support.browser import (
    PAGE_NAMES,
    TIMEOUT_MILLISECONDS,
    download_rows,
    get_tile_value,
    list_member_names,
    open_page,
    show_round,
    sign_in,
    submit_credential,
)
from support.history import create_history
from support.history_sources import SyntheticSource, get_restored_version

from layerfair.client import Transport
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.member_list import generate_member_ids
from layerfair.protocol.kit import load_kit

ROUND_COUNT = 80
RESTORE_ROUND = next(
    number for number in range(ROUND_COUNT) if get_restored_version(number, ROUND_COUNT)
)
UNUSUAL_IDS = [
    "<script>alert(1)</script>",
    '"><img src=x onerror=alert(1)>',
    "__proto__",
    "=SUM(A1)",
    "Crédit Émile",
    "W" * 64,
]
MEMBER_IDS = [*UNUSUAL_IDS, *generate_member_ids(64)]

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("history")
    create_history(directory, SyntheticSource(MEMBER_IDS, ROUND_COUNT, layer_count=4))
    with LocalCluster.open(directory) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def report(cluster):
    with Transport(cluster.admin_kit) as transport:
        return transport.request_json("GET", "/v1/reports/latest")


@pytest.fixture
def admin_page(page, cluster):
    sign_in(page, cluster.servers[0].url, cluster.admin_kit)
    return page


def test_public_routes_serve_only_the_packaged_files(cluster):
    static_directory = files("layerfair.server.dashboard") / "static"
    expected = {f"/dashboard/{file.name}": file.read_bytes() for file in static_directory.iterdir()}
    expected["/"] = expected["/dashboard/index.html"]
    url = cluster.servers[0].url
    with urllib3.PoolManager(ca_certs=str(load_kit(cluster.admin_kit).ca_path)) as pool:
        for path, content in expected.items():
            response = pool.request("GET", url + path)
            policy = response.headers["Content-Security-Policy"]
            assert response.data == content
            assert "default-src 'none'" in policy
            assert "unsafe" not in policy
        for name in ("assets.py", "..%2Fassets.py", "missing.js"):
            assert pool.request("GET", f"{url}/dashboard/{name}").status == 404


def test_sign_in_refuses_bad_credentials_and_sign_out_discards_the_data(page, cluster):
    page.goto(cluster.servers[0].url)
    submit_credential(page, "lf_wrong")
    expect(page.get_by_role("alert")).to_contain_text("unknown, rotated or revoked")
    submit_credential(page, "clé secrète")
    expect(page.get_by_role("alert")).to_contain_text("ASCII")
    submit_credential(page, f"\ufeff{load_kit(cluster.admin_kit).credential} ")
    expect(page.locator("#lowest-members")).to_contain_text("member-")
    page.reload()
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Credential")).to_be_visible()
    assert "member-0" not in page.content()
    assert page.evaluate("sessionStorage.length + localStorage.length") == 0


def test_pages_show_the_values_of_the_report(admin_page, report):
    page = admin_page
    figures = report | report["headline"]["all_members"]
    fields = {"Worst 10%": "worst_decile", "Five largest": "largest_members", "Mean": "mean"}
    for label, field in (fields | {"Coverage": "coverage"}).items():
        expect(get_tile_value(page, label)).to_have_text(f"{figures[field]:.1%}")
    bar_titles = page.locator("#distribution-chart rect title").all_text_contents()
    assert sum(int(re.search(r"(\d+) members?$", text)[1]) for text in bar_titles) == sum(
        member["accuracy"] is not None or "last_known_accuracy" in member
        for member in report["members"].values()
    )
    page.get_by_label("Metric").select_option("recall")
    expect(get_tile_value(page, "Mean")).to_have_text(
        f"{report['scores']['recall']['all_members']['mean']:.1%}"
    )

    open_page(page, "layers")
    expect(page.locator("#layer-rows tr")).to_contain_text(
        [
            f"{entry['conflict_count']} of {report['update_count']}{entry['history_share']:.1%}"
            for entry in report["layers"]
        ]
    )
    open_page(page, "rounds")
    expect(page.locator("#round-rows tr").last).to_contain_text("restored the weights")
    open_time = page.locator("#round-rows tr").first.locator("td").nth(5).inner_text()
    value, unit = open_time.partition(" ")[::2]
    assert unit in ("ms", "s", "min")
    seconds = float(value) * {"ms": 0.001, "s": 1, "min": 60}[unit]
    assert seconds == pytest.approx(report["closed_at"] - report["opened_at"], rel=0.01)


def test_members_can_be_filtered_searched_and_sorted(admin_page, report):
    page, members = admin_page, report["members"]
    open_page(page, "members")
    expected_by_filter = {
        "absent": {name for name, entry in members.items() if entry["accuracy"] is None},
        "behind": set(report["behind_member_ids"]),
    }
    for name, expected in expected_by_filter.items():
        page.get_by_label("Filter").select_option(name)
        assert expected
        assert set(list_member_names(page)) == expected
    page.get_by_label("Filter").select_option("evaluated")
    page.get_by_role("button", name="Accuracy").press("Enter")
    accuracies = [members[name]["accuracy"] for name in list_member_names(page)]
    assert accuracies == sorted(accuracies)
    expect(page.get_by_role("button", name="Accuracy")).to_be_focused()
    page.get_by_label("Filter").select_option("all")
    page.get_by_label("Search").fill("CREDIT emi")
    assert list_member_names(page) == ["Crédit Émile"]


def test_member_ids_stay_text_in_the_table_and_the_csv(admin_page):
    page = admin_page
    open_page(page, "members")
    names = list_member_names(page)
    page.get_by_role("button", name="Next").click()
    assert sorted(names + list_member_names(page)) == sorted(MEMBER_IDS)
    assert page.locator("main script, main img").count() == 0
    with page.expect_download() as download:
        page.get_by_role("button", name="Download CSV").click()
    with download.value.path().open(encoding="utf-8-sig") as file:
        assert {"'=SUM(A1)", UNUSUAL_IDS[0]} < {row["member_id"] for row in csv.DictReader(file)}


def test_member_sees_its_standing_and_no_administrator_fields(page, cluster, report):
    member_id = UNUSUAL_IDS[0]
    accuracy = report["members"][member_id]["accuracy"]
    # An anonymous report has the others' accuracies to 0.001, and no finer order is knowable.
    rounded = [round(entry["accuracy"] or 0, 3) for entry in report["members"].values()]
    rank = 1 + sum(value > round(accuracy, 3) for value in rounded)
    tie_count = rounded.count(round(accuracy, 3)) - 1
    sign_in(page, cluster.servers[0].url, cluster.member_kits[member_id])
    expect(page.locator("#identity")).to_have_text(member_id)
    expect(page.locator("#own-standing")).to_contain_text(f"Your accuracy is {accuracy:.1%}")
    expect(page.locator("#own-standing")).to_contain_text(f"rank {rank} of")
    expect(page.locator("#own-standing")).to_contain_text(f"tied with {tie_count} other")
    page.locator("#accuracy-chart").focus()
    expect(page.locator("#accuracy-chart .tooltip")).to_contain_text(f"You {accuracy:.1%}")
    open_page(page, "cluster")
    expect(page.locator("#server-columns th")).to_have_text(["Server", "State", "URL"])


def test_keyboard_opens_an_earlier_round_from_the_chart(admin_page):
    page = admin_page
    page.locator("#accuracy-chart").focus()
    for _ in range(ROUND_COUNT - RESTORE_ROUND):
        page.keyboard.press("ArrowLeft")
    expect(page.locator("#accuracy-chart .tooltip")).to_contain_text("Restored version")
    page.keyboard.press("Enter")
    expect(page.locator("#restore-notice")).to_contain_text("restored the weights")
    expect(page.locator("#accuracy-chart")).to_be_focused()
    open_page(page, "layers")
    expect(page.locator("#layer-rows")).to_have_text("This round applied no step.")
    page.evaluate("location.hash = 'page=layers&round=9999'")
    expect(page.locator("#placeholder")).to_have_text("Round 9999 has no report.")
    page.get_by_role("button", name="Follow latest").press("Enter")
    expect(page.locator("#round")).to_have_value(str(ROUND_COUNT))


def test_every_page_fits_a_narrow_screen(page, cluster):
    page.set_viewport_size({"width": 360, "height": 700})
    sign_in(page, cluster.servers[0].url, cluster.member_kits["W" * 64])
    for page_name in PAGE_NAMES:
        open_page(page, page_name)
        assert page.evaluate("document.documentElement.scrollWidth") == 360, page_name
        assert not re.search("NaN|undefined|null|Infinity", page.inner_html("main")), page_name


def test_absent_member_links_to_the_report_that_it_last_evaluated(admin_page, report):
    page = admin_page
    open_page(page, "members")
    link = page.locator("#member-rows a").first
    member_id = link.locator("xpath=ancestor::tr").locator("bdi").inner_text()
    member = report["members"][member_id]
    link.click()
    expect(page.locator("#round")).to_have_value(str(member["last_known_version"]))
    assert list_member_names(page) == [member_id]
    expect(page.locator("#member-rows td").nth(1)).to_have_text(
        f"{member['last_known_balanced_accuracy']:.1%}"
    )


def test_archived_rounds_are_anonymous_on_every_page(page, cluster):
    sign_in(page, cluster.servers[0].url, cluster.member_kits["Crédit Émile"])
    show_round(page, 5)
    for page_name in PAGE_NAMES:
        open_page(page, page_name)
        assert "member-0" not in page.content(), page_name
    open_page(page, "members")
    assert {row["member_id"] for row in download_rows(page, "Download CSV")} == {"", "Crédit Émile"}


def test_change_is_shown_only_for_members_that_evaluated_the_baseline(admin_page, cluster, report):
    with Transport(cluster.admin_kit) as transport:
        baseline = transport.request_json("GET", f"/v1/reports/{ROUND_COUNT - 25}")["members"]
    open_page(admin_page, "members")
    rows = download_rows(admin_page, "Download CSV")
    present_ids = {key for key, member in report["members"].items() if member["accuracy"]}
    expected_ids = {key for key in present_ids if baseline[key]["accuracy"]}
    assert expected_ids < present_ids
    column = f"change_since_round_{ROUND_COUNT - 25}"
    assert {row["member_id"].removeprefix("'") for row in rows if row[column]} == expected_ids


def test_names_and_restore_reasons_stay_readable_on_a_phone(page, cluster):
    page.set_viewport_size({"width": 360, "height": 700})
    sign_in(page, cluster.servers[0].url, cluster.admin_kit)
    assert page.evaluate("document.documentElement.scrollWidth") == 360
    names = page.locator("#lowest-members bdi", has_text="member-")
    assert set(names.evaluate_all("names => names.map(name => name.getClientRects().length)")) == {
        1
    }
    open_page(page, "rounds")
    box = page.locator("#round-rows").get_by_text("restored the weights").bounding_box()
    assert box["x"] + box["width"] <= 360


@pytest.mark.parametrize("history_range", ["all", "50"])
def test_an_older_round_has_a_row_when_it_is_selected(admin_page, history_range):
    open_page(admin_page, "rounds")
    admin_page.get_by_label("History").select_option(history_range)
    show_round(admin_page, 7)
    assert admin_page.locator("#round-rows .is-selected a").all_inner_texts() == ["7"]


@pytest.mark.parametrize(("width", "font_size"), [(360, 24), (320, 24), (375, 32), (320, 32)])
def test_every_page_fits_a_phone_with_large_text(page, cluster, width, font_size):
    page.set_viewport_size({"width": width, "height": 700})
    sign_in(page, cluster.servers[0].url, cluster.admin_kit, "cluster")
    page.locator("html, nav").evaluate_all(
        "(all, size) => all.map(one => one.style.fontSize = `${size}px`)", font_size
    )
    for page_name in PAGE_NAMES:
        open_page(page, page_name)
        assert page.evaluate("document.documentElement.scrollWidth") == width, page_name
