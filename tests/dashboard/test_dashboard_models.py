"""The dashboard shows one model at a time."""

from support.browser import sign_in, wait_until_loaded
from support.cluster import start_cluster
from support.models import add_model, connect_to_model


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
