"""member.sh behind proxies, and with unusual evaluations and output files."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from cryptography import x509
from safetensors.numpy import load_file, save_file
from support.cluster import create_small_weights, start_cluster, wait_until
from support.commands import run_command
from support.members import EVALUATION, publish_next_version
from support.nginx import run_nginx
from support.proxies import copy_kit

from layerfair import Client
from layerfair.client import ProxyError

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


@pytest.mark.parametrize("is_curl_old", [False, True])
def test_a_revoked_certificate_gets_no_credential(cluster, run_member, tmp_path, is_curl_old):
    if is_curl_old:
        script = f'#!/bin/bash\nexec {shutil.which("curl")} "${{@/\\%\\{{certs\\}}/}}"\n'
        (tmp_path / "curl").write_text(script)
        (tmp_path / "curl").chmod(0o755)
    server, source_kit = cluster.servers[0], cluster.member_kits["member-001"]
    path = server.config.directory / "server.pem"
    serial = x509.load_pem_x509_certificate(path.read_bytes()).serial_number
    directives = {}
    for prefix, serials in {"other": ["abc"], "own": ["abc", f"{serial:x}"]}.items():
        status = json.dumps({"published_version": 0, "open_round": 1, "revoked_serials": serials})
        directives[prefix] = f"if ($uri ~ /status) {{ return 200 '{status}'; }}"
    with run_nginx(tmp_path, path, server.url, directives) as url:
        kit = copy_kit(source_kit, tmp_path / "kit", [f"{url}/other"])
        assert json.loads(run_member(kit, *PROGRAM).stdout)["round_number"] == 1
        run_member(copy_kit(source_kit, kit, [f"{url}/own"]), *PROGRAM)
        result = run_member(kit, *PROGRAM)
    assert result.returncode == 1
    assert "belongs to a replaced machine" in result.stderr
    assert (tmp_path / "access.log").read_text().count("/own/v1/") == 1


def test_the_204_of_a_proxy_saves_no_evaluation(cluster, run_member, tmp_path):
    server, directives = cluster.servers[0], {"api": "if ($uri ~ /evaluations/) { return 204; }"}
    with run_nginx(tmp_path, server.config.directory / "server.pem", server.url, directives) as url:
        kit = copy_kit(cluster.member_kits["member-001"], tmp_path / "kit", [f"{url}/api"])
        assert "in place of layerfair with HTTP 204" in run_member(kit, *PROGRAM).stderr
        with Client(kit) as client, pytest.raises(ProxyError, match="HTTP 204"):
            client.submit_evaluation(client.fetch_model(), EVALUATION)


def test_a_member_that_is_added_again_replaces_its_rejected_update(run_member, tmp_path):
    with start_cluster(tmp_path / "cluster", member_count=2, min_updates=2) as cluster:
        kit = cluster.member_kits["member-001"]
        first_id = json.loads(run_member(kit, *PROGRAM).stdout)["update_id"]
        for command in ("revoke", "add"):
            run_command(cluster.admin_kit, "member", command, "member-001")
        for _ in range(2):
            receipt = json.loads(run_member(kit, *PROGRAM).stdout)
            assert (receipt["update_id"], receipt["state"]) == (f"{first_id}-2", "pending")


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
