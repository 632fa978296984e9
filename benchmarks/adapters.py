"""Time the PyTorch and Flower adapters' own work, on a small and a large input.

    python benchmarks/adapters.py

A round is `run_member(once=True)` against one local server: a download, one SGD step on one row,
and an upload. The CPU time is the member's mean, without the server's.
"""

import itertools
import os
import tempfile
import time
from functools import partial
from pathlib import Path

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"

import torch
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp
from torch import nn

import layerfair.flower
import layerfair.torch
from layerfair import Client, Evaluation
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings

REPEAT_COUNT = 3


def train_model(model):
    model.zero_grad()
    sum(layer(torch.randn(layer.in_features)).square().mean() for layer in model).backward()
    torch.optim.SGD(model.parameters(), 0.01).step()


class TorchClient(NumPyClient):
    def __init__(self, model):
        self.model = model

    def fit(self, parameters, config):
        tensors = map(torch.from_numpy, parameters)
        self.model.load_state_dict(dict(zip(self.model.state_dict(), tensors, strict=True)))
        train_model(self.model)
        return [tensor.numpy() for tensor in self.model.state_dict().values()], 1, {}

    def evaluate(self, parameters, config):
        return 1.0, 1, {}


def record_training(model):
    with layerfair.torch.record_update(model):
        train_model(model)


def print_duration(label, function, after_call=lambda: None):
    seconds, cpu_seconds = [], 0.0
    for _ in range(REPEAT_COUNT):
        started_at, cpu_started_at = time.perf_counter(), time.process_time()
        function()
        seconds.append(time.perf_counter() - started_at)
        cpu_seconds += (time.process_time() - cpu_started_at) / REPEAT_COUNT
        after_call()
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
    train_model(model)  # Completes PyTorch's imports.
    print_duration(f"{size}, training alone", partial(train_model, model))
    print_duration(f"{size}, record_update", partial(record_training, model))
    rounds = RoundSettings(round_seconds=0.05, release_interval=1000)
    with LocalCluster.create(directory, path, 1, ["a"], rounds=rounds, cpu_count=4) as cluster:
        kit_directory, client = cluster.member_kits["a"], TorchClient(model)
        options = {"once": True, "show_progress": False}
        run_torch = partial(
            layerfair.torch.run_member,
            kit_directory,
            model,
            train_model,
            lambda _: Evaluation(1.0, None, 1),
            **options,
        )
        names = list(model.state_dict())
        run_flower = partial(
            layerfair.flower.run_member, kit_directory, tensor_names=names, **options
        )
        admin, versions = Client(cluster.admin_kit), itertools.count()

        def wait_for_next_version():
            version = next(versions)
            while admin.get_status()["published_version"] == version:
                time.sleep(0.05)

        for label, function in {
            "PyTorch round": run_torch,
            "PyTorch round, local_tensors": partial(run_torch, local_tensors=["39.*"]),
            "PyTorch round, keep_best_of": partial(run_torch, keep_best_of=10),
            "NumPyClient round": partial(run_flower, client),
            "Client round": partial(run_flower, client.to_client()),
            "ClientApp round": partial(run_flower, ClientApp(lambda context: client.to_client())),
        }.items():
            print_duration(f"{size}, {label}", function, wait_for_next_version)
        version = admin.get_status()["committed_version"]
        admin.transport.request_json("POST", "/v1/admin/releases", body={"version": version})
        admin.close()
        for name in ("load_best_model", "load_latest_model", "load_released_model"):
            load_model = partial(getattr(layerfair.torch, name), kit_directory, model)
            print_duration(f"{size}, {name}", load_model)


def main():
    torch.set_num_threads(1)
    for row_count in (1000, 5_000_000):
        measure_evaluation(row_count)
    for width in (16, 790):
        with tempfile.TemporaryDirectory() as directory:
            measure_members(width, Path(directory))


if __name__ == "__main__":
    main()
