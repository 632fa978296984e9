"""Measure one client against a local cluster: transfer cost, and failover time.

python benchmarks/client_transfers.py transfers --megabytes 100
python benchmarks/client_transfers.py failover --servers 5
"""

import argparse
import resource
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path
from typing import get_args

import numpy as np

from layerfair import Client, Evaluation
from layerfair.client.delta_file import UploadDtype
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.tensors.model_file import write_model

EVALUATION = Evaluation(loss=0.5, accuracy=0.8, sample_count=100)
LAYER_COUNT = 40


@contextmanager
def start_cluster(megabytes, server_count, rounds):
    with tempfile.TemporaryDirectory() as directory:
        model_path = Path(directory, "initial.safetensors")
        generator = np.random.default_rng(0)
        size = int(megabytes * 1e6) // 4 // LAYER_COUNT
        names = [f"layer{index}.weight" for index in range(LAYER_COUNT)]
        write_model({name: generator.random(size, np.float32) for name in names}, model_path)
        with LocalCluster.create(
            Path(directory), model_path, server_count, ["member"], rounds=rounds, cpu_count=2
        ) as cluster:
            yield cluster


@contextmanager
def print_duration(label):
    started_at, cpu_started_at = time.perf_counter(), time.process_time()
    yield
    wall, cpu = time.perf_counter() - started_at, time.process_time() - cpu_started_at
    print(f"{label}: {wall:.3f} s, client CPU {cpu:.3f} s", flush=True)


def measure_transfers(arguments):
    rounds = RoundSettings(round_seconds=0.1)
    with (
        start_cluster(arguments.megabytes, arguments.servers or 1, rounds) as cluster,
        Client(cluster.member_kits["member"], upload_dtype=arguments.upload_dtype) as client,
    ):
        for version in range(arguments.repeats):
            while client.get_status()["published_version"] < version:
                time.sleep(0.1)
            time.sleep(4)  # Members idle between rounds, and a hypervisor may reclaim free memory.
            with print_duration("download"):
                model = client.fetch_model()
            with print_duration("copy for model.weights"):
                weights = model.weights
            for array in weights.values():
                array *= 0.999
            with print_duration("upload"):
                client.submit_update(model, weights, EVALUATION)
            del model, weights, array
        print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e3:.0f} MB")


def measure_failover(arguments):
    """Fail a largest minority, the client's own server included, and time the next upload."""
    server_count = arguments.servers or 5
    with start_cluster(1, server_count, RoundSettings()) as cluster:
        for fault in ["kill", "pause"] * arguments.repeats:
            with Client(cluster.member_kits["member"]) as client:
                model = client.fetch_model()
                urls = client.transport.pool.urls[: (server_count - 1) // 2]
                servers = [server for server in cluster.servers if server.url in urls]
                for server in servers:
                    getattr(server, fault)()
                with print_duration(f"{fault} {len(servers)} of {server_count}, then upload"):
                    client.submit_update(model, model.weights, EVALUATION)
            for server in servers:
                server.resume()
                server.start()  # Does nothing to a server that was only paused.
            cluster.wait_until_ready()
            time.sleep(5)  # Until the other servers have noticed the recovery.


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("measurement", choices=["transfers", "failover"])
    parser.add_argument("--megabytes", type=float, default=100)
    parser.add_argument("--servers", type=int)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--upload-dtype", choices=get_args(UploadDtype), default="int4")
    arguments = parser.parse_args()
    {"transfers": measure_transfers, "failover": measure_failover}[arguments.measurement](arguments)


if __name__ == "__main__":
    main()
