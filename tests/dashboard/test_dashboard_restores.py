"""The pages after a rollback, and after the restore of a backup."""

from playwright.sync_api import expect
from support.backups import restore_cluster
from support.browser import (
    TIMEOUT_MILLISECONDS,
    download_rows,
    open_page,
    read_tooltip,
    show_round,
    sign_in,
)
from support.commands import run_command
from support.raw_api import connect_members
from support.raw_releases import start_release_cluster

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


def test_skipped_numbers_take_no_requests_room_or_age(page, tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        member, absent, _ = connect_members(cluster)
        absent.put_evaluation(member.complete_round())
        member.wait_for_report(member.complete_round().version)
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    options = ("--last-version", 9 * 10**10)
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "new", *options):
        member.wait_for_report(version := member.complete_round().version)
        urls = []
        page.on("request", lambda request: urls.append(request.url))
        sign_in(page, cluster.servers[0].url, cluster.admin_kit)
        points = page.locator("#coverage-chart circle").all()
        assert len(points) == page.locator("#accuracy-chart g.blue circle").count() == 4
        assert member.wait_for_report(version - 1)["primary_metric"] == "auc"
        first, second, *_, last = (float(point.get_attribute("cx")) for point in points)
        assert round((last - first) / (second - first)) == 3
        assert "1 last known score, up to 3 rounds old" in page.inner_text("main")
        page.get_by_label("History").select_option("all")
        open_page(page, "rounds")
        numbers = page.locator("#round-rows a").all_inner_texts()
        assert list(map(int, numbers)) == [version, version - 1, 2, 1]
        assert len({url for url in urls if "report-summaries" in url}) == 1
        open_page(page, "members")
        rows = {row["member_id"]: row for row in download_rows(page, "Download CSV")}
        assert rows[absent.member_id]["state"] == "Absent 3 rounds"
        assert rows[absent.member_id]["score_age_rounds"] == "3"
        assert rows[member.member_id]["change_since_round_1"] == "0"


def test_rollback_marks_its_rounds_and_the_card_finds_the_evaluation_of_its_version(page, tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        other, member, _ = connect_members(cluster)
        model = [other.complete_round() for _ in range(2)][-1]
        run_command(cluster.admin_kit, "model", "release", 2)
        other.put_update("never-evaluated", model)
        other.fetch_model(2)
        run_command(cluster.admin_kit, "model", "rollback", 1)
        sign_in(page, cluster.servers[0].url, member.kit.directory)
        card = page.locator("#release-card")
        expect(card).to_contain_text("Release 2 (version 1)")
        expect(card).to_contain_text("You have not evaluated it")
        assert member.put_evaluation(member.fetch_model(3), accuracy=0.77).status == 204
        expect(page.locator("#round")).to_have_value("4")
        expect(card).to_contain_text("Your scores on it: accuracy 77.0%")
        assert [n for n in range(1, 5) if "Discarded" in read_tooltip(page, n)] == [2, 3]
        show_round(page, 3)
        assert ", aborted " in page.inner_text("#report-caption")
        assert "This version is discarded" in page.inner_text("#restore-notice")
        assert "its updates were rejected" in page.inner_text("#restore-notice")
