"""Measure what differential privacy through Opacus costs the worst 10% of members.

    python benchmarks/privacy.py

Every member runs DP-SGD on the "wages" task, which is scored by AUC. For one seed, all strategies
draw the same batches and the same noise. An epsilon of inf takes clipped steps without noise.
"""

import argparse
import math
import warnings
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import product

import numpy as np
import torch
from fairness_support.federation import TorchFederation, compute_losses
from fairness_support.figures import format_estimate, get_finals, print_table
from fairness_support.models import Perceptron
from fairness_support.runs import get_reported_seeds
from fairness_support.tasks import REAL_TASKS
from opacus import GradSampleModule
from opacus.accountants.utils import get_noise_multiplier
from opacus.optimizers import DPOptimizer
from threadpoolctl import threadpool_limits

from layerfair.simulation import run_simulation
from layerfair.simulation.comparison import parse_label

DELTA = 1e-5
SAMPLE_RATE = 0.25
STEPS_PER_ROUND = 2
MAX_GRADIENT_NORM = 1.0


class PrivateFederation(TorchFederation):
    run_forward = None  # With differential privacy, members send no reference for a stand-in.

    def __init__(self, task, seed, noise_multiplier):
        super().__init__(task, seed)
        self._private_model = GradSampleModule(self._model)
        optimizer = torch.optim.SGD(self._model.parameters(), task.learning_rate)
        self._private_optimizer = DPOptimizer(
            optimizer,
            noise_multiplier=noise_multiplier,
            max_grad_norm=MAX_GRADIENT_NORM,
            expected_batch_size=1,
        )

    def _train(self, _, batches, generator):
        """Replace the epoch over `batches` with DP-SGD steps on Poisson samples of its rows."""
        torch.default_generator.manual_seed(int(generator.integers(2**32)))
        optimizer, all_rows = self._private_optimizer, np.concatenate(batches)
        optimizer.expected_batch_size = SAMPLE_RATE * len(all_rows)
        for _ in range(STEPS_PER_ROUND):
            rows = torch.from_numpy(all_rows[generator.random(len(all_rows)) < SAMPLE_RATE])
            optimizer.zero_grad()
            logits = self._private_model(self._table.features[rows])
            compute_losses(logits, self._table.labels[rows]).mean().backward()
            optimizer.step()


def run_private_task(task, label, seed, noise_multiplier):
    warnings.filterwarnings("ignore", "Full backward hook is firing")
    torch.set_num_threads(1)
    strategy, options = parse_label(label)
    with threadpool_limits(1):
        federation = PrivateFederation(task, seed, noise_multiplier)
        return run_simulation(
            federation, strategy, task.round_count, options=options, checkpoint_interval=3
        )


def compute_noise_multiplier(epsilon, round_count):
    if epsilon == math.inf:
        return 0.0
    return get_noise_multiplier(
        target_epsilon=epsilon,
        target_delta=DELTA,
        sample_rate=SAMPLE_RATE,
        steps=round_count * STEPS_PER_ROUND,
        accountant="prv",
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--epsilons", nargs="+", type=float, default=[8, 3])
    parser.add_argument("--strategies", nargs="+", default=["fedavg", "fair"])
    parser.add_argument("--seeds", nargs="+", type=int, default=get_reported_seeds(5))
    parser.add_argument("--rounds", type=int, default=30)
    # The best of 3, 6, 12 and 24 for fedavg at epsilon 8, on seeds 0 and 1.
    parser.add_argument("--learning-rate", type=float, default=12.0)
    parser.add_argument("--processes", type=int, default=3)
    arguments = parser.parse_args()
    task = replace(
        REAL_TASKS["wages"],
        model=Perceptron((32,)),  # The task's own model has BatchNorm.
        round_count=arguments.rounds,
        learning_rate=arguments.learning_rate,
    )
    multipliers = {
        epsilon: compute_noise_multiplier(epsilon, task.round_count)
        for epsilon in (math.inf, *arguments.epsilons)
    }
    with ProcessPoolExecutor(arguments.processes) as executor:
        futures = {
            (epsilon, label): [
                executor.submit(run_private_task, task, label, seed, multipliers[epsilon])
                for seed in arguments.seeds
            ]
            for epsilon, label in product(multipliers, arguments.strategies)
        }
    runs = {key: [future.result() for future in group] for key, group in futures.items()}
    baseline, rows = arguments.strategies[0], []
    for (epsilon, label), results in runs.items():
        worst = get_finals(results)
        differences = [
            format_estimate(worst - get_finals(runs[key]), "+")
            for key in ((math.inf, label), (epsilon, baseline))
        ]
        cells = [f"{epsilon:g}", f"{multipliers[epsilon]:.2f}", label, format_estimate(worst)]
        rows.append([*cells, *differences, format_estimate(get_finals(results, "mean"))])
    print_table(
        ["Epsilon", "Noise", "Strategy", "Worst 10%", "vs. no noise", f"vs. {baseline}", "Mean"],
        rows,
    )


if __name__ == "__main__":
    main()
