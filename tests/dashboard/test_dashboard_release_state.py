"""The release card and the Releases page agree with the API as releases and settings change."""

import json
import re
from functools import partial

import numpy as np
import pytest
from playwright.sync_api import expect
from support.browser import TIMEOUT_MILLISECONDS, open_page, read_tooltip, sign_in
from support.cluster import wait_until
from support.commands import run_command
from support.raw_releases import ReleaseDriver, put_pair, start_release_cluster

from layerfair.tensors.model_file import write_model

MISSING = "\N{EN DASH}"

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


@pytest.fixture
def cluster(tmp_path):
    with start_release_cluster(tmp_path, member_count=4) as cluster:
        yield cluster


@pytest.fixture
def driver(cluster):
    return ReleaseDriver(cluster)


def open_releases(page, cluster, member_id=None):
    kit = cluster.member_kits[member_id] if member_id else cluster.admin_kit
    sign_in(page, cluster.servers[0].url, kit, "releases")
    return page.locator("#release-card")


def get_first_cells(page, noun):
    return page.locator(f"#{noun}-rows tr").first.locator("td")


def release_first_candidate(driver, evaluations):
    """`evaluations` has the fields that each member sends."""
    notice = driver.open_candidate()
    for member, fields in zip(driver.members, evaluations, strict=True):
        body = {"candidate": {"digest": notice.digest, "loss": 0.5, "sample_count": 100} | fields}
        path = f"/v1/candidates/{notice.number}/evaluation"
        assert member.request("PUT", path, json.dumps(body).encode()).status == 204
    wait_until(lambda: driver.get_status()["current"])


def send_without_accuracy(send, *arguments, **fields):
    return send(*arguments, **fields | {"accuracy": None})


def roll_back(driver, cluster, version):
    latest_version = driver.member.fetch_model().version
    run_command(cluster.admin_kit, "model", "rollback", version)
    model = driver.member.fetch_model(latest_version)
    assert driver.member.put_evaluation(model).status == 204
    driver.member.wait_for_report(model.version)
    return model.version


def test_later_evaluation_of_a_release_is_distinguished_from_its_report(page, cluster, driver):
    driver.decide_candidate(0.849)
    assert put_pair(driver.member, driver.open_candidate(), 0.6, 0.68).status == 204
    card = open_releases(page, cluster, "member-001")
    expect(card).to_contain_text("accuracy 68.0%, loss 0.3200, from your latest evaluation of it")
    expect(page.locator("#release-columns th").nth(4)).to_have_text("You, in its report")
    expect(get_first_cells(page, "release").nth(4)).to_have_text("84.9%")


def test_released_version_gains_evaluations_in_an_open_tab(page, cluster, driver):
    base = driver.member.fetch_model()
    assert driver.member.put_update("first", base).status == 200
    model = driver.member.fetch_model(base.version)
    run_command(cluster.admin_kit, "model", "release", model.version)
    card = open_releases(page, cluster, "member-001")
    expect(card).to_contain_text("You have not evaluated it")
    expect(get_first_cells(page, "release").nth(4)).to_have_text(MISSING)
    assert driver.member.put_evaluation(model, accuracy=0.77).status == 204
    expect(card).to_contain_text("Your scores on it: accuracy 77.0%")
    expect(get_first_cells(page, "release").nth(4)).to_have_text("77.0%")


def test_releases_are_marked_in_the_round_in_which_they_were_made(page, cluster, driver):
    run_command(cluster.admin_kit, "cluster", "set", "release_interval=30")
    for _ in range(6):
        driver.complete_round()
    run_command(cluster.admin_kit, "model", "release", 3)
    for _ in range(2):
        driver.complete_round()
    assert roll_back(driver, cluster, 2) == 9
    sign_in(page, cluster.servers[0].url, cluster.admin_kit)
    for last_round in (9, 10):
        expect(page.locator("#round")).to_have_value(str(last_round))
        marks = {n: re.findall("Release .*", read_tooltip(page, n)) for n in range(1, 10)}
        assert {number: texts for number, texts in marks.items() if texts} == {
            6: ["Release 1, of version 3"],
            9: ["Release 2, of version 2"],
        }
        if last_round == 9:
            driver.complete_round()


def test_card_and_command_describe_the_same_headline(page, cluster, driver):
    evaluations = [
        {"accuracy": 0.86, "confusion_matrix": [[81, 9], [5, 5]]},
        {"accuracy": 0.9, "confusion_matrix": [[81, 9], [1, 9]]},
        {"accuracy": 1, "confusion_matrix": [[100, 0], [0, 0]]},
        {"sample_count": 0, "loss": None},  # Its last known accuracy is 80%.
    ]
    release_first_candidate(driver, evaluations)
    card = open_releases(page, cluster)
    text = "accuracy of the 2 members with a known score: worst 10% 70.0%, mean 80.0%"
    expect(card).to_contain_text(f"Balanced {text}")
    expect(page.locator("#release-rows")).to_contain_text("cover 2 members with a known score.")
    output = run_command(cluster.admin_kit, "report", "--release", 1)
    assert f"balanced {text}" in output
    assert "omit 2 members with no balanced accuracy" in output


