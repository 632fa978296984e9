import json
import subprocess
import sys
from pathlib import Path

import pytest
from safetensors.numpy import load_file
from support.cluster import start_cluster, wait_until
from support.members import list_committed_updates

from layerfair import Client
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


def test_the_pytorch_fraud_example_learns_to_detect_fraud(tmp_path, monkeypatch):
    pytest.importorskip("torch")
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    command = [sys.executable, EXAMPLES_DIRECTORY / "pytorch_fraud.py"]
    model_path = tmp_path / "initial.safetensors"
    subprocess.run([*command, "save-model", model_path], check=True)
    rounds = RoundSettings(round_seconds=0.2, min_updates=2)
    with LocalCluster.create(tmp_path, model_path, 1, ["a", "b"], rounds=rounds) as cluster:
        processes = [
            subprocess.Popen([*command, "train", kit_directory, "--rounds", "8"])
            for kit_directory in cluster.member_kits.values()
        ]
        try:
            assert [process.wait(timeout=300) for process in processes] == [0, 0]
        finally:
            for process in processes:
                process.kill()
        with Client(cluster.member_kits["a"]) as client:
            report = wait_until(lambda: client.get_report(8))
    assert report["coverage"] == 1
    assert min(member["balanced_accuracy"] for member in report["members"].values()) > 0.7


def test_the_curl_member_trains_and_does_not_repeat_an_update(tmp_path):
    training_command = [sys.executable, EXAMPLES_DIRECTORY / "curl/train.py"]
    subprocess.run([*training_command, tmp_path / "linear.safetensors"], check=True)
    weights = load_file(tmp_path / "linear.safetensors")
    with start_cluster(tmp_path, weights, member_count=2, min_updates=2) as cluster:

        def run_member(member_id, *training_command):
            command = [EXAMPLES_DIRECTORY / "curl/member.sh", cluster.member_kits[member_id]]
            return json.loads(subprocess.check_output([*command, *training_command]))

        receipt = run_member("member-001", *training_command)
        assert (receipt["state"], receipt["round_number"]) == ("pending", 1)
        assert run_member("member-001", "false") == receipt
        run_member("member-002", *training_command)
        with Client(cluster.member_kits["member-001"]) as client:
            client.fetch_model(after_version=0, timeout=60)
            assert run_member("member-001", *training_command)["round_number"] == 2
            assert list_committed_updates(client, 1) == [receipt["update_id"]]
            assert client.get_report(1)["members"]["member-001"]["accuracy"] > 0.85


def test_the_curl_member_connects_only_to_the_server_urls_of_its_kit(tmp_path, monkeypatch):
    kit = {"member_id": "https://127.0.0.1:1", "server_urls": ["https://[::1]:2/a/", "https://b"]}
    (tmp_path / "kit.json").write_text(json.dumps(kit, indent=2))
    (tmp_path / "credential").write_text("secret")
    (tmp_path / "ca.pem").touch()
    # This curl records its URL and connects to nothing.
    for name, body in {"curl": 'echo "${@: -1}" >> urls; exit 7', "sleep": ""}.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{body}\n")
        (tmp_path / name).chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    command = [EXAMPLES_DIRECTORY / "curl/member.sh", tmp_path, "false"]
    assert subprocess.run(command, cwd=tmp_path, check=False).returncode == 1
    urls = set((tmp_path / "urls").read_text().split())
    assert urls == {"https://[::1]:2/a/v1/status", "https://b/v1/status"}


def test_the_opacus_example_learns_and_keeps_its_budget_across_runs(tmp_path, monkeypatch):
    pytest.importorskip("opacus")
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    command = [sys.executable, EXAMPLES_DIRECTORY / "pytorch_opacus.py"]
    model_path = tmp_path / "initial.safetensors"
    subprocess.run([*command, "save-model", model_path], check=True)
    rounds = RoundSettings(round_seconds=0.2)
    with LocalCluster.create(tmp_path, model_path, 1, ["a"], rounds=rounds) as cluster:
        command += ["train", cluster.member_kits["a"], "--epsilon", "3", "--rounds", "4"]
        outputs = [subprocess.check_output(command, text=True, timeout=300) for _ in range(2)]
        with Client(cluster.member_kits["a"]) as client:
            assert client.fetch_model().version == 4
            report = wait_until(lambda: client.get_report(4))
    assert outputs[0] == outputs[1]
    assert 2.9 < float(outputs[0].partition("epsilon")[2].split()[0]) <= 3
    assert report["members"]["a"]["metrics"]["auc"] > 0.8
