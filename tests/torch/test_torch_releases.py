"""The PyTorch member loop compares candidates, and `load_released_model` loads the winner."""

import json
import random
import re
import subprocess
import sys

import numpy as np
import pytest
from support.cluster import wait_until
from support.commands import run_command
from support.raw_releases import ReleaseDriver, put_pair, start_release_cluster
from support.torch_models import FEATURES, LABELS, Network, adapter, evaluate, nn, torch, train

from layerfair import Client
from layerfair.client import NoReleaseError, WorseReleaseError
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.errors import InvalidModelError


def create_cluster(directory, model):
    directory.mkdir(exist_ok=True)
    adapter.save_initial_model(model, path := directory / "initial.safetensors")
    rounds = RoundSettings(round_seconds=0.2, evaluation_timeout=0.2, release_interval=2)
    return LocalCluster.create(directory, path, 1, ["a"], rounds=rounds, cpu_count=2)


@pytest.mark.parametrize("local_tensors", [[], ["head.*"]], ids=["shared", "local"])
def test_single_runs_yield_releases_that_load_as_they_were_evaluated(tmp_path, local_tensors):
    options, deployed = {"local_tensors": local_tensors}, Network()
    with (
        create_cluster(tmp_path, Network()) as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):

        def run_once(**other_options):
            version = client.fetch_model().version
            adapter.run_member(
                kit_directory, Network(), train, evaluate, once=True, **options, **other_options
            )
            client.fetch_model(after_version=version, timeout=60)
            # A late decision on the fourth winner would let the next run evaluate a fifth.
            wait_until(lambda: not client.get_status()["releases"]["open_evaluation_count"])
            return client.get_release_report(4)

        with pytest.raises(NoReleaseError, match="no release yet"):
            adapter.load_released_model(kit_directory, deployed, **options)
        report = wait_until(run_once)
        run_once(evaluate_candidates=False)  # The local tensors change once more.
        assert adapter.load_released_model(kit_directory, deployed, **options) == 4
        assert evaluate(deployed).loss == report["own_result"]["loss"]
        assert report["own_result"].get("uses_local_tensors", False) == bool(local_tensors)
        compared = client.get_candidate_report(report["candidate_number"])["release_members"]["a"]
        assert compared["loss"] == client.get_release_report(3)["own_result"]["loss"]
        assert len(list(kit_directory.rglob("local-candidate-*"))) == 2 * len(local_tensors)

        version = adapter.load_latest_model(kit_directory, latest := Network(), **options)
        client.submit_evaluation(client.fetch_model(), evaluate(latest))
        wait_until(lambda: client.get_report(version))
        run_command(cluster.admin_kit, "model", "release", version)
        assert adapter.load_released_model(kit_directory, deployed, **options) == 5
        torch.testing.assert_close(deployed.state_dict(), latest.state_dict(), rtol=0, atol=0)


def test_comparisons_repeat_no_random_numbers_and_change_no_training(tmp_path):
    def run_training(evaluate_candidates):
        model, draws, states = Network(), [], []
        random.seed(0)
        np.random.seed(0)
        optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
        model.head.eval()

        def draw_numbers():
            return random.random(), np.random.rand(), torch.rand(()).item()

        def draw_and_evaluate(module):
            draws.append(draw_numbers())
            return evaluate(module)

        with (
            create_cluster(tmp_path / str(evaluate_candidates), model) as cluster,
            Client(kit_directory := cluster.member_kits["a"]) as client,
        ):
            options = {"once": True, "evaluate_candidates": evaluate_candidates}
            for version in range(8):
                for _ in adapter.iterate_rounds(kit_directory, model, draw_and_evaluate, **options):
                    optimizer.zero_grad()
                    logits = model(FEATURES + 0.1 * sum(draw_numbers()))
                    nn.functional.cross_entropy(logits, LABELS).backward()
                    optimizer.step()
                digest = client.fetch_model(after_version=version, timeout=60).digest
                values = [tensor.tolist() for tensor in model.state_dict().values()]
                states.append((digest, values, [module.training for module in model.modules()]))
        return draws, states

    (draws, states), (version_draws, expected_states) = run_training(True), run_training(False)
    assert states == expected_states
    assert set(version_draws) < set(draws)
    assert len(set(draws)) == len(draws)


