"""Measure the CPU time that gradient recording adds to a member's training.

    python benchmarks/recorder.py training
    python benchmarks/recorder.py rounds

`training` compares one round's optimizer loop, without data loading, with and without the recorder.
`rounds` compares whole rounds of the member loop on a local server, by `update_direction`.
"""

import argparse
import itertools
import statistics
import tempfile
import time
from contextlib import contextmanager, nullcontext
from functools import partial
from pathlib import Path

import torch
from torch import nn

import layerfair.torch
from layerfair.client.buffers import copy_weights
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.torch.recorder import GradientRecorder
from layerfair.torch.state_dict import convert_to_array


def create_perceptron(width, depth):
    layers = [
        module
        for _ in range(depth)
        for module in (nn.Linear(width, width), nn.LayerNorm(width), nn.GELU())
    ]
    return nn.Sequential(*layers, nn.Linear(width, 2)), (width,)


def create_convolutional_network():
    layers = [module for _ in range(6) for module in (nn.Conv2d(64, 64, 3), nn.ReLU())]
    head = nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(64, 2)
    return nn.Sequential(nn.Conv2d(3, 64, 3), *layers, *head), (3, 20, 20)


def create_transformer():
    layers = [nn.TransformerEncoderLayer(256, 4, 1024, batch_first=True) for _ in range(4)]
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(16 * 256, 2)), (16, 256)


class SparseEmbedding(nn.EmbeddingBag):
    def forward(self, features):
        return super().forward((features.sigmoid() * self.num_embeddings).long())


def create_embedding_network():
    return nn.Sequential(SparseEmbedding(200_000, 128, sparse=True), nn.Linear(128, 2)), (16,)


# By name: the model, the batch size and the number of steps.
TASKS = {
    "tiny": (lambda: create_perceptron(32, 1), 32, 200),
    "small": (lambda: create_perceptron(128, 6), 64, 50),
    "convolutional": (create_convolutional_network, 32, 10),
    "transformer": (create_transformer, 32, 5),
    "large": (lambda: create_perceptron(790, 40), 64, 5),
    "large-batch": (lambda: create_perceptron(790, 40), 256, 5),
    "sparse": (create_embedding_network, 256, 200),
}


def train_model(model, optimizer, batch, step_count):
    for _ in range(step_count):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(batch[0]), batch[1]).backward()
        optimizer.step()


def time_training(model, train, should_record):
    def view_parameters():
        return {name: convert_to_array(name, tensor) for name, tensor in parameters.items()}

    parameters = dict(model.named_parameters())
    base = copy_weights(view_parameters())
    started_at = time.process_time()
    if should_record:
        with (recorder := GradientRecorder(parameters)).record_steps():
            train()
        recorder.compute_gradients(base, view_parameters(), parameters)
    else:
        train()
    return time.process_time() - started_at


@contextmanager
def start_round_timer(model, train, batch):
    """Yield a function like `time_training` for a download, an evaluation, training and upload."""

    def time_round(should_record):
        direction = "gradient" if should_record else "weights"
        options = {"once": True, "evaluate_candidates": False, "show_progress": False}
        started_at = time.process_time()
        layerfair.torch.run_member(
            kit, model, lambda _: train(), evaluate, update_direction=direction, **options
        )
        seconds = time.process_time() - started_at
        admin.fetch_model(after_version=next(versions), timeout=120)
        return seconds

    def evaluate(model):
        return layerfair.torch.evaluate_classifier(model, [batch])

    with tempfile.TemporaryDirectory() as directory:
        layerfair.torch.save_initial_model(model, path := Path(directory, "initial.safetensors"))
        rounds = RoundSettings(round_seconds=0.01, evaluation_timeout=0)
        cluster = LocalCluster.create(path.parent, path, 1, ["a"], rounds, cpu_count=2)
        with cluster, layerfair.Client(cluster.admin_kit) as admin:
            kit, versions = cluster.member_kits["a"], itertools.count()
            yield time_round


def measure_task(name, optimizer_class, arguments):
    create_model, batch_size, step_count = TASKS[name]
    model, shape = create_model()
    batch = torch.randn(batch_size, *shape), torch.randint(2, (batch_size,))
    optimizer = optimizer_class(model.parameters(), lr=1e-4)
    train = partial(train_model, model, optimizer, batch, step_count)
    with (
        start_round_timer(model, train, batch)
        if arguments.measurement == "rounds"
        else nullcontext(partial(time_training, model, train))
    ) as measure:
        pairs = [(measure(False), measure(True)) for _ in range(arguments.repeats + 1)][1:]
    ratios = [recorded / plain - 1 for plain, recorded in pairs]
    print(
        f"| {name} | {sum(p.numel() for p in model.parameters()):,} | {optimizer_class.__name__} | "
        f"{statistics.median(plain for plain, _ in pairs):.3f} | "
        f"{statistics.median(ratios):.1%} ({min(ratios):.0%} to {max(ratios):.0%}) |",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["training", "rounds"])
    parser.add_argument("--tasks", nargs="+", choices=TASKS, default=list(TASKS))
    parser.add_argument("--repeats", type=int, default=11)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    print("| Task | Parameters | Optimizer | Seconds | Added time: median (range) |")
    for name in arguments.tasks:
        adaptive_class = torch.optim.Adagrad if name == "sparse" else torch.optim.AdamW
        for optimizer_class in (adaptive_class, torch.optim.SGD):
            measure_task(name, optimizer_class, arguments)


if __name__ == "__main__":
    main()
