"""Train a 40-layer, 25M-parameter BatchNorm network through a local cluster.

    python examples/pytorch_deep_model.py --servers 3 --members 4 --rounds 8

Each member is a process with its own synthetic fraud data. Prints each version's held-out loss.
"""

import argparse
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import torch
from pytorch_fraud import FEATURE_COUNT, create_loaders
from torch import nn

import layerfair.torch
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.member_list import generate_member_ids
from layerfair.config import RoundSettings

WIDTH = 810
BLOCK_COUNT = 38


class ResidualBlock(nn.Module):
    def __init__(self):
        super().__init__()
        self.norm = nn.BatchNorm1d(WIDTH)
        self.linear = nn.Linear(WIDTH, WIDTH)

    def forward(self, hidden):
        return hidden + self.linear(self.norm(hidden).relu()) / BLOCK_COUNT**0.5


def create_model():
    blocks = [ResidualBlock() for _ in range(BLOCK_COUNT)]
    return nn.Sequential(nn.Linear(FEATURE_COUNT, WIDTH), *blocks, nn.Linear(WIDTH, 1))


def train_member(kit_directory, seed, round_count):
    """Return the member's evaluation of each version, starting with version 0."""
    torch.set_num_threads(1)
    torch.manual_seed(seed)
    training_loader, validation_loader = create_loaders(seed, row_count=2048)
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.005)
    evaluations = []

    def evaluate(model):
        evaluations.append(layerfair.torch.evaluate_classifier(model, validation_loader))
        return evaluations[-1]

    def train(model):
        for features, labels in training_loader:
            optimizer.zero_grad()
            logits = model(features).squeeze(1)
            nn.functional.binary_cross_entropy_with_logits(logits, labels).backward()
            optimizer.step()

    layerfair.torch.run_member(
        kit_directory,
        model,
        train,
        evaluate,
        round_count=round_count,
        evaluate_candidates=False,  # `evaluations` must hold only versions.
        show_progress=seed == 1,
    )
    return evaluations


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=8)
    arguments = parser.parse_args()
    torch.manual_seed(0)
    model = create_model()
    print(f"{sum(parameter.numel() for parameter in model.parameters()):,} parameters")
    # Every round waits for every member, so all members evaluate the same versions.
    rounds = RoundSettings(round_seconds=1, min_updates=arguments.members)
    context = multiprocessing.get_context("spawn")
    started_at = time.monotonic()
    with tempfile.TemporaryDirectory() as directory:
        model_path = Path(directory, "initial.safetensors")
        layerfair.torch.save_initial_model(model, model_path)
        member_ids = generate_member_ids(arguments.members)
        with (
            LocalCluster.create(
                Path(directory), model_path, arguments.servers, member_ids, rounds=rounds
            ) as cluster,
            ProcessPoolExecutor(arguments.members, context) as executor,
        ):
            futures = [
                executor.submit(train_member, kit_directory, seed, arguments.rounds)
                for seed, kit_directory in enumerate(cluster.member_kits.values(), start=1)
            ]
            histories = [future.result() for future in futures]
    print("version  mean loss  worst loss  worst accuracy")
    for version, evaluations in enumerate(zip(*histories, strict=True)):
        losses = [evaluation.loss for evaluation in evaluations]
        accuracy = min(evaluation.accuracy for evaluation in evaluations)
        print(
            f"{version:7}  {sum(losses) / len(losses):9.4f}  {max(losses):10.4f}  {accuracy:14.1%}"
        )
    print(f"{time.monotonic() - started_at:.0f} s")


if __name__ == "__main__":
    main()
