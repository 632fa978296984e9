"""Starts the servers, trains both models and prints the comparison."""

import tempfile
from collections.abc import Callable
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import TypeVar

import numpy as np
from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress
from rich.table import Column, Table
from threadpoolctl import threadpool_limits

from layerfair._support.quorum import get_minority_count
from layerfair.client import Transport
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.demo.audit import audit_updates
from layerfair.demo.federation import UPDATES_PER_ROUND, DemoFederation
from layerfair.demo.members import TIMEOUT_SECONDS, DemoMembers
from layerfair.errors import UnavailableError
from layerfair.simulation.baselines import BaselineStrategy
from layerfair.simulation.runner import (
    AccuracyCheckpoint,
    generate_versions,
    record_checkpoints,
    summarize_accuracies,
)
from layerfair.tensors.model_file import write_model

_PROGRESS_LINE_COUNT = 6

T = TypeVar("T")


def _create_cluster(directory: Path, federation: DemoFederation, server_count: int) -> LocalCluster:
    model_path = directory / "initial.safetensors"
    write_model(federation.initial_weights, model_path)
    rounds = RoundSettings(
        round_seconds=0.01, min_updates=UPDATES_PER_ROUND, evaluation_timeout=TIMEOUT_SECONDS
    )
    # The model is tiny, so more worker processes would only take longer to start.
    return LocalCluster.create(
        directory / "cluster", model_path, server_count, federation.member_ids, rounds, cpu_count=2
    )


def _kill_minority(cluster: LocalCluster, console: Console) -> None:
    with Transport(cluster.admin_kit) as admin:
        status = admin.get_status(TIMEOUT_SECONDS)
    servers = {server.config.address.name: server for server in cluster.servers}
    coordinator = status["coordinator"]
    if coordinator is None:
        raise UnavailableError(f"round {status['open_round']} has no coordinator to kill")
    names = sorted(servers, key=lambda name: name != coordinator)[
        : get_minority_count(len(servers))
    ]
    for name in names:
        servers[name].kill()
    labels = ", ".join([f"{coordinator} (the coordinator)", *names[1:]])
    console.print(
        f"Round {status['open_round']}: killed {labels} "
        f"with {status['update_count']} of {UPDATES_PER_ROUND} updates acknowledged. "
        f"{len(servers) - len(names)} of {len(servers)} servers continue; none is restarted.",
        style="bold red",
    )


def _train_fair_model(
    cluster: LocalCluster, members: DemoMembers, round_count: int, console: Console
) -> AccuracyCheckpoint:
    federation = members.federation
    kill_round = (round_count + 1) // 2 if len(cluster.servers) >= 3 else None
    line_interval = max(1, round_count // _PROGRESS_LINE_COUNT)
    columns = (*Progress.get_default_columns(), MofNCompleteColumn())
    with Progress(*columns, console=console, transient=True) as progress:
        for round_number in progress.track(range(1, round_count + 1), description="Training"):
            cluster.on_wait()
            kill = partial(_kill_minority, cluster, console) if round_number == kill_round else None
            base = members.run_round(round_number, kill)
            if base.version % line_interval == 0:
                indices = np.arange(len(federation.member_ids))
                _, accuracies = federation.evaluate_members(
                    base.weights, indices, round_number, "test"
                )
                _print_checkpoint(
                    summarize_accuracies(federation, accuracies, base.version), console
                )
    final = summarize_accuracies(
        federation, members.evaluate_final_version(round_count), round_count
    )
    _print_checkpoint(final, console)
    return final


def _print_checkpoint(point: AccuracyCheckpoint, console: Console) -> None:
    console.print(
        f"Version {point.round_number:>3}: worst 10% {point.worst_decile:.1%}, "
        f"mean {point.mean:.1%}"
    )


def _audit_members(members: DemoMembers, round_count: int, console: Console) -> None:
    reports = [members.wait_for_report(number) for number in range(1, round_count + 1)]
    receipts = {
        (member_id, update_id): members.clients[member_id].get_receipt(update_id, TIMEOUT_SECONDS)
        for member_id, update_id in members.acknowledged
    }
    states = audit_updates(receipts, reports)
    console.print(
        f"Checked all {len(receipts)} acknowledged updates: {states['committed']} are in exactly "
        f"one committed round, and {states['rejected']} were explicitly rejected."
    )


def _train_plain_model(
    federation: DemoFederation, round_count: int, check_stop: Callable[[], None]
) -> AccuracyCheckpoint:
    def pass_version(version: T) -> T:
        check_stop()
        return version

    versions = map(
        pass_version, generate_versions(federation, BaselineStrategy(federation, "fedavg"))
    )
    return record_checkpoints(federation, versions, round_count, round_count)[-1]


def _build_table(plain: AccuracyCheckpoint, fair: AccuracyCheckpoint) -> Table:
    headers = ("Plain averaging", "layerfair", "Points gained")
    table = Table("Test accuracy", *(Column(header, justify="right") for header in headers))
    for label, field in (
        ("Worst 10%", "worst_decile"),
        ("Rural members", "minority_mean"),
        ("Five largest", "largest_mean"),
        ("All members", "mean"),
    ):
        before, after = getattr(plain, field), getattr(fair, field)
        table.add_row(label, f"{before:.1%}", f"{after:.1%}", f"{100 * (after - before):+.1f}")
    return table


def run_demo(
    server_count: int,
    round_count: int | None,
    seed: int,
    check_stop: Callable[[], None] = lambda: None,
) -> None:
    """`check_stop` is called between steps, and raises to end the demo."""
    console = Console(highlight=False, soft_wrap=True)
    federation = DemoFederation(seed)
    round_count = round_count or federation.scenario.round_count
    with threadpool_limits(1), tempfile.TemporaryDirectory(prefix="layerfair-demo-") as directory:
        cluster = _create_cluster(Path(directory), federation, server_count)
        cluster.on_wait = check_stop
        largest_share = np.sort(federation.row_counts)[-5:].sum() / federation.row_counts.sum()
        console.print(
            f"{len(federation.member_ids)} simulated members train one model for {round_count} "
            f"rounds, {UPDATES_PER_ROUND} in each round.\nThe five largest hold "
            f"{largest_share:.0%} of the synthetic data; {federation.is_minority.sum()} rural "
            f"members see different patterns.\n"
            f"Starting {', '.join(server.url for server in cluster.servers)}"
        )
        with (
            cluster,
            closing(DemoMembers(federation, cluster.member_kits, cluster.admin_kit)) as members,
        ):
            fair = _train_fair_model(cluster, members, round_count, console)
            _audit_members(members, round_count, console)
        check_stop()
        console.print("Training plain averaging (FedAvg) in this process, on the same batches.")
        plain = _train_plain_model(federation, round_count, check_stop)
        console.print(_build_table(plain, fair))
