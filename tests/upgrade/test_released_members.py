"""The clients and curl examples of earlier releases work with the current server."""

import json
import os
import subprocess
import sys

import numpy as np
import pytest
from support.backups import restore_cluster
from support.cluster import start_cluster
from support.commands import run_command
from support.raw_api import RawApi, assert_no_unexpected_errors

MEMBER_PROGRAM = """
import json, sys
import layerfair

evaluation = layerfair.Evaluation(0.5, 0.75, 4, [[1, 1], [0, 2]])
with layerfair.Client(sys.argv[1], upload_dtype=sys.argv[2]) as client:
    base = client.fetch_model()
    trained = {name: array + 0.125 for name, array in base.weights.items()}
    receipt = client.submit_update(base, trained, evaluation, sys.argv[2])
    model = client.fetch_model(receipt.round_number - 1, timeout=60)
    client.submit_evaluation(model, evaluation)
    while not (report := client.get_report(model.version)):
        pass
    print(json.dumps({
        "package_path": layerfair.__file__,
        "state": client.submit_update(base, trained, evaluation, sys.argv[2]).state,
        "step": float((model.weights["linear.weight"] - base.weights["linear.weight"]).min()),
        "accuracy": report["members"][client.get_status()["member_id"]]["accuracy"],
    }))
"""
TORCH_PROGRAM = """
import json, sys
import layerfair, layerfair.torch, torch

torch.manual_seed(0)
model, inputs = torch.nn.Linear(1024, 2), torch.randn(64, 1024)
labels, losses = (inputs[:, 0] > 0).long(), []
optimizer = torch.optim.SGD(model.parameters(), 0.01)

def evaluate_model(model):
    evaluation = layerfair.torch.evaluate_classifier(model, [(inputs, labels)])
    losses.append(evaluation.loss)
    return evaluation

for _ in layerfair.torch.iterate_rounds(sys.argv[1], model, evaluate_model, round_count=20):
    optimizer.zero_grad()
    torch.nn.functional.cross_entropy(model(inputs), labels).backward()
    optimizer.step()
print(json.dumps({"package_path": layerfair.__file__, "losses": losses}))
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, release):
    weights = {"linear.weight": np.zeros(8192, np.float32), "linear.bias": np.zeros(1, np.float32)}
    directory, layers = tmp_path_factory.mktemp("cluster"), {"listed in the header": ["*"]}
    with start_cluster(directory, weights, round_seconds=0.05, layers=layers) as cluster:
        yield cluster


def run_program(environment, *command):
    result = subprocess.run(command, env=os.environ | environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.mark.parametrize("upload_dtype", ["float32", "bfloat16"])
def test_released_client_trains(cluster, release_directory, release_environment, upload_dtype):
    kit = cluster.member_kits["member-001"]
    result = run_program(
        release_environment, sys.executable, "-c", MEMBER_PROGRAM, kit, upload_dtype
    )
    assert result.pop("package_path").startswith(str(release_directory))
    assert result.pop("step") > 0
    assert result == {"state": "committed", "accuracy": 0.75}


def test_released_torch_loop_trains(tmp_path, release_directory, release_environment):
    weights = {"weight": np.zeros((2, 1024), np.float32), "bias": np.zeros(2, np.float32)}
    with start_cluster(tmp_path, weights, round_seconds=0.05, layers={"all": ["*"]}) as cluster:
        kit = cluster.member_kits["member-001"]
        result = run_program(release_environment, sys.executable, "-c", TORCH_PROGRAM, kit)
        assert_no_unexpected_errors(cluster)
    assert result["package_path"].startswith(str(release_directory))
    assert result["losses"][-1] < 0.5 * result["losses"][0]


def test_released_torch_loop_continues_at_the_large_versions_of_a_restore(
    tmp_path, release_environment
):
    weights = {"weight": np.zeros((2, 1024), np.float32), "bias": np.zeros(2, np.float32)}
    with start_cluster(tmp_path / "old", weights, round_seconds=0.05, layers={"all": ["*"]}) as old:
        command = (sys.executable, "-c", TORCH_PROGRAM, old.member_kits["member-001"])
        losses = run_program(release_environment, *command)["losses"]
        run_command(old.admin_kit, "backup", "create", tmp_path / "backup")
    with restore_cluster(old, tmp_path / "backup", tmp_path / "new", "--last-version", 9 * 10**10):
        assert run_program(release_environment, *command)["losses"][-1] < losses[-1]


def test_released_curl_example_trains(cluster, release_directory, release_environment):
    kit, example = cluster.member_kits["member-002"], release_directory / "examples" / "curl"
    command = ["bash", example / "member.sh", kit, sys.executable, example / "train.py"]
    receipt = run_program(release_environment, *command)
    member = RawApi(kit)
    member.put_evaluation(member.fetch_model(receipt["round_number"] - 1))
    member.wait_for_report(receipt["round_number"])
    assert member.get_receipt(receipt["update_id"])["state"] == "committed"