DISTRIBUTED_PROGRAM = """
import json, sys, torch, layerfair.torch
from layerfair import Evaluation

kit_directory, store_path, rank = sys.argv[1:]
torch.distributed.init_process_group("gloo", f"file://{store_path}", rank=int(rank), world_size=2)
torch.manual_seed(int(rank))
features = torch.randn(500, 4)
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 1))
optimizer, biases = torch.optim.SGD(model.parameters(), lr=0.02), []

def compute_loss():
    return (model(features)[:, 0] - features.sum(dim=1) - 3).square().mean()

def evaluate(_):
    biases.append(model.module.bias.item())
    torch.distributed.all_reduce(loss := compute_loss())
    return Evaluation(loss.item() / 2, None, 1000)

for _ in layerfair.torch.iterate_rounds(
    kit_directory, model, evaluate, distributed=True, round_count=10
):
    optimizer.zero_grad()
    compute_loss().backward()
    optimizer.step()
print(json.dumps(biases))
torch.distributed.destroy_process_group()
"""


def test_every_rank_evaluates_the_candidate_and_the_release(tmp_path):
    with create_cluster(tmp_path, model := nn.Linear(4, 1)) as cluster:
        command = [sys.executable, "-c", DISTRIBUTED_PROGRAM, cluster.member_kits["a"]]
        processes = [
            subprocess.Popen([*command, tmp_path / "store", rank], stdout=subprocess.PIPE)
            for rank in "01"
        ]
        try:
            outputs = [process.communicate(timeout=180)[0] for process in processes]
        finally:
            for process in processes:
                process.kill()
        assert adapter.load_released_model(cluster.member_kits["a"], model) >= 2
    first_biases, second_biases = (json.loads(output.splitlines()[-1]) for output in outputs)
    assert first_biases == second_biases
    assert model.bias.item() in second_biases


def test_a_release_of_the_replaced_model_is_named_as_such(tmp_path):
    adapter.save_initial_model(replacement := torch.nn.Linear(8, 2), path := tmp_path / "new")
    with create_cluster(tmp_path, Network()) as cluster:
        run_command(cluster.admin_kit, "model", "release", 0)
        run_command(cluster.admin_kit, "model", "replace", path)
        with pytest.raises(InvalidModelError, match=r"release 1 .* replacement in version 1"):
            adapter.load_released_model(cluster.member_kits["a"], replacement)
        assert adapter.load_released_model(cluster.member_kits["a"], Network()) == 1


def test_member_that_measured_a_clear_fall_loads_the_release_only_on_request(tmp_path):
    weights = {name: tensor.numpy() for name, tensor in nn.Linear(4, 2).state_dict().items()}
    with start_release_cluster(tmp_path, weights, member_count=4) as cluster:
        driver, (harmed_kit, other_kit, *_) = ReleaseDriver(cluster), cluster.member_kits.values()
        driver.decide_candidate()
        notice = driver.open_candidate()
        for member, accuracy in zip(driver.members, (0.4, 0.8, 0.8, 0.8), strict=True):
            assert put_pair(member, notice, accuracy, 0.6).status == 204
        wait_until(lambda: driver.get_status()["current"]["number"] == 2)

        module = nn.Linear(4, 2)
        initial_weight = module.weight.clone()
        with pytest.raises(WorseReleaseError, match="release 2 is clearly worse"):
            adapter.load_released_model(harmed_kit, module)
        assert torch.equal(module.weight, initial_weight)
        assert adapter.load_released_model(harmed_kit, module, allow_worse=True) == 2
        assert adapter.load_released_model(other_kit, module) == 2
        for command in (["status"], ["report", "--release"], ["report", "--candidate"]):
            assert re.search("worse .*member-001\n", run_command(cluster.admin_kit, *command))
            assert "member-001" not in run_command(other_kit, *command)