def test_open_tab_drops_the_names_when_reports_become_anonymous(page, cluster, driver):
    run_command(cluster.admin_kit, "cluster", "set", "report_visibility=named")
    notice = driver.open_candidate()
    for member in driver.members[:3]:
        assert put_pair(member, notice, 0.9, 0.8).status == 204
    while driver.get_status()["last_candidate"] is None:
        assert driver.complete_round().version < 50
    open_releases(page, cluster, "member-001")
    open_page(page, "members")
    expect(page.locator("#member-rows")).to_contain_text("member-004")
    open_page(page, "releases")
    expect(page.locator("#missing-member-names")).to_have_text("member-004")
    run_command(cluster.admin_kit, "cluster", "set", "report_visibility=anonymous")
    expect(page.locator("#missing-member-names")).to_be_empty()
    open_page(page, "members")
    assert "member-004" not in page.content()


def test_release_grows_older_during_an_outage(page, cluster, driver):
    driver.decide_candidate()
    page.clock.install()
    card = open_releases(page, cluster)
    expect(card).to_contain_text(re.compile("minutes? old"))
    cluster.servers[0].kill()
    expect(page.locator("#outage")).to_be_visible()
    page.clock.fast_forward("03:00:00")
    expect(card).to_contain_text("is 3 hours old")


def test_stalled_card_does_not_claim_that_paused_training_continues(page, cluster, driver):
    while not driver.get_status()["is_stalled"]:
        assert driver.complete_round().version < 50
    run_command(cluster.admin_kit, "cluster", "pause")
    card = open_releases(page, cluster)
    expect(page.locator("#status-bar")).to_contain_text("Paused")
    expect(card).to_contain_text("Stalled")
    assert "Training continues" not in card.inner_text()


def test_card_says_that_a_rollback_discarded_the_version_of_the_release(page, cluster, driver):
    version = driver.decide_candidate()["version"]
    run_command(cluster.admin_kit, "cluster", "set", "release_approval=manual")
    card = open_releases(page, cluster)
    expect(card).to_contain_text("Approval is manual")
    assert card.locator(".badge").all_inner_texts() == []
    roll_back(driver, cluster, version - 1)
    expect(card).to_contain_text(f"Training has discarded version {version}")


def test_card_says_that_the_model_of_the_release_was_replaced(page, cluster, driver):
    driver.decide_candidate()
    version = driver.member.fetch_model().version
    write_model({"head.weight": np.ones((4, 4), np.float32)}, path := cluster.directory / "new")
    run_command(cluster.admin_kit, "model", "replace", path)
    assert driver.member.put_evaluation(driver.member.fetch_model(version)).status == 204
    card = open_releases(page, cluster)
    expect(card).to_contain_text(f"This release is of the model before version {version + 1}")
    driver.decide_candidate()
    expect(card).to_contain_text("Release 2")
    expect(card).to_contain_text("It is the first release of this model.")
    assert card.locator(".badge").all_inner_texts() == []


@pytest.mark.parametrize(
    ("member_id", "expected_cells"),
    [
        (None, ["0.8000", "0.5000", "4", "Loss"]),
        ("member-001", [MISSING, MISSING, "0.2000", "4", "Loss"]),
    ],
)
def test_lists_show_the_loss_if_members_send_no_accuracy(
    page, cluster, driver, member_id, expected_cells
):
    for member in driver.members:
        member.put_evaluation = partial(send_without_accuracy, member.put_evaluation)
    driver.member.put_update = partial(send_without_accuracy, driver.member.put_update)
    release_first_candidate(driver, [{"loss": loss} for loss in (0.2, 0.4, 0.6, 0.8)])
    open_releases(page, cluster, member_id)
    for noun in ("release", "candidate"):
        assert get_first_cells(page, noun).all_inner_texts()[2:-2] == expected_cells


def test_lower_interval_is_a_stall_only_once_candidates_go_unevaluated(page, cluster, driver):
    driver.decide_candidate()
    run_command(cluster.admin_kit, "cluster", "set", "release_interval=30")
    for _ in range(12):
        driver.complete_round()
    run_command(cluster.admin_kit, "cluster", "set", "release_interval=3")
    open_releases(page, cluster)
    assert "Releases stalled" not in page.inner_text("#status-bar")
    for _ in range(9):
        driver.complete_round()
        assert not driver.get_status()["is_stalled"]
    driver.complete_round()
    expect(page.locator("#status-bar")).to_contain_text("Releases stalled")


def test_version_that_a_second_rollback_recovers_is_not_discarded(page, cluster, driver):
    version = driver.decide_candidate()["version"]
    run_command(cluster.admin_kit, "cluster", "set", "release_approval=manual")
    undone_version = roll_back(driver, cluster, version - 1)
    card = open_releases(page, cluster)
    expect(card).to_contain_text("Training has discarded")
    roll_back(driver, cluster, version)
    ranges = driver.member.get_json("/v1/status")["discarded_versions"]
    assert ranges == [[version + 1, undone_version]]
    expect(card).not_to_contain_text("Training has discarded")
