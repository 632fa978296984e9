import hashlib
import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from safetensors.numpy import load_file
from support.cluster import restart_server, start_cluster, wait_until
from support.commands import run_command
from support.raw_api import connect_members

from layerfair import Client

CURL_DIRECTORY = Path(__file__).parents[2] / "examples" / "curl"


def test_the_curl_member_compares_candidates_and_saves_the_release(tmp_path):
    training_command = [sys.executable, CURL_DIRECTORY / "train.py"]
    subprocess.run([*training_command, path := tmp_path / "linear.safetensors"], check=True)
    settings = {"member_count": 1, "round_seconds": 0.1, "release_interval": 2}
    with (
        start_cluster(tmp_path, load_file(path), **settings) as cluster,
        Client(kit_directory := cluster.member_kits["member-001"]) as client,
    ):

        def run_member(*arguments):
            command = [CURL_DIRECTORY / "member.sh", kit_directory, *arguments]
            return subprocess.run(command, capture_output=True, text=True, check=False)

        def run_round():
            result = run_member(*training_command)
            assert result.returncode == 0, result.stderr
            client.fetch_model(json.loads(result.stdout)["round_number"] - 1, timeout=60)
            return client.get_candidate_report(2)

        refusal = run_member("--release", path)
        assert (refusal.returncode, "no release yet" in refusal.stderr) == (1, True)
        report = wait_until(run_round)
        assert report["release"]["own_result"] == client.get_release_report(1)["own_result"]
        assert report["own_result"]["loss"] < report["release"]["own_result"]["loss"]
        number, release = int(run_member("--release", path).stdout), client.fetch_release()
    assert number == release.number
    assert hashlib.sha256(path.read_bytes()).hexdigest() == release.digest


def test_the_curl_member_refuses_an_older_or_reused_release_number(tmp_path):
    def release_next_version(seed):
        model = member.fetch_model()
        member.put_update(f"update-{seed}", model, model.create_delta(seed))
        member.put_evaluation(model := member.fetch_model(model.version))
        member.wait_for_report(model.version)
        run_command(cluster.admin_kit, "model", "release", model.version)

    def download_release():
        command = [CURL_DIRECTORY / "member.sh", member.kit.directory, "--release", path]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    with start_cluster(tmp_path / "cluster") as cluster:
        (server,), member, path = cluster.servers, connect_members(cluster)[0], tmp_path / "release"
        release_next_version(1)
        server.stop()
        shutil.copytree(server.data_directory, tmp_path / "old-disk")
        restart_server(server)
        release_next_version(2)
        assert [download_release().stdout for _ in range(2)] == ["2\n"] * 2
        content = path.read_bytes()
        server.stop()
        shutil.rmtree(server.data_directory)
        (tmp_path / "old-disk").rename(server.data_directory)
        restart_server(server)
        for number in (1, 2):
            result = download_release()
            assert (result.returncode, path.read_bytes() == content) == (1, True)
            assert f"the server offers release {number}" in result.stderr
            release_next_version(2 + number)


@pytest.mark.parametrize("changed_name", ["scales.json", "LICENSE"])
def test_the_curl_member_compares_no_release_with_other_preprocessing(tmp_path, changed_name):
    def attach_file(name, content):
        (path := tmp_path / name).write_text(content)
        run_command(cluster.admin_kit, "attachment", "add", path)

    def run_until_comparison():
        command = [CURL_DIRECTORY / "member.sh", kit_directory, *training_command]
        result = subprocess.run(command, capture_output=True, text=True, check=True)
        client.fetch_model(json.loads(result.stdout)["round_number"] - 1, timeout=60)
        return (
            "skipped" if "another scales.json" in result.stderr else client.get_candidate_report(1)
        )

    training_command = [sys.executable, CURL_DIRECTORY / "train.py"]
    subprocess.run([*training_command, path := tmp_path / "linear.safetensors"], check=True)
    settings = {"member_count": 1, "round_seconds": 0.1, "release_interval": 2}
    with (
        start_cluster(tmp_path / "cluster", load_file(path), **settings) as cluster,
        Client(kit_directory := cluster.member_kits["member-001"]) as client,
    ):
        attach_file("scales.json", "first")
        run_command(cluster.admin_kit, "model", "release", 0)
        attach_file(changed_name, "second")
        outcome = wait_until(run_until_comparison)
    assert outcome == "skipped" if changed_name == "scales.json" else outcome["own_result"]
