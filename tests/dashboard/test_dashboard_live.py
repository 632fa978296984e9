"""The dashboard follows a running cluster without being reloaded."""

import re

from playwright.sync_api import expect
from support.browser import PAGE_NAMES, TIMEOUT_MILLISECONDS, open_page, sign_in
from support.cluster import start_cluster
from support.commands import add_credential, read_json, run_command
from support.injection import Injector
from support.members import publish_next_version
from support.raw_api import connect_members

from layerfair import Client
from layerfair.client import Transport

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


def test_empty_deployment_explains_the_wait_and_then_shows_each_round(page, tmp_path):
    with start_cluster(tmp_path) as cluster, Client(cluster.member_kits["member-001"]) as client:
        sign_in(page, cluster.servers[0].url, cluster.admin_kit)
        expect(page.locator("#placeholder")).to_contain_text("No round is committed yet")
        expect(page.locator("#status-bar")).to_contain_text("has 0 of the 1 update")
        publish_next_version(client)
        expect(page.locator("#overview-tiles")).to_contain_text("1 of 3 evaluated")
        for page_name in PAGE_NAMES:
            open_page(page, page_name)
            expect(page.locator(f"#page-{page_name}")).to_be_visible()
            assert not re.search("NaN|undefined|null|Infinity", page.inner_html("main")), page_name

        open_page(page, "members")
        page.get_by_label("Search").fill("002")
        publish_next_version(client)
        expect(page.locator("#round")).to_have_value("2")
        expect(page.get_by_label("Search")).to_be_focused()
        expect(page.locator("#member-rows tr")).to_contain_text(["Never evaluated"])
        open_page(page, "rounds")
        expect(page.locator("#round-rows a")).to_have_text(["2", "1"])


def test_outage_keeps_the_last_data_and_recovery_needs_no_reload(page, tmp_path):
    with start_cluster(tmp_path, server_count=3) as cluster:
        first, second, third = cluster.servers
        sign_in(page, first.url, cluster.admin_kit, "cluster")
        expect(page.locator("#status-bar")).to_contain_text("3 of 3 servers healthy")
        third.kill()
        expect(page.locator("#server-rows tr").last).to_contain_text("down")
        second.kill()
        expect(page.locator("#outage")).to_contain_text("Cannot refresh")
        expect(page.locator("#status-bar")).to_contain_text("No majority")
        expect(page.locator("#server-rows .badge")).to_have_text(["reachable", "down", "down"])
        first.kill()
        expect(page.locator("#outage")).to_contain_text("the connection failed")
        expect(page.locator("#outage a")).to_have_text(["server-2", "server-3"])
        expect(page.locator("#status-bar")).to_contain_text("Health unknown")
        expect(page.locator("#server-rows .badge")).to_have_text(["down", "unknown", "unknown"])
        assert not re.search("healthy|Tolerates", page.inner_text("main"))
        cluster.start()
        expect(page.locator("#outage")).to_be_hidden()
        expect(page.locator("#status-bar")).to_contain_text("3 of 3 servers healthy")


def test_rollback_while_paused_is_shown_until_it_is_published(page, tmp_path, monkeypatch):
    injector = Injector(tmp_path, monkeypatch)
    with start_cluster(tmp_path) as cluster:
        sign_in(page, cluster.servers[0].url, cluster.admin_kit)
        injector.arm("before_publish", "delay")
        run_command(cluster.admin_kit, "cluster", "pause")
        run_command(cluster.admin_kit, "model", "rollback", 0)
        reason = "A rollback to version 0 is pending; round 1 is being aggregated"
        expect(page.locator("#status-bar")).to_contain_text(reason)
        expect(page.locator("#status-bar .badge")).to_contain_text(["Rollback pending", "Paused"])
        assert reason in run_command(cluster.admin_kit, "status")
        status = read_json(cluster.admin_kit, "status")
        assert status["pending_rollback"] == {"version": 0, "new_version": 1}
        injector.resume()
        expect(page.locator("#status-bar")).not_to_contain_text("pending")


def test_auditor_sees_every_page_until_it_is_revoked(page, tmp_path):
    with start_cluster(tmp_path) as cluster, Client(cluster.member_kits["member-001"]) as client:
        publish_next_version(client)
        sign_in(
            page, cluster.servers[0].url, add_credential(cluster.admin_kit, "annual", "auditor")
        )
        expect(page.locator("#identity")).to_have_text("Auditor (annual)")
        expect(page.locator("#overview-tiles")).to_contain_text("1 of 3 evaluated")
        for page_name in PAGE_NAMES:
            open_page(page, page_name)
            expect(page.locator("#outage")).to_be_hidden()
        run_command(cluster.admin_kit, "credential", "revoke", "annual")
        expect(page.locator("#sign-in-error")).to_contain_text("revoked")


def test_revoked_member_is_signed_out(page, tmp_path):
    with start_cluster(tmp_path) as cluster, Transport(cluster.admin_kit) as transport:
        sign_in(page, cluster.servers[0].url, cluster.member_kits["member-002"])
        transport.request_json("POST", "/v1/admin/members/revoke", body={"member_id": "member-002"})
        expect(page.locator("#sign-in-error")).to_contain_text("revoked")
        expect(page.locator("#application")).to_be_hidden()


def test_late_evaluation_appears_at_the_next_refresh(page, tmp_path):
    with start_cluster(tmp_path, round_seconds=0.01) as cluster:
        member, late, _ = connect_members(cluster)
        member.wait_for_report((model := member.complete_round()).version)
        page.clock.install(time=0)
        page.clock.pause_at(3600)
        sign_in(page, cluster.servers[0].url, cluster.admin_kit)
        assert "1 of 3 evaluated" in page.inner_text("#overview-tiles")
        assert late.put_evaluation(model).status == 204
        page.clock.run_for(5000)
        expect(page.locator("#overview-tiles")).to_contain_text("2 of 3 evaluated")


def test_refused_uploads_and_their_cause_are_shown_until_one_is_acknowledged(page, tmp_path):
    with start_cluster(tmp_path, round_seconds=0.01, max_staleness=1) as cluster:
        member, stale, _ = connect_members(cluster)
        models = [member.complete_round() for _ in range(4)]
        assert stale.put_update("stale", models[0]).problem == (409, "stale_update")
        sign_in(page, cluster.servers[0].url, cluster.admin_kit)
        expect(page.locator("#status-bar")).to_contain_text("Uploads of 1 member refused")
        page.locator("#refusals summary").click()
        assert re.match("member-002: 1 upload .*max_staleness", page.inner_text("#refusal-list"))
        stale.complete_round()
        expect(page.locator("#refusals")).to_be_hidden()
