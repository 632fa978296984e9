"""The dashboard shows one model at a time."""

from playwright.sync_api import expect
from support.browser import (
    TIMEOUT_MILLISECONDS,
    open_page,
    show_round,
    sign_in,
    submit_credential,
    wait_until_loaded,
)
from support.cluster import start_cluster
from support.commands import run_command
from support.models import add_model, connect_to_model, create_weights

from layerfair.protocol.kit import load_kit
from layerfair.tensors.model_file import write_model

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


def test_selected_model_has_its_own_reports(tmp_path, page):
    with start_cluster(tmp_path, round_seconds=0.05) as cluster:
        add_model(cluster, "second")
        member = connect_to_model(cluster, "second")[0]
        member.wait_for_report(member.complete_round().version)
        sign_in(page, cluster.servers[0].url, cluster.admin_kit)
        assert "No round is committed yet" in page.inner_text("#placeholder")
        with page.expect_navigation():
            page.get_by_label("Model", exact=True).select_option("second")
        wait_until_loaded(page, "overview")
        page.wait_for_selector('#report-caption strong:text-is("Round 1")')
        open_page(page, "members")
        with page.expect_download() as download:
            page.get_by_role("button", name="Download CSV").click()
        assert download.value.suggested_filename == "layerfair-second-round-1.csv"


def test_selector_always_names_the_shown_model(tmp_path, page):
    selector = page.get_by_label("Model", exact=True)
    with start_cluster(tmp_path) as cluster:
        sign_in(page, url := cluster.servers[0].url, cluster.admin_kit)
        add_model(cluster, "second")
        expect(selector.locator("option")).to_have_text(["default", "second"])
        # The state in which the back-forward cache restores a page. Playwright disables that cache.
        selector.evaluate("element => (element.value = 'second')")
        page.evaluate("dispatchEvent(new PageTransitionEvent('pageshow', {persisted: true}))")
        assert selector.input_value() == "default"
        page.route("**/v1/models", lambda route: route.abort())
        page.goto(f"{url}/?model=second")
        wait_until_loaded(page, "overview")
        assert (selector.is_visible(), selector.input_value()) == (True, "second")
        page.unroute("**/v1/models")
        run_command(cluster.admin_kit, "models", "retire", "second")
        expect(selector.locator("option")).to_have_text(["default", "second (retired)"])


def test_ineligible_member_gets_the_cause_and_its_models(tmp_path, page):
    with start_cluster(tmp_path) as cluster:
        add_model(cluster, name := "automated-clearing-house-2027", "--member", "member-001")
        page.set_viewport_size({"width": 375, "height": 700})
        page.goto(f"{cluster.servers[0].url}/?model={name}")
        submit_credential(page, load_kit(cluster.member_kits["member-002"]).credential)
        expect(page.locator("#outage")).to_contain_text("is not eligible")
        assert "Health unknown" not in page.inner_text("main")
        with page.expect_navigation():
            page.locator("#outage a", has_text="default").click()
        expect(page.locator("#identity")).to_have_text("member-002")
        page.evaluate("sessionStorage.clear()")
        sign_in(page, f"{cluster.servers[0].url}/?model={name}&", cluster.admin_kit)
        assert page.locator("#identity").bounding_box()["width"] > 40


def test_rounds_stay_discarded_after_a_replacement(tmp_path, page):
    with start_cluster(tmp_path, round_seconds=0.05, evaluation_timeout=0) as cluster:
        member = connect_to_model(cluster, "default")[0]
        for _ in range(2):
            member.wait_for_report(member.complete_round().version)
        run_command(cluster.admin_kit, "model", "rollback", 1)
        member.put_evaluation(member.fetch_model(2))
        write_model(create_weights(), path := tmp_path / "next.safetensors")
        run_command(cluster.admin_kit, "model", "replace", path)
        member.put_evaluation(member.fetch_model(3))
        member.wait_for_report(4)
        sign_in(page, cluster.servers[0].url, cluster.admin_kit)
        show_round(page, 2)
        assert "This version is discarded" in page.inner_text("#restore-notice")
