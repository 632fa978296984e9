"""Run thousands of short rounds with faults on a local cluster, and measure resource growth.

    python benchmarks/soak.py --rounds 2000 --output soak.json

Server 1 is paused but never restarted, because a restart would hide a leak of memory or
descriptors. Slopes are least-squares fits over the samples after the warm-up.
"""

import argparse
import json
import multiprocessing
import os
import random
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
from rich.console import Console
from rich.table import Table

from layerfair import Client, Evaluation, InvalidUpdateError
from layerfair.client import Transport
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.member_list import generate_member_ids
from layerfair.config import RoundSettings
from layerfair.tensors.model_file import write_model

LAYER_SHAPES = {"embedding.weight": (200, 64), "hidden.weight": (64, 32), "head.weight": (32, 8)}
FAULT_KINDS = ("kill", "pause", "wipe", "corrupt")
SAMPLE_SECONDS = 2.0
RECOVERY_TIMEOUT_SECONDS = 180.0
ROUNDS_PER_RECONNECT = 20
FORK_CONTEXT = multiprocessing.get_context("fork")
stop = FORK_CONTEXT.Event()


def run_member(kit, seed):
    """Train toward the member's own optimum. Return the IDs of the acknowledged updates."""
    generator, update_ids, version = np.random.default_rng(seed), [], None
    optimum = {name: generator.normal(1, 0.5, shape) for name, shape in LAYER_SHAPES.items()}
    while not stop.is_set():
        with Client(kit, upload_dtype="int4") as client, suppress(TimeoutError, InvalidUpdateError):
            for _ in range(ROUNDS_PER_RECONNECT):
                model = client.fetch_model(after_version=version, timeout=5)
                errors = {name: optimum[name] - array for name, array in model.weights.items()}
                loss = float(np.mean([np.mean(error**2) for error in errors.values()]))
                evaluation = Evaluation(loss, 1 / (1 + loss), 100)
                trained = {
                    name: model.weights[name] + 0.05 * (error + generator.normal(size=error.shape))
                    for name, error in errors.items()
                }
                update_ids.append(client.submit_update(model, trained, evaluation).update_id)
                version = model.version
    return update_ids


def wait_until_healthy(administrator):
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while any(server["state"] != "healthy" for server in administrator.get_status()["servers"]):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the cluster did not recover: {administrator.get_status()}")
        time.sleep(0.2)


def corrupt_update_shards(server):
    for path in server.data_directory.glob("shards-v1/sealed/update-*"):
        with suppress(FileNotFoundError), path.open("r+b") as file:
            file.seek(100)
            file.write(b"corrupt")


def inject_faults(cluster, arguments):
    """Inject one fault at a time, and return how many there were of each kind."""
    generator, counts = random.Random(arguments.seed), Counter()
    with Transport(cluster.admin_kit) as administrator:
        while not stop.wait(arguments.fault_interval):
            kind = generator.choice(FAULT_KINDS)
            is_restart = kind in ("kill", "wipe")
            server = generator.choice(cluster.servers[1:] if is_restart else cluster.servers)
            if kind == "corrupt":
                corrupt_update_shards(server)
            else:
                getattr(server, kind)()
                time.sleep(generator.uniform(1, 6))
                (server.start if is_restart else server.resume)()
                server.wait_until_ready()
            wait_until_healthy(administrator)
            counts[kind] += 1
    return counts


def measure_processes(server):
    sample = Counter()
    leader = psutil.Process(server.pid)
    for process in (leader, *leader.children(recursive=True)):
        with suppress(psutil.NoSuchProcess):
            memory = process.memory_info()
            kind = "etcd" if process.name() == "etcd" else "python"
            sample[f"{kind}_memory_bytes"] += memory.rss - memory.shared
            sample["descriptor_count"] += process.num_fds()
            sample["thread_count"] += process.num_threads()
    return sample


def classify_file(relative_path):
    name, top_directory = relative_path.name, relative_path.parts[0]
    if name.startswith("archive-index"):
        return "archive_index_bytes"
    if top_directory == "shards-v1":
        return "archive_shard_bytes" if name.startswith("archive-") else "other_shard_bytes"
    is_scratch = top_directory in ("scratch", "spare-shards")
    return "scratch_bytes" if is_scratch else "metadata_directory_bytes"


def measure_disk(server):
    sample = Counter()
    for directory, _, names in os.walk(server.data_directory):
        for path in (Path(directory, name) for name in names):
            with suppress(FileNotFoundError):
                size = path.stat().st_size
                sample[classify_file(path.relative_to(server.data_directory))] += size
                sample["file_count"] += 1
    return sample


