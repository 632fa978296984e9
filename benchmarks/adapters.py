"""Time the PyTorch and Flower adapters' own work, on a small and a large input.

    python benchmarks/adapters.py

A round is `run_member(round_count=1)` against one local server: two downloads, one upload and the
aggregation, with almost no training. The CPU time is the member's mean, without the server's.
"""

import os
import tempfile
import time
import timeit
from functools import partial
from pathlib import Path

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"

import torch
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp
from torch import nn

import layerfair.flower
import layerfair.torch
from layerfair import Evaluation
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings

REPEAT_COUNT = 3


class ShiftingClient(NumPyClient):
    def fit(self, parameters, config):
        parameters[-1] += 0.01
        return parameters, 1, {}

    def evaluate(self, parameters, config):
        return 1.0, 1, {}


def print_duration(label, function):
    cpu_started_at = time.process_time()
    seconds = timeit.repeat(function, number=1, repeat=REPEAT_COUNT)
    cpu_seconds = (time.process_time() - cpu_started_at) / REPEAT_COUNT
    print(
        f"{label:46} {min(seconds):.3f}-{max(seconds):.3f} s, CPU {cpu_seconds:.3f} s", flush=True
    )


def measure_evaluation(row_count):
    batches = [(torch.randn(1000, 24), torch.rand(1000) < 0.1) for _ in range(row_count // 1000)]
    evaluate = partial(layerfair.torch.evaluate_classifier, nn.Linear(24, 1), batches)
    print_duration(f"evaluate_classifier, {row_count:,} rows", evaluate)


def measure_members(width, directory):
    model = nn.Sequential(*[nn.Linear(width, width) for _ in range(40)])
    size = f"{sum(tensor.nbytes for tensor in model.parameters()) / 1e6:.2f} MB"
    path = directory / "initial.safetensors"
    save_model = partial(layerfair.torch.save_initial_model, model, path)
    print_duration(f"{size}, save_initial_model", save_model)
    rounds = RoundSettings(round_seconds=0.05)
    with LocalCluster.create(directory, path, 1, ["a"], rounds=rounds, cpu_count=4) as cluster:
        kit_directory, client = cluster.member_kits["a"], ShiftingClient()
        options = {"round_count": 1, "show_progress": False}
        run_torch = partial(
            layerfair.torch.run_member,
            kit_directory,
            model,
            lambda model: model[0].bias.data.add_(0.01),
            lambda _: Evaluation(1.0, None, 1),
            **options,
        )
        names = list(model.state_dict())
        run_flower = partial(
            layerfair.flower.run_member, kit_directory, tensor_names=names, **options
        )
        for label, function in {
            "PyTorch round": run_torch,
            "PyTorch round, local_tensors": partial(run_torch, local_tensors=["39.*"]),
            "PyTorch round, keep_best_of": partial(run_torch, keep_best_of=10),
            "load_best_model": partial(layerfair.torch.load_best_model, kit_directory, model),
            "NumPyClient round": partial(run_flower, client),
            "Client round": partial(run_flower, client.to_client()),
            "ClientApp round": partial(run_flower, ClientApp(lambda context: client.to_client())),
        }.items():
            print_duration(f"{size}, {label}", function)


def main():
    torch.set_num_threads(1)
    for row_count in (1000, 5_000_000):
        measure_evaluation(row_count)
    for width in (16, 790):
        with tempfile.TemporaryDirectory() as directory:
            measure_members(width, Path(directory))


if __name__ == "__main__":
    main()
