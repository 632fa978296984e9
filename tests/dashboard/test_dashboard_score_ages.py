"""Every form of a report gives the version of a last known score, and the cause of an absence."""

import csv

import pytest
from playwright.sync_api import expect
from support.alliance import commit_next_version, create_evaluation
from support.browser import TIMEOUT_MILLISECONDS, download_rows, open_page, sign_in
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.raw_api import RawApi

READER_ID, ONE_CLASS_ID, ABSENT_ID, REFUSED_ID = (f"member-00{n}" for n in range(1, 5))
NOTE = "3 last known scores of earlier weights, the oldest of version 1"

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Only READER_ID has an AUC after version 2, and only ABSENT_ID also has one of version 2."""
    directory, full = tmp_path_factory.mktemp("ages"), create_evaluation(1000, 0.9, 0.5, 0.8)
    one_class = {"accuracy": 0.9, "sample_count": 100, "confusion_matrix": [[90, 10], [0, 0]]}
    settings = {"round_seconds": 0.01, "evaluation_timeout": 120}
    with start_cluster(directory, member_count=4, **settings) as cluster:
        commit_next_version(cluster, dict.fromkeys(reversed(cluster.member_kits), full))
        commit_next_version(cluster, {ONE_CLASS_ID: one_class, ABSENT_ID: full, READER_ID: full})
        commit_next_version(cluster, {ONE_CLASS_ID: one_class, READER_ID: full})
        refused, admin = RawApi(cluster.member_kits[REFUSED_ID]), RawApi(cluster.admin_kit)
        assert refused.put_update("update", refused.fetch_model(), b"invalid").status == 422
        wait_until(lambda: admin.get_json("/v1/status")["refused_member_count"])
        commit_next_version(cluster, {ONE_CLASS_ID: one_class, READER_ID: full})
        run_command(cluster.admin_kit, "model", "release", 4)
        yield cluster


def test_commands_give_the_version_of_each_score(cluster):
    for kit in (cluster.admin_kit, cluster.member_kits[READER_ID]):
        for arguments in (["report"], ["report", "--release"], ["status"]):
            assert NOTE in " ".join(run_command(kit, *arguments).split())
    assert "as old as version 1" in run_command(cluster.admin_kit, "model", "list")
    lines = run_command(cluster.admin_kit, "report").splitlines()
    rows = {line.split()[0]: " ".join(line.split()) for line in lines if line}
    assert "evaluated 80.0% at version 1" in rows[ONE_CLASS_ID]
    assert "absent 80.0% at version 2" in rows[ABSENT_ID]
    assert "upload refused (invalid_update) 80.0% at version 1" in rows[REFUSED_ID]
    assert "refused" not in run_command(cluster.admin_kit, "report", 3)
    assert "refused" not in run_command(cluster.member_kits[READER_ID], "report")


def test_csv_separates_last_known_scores(cluster):
    lines = run_command(cluster.admin_kit, "report", "--csv").splitlines()
    columns = ("state", "metric:auc", "last_known_metric:auc", "last_known_version:auc")
    assert {row["member_id"]: [*map(row.get, columns)] for row in csv.DictReader(lines)} == {
        READER_ID: ["evaluated", "0.8", "", ""],
        ONE_CLASS_ID: ["evaluated", "", "0.8", "1"],
        ABSENT_ID: ["absent", "", "0.8", "2"],
        REFUSED_ID: ["refused", "", "0.8", "1"],
    }


@pytest.mark.parametrize("is_anonymous", [False, True])
def test_pages_give_the_age_of_their_figures(page, cluster, is_anonymous):
    kit = cluster.member_kits[READER_ID] if is_anonymous else cluster.admin_kit
    sign_in(page, cluster.servers[0].url, kit)
    expect(page.locator("#score-notice")).to_contain_text("3 last known scores, up to 3 rounds old")
    expect(page.locator("#release-status")).to_contain_text(NOTE)
    open_page(page, "rounds")
    expect(page.locator("#round-rows")).to_contain_text("80.0% (scores since version 1)")
    open_page(page, "releases")
    expect(page.locator("#release-rows")).to_contain_text(NOTE)


def test_member_table_distinguishes_refused_from_absent(page, cluster):
    sign_in(page, cluster.servers[0].url, cluster.admin_kit, "members")
    rows = download_rows(page, "Download CSV")
    assert {row["member_id"]: (row["state"], row["score_age_rounds"]) for row in rows} == {
        READER_ID: ("Evaluated", ""),
        ONE_CLASS_ID: ("Evaluated", "3"),
        ABSENT_ID: ("Absent 2 rounds", "2"),
        REFUSED_ID: ("Upload refused: invalid_update", "3"),
    }
