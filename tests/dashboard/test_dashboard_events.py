"""Rollbacks, replacements and the other events that move the curves."""

import csv

import numpy as np
import pytest
from playwright.sync_api import expect
from support.alliance import commit_next_version
from support.browser import (
    TIMEOUT_MILLISECONDS,
    download_rows,
    list_chart_symbols,
    open_page,
    read_tooltip,
    show_round,
    sign_in,
)
from support.cluster import start_cluster
from support.commands import run_command
from support.injection import Injector
from support.raw_api import connect_members

from layerfair.tensors.model_file import write_model

MEMBER_IDS = ["member-001", "member-002", "member-003"]

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


def commit_round(cluster, member_ids=MEMBER_IDS):
    return commit_next_version(cluster, {member_id: {} for member_id in member_ids})


@pytest.fixture
def injector(tmp_path, monkeypatch):
    return Injector(tmp_path, monkeypatch)


@pytest.fixture
def cluster(tmp_path, injector):
    """Every member has evaluated version 1."""
    with start_cluster(tmp_path / "cluster", round_seconds=0.01, evaluation_timeout=120) as cluster:
        commit_round(cluster)
        yield cluster


def commit_requested_version(cluster, version):
    """Have only the first member evaluate the version of a rollback or a replacement."""
    member = connect_members(cluster)[0]
    assert member.put_evaluation(member.fetch_model(version - 1)).status == 204
    member.wait_for_report(version)


def replace_model(cluster):
    write_model({"head.weight": np.ones((4, 4), np.float32)}, path := cluster.directory / "new")
    run_command(cluster.admin_kit, "model", "replace", path)


def check_event(page, cluster, round_number, symbols, texts):
    sign_in(page, cluster.servers[0].url, cluster.member_kits["member-001"])
    assert list_chart_symbols(page) == symbols
    tooltip = read_tooltip(page, round_number)
    open_page(page, "rounds")
    for text in texts:
        assert text in tooltip
        assert text in page.inner_text("#round-rows")
    assert "member-003" not in page.content()


def test_revocation_is_marked_although_another_member_joins(page, cluster):
    run_command(cluster.admin_kit, "member", "revoke", "member-003")
    run_command(cluster.admin_kit, "member", "add", "newcomer", cwd=cluster.directory)
    for _ in range(2):
        commit_round(cluster, MEMBER_IDS[:2])
    check_event(page, cluster, 2, ["●"], ["1 member revoked", "1 member added"])


def test_replacement_is_marked(page, cluster):
    replace_model(cluster)
    commit_requested_version(cluster, 2)
    commit_round(cluster)
    check_event(page, cluster, 2, ["■"], ["An administrator replaced the model"])


def test_changed_settings_are_marked(page, cluster):
    run_command(cluster.admin_kit, "cluster", "set", "strategy=average", "max_staleness=3")
    run_command(cluster.admin_kit, "member", "settings", "learning_rate=0.5")
    for _ in range(2):
        commit_round(cluster)
    texts = ["from projected to average", "max_staleness changed", "members' settings changed"]
    check_event(page, cluster, 2, ["▲"], texts)


def test_rejected_updates_are_marked(page, cluster):
    run_command(cluster.admin_kit, "cluster", "pause")
    for member in connect_members(cluster)[::2]:
        assert member.put_update("pending", member.fetch_model()).status == 200
    run_command(cluster.admin_kit, "member", "revoke", "member-003")
    run_command(cluster.admin_kit, "cluster", "resume")
    commit_requested_version(cluster, 2)
    check_event(page, cluster, 2, ["●", "\N{MULTIPLICATION SIGN}"], ["1 update rejected"])


def test_pending_rollback_is_marked_before_and_after_its_publication(page, cluster, injector):
    member = connect_members(cluster)[0]
    assert member.put_update("unevaluated", member.fetch_model()).status == 200
    model = member.fetch_model(1)
    injector.arm("before_publish", "delay")
    run_command(cluster.admin_kit, "model", "rollback", 1)
    member.put_evaluation(model)
    member.wait_for_report(2)
    check_event(page, cluster, 2, ["▽"], ["A rollback to version 1 is pending"])
    open_page(page, "overview")
    injector.resume()
    commit_requested_version(cluster, 3)
    expect(page.locator("#round")).to_have_value("3")
    assert list_chart_symbols(page) == ["▼", "▽", "○"]
    assert "Committed early, because a rollback was pending" in read_tooltip(page, 2)


def test_aborted_round_is_marked(page, cluster):
    member = connect_members(cluster)[0]
    assert member.put_update("unevaluated", member.fetch_model()).status == 200
    member.fetch_model(1)
    run_command(cluster.admin_kit, "model", "rollback", 1)
    commit_requested_version(cluster, 3)
    sign_in(page, cluster.servers[0].url, cluster.admin_kit)
    expect(page.locator("#round")).to_have_value("3")
    assert "□" in list_chart_symbols(page)
    assert "Aborted, because no member had scored this version" in read_tooltip(page, 2)


@pytest.mark.parametrize("restored_version", [0, 1, None])
def test_absence_is_counted_from_the_last_evaluation(page, cluster, restored_version):
    commit_round(cluster)
    commit_round(cluster)
    commit_next_version(cluster, {"member-003": {"loss": None}, "member-002": {}, "member-001": {}})
    if restored_version is None:
        replace_model(cluster)
    else:
        run_command(cluster.admin_kit, "model", "rollback", restored_version)
    commit_requested_version(cluster, 5)
    commit_round(cluster, MEMBER_IDS[:1])
    sign_in(page, cluster.servers[0].url, cluster.admin_kit, "members")
    for round_number, expected in ((5, "Absent 1 round"), (6, "Absent 2 rounds")):
        show_round(page, round_number)
        assert page.locator("#member-rows .badge").all_inner_texts() == [expected] * 2
        states = {row["state"] for row in download_rows(page, "Download CSV")}
        assert states == {"Evaluated", expected}
    assert "last evaluated version 4" in run_command(cluster.admin_kit, "report")
    rows = csv.DictReader(run_command(cluster.admin_kit, "report", "--csv").splitlines())
    assert [row["last_evaluated_version"] for row in rows] == ["", "4", "4"]
