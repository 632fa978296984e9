"""Prometheus metrics from a server with several HTTP workers, and the example alerts."""

import re
import shutil
import subprocess
import time
from pathlib import Path

import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families
from support.cluster import start_cluster, wait_until
from support.processes import list_processes
from support.raw_api import RawApi, connect_members, encode_delta, read_response

EXAMPLES = Path(__file__).parents[2] / "examples" / "prometheus"
NOT_FOUND_COUNT = ("layerfair_requests_total", "update_not_found")


def scrape_metrics(cluster):
    response = RawApi(cluster.admin_kit).request("GET", "/metrics")
    assert response.status == 200, response
    return {
        (sample.name, *sample.labels.values()) if sample.labels else sample.name: sample.value
        for family in text_string_to_metric_families(response.body.decode())
        for sample in family.samples
    }


def test_metrics_match_the_report_and_cover_the_example_alerts(cluster):
    member = connect_members(cluster)[0]
    assert member.request("GET", "/metrics").problem == (403, "forbidden")
    assert "layerfair_fairness_score" not in scrape_metrics(cluster)
    member.complete_round()
    report, metrics = member.wait_for_report(1), scrape_metrics(cluster)
    assert metrics["layerfair_committed_version"] == 1
    assert metrics["layerfair_worst_decile_accuracy"] == report["worst_decile_accuracy"]
    assert metrics["layerfair_coverage_ratio"] == report["coverage"]
    assert all(metrics["layerfair_stage_seconds", k] == v for k, v in report["timings"].items())
    assert metrics["layerfair_acknowledgement_seconds_count"] == 1
    assert metrics["layerfair_requests_total", "forbidden"] == 1
    assert metrics["layerfair_peer_up", "server-1"] == 1
    assert metrics["layerfair_certificate_expiry_timestamp_seconds"] > time.time()
    names = {key if isinstance(key, str) else key[0] for key in metrics}
    assert set(re.findall(r"layerfair_\w+", (EXAMPLES / "alerts.yml").read_text())) <= names

    for _ in range(3):
        member.complete_round()
    member.request("GET", "/v1/no-such-path")
    optional = {("layerfair_stage_seconds", stage) for stage in ("resume", "replan", "precompute")}
    assert scrape_metrics(cluster).keys() - optional == metrics.keys() - optional


def test_acknowledgement_latency_excludes_the_upload(cluster):
    member = connect_members(cluster)[0]
    model, started_at = member.fetch_model(), time.monotonic()
    content = encode_delta(model.create_delta())
    with member.start_update("slow", model, content, 100) as connection:
        time.sleep(1)
        connection.sendall(content[100:])
        assert read_response(connection).status == 200
    elapsed, metrics = time.monotonic() - started_at, scrape_metrics(cluster)
    assert 0 < metrics["layerfair_acknowledgement_seconds_sum"] < elapsed - 1
    assert metrics["layerfair_update_bytes_total"] == len(content)


def test_counters_add_up_over_workers_and_survive_their_restart(tmp_path):
    with start_cluster(tmp_path, http_worker_count=3) as cluster:
        member, server = connect_members(cluster)[0], cluster.servers[0]

        def list_workers():
            return list_processes(server, "http_worker")

        for _ in range(60):  # Each connection goes to a random worker.
            member.get_receipt("unknown")
        assert {scrape_metrics(cluster)[NOT_FOUND_COUNT] for _ in range(6)} == {60}
        workers = list_workers()
        assert len(workers) == 3
        for worker in workers:
            worker.kill()
        psutil.wait_procs(workers)
        wait_until(lambda: len(list_workers()) == 3 and server.is_ready())
        member.get_receipt("unknown")
        assert scrape_metrics(cluster)[NOT_FOUND_COUNT] == 61


@pytest.mark.skipif(shutil.which("promtool") is None, reason="needs Prometheus's promtool")
def test_promtool_accepts_the_metrics_and_examples(cluster, tmp_path):
    member = connect_members(cluster)[0]
    member.wait_for_report(member.complete_round().version)
    body = RawApi(cluster.admin_kit).request("GET", "/metrics").body
    subprocess.run(["promtool", "check", "metrics"], input=body, check=True)
    directory = shutil.copytree(EXAMPLES, tmp_path / "prometheus")
    shutil.copytree(cluster.admin_kit, directory, dirs_exist_ok=True)
    subprocess.run(["promtool", "check", "config", directory / "prometheus.yml"], check=True)
