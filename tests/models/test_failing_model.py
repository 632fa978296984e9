"""A model whose rounds fail on every server, beside one that trains."""

from prometheus_client.parser import text_string_to_metric_families
from support.cluster import start_cluster, wait_until
from support.injection import wait_until_healthy
from support.models import add_model, connect_to_model
from support.raw_api import RawApi

from layerfair.storage.scratch import Scratch


def test_failing_model_neither_stops_another_nor_excludes_its_servers(tmp_path):
    with start_cluster(tmp_path, server_count=3, round_seconds=0.05) as cluster:
        wait_until_healthy(cluster)
        add_model(cluster, "failing")
        failing, working = (connect_to_model(cluster, name)[0] for name in ("failing", "default"))
        failing.complete_round()
        paths = [Scratch(server.data_directory, "failing").jobs for server in cluster.servers]
        wait_until(lambda: all(path.is_dir() for path in paths))  # A round can omit a slow server.
        for path in paths:  # A dangling link can be neither used nor recreated.
            (link := path.with_name("link")).symlink_to(tmp_path / "absent")
            path.rename(path.with_name("previous"))
            link.rename(path)
        assert failing.put_update("delayed", failing.fetch_model()).status == 200

        def count_failed_attempts():
            working.complete_round()
            return failing.get_json("/v1/status")["failed_attempt_count"]

        wait_until(lambda: count_failed_attempts() > 20, timeout=120)
        wait_until_healthy(cluster)
        assert working.get_json("/v1/status")["failed_attempt_count"] == 0
        text = RawApi(cluster.admin_kit).request("GET", "/metrics").body.decode()
        values = {
            (sample.name, sample.labels.get("model")): sample.value
            for family in text_string_to_metric_families(text)
            for sample in family.samples
        }
        assert values["layerfair_published_version", "failing"] == 1
        assert values["layerfair_published_version", None] > 1
        assert values["layerfair_round_failed_attempts", "failing"] > 20
        for path in paths:
            path.unlink()
        failing.put_evaluation(failing.fetch_model(1))
        wait_until(lambda: failing.get_receipt("delayed")["state"] == "committed")
