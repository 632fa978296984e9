"""Measure what several models cost each other on one local cluster.

It prints a small model's time from close to download, alone and beside a large one; the servers'
CPU time for three models, one after another and together; and their CPU use with idle models.
`--parts reference` times the small model beside the verified reference load of round.py.
"""

import argparse
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import psutil
from round_support.export import REPORTS_NAME
from round_support.workload import Workload

from layerfair import Client, Evaluation
from layerfair.admin.model_upload import upload_model
from layerfair.admin.session import open_session
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.member_list import generate_member_ids
from layerfair.config import RoundSettings
from layerfair.tensors.model_file import write_model

EVALUATION = Evaluation(0.5, 0.8, 100)
LAYER_COUNT = 10


def write_weights(path, value_count):
    generator, shape = np.random.default_rng(0), (value_count // LAYER_COUNT // 100, 100)
    write_model(
        {f"l{i}.weight": generator.standard_normal(shape, np.float32) for i in range(LAYER_COUNT)},
        path,
    )
    return path


def add_model(cluster, name, value_count, member_count):
    path = write_weights(cluster.directory / f"{name}.safetensors", value_count)
    with open_session(cluster.admin_kit, 60) as session:
        options = {"settings": {"min_updates": member_count}}
        upload_model(session, path, options, f"/v1/admin/models/{name}")


def measure_cpu_seconds(cluster):
    total = 0.0
    for server in cluster.servers:
        for process in (root := psutil.Process(server.pid), *root.children(recursive=True)):
            with suppress(psutil.NoSuchProcess):
                total += sum(process.cpu_times()[:4])
    return total


def train_model(cluster, name, member_count, round_count, stop=None):
    """Return each round's seconds from its close until the first member has its version."""
    generator, latencies = np.random.default_rng(0), []
    with ExitStack() as stack:
        kits = list(cluster.member_kits.values())[:member_count]
        clients = [stack.enter_context(Client(kit, model_name=name)) for kit in kits]
        model = clients[0].fetch_model()
        for _ in range(round_count):
            for client in clients:
                trained = {
                    key: array + 0.01 * generator.random(array.shape, np.float32)
                    for key, array in model.published_weights.items()
                }
                receipt = client.submit_update(model, trained, EVALUATION)
            model = clients[0].fetch_model(receipt.round_number - 1, timeout=120)
            downloaded_at = time.time()
            for client in clients:
                client.submit_evaluation(model, EVALUATION)
            while not (report := clients[0].get_report(model.version)):
                time.sleep(0.02)
            if len(report["updates"]) == 0 or report["digest"] != model.digest:
                raise AssertionError(f"round {model.version} of {name} has a wrong report")
            latencies.append(downloaded_at - report["closed_at"])
            if stop and stop.is_set():
                break
    return latencies


def measure_idle_cpu(cluster, seconds):
    time.sleep(seconds / 4)
    before = measure_cpu_seconds(cluster)
    time.sleep(seconds)
    return (measure_cpu_seconds(cluster) - before) / seconds


def compare_latencies(cluster, loads, round_count, pool):
    alone = train_model(cluster, "small", loads["small"][1], round_count)
    stop = threading.Event()
    large = pool.submit(train_model, cluster, "large", loads["large"][1], 10**6, stop)
    beside = train_model(cluster, "small", loads["small"][1], round_count)
    stop.set()
    print_latencies({"alone": alone, f"beside {len(large.result())} large rounds": beside})


def print_latencies(latencies_by_label):
    for label, values in latencies_by_label.items():
        median, p99 = np.percentile(values, [50, 99])
        print(
            f"small model {label}: median {median:.3f} s, p99 {p99:.3f} s, "
            f"max {max(values):.3f} s, {len(values)} rounds",
            flush=True,
        )


def run_round_benchmark(*arguments):
    script = Path(__file__).with_name("round.py")
    subprocess.run([sys.executable, script, *map(str, arguments)], check=True)


def compare_beside_reference_load(directory, arguments, pool):
    """The default model has the load of round.py, in which a third of the members are absent."""
    member_count = arguments.reference_members
    live_count = 2 * member_count // 3
    options = ("--members", member_count, "--live", live_count, "--rounds", 3)
    options += ("--parameters", arguments.large_values)
    model_path, records_path = directory / "0.safetensors", directory / "members.jsonl"
    run_round_benchmark("model", *options, "--output", model_path)
    with LocalCluster.create(
        directory / "cluster",
        model_path,
        arguments.servers,
        Workload(member_count=member_count, live_count=live_count).member_ids,
        RoundSettings(round_seconds=0.05, min_updates=live_count, evaluation_timeout=600),
    ) as cluster:
        add_model(cluster, "small", 20_000, 2)
        train_model(cluster, "small", 2, 1)
        latencies = {"alone": train_model(cluster, "small", 2, arguments.small_rounds)}
        kit = next(iter(cluster.member_kits.values()))
        load_options = ("--kits", kit.parent, "--output", records_path, "--downloads", "headers")
        load_options += ("--processes", min(24, member_count), "--transfers", 4)
        stop = threading.Event()
        load = pool.submit(run_round_benchmark, "members", *options, *load_options)
        load.add_done_callback(lambda _: stop.set())
        with Client(kit) as client:
            while not (load.done() or client.get_status()["update_count"]):
                time.sleep(0.1)
        latencies["beside the reference load"] = train_model(cluster, "small", 2, 10**6, stop)
        load.result()
        print_latencies(latencies)
        export_options = ("--admin-kit", cluster.admin_kit, "--directory", directory)
        run_round_benchmark("export", *options, *export_options)
    run_round_benchmark("summarize", records_path, directory / REPORTS_NAME)
    run_round_benchmark("verify", "--directory", directory)


def compare_cpu_times(cluster, loads, round_count, pool):
    def measure_models(names):
        before = measure_cpu_seconds(cluster)
        list(pool.map(lambda name: train_model(cluster, name, loads[name][1], round_count), names))
        return measure_cpu_seconds(cluster) - before

    separate, together = sum(measure_models([name]) for name in loads), measure_models(loads)
    print(f"CPU: {separate:.1f} s in turn, {together:.1f} s together, {together / separate:.2f}x")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--cpus", type=int, default=2, help="of each server")
    parser.add_argument("--large-values", type=int, default=25_000_000)
    parser.add_argument("--large-members", type=int, default=8)
    parser.add_argument("--small-rounds", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--idle-seconds", type=float, default=30)
    parser.add_argument("--reference-members", type=int, default=600)
    parts = ["idle", "load", "reference"]
    parser.add_argument("--parts", nargs="+", default=parts[:2], choices=parts)
    arguments = parser.parse_args()
    loads = {
        "small": (20_000, 2),
        "medium": (1_000_000, 4),
        "large": (arguments.large_values, arguments.large_members),
    }
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(len(loads)) as pool:

        def create_cluster(name, round_seconds):
            return LocalCluster.create(
                Path(directory, name),
                write_weights(Path(directory, "initial.safetensors"), 20_000),
                arguments.servers,
                generate_member_ids(max(4, arguments.large_members)),
                rounds=RoundSettings(round_seconds=round_seconds, retained_versions=4),
                cpu_count=arguments.cpus,
            )

        if "idle" in arguments.parts:
            with create_cluster("one", 600) as one, create_cluster("ten", 600) as ten:
                for number in range(9):
                    add_model(ten, f"idle-{number}", 20_000, 1)
                for _ in range(arguments.repeats):
                    seconds = [arguments.idle_seconds] * 2
                    first, second = pool.map(measure_idle_cpu, (one, ten), seconds)
                    print(f"idle cores: {first:.3f}, with ten {second:.3f}, {second / first:.2f}x")
        if "load" in arguments.parts:
            with create_cluster("load", 0.05) as cluster:
                for name, (value_count, member_count) in loads.items():
                    add_model(cluster, name, value_count, member_count)
                    train_model(cluster, name, member_count, 1)
                for _ in range(arguments.repeats):
                    compare_latencies(cluster, loads, arguments.small_rounds, pool)
                    compare_cpu_times(cluster, loads, 3, pool)
        if "reference" in arguments.parts:
            for _ in range(arguments.repeats):
                with tempfile.TemporaryDirectory() as run_directory:
                    compare_beside_reference_load(Path(run_directory), arguments, pool)


if __name__ == "__main__":
    main()
