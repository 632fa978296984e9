"""Times the verification of a restarted server's shards, and the rounds that run meanwhile.

Three local servers share one disk. A backup's hold keeps superseded updates, which fill the store.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from layerfair import Client, Evaluation
from layerfair.client.transport import Transport
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.member_list import generate_member_ids
from layerfair.config import RoundSettings
from layerfair.tensors.model_file import write_model

MEMBER_COUNT, VALUE_COUNT = 8, 25_000_000
EVALUATION = Evaluation(0.5, 0.5, 100)
DELTA = 1e-3 * np.random.default_rng(0).standard_normal(VALUE_COUNT, np.float32)


def submit_updates(clients: list[Client]) -> int:
    """Submit one update for each client, and return their base version."""
    model = clients[0].fetch_model()
    trained = {"layer.weight": model.published_weights["layer.weight"] + DELTA}

    def submit_update(client: Client) -> None:
        client.submit_update(model, trained, EVALUATION, update_id=uuid.uuid4().hex)

    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(submit_update, clients))
    return model.version


def time_round(clients: list[Client]) -> tuple[float, float]:
    """Return the seconds of the uploads, and from their end to the publication."""
    started_at = time.monotonic()
    version, uploaded_at = submit_updates(clients), time.monotonic()
    while clients[0].get_status()["published_version"] == version:
        time.sleep(0.02)
    return uploaded_at - started_at, time.monotonic() - uploaded_at


def print_rounds(label: str, rounds: list[tuple[float, float]]) -> None:
    for name, values in zip(("uploads", "publication"), zip(*rounds, strict=True), strict=False):
        median = statistics.median(values)
        print(f"{label}, {len(values)} rounds: {name} {median:.2f} s, worst {max(values):.2f} s")


def time_direct_reads(paths: list[Path]) -> float:
    def read_file(path: Path) -> None:
        command = ["dd", f"if={path}", "of=/dev/null", "bs=4M", "iflag=direct", "status=none"]
        subprocess.run(command, check=True)

    started_at = time.monotonic()
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(read_file, paths))
    return time.monotonic() - started_at


def run_benchmark(cluster: LocalCluster, gigabytes: float, repeat_count: int) -> None:
    server, admin = cluster.servers[2], Transport(cluster.admin_kit)
    directory = server.data_directory / "shards-v1" / "sealed"
    clients = [Client(kit) for kit in cluster.member_kits.values()]
    fillers = [Client(kit, upload_dtype="float32") for kit in cluster.member_kits.values()][1:]

    def measure_gigabytes() -> float:
        return sum(path.stat().st_size for path in directory.iterdir()) / 1e9

    def is_healthy() -> bool:
        status = admin.get_status(first_url=server.config.address.url)
        return status["servers"][2]["state"] == "healthy"

    def restart_server() -> float:
        server.stop()
        server.start()
        server.wait_until_ready()
        return time.monotonic()

    while measure_gigabytes() < gigabytes:
        submit_updates(fillers)
        admin.request_json("PUT", "/v1/admin/backups/benchmark")
    for _ in range(2):
        time_round(clients)
    for _ in range(repeat_count):
        size, seconds = measure_gigabytes(), time_direct_reads(list(directory.iterdir()))
        print(f"{size:.1f} GB at a load of {os.getloadavg()[0]:.0f}: dd takes {seconds:.1f} s")
        ready_at = restart_server()
        while not is_healthy():
            time.sleep(0.05)
        print(f"idle: healthy {time.monotonic() - ready_at:.1f} s after ready")
        print_rounds("verified", [time_round(clients) for _ in range(3)])
        ready_at, rounds = restart_server(), []
        while len(rounds) < 2 or not is_healthy():
            rounds.append(time_round(clients))
        print_rounds(f"restarted, healthy within {time.monotonic() - ready_at:.1f} s", rounds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=1, help="shards on each server")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        model_path = Path(name, "initial.safetensors")
        write_model({"layer.weight": np.zeros(VALUE_COUNT, np.float32)}, model_path)
        rounds = RoundSettings(round_seconds=0.05, evaluation_timeout=0, min_updates=MEMBER_COUNT)
        member_ids = generate_member_ids(MEMBER_COUNT)
        with LocalCluster.create(
            Path(name, "cluster"), model_path, 3, member_ids, rounds, cpu_count=4
        ) as cluster:
            run_benchmark(cluster, arguments.gigabytes, arguments.repeats)


if __name__ == "__main__":
    main()
