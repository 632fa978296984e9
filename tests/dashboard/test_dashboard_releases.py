"""Releases and candidates on the dashboard."""

import re

import pytest
from playwright.sync_api import expect
from support.browser import (
    TIMEOUT_MILLISECONDS,
    list_chart_symbols,
    open_page,
    read_tooltip,
    sign_in,
)
from support.commands import add_credential, run_command
from support.raw_releases import ReleaseDriver, put_pair, start_release_cluster

from layerfair.archive.release_lookup import RECENT_REPORT_COUNT

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


@pytest.fixture
def cluster(tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        yield cluster


def test_card_names_the_members_for_which_the_release_is_clearly_worse(page, cluster):
    (driver := ReleaseDriver(cluster)).decide_candidate()
    notice = driver.open_candidate()
    for member, accuracy in zip(driver.members, (0.4, 0.8, 0.8), strict=True):
        assert put_pair(member, notice, accuracy, 0.6).status == 204
    sign_in(page, cluster.servers[0].url, cluster.admin_kit)
    expect(page.locator("#release-card")).to_contain_text("earlier release for member-001.")


def test_member_sees_the_release_its_own_scores_and_why_a_candidate_lost(page, cluster):
    driver, card = ReleaseDriver(cluster), page.locator("#release-card")
    page.set_viewport_size({"width": 360, "height": 700})
    sign_in(page, cluster.servers[0].url, cluster.member_kits["member-001"])
    expect(card).to_contain_text("There is no release yet")
    winner, loser = driver.decide_candidate(0.9), driver.decide_candidate(0.86, 0.88)
    reason = driver.get_status(driver.member)["last_candidate"]["reason"]
    expect(card).to_contain_text(f"(version {loser['version']}) lost: {reason}")
    expect(card).to_contain_text(
        re.compile(rf"Release 1 \(version {winner['version']}\) is .*minutes? old")
    )
    expect(card).to_contain_text("Your scores on it: accuracy 88.0%, loss 0.1200")
    expect(page.locator("#round")).to_have_value(str(max(driver.versions)))
    assert list_chart_symbols(page) == ["◆"]
    assert "Release 1" in read_tooltip(page, winner["version"])
    open_page(page, "releases")
    expect(page.locator("#comparison-rows .is-selected td")).to_have_text(
        ["You", "88.0%", "86.0%", "\N{MINUS SIGN}2.0", "You", "0.1200", "0.1400", "+0.02000"]
    )
    expect(page.locator("#candidate-rows .badge")).to_have_text(["Lost", "Won"])
    assert not re.search("member-00[23]|NaN|undefined|null", page.inner_html("main"))
    assert page.evaluate("document.documentElement.scrollWidth") == 360


def test_manual_approval_and_release_are_shown_without_a_reload(page, cluster):
    driver, card = ReleaseDriver(cluster), page.locator("#release-card")
    run_command(cluster.admin_kit, "cluster", "set", "release_approval=manual")
    version = driver.decide_candidate()["version"]
    sign_in(page, cluster.servers[0].url, cluster.admin_kit, "releases")
    expect(card).to_contain_text("layerfair model release --candidate 1")
    run_command(cluster.admin_kit, "model", "release", version)
    expect(card).to_contain_text(driver.get_status()["current"]["reason"].capitalize())
    expect(card).not_to_contain_text("Awaiting approval")
    expect(page.locator("#release-rows .badge")).to_have_text(["Manual"])


def test_auditor_sees_stalled_releases_and_the_members_that_did_not_evaluate(page, cluster):
    driver = ReleaseDriver(cluster)
    driver.decide_candidate()
    while not (
        (status := driver.get_status())["is_stalled"]
        and status["last_candidate"]["outcome"] == "undecided"
    ):
        assert driver.complete_round().version < 200
    kit = add_credential(cluster.admin_kit, "annual", "auditor")
    sign_in(page, cluster.servers[0].url, kit, "releases")
    expect(page.locator("#status-bar")).to_contain_text("Releases stalled")
    expect(page.locator("#release-card")).to_contain_text("too few members evaluate them")
    page.get_by_text("Members that did not").click()
    assert page.inner_text("#missing-member-names") == ", ".join(cluster.member_kits)


def test_release_stays_marked_after_it_leaves_the_list_of_recent_ones(page, cluster):
    driver = ReleaseDriver(cluster)
    winners = [driver.decide_candidate() for _ in range(RECENT_REPORT_COUNT + 1)]
    assert driver.admin.get_json("/v1/releases")["releases"][0]["number"] == 2
    sign_in(page, cluster.servers[0].url, cluster.admin_kit)
    assert read_tooltip(page, winners[0]["version"]).endswith("Release 1")
