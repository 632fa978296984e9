"""member.sh behind proxies, and with unusual evaluations and output files."""

import json
import os
import subprocess
from pathlib import Path

import pytest
from cryptography import x509
from safetensors.numpy import load_file, save_file
from support.cluster import create_small_weights, start_cluster, wait_until
from support.known_issues import check_promise, mark_known_issue
from support.members import publish_next_version
from support.nginx import run_nginx
from support.proxies import copy_kit

from layerfair import Client

CURL_MEMBER = Path(__file__).parents[2] / "examples/curl/member.sh"
PROGRAM = ["sh", "-c", 'cp delta "$2" && cp evaluation "$3"', "train"]


@pytest.fixture
def cluster(tmp_path):
    settings = {"member_count": 1, "round_seconds": 0.1, "release_interval": 1}
    with start_cluster(tmp_path / "cluster", **settings) as cluster:
        yield cluster


@pytest.fixture
def run_member(tmp_path, monkeypatch):
    save_file(create_small_weights(), tmp_path / "delta")
    (tmp_path / "evaluation").write_text('{"loss": 1, "sample_count": 10}')
    (tmp_path / "sleep").write_text("#!/bin/sh\n")  # Retries follow at once.
    (tmp_path / "sleep").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)

    def run_member(*arguments):
        command = [CURL_MEMBER, *arguments]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)

    return run_member


def test_a_system_ca_is_trusted_only_if_the_kit_says_so(cluster, run_member, tmp_path, monkeypatch):
    # Another deployment's CA takes the role of a public one.
    public = start_cluster(tmp_path / "public")
    public.close()
    config = public.servers[0].config
    (directory := tmp_path / "certificates").mkdir()
    (directory / "public.pem").write_bytes(config.ca_path.read_bytes())
    subprocess.run(["openssl", "rehash", directory], check=True)
    # The option takes the role of curl's built-in CA directory.
    (tmp_path / ".curlrc").write_text(f'capath = "{directory}"\n')
    monkeypatch.setenv("CURL_HOME", str(tmp_path))
    certificate_path = config.directory / "server.pem"
    with run_nginx(tmp_path, certificate_path, cluster.servers[0].url, {"api": ""}) as url:
        kit = copy_kit(cluster.member_kits["member-001"], tmp_path / "kit", [f"{url}/api"])
        assert run_member(kit, *PROGRAM).returncode == 1
        assert (tmp_path / "access.log").read_text() == ""
        settings = json.loads((kit / "kit.json").read_text()) | {"trust_system_certificates": True}
        (kit / "kit.json").write_text(json.dumps(settings))
        assert json.loads(run_member(kit, *PROGRAM).stdout)["round_number"] == 1


def test_the_page_of_a_proxy_is_no_acknowledgement(cluster, run_member, tmp_path):
    conditions = {
        "writes": "$request_method = PUT",
        "uploads": "$http_layerfair_base_version != ''",
        "receipts": "$uri ~ /updates/",
    }
    directives = {name: f"if ({c}) {{ return 200 'Sign in'; }}" for name, c in conditions.items()}
    server = cluster.servers[0]
    with run_nginx(tmp_path, server.config.directory / "server.pem", server.url, directives) as url:
        for prefix in directives:
            kit = copy_kit(cluster.member_kits["member-001"], tmp_path / "kit", [f"{url}/{prefix}"])
            result = run_member(kit, *PROGRAM)
            assert (result.returncode, result.stdout) == (1, "")
            assert "in place of layerfair with HTTP 200: Sign in" in result.stderr


@mark_known_issue("member.sh keeps no state, so it ignores revoked_serials")
def test_a_revoked_certificate_gets_no_credential(cluster, run_member, tmp_path):
    server = cluster.servers[0]
    certificate_path = server.config.directory / "server.pem"
    serial = x509.load_pem_x509_certificate(certificate_path.read_bytes()).serial_number
    status = json.dumps({"published_version": 0, "revoked_serials": [f"{serial:x}"]})
    directives = {"api": f"if ($uri ~ /status) {{ return 200 '{status}'; }}"}
    with run_nginx(tmp_path, certificate_path, server.url, directives) as url:
        kit = copy_kit(cluster.member_kits["member-001"], tmp_path / "kit", [f"{url}/api"])
        assert run_member(kit, *PROGRAM).returncode == 0
        check_promise(run_member(kit, *PROGRAM).returncode != 0, "the server was used again")


def test_any_valid_evaluation_is_sent(cluster, run_member, tmp_path):
    (tmp_path / "evaluation").write_text(
        '\ufeff{"metrics": {"a}\\"b": 1}, "loss": 1, "sample_count": 100006,\n'
        '"confusion_matrix": [[1, 2], [3, 1e+05]]}'
    )
    result = run_member(cluster.member_kits["member-001"], *PROGRAM)
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["round_number"] == 1


def test_a_failed_write_keeps_the_previous_release(cluster, run_member, tmp_path):
    with Client(kit := cluster.member_kits["member-001"]) as client:
        publish_next_version(client)
        wait_until(lambda: run_member(kit, *PROGRAM) and client.fetch_release())
    (directory := tmp_path / "deployed").mkdir()
    (path := directory / "model").write_text("previous")
    # As on another file system that is full, a write into the directory stops after a few bytes.
    for name in ("cp", "mv"):
        (tmp_path / name).write_text(
            f"#!/bin/bash\n[[ ${{@: -1}} == {directory}/* && ${{@: -2:1}} != {directory}/* ]] || "
            f'exec /bin/{name} "$@"\necho partial > "${{@: -1}}"; exit 1\n'
        )
        (tmp_path / name).chmod(0o755)
    assert run_member(kit, "--release", path).returncode == 1
    assert {file: file.read_text() for file in directory.iterdir()} == {path: "previous"}
    (tmp_path / "cp").unlink()
    assert run_member(kit, "--release", path).returncode == 0
    assert load_file(path).keys() == create_small_weights().keys()