def collect_samples(cluster, round_count, faults):
    samples, server = [], cluster.servers[0]
    with Transport(cluster.admin_kit) as administrator:
        while (not samples or samples[-1]["round"] < round_count) and not faults.done():
            time.sleep(SAMPLE_SECONDS)
            status = administrator.get_status()
            samples.append(
                {
                    "round": status["committed_version"],
                    "metadata_bytes": status["servers"][0]["metadata_bytes"],
                    **measure_processes(server),
                    **measure_disk(server),
                }
            )
            print(json.dumps(samples[-1]), file=sys.stderr)
    return samples


def audit_receipts(kit, update_ids, rounds_by_update):
    """Return the receipts that disagree with the reports."""
    with Client(kit) as client:
        receipts = {update_id: client.get_receipt(update_id) for update_id in update_ids}
    return [
        f"{update_id}: {receipt}"
        for update_id, receipt in receipts.items()
        if receipt is None
        or (
            receipt.state != "pending"
            and rounds_by_update.get(update_id, [])
            != ([receipt.round_number] if receipt.state == "committed" else [])
        )
    ]


def audit_updates(admin_kit, update_ids_by_kit, executor):
    rounds_by_update = {}
    with Client(admin_kit) as client:
        time.sleep(2)  # The last updates may still close one round and commit another.
        for number in range(1, client.get_status()["committed_version"] + 1):
            for update in client.get_report(number)["updates"]:
                rounds_by_update.setdefault(update["update_id"], []).append(number)
    audits = executor.map(
        lambda item: audit_receipts(*item, rounds_by_update), update_ids_by_kit.items()
    )
    return [violation for violations in audits for violation in violations]


def fit_slopes(samples, warmup_rounds):
    steady = [sample for sample in samples if sample["round"] > warmup_rounds]
    rounds, quarter = [sample["round"] for sample in steady], max(1, len(steady) // 4)
    fits = {}
    for metric in sorted(steady[-1].keys() - {"round"}):
        values = [sample.get(metric, 0) for sample in steady]
        fits[metric] = {
            "first_quarter_median": float(np.median(values[:quarter])),
            "last_quarter_median": float(np.median(values[-quarter:])),
            "maximum": max(values),
            "slope_per_round": float(np.polyfit(rounds, values, 1)[0]),
        }
    return fits


def run_soak(arguments, directory):
    model_path = directory / "initial.safetensors"
    write_model({name: np.zeros(s, np.float32) for name, s in LAYER_SHAPES.items()}, model_path)
    settings = RoundSettings(
        round_seconds=0.01,
        evaluation_timeout=0.01,
        min_updates=max(1, arguments.members // 2),
        retained_versions=20,
        step_encoding="int4",
    )
    member_ids = generate_member_ids(arguments.members)
    cluster = LocalCluster.create(
        directory, model_path, arguments.servers, member_ids, settings, cpu_count=2
    )
    with (
        cluster,
        ProcessPoolExecutor(arguments.members, FORK_CONTEXT) as member_executor,
        ThreadPoolExecutor(arguments.members + 1) as executor,
    ):
        started_at = time.monotonic()
        members = {
            kit: member_executor.submit(run_member, kit, [arguments.seed, index])
            for index, kit in enumerate(cluster.member_kits.values())
        }
        faults = executor.submit(inject_faults, cluster, arguments)
        try:
            samples = collect_samples(cluster, arguments.rounds, faults)
        finally:
            stop.set()
        update_ids = {kit: member.result() for kit, member in members.items()}
        return {
            "rounds": samples[-1]["round"],
            "seconds": round(time.monotonic() - started_at),
            "faults": faults.result(),
            "acknowledged_update_count": sum(map(len, update_ids.values())),
            "violations": audit_updates(cluster.admin_kit, update_ids, executor),
            "fits": fit_slopes(samples, arguments.warmup_rounds),
            "samples": samples,
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rounds", type=int, default=2000)
    parser.add_argument("--warmup-rounds", type=int, default=500)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--members", type=int, default=6)
    parser.add_argument("--fault-interval", type=float, default=15, help="seconds")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--directory", type=Path, help="keep the cluster and its logs here")
    parser.add_argument("--output", type=Path, help="write the results and samples as JSON")
    arguments = parser.parse_args()
    if arguments.servers < 3 or arguments.warmup_rounds >= arguments.rounds:
        parser.error("--servers must be at least 3, and --warmup-rounds less than --rounds")
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        result = run_soak(arguments, directory)
    if arguments.output:
        arguments.output.write_text(json.dumps(result))
    table = Table("server 1", "first quarter", "last quarter", "maximum", "per round")
    for metric, fit in result["fits"].items():
        *levels, slope = fit.values()
        table.add_row(metric, *(f"{level:,.0f}" for level in levels), f"{slope:+,.3f}")
    Console(width=100).print(
        table, {k: v for k, v in result.items() if k not in ("fits", "samples")}
    )
    sys.exit(bool(result["violations"]))


if __name__ == "__main__":
    main()
