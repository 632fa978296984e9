"""A server's log, as an operator's alerts read it."""

import json
import logging
import socket
import subprocess

from support.cluster import create_small_weights, start_cluster
from support.etcd_versions import parametrize_etcd
from support.raw_api import RawApi

from layerfair.cluster.local import LocalCluster
from layerfair.processes.startup import _JsonFormatter
from layerfair.protocol.kit import generate_credential
from layerfair.tensors.model_file import write_model


def test_start_and_stop_log_only_json_and_no_error(tmp_path):
    with start_cluster(tmp_path, create_small_weights(), server_count=3) as cluster:
        pass
    for server in cluster.servers:
        entries = [json.loads(line) for line in server.log_path.read_text().splitlines()]
        assert any("listening at" in entry["message"] for entry in entries)
        assert [entry for entry in entries if entry["level"] not in ("info", "warning")] == []


@parametrize_etcd
def test_grpc_warnings_are_not_logged_as_errors(tmp_path, etcd_executable):
    with start_cluster(tmp_path, server_count=2, etcd_executable=etcd_executable) as cluster:
        cluster.servers[1].kill()
        for _ in range(3):  # gRPC warns of each request that times out.
            assert RawApi(cluster.admin_kit).request("GET", "/v1/status").status == 503
    entries = map(json.loads, cluster.servers[0].log_path.read_text().splitlines())
    assert [entry for entry in entries if "WARNING: " in entry["message"]] == []


def test_a_port_in_use_is_reported_in_one_line(tmp_path):
    write_model(create_small_weights(), tmp_path / "model")
    cluster = LocalCluster.create(tmp_path / "cluster", tmp_path / "model", 1, ["a"])
    cluster.close()
    (server,) = cluster.servers
    port = server.config.address.api_port
    with socket.create_server(("127.0.0.1", port)):
        result = subprocess.run(server.command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 1
    (line,) = result.stderr.splitlines()
    assert f"cannot listen on 127.0.0.1:{port}" in line


def test_log_has_no_credential_that_an_error_quotes():
    credential = generate_credential()
    error = ValueError(f"PUT /v1/updates/{credential}")
    record = logging.LogRecord("", 40, "", 0, "%s", (error,), (ValueError, error, None))
    entry = json.loads(_JsonFormatter("server-1").format(record))
    assert entry["message"] == "PUT /v1/updates/lf_[redacted]"
    assert credential not in entry["exception"]
