"""Measure the CPU time that gradient recording adds to the optimizer loop of one round.

The baseline has no data loading, evaluation or transfer, so a real run's share is lower.
"""

import argparse
import statistics
import time
from functools import partial

import torch
from torch import nn

from layerfair.client.buffers import copy_weights
from layerfair.torch.recorder import GradientRecorder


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


# By name: the model, the batch size and the number of steps.
TASKS = {
    "tiny": (lambda: create_perceptron(32, 1), 32, 200),
    "small": (lambda: create_perceptron(128, 6), 64, 50),
    "convolutional": (create_convolutional_network, 32, 10),
    "transformer": (create_transformer, 32, 5),
    "large": (lambda: create_perceptron(790, 40), 64, 5),
    "large-batch": (lambda: create_perceptron(790, 40), 256, 5),
}


def train_model(model, optimizer, batch, step_count):
    for _ in range(step_count):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(batch[0]), batch[1]).backward()
        optimizer.step()


def measure_round(model, train, should_record):
    """Return the CPU seconds of `train()`, with or without the member loop's recorder."""
    parameters = dict(model.named_parameters())
    trained = {name: parameter.detach().numpy() for name, parameter in parameters.items()}
    base = copy_weights(trained)
    started_at = time.process_time()
    if should_record:
        with (recorder := GradientRecorder(parameters)).record_steps():
            train()
        recorder.compute_gradients(base, trained, parameters)
    else:
        train()
    return time.process_time() - started_at


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", nargs="+", choices=TASKS, default=list(TASKS))
    parser.add_argument("--repeats", type=int, default=11)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    print("| Task | Parameters | Optimizer | Step, ms | Added time: median (range) |")
    for name in arguments.tasks:
        for optimizer_class in (torch.optim.AdamW, torch.optim.SGD):
            create_model, batch_size, step_count = TASKS[name]
            model, shape = create_model()
            batch = torch.randn(batch_size, *shape), torch.randint(2, (batch_size,))
            optimizer = optimizer_class(model.parameters(), lr=1e-4)
            train = partial(train_model, model, optimizer, batch, step_count)
            pairs = [
                (measure_round(model, train, False), measure_round(model, train, True))
                for _ in range(arguments.repeats + 1)
            ][1:]
            ratios = [recorded / plain - 1 for plain, recorded in pairs]
            step_seconds = statistics.median(plain for plain, _ in pairs) / step_count
            print(
                f"| {name} | {sum(p.numel() for p in model.parameters()):,} | "
                f"{optimizer_class.__name__} | {1000 * step_seconds:.3g} | "
                f"{statistics.median(ratios):.1%} ({min(ratios):.0%} to {max(ratios):.0%}) |",
                flush=True,
            )


if __name__ == "__main__":
    main()
