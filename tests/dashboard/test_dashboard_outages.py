"""The status bar while a server hangs, the majority is lost, or the deployment changes."""

from contextlib import ExitStack, contextmanager
from itertools import cycle, islice

from playwright.sync_api import expect
from support.browser import PAGE_NAMES, TIMEOUT_MILLISECONDS, sign_in
from support.cluster import edit_file, restart_server, start_cluster
from support.commands import run_command
from support.moves import prepare_move

# The refresh interval is 5 s, and a status request ends after 15 s more.
DETECTION_SECONDS = 12

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


@contextmanager
def pause_servers(servers):
    with ExitStack() as stack:
        for server in servers:
            server.pause()
            stack.callback(server.resume)
        yield


def test_hung_server_is_reported_before_the_request_times_out(page, tmp_path):
    with start_cluster(tmp_path) as cluster:
        sign_in(page, cluster.servers[0].url, cluster.admin_kit, "cluster")
        status_bar = page.locator("#status-bar")
        expect(status_bar).to_contain_text("1 of 1 server healthy")
        with pause_servers(cluster.servers):
            expect(status_bar).to_contain_text("Health unknown", timeout=1000 * DETECTION_SECONDS)
            assert "healthy" not in page.inner_text("main").lower()
        expect(status_bar).to_contain_text("1 of 1 server healthy")
        expect(page.locator("#outage")).to_be_hidden()


def test_changing_pages_does_not_hide_a_lost_majority(page, tmp_path):
    with start_cluster(tmp_path, server_count=3) as cluster:
        sign_in(page, cluster.servers[0].url, cluster.admin_kit, "cluster")
        status_bar = page.locator("#status-bar")
        expect(status_bar).to_contain_text("3 of 3 servers healthy")
        with pause_servers(cluster.servers[1:]):
            for page_name in islice(cycle(PAGE_NAMES), 4 * DETECTION_SECONDS):
                page.locator(f'nav [data-page="{page_name}"]').click()
                page.wait_for_timeout(500)
                if "No majority" in status_bar.inner_text():
                    break
            assert "No majority" in status_bar.inner_text()
        expect(status_bar).to_contain_text("3 of 3 servers healthy")


def test_move_in_progress_links_to_the_new_servers(page, tmp_path):
    with ExitStack() as stack:
        source = stack.enter_context(start_cluster(tmp_path / "old"))
        target = prepare_move(stack, source, tmp_path / "new", 1)
        sign_in(page, source.servers[0].url, source.member_kits["member-001"])
        notice = page.locator("#deployment-notice")
        expect(notice).to_contain_text("A move to other servers is in progress")
        expect(notice.get_by_role("link")).to_have_attribute("href", target.servers[0].url)
        run_command(source.admin_kit, "move", "abandon")
        expect(notice).to_be_hidden()


def test_differing_settings_are_shown_although_every_server_is_healthy(page, tmp_path):
    with start_cluster(tmp_path, server_count=3) as cluster:
        server = cluster.servers[2]
        path = server.config.directory / "layerfair.toml"
        with edit_file(path, lambda file: file["rounds"].update(min_updates=2)):
            restart_server(server)
        sign_in(page, cluster.servers[0].url, cluster.admin_kit, "cluster")
        expect(page.locator("#status-bar .badge")).to_have_text(
            ["3 of 3 servers healthy", "Settings differ"]
        )
        expect(page.locator("#server-rows tr").last).to_contain_text("min_updates = 2")
