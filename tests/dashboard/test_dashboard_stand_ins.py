"""What every page says about the stand-ins of overdue members."""

from playwright.sync_api import expect
from support.browser import TIMEOUT_MILLISECONDS, sign_in
from support.stand_ins import (
    ABSENT_IDS,
    PRESENT_IDS,
    Federation,
    create_cluster,
    create_model,
    run_worker_thread,
)


def test_members_without_a_stand_in_are_shown_with_the_cause(page, tmp_path):
    with create_cluster(tmp_path) as cluster:
        federation = Federation(cluster)
        federation.run_until_overdue(PRESENT_IDS + ABSENT_IDS[:1])
        federation.run_round()
        sign_in(page, cluster.servers[0].url, cluster.admin_kit)
        text = page.inner_text("#deployment-notice")
        assert "No stand-in protects 1 overdue member: no worker runs" in text
        assert "No stand-in protects 1 overdue member: no reference was sent" in text

        with run_worker_thread(cluster.admin_kit, create_model()):
            federation.wait_for_result()
        federation.run_round()
        status_bar = page.locator("#status-bar")
        expect(status_bar).to_contain_text("Stand-in for 1 member", timeout=TIMEOUT_MILLISECONDS)
        assert "no worker runs" not in page.inner_text("#deployment-notice")
