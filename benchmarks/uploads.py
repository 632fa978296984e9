"""Time bursts of uploads to a local cluster, and the CPU time that they cost its HTTP workers.

The update is that of `round.py`, encoded once, and the round never closes.
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
from round_support.arguments import parse_count
from round_support.workload import Workload

from layerfair import Client
from layerfair.client.delta_file import create_delta_file
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.tensors.gradients import Delta
from layerfair.tensors.model_file import write_model


def list_http_workers(server):
    return [
        process
        for process in psutil.Process(server.pid).children(recursive=True)
        if server.config.address.peer_port in (c.laddr.port for c in process.net_connections())
    ]


def sum_cpu_seconds(processes):
    """Return the user time and the system time."""
    return np.sum([process.cpu_times()[:2] for process in processes], axis=0)


def measure_latency(client, *submission):
    """Return the seconds from the upload's last byte to its acknowledgement."""
    sent_times = []

    def record_progress(progress):
        if progress.transferred_bytes == progress.total_bytes:
            sent_times.append(time.monotonic())

    client.on_progress = record_progress
    client.submit_file(*submission)
    return time.monotonic() - sent_times[0]


def time_burst(clients, workers, *submission):
    started_at, initial_seconds = time.monotonic(), sum_cpu_seconds(workers)
    with ThreadPoolExecutor(len(clients)) as executor:
        latencies = list(executor.map(lambda client: measure_latency(client, *submission), clients))
    user, system = (sum_cpu_seconds(workers) - initial_seconds) * 1000 / len(clients)
    print(
        f"{time.monotonic() - started_at:.2f} s; acknowledgement p50 {np.median(latencies):.2f} s, "
        f"max {max(latencies):.2f} s; CPU {user + system:.0f} ms an upload, {system:.0f} in kernel",
        flush=True,
    )


def run_bursts(arguments, directory):
    workload, path = Workload(arguments.members, arguments.members), directory / "0.safetensors"
    write_model(workload.generate_initial_weights(), path)
    rounds = RoundSettings(round_seconds=86400, min_updates=arguments.members)
    with LocalCluster.create(
        directory / "cluster", path, arguments.servers, workload.member_ids, rounds
    ) as cluster:
        clients = [Client(kit) for kit in cluster.member_kits.values()]
        model, evaluation = clients[0].fetch_model(), workload.generate_evaluation(0, 0)
        file = create_delta_file(model, Delta(workload.generate_delta(0, 1), "weights"), "int4")
        for server in cluster.servers[: arguments.kill_count]:
            server.kill()
        workers = [p for s in cluster.servers[arguments.kill_count :] for p in list_http_workers(s)]
        for index in range(arguments.bursts):
            time_burst(clients, workers, model, file, evaluation, f"burst-{index}")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--servers", type=parse_count, default=9)
    parser.add_argument("--kill-count", type=int, default=0, help="servers to kill beforehand")
    parser.add_argument("--members", type=parse_count, default=45)
    parser.add_argument("--bursts", type=parse_count, default=3)
    with tempfile.TemporaryDirectory(prefix="layerfair-uploads-") as directory:
        run_bursts(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    main()
