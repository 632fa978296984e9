"""Train a scenario through a real local cluster, and compare its accuracy with the simulator's.

    python benchmarks/fairness_cluster.py --scenario wabash --rounds 100 --servers 3

Every member has its own client and credential. `min_updates` is set to each round's attendance, so
that the cluster aggregates the same members as the simulator. Exits with status 1 if a final
accuracy differs by more than the tolerance.
"""

import argparse
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from layerfair.client import Transport
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.demo.members import TIMEOUT_SECONDS, DemoMembers
from layerfair.simulation import (
    SCENARIOS,
    SimulationResult,
    build_federation,
    run_simulation,
    summarize_accuracies,
)
from layerfair.tensors.model_file import write_model

FIGURE_NAMES = ("worst_decile", "minority_mean", "mean", "largest_mean")


def train_on_cluster(cluster, federation, round_count, checkpoint_rounds):
    checkpoints, all_indices = [], np.arange(len(federation.member_ids))
    start_time = time.monotonic()
    with (
        Transport(cluster.admin_kit) as admin,
        closing(DemoMembers(federation, cluster.member_kits)) as members,
    ):
        for round_number in range(1, round_count + 1):
            patch = {"min_updates": len(federation.get_present_indices(round_number))}
            admin.request_json("PATCH", "/v1/admin/settings", body=patch, timeout=TIMEOUT_SECONDS)
            members.run_round(round_number)
            client = members.clients[federation.member_ids[0]]
            model = client.fetch_model(round_number - 1, TIMEOUT_SECONDS)
            if model.version != round_number:
                sys.exit(f"round {round_number} produced version {model.version}")
            if round_number in checkpoint_rounds:
                _, accuracies = federation.evaluate_members(
                    model.weights, all_indices, round_number, "test"
                )
                checkpoints.append(summarize_accuracies(federation, accuracies, round_number))
                print(
                    f"round {round_number}: worst 10% {checkpoints[-1].worst_decile:.2%}, "
                    f"{len(members.acknowledged)} updates, {time.monotonic() - start_time:.0f} s",
                    flush=True,
                )
    return SimulationResult(tuple(checkpoints))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--scenario", choices=SCENARIOS, default="wabash")
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--tolerance", type=float, default=1.0, help="in percentage points")
    arguments = parser.parse_args()
    federation = build_federation(arguments.scenario, arguments.seed)
    with threadpool_limits(1), tempfile.TemporaryDirectory(prefix="layerfair-") as directory:
        expected = run_simulation(federation, "fair", arguments.rounds)
        model_path = Path(directory) / "initial.safetensors"
        write_model(federation.initial_weights, model_path)
        rounds = RoundSettings(round_seconds=0.01, evaluation_timeout=TIMEOUT_SECONDS)
        with LocalCluster.create(
            Path(directory) / "cluster",
            model_path,
            arguments.servers,
            federation.member_ids,
            rounds,
            cpu_count=2 * arguments.servers,
        ) as cluster:
            checkpoint_rounds = {point.round_number for point in expected.checkpoints}
            actual = train_on_cluster(cluster, federation, arguments.rounds, checkpoint_rounds)

    print("\nround  simulator  cluster  (worst 10%)")
    for left, right in zip(expected.checkpoints, actual.checkpoints, strict=True):
        print(f"{left.round_number:5}  {left.worst_decile:9.2%}  {right.worst_decile:7.2%}")
    differences = []
    for name in FIGURE_NAMES:
        left, right = (getattr(result.final, name) or 0.0 for result in (expected, actual))
        differences.append(100 * abs(left - right))
        print(f"final {name}: simulator {left:.2%}, cluster {right:.2%}")
    if max(differences) > arguments.tolerance:
        sys.exit(f"difference {max(differences):.2f} exceeds tolerance {arguments.tolerance}")


if __name__ == "__main__":
    main()
