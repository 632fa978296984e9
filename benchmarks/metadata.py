"""Measures metadata throughput and recovery times on real local servers."""

import argparse
import asyncio
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
import uvloop

from layerfair.cluster.local import LocalCluster, LocalServer
from layerfair.errors import UnavailableError
from layerfair.metadata import MetadataStore, Transaction
from layerfair.supervisor.stores import open_local_etcd, open_metadata_store
from layerfair.tensors.model_file import write_model

RUN_COUNT = 3
VALUE = bytes(300)


async def measure_rate(operation: Callable[[str], Awaitable[object]], concurrency: int) -> str:
    latencies = []

    async def run_client(client_index: int) -> None:
        for index in range(50):
            start_time = time.perf_counter()
            await operation(f"benchmark/{client_index}/{index}")
            latencies.append(time.perf_counter() - start_time)

    start_time = time.perf_counter()
    await asyncio.gather(*map(run_client, range(concurrency)))
    rate = len(latencies) / (time.perf_counter() - start_time)
    return f"{rate:.0f}/s (median {statistics.median(latencies) * 1e3:.1f} ms)"


async def measure_throughput(store: MetadataStore) -> None:
    operations = {
        "commit": lambda key: store.commit(
            Transaction({"absent": 0}, {key: VALUE, key + "b": VALUE})
        ),
        "read": lambda key: store.read(key, key + "b", "absent"),
    }
    for name, operation in operations.items():
        for concurrency in (1, 64):
            rates = [await measure_rate(operation, concurrency) for _ in range(RUN_COUNT)]
            print(f"{name}, {concurrency} at once: {', '.join(rates)}", flush=True)


async def wait_until_writable(server: LocalServer) -> None:
    store = open_metadata_store(server.config)
    while True:
        with suppress(UnavailableError):
            await store.commit(Transaction(puts={"benchmark/probe": b""}))
            return await store.close()
        await asyncio.sleep(0.02)


async def start_servers(servers: Sequence[LocalServer]) -> None:
    for server in servers:
        server.start()
    await asyncio.gather(*map(wait_until_writable, servers))


async def find_leader(servers: Sequence[LocalServer]) -> LocalServer:
    while True:
        for server in servers:
            store = open_local_etcd(server.config)
            status = await store.gateway.call("maintenance/status", {})
            await store.close()
            if status.get("leader") == status["header"]["member_id"]:
                return server


async def measure_failover(servers: Sequence[LocalServer]) -> None:
    durations = []
    for _ in range(RUN_COUNT):
        leader = await find_leader(servers)
        start_time = time.perf_counter()
        leader.kill()
        await wait_until_writable(next(server for server in servers if server is not leader))
        durations.append(f"{time.perf_counter() - start_time:.1f}")
        await start_servers([leader])
    print(f"leader killed, until a write: {', '.join(durations)} s", flush=True)


async def measure_recovery(
    name: str, servers: Sequence[LocalServer], inject_fault: Callable[[LocalServer], None]
) -> None:
    durations = []
    for _ in range(RUN_COUNT):
        await asyncio.sleep(1)
        for server in servers:
            inject_fault(server)
        start_time = time.perf_counter()
        await start_servers(servers)
        durations.append(f"{time.perf_counter() - start_time:.1f}")
    print(f"{name}: {', '.join(durations)} s", flush=True)


async def run_benchmark(servers: Sequence[LocalServer]) -> None:
    store = open_metadata_store(servers[0].config)
    await measure_throughput(store)
    await store.close()
    if not (minority := servers[: (len(servers) - 1) // 2]):
        return
    await measure_failover(servers)
    await measure_recovery("one server restarted", servers[-1:], LocalServer.kill)
    await measure_recovery("all servers restarted", servers, LocalServer.kill)
    await measure_recovery("one server wiped", servers[-1:], LocalServer.wipe)
    await measure_recovery("largest minority wiped", minority, LocalServer.wipe)
    if len(minority) > 1:
        minority[0].pause()
        await measure_recovery("one server wiped, another paused", servers[-1:], LocalServer.wipe)
    for server in minority:
        server.kill()
    await measure_recovery("one restarted, largest minority dead", servers[-1:], LocalServer.kill)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=5)
    server_count = parser.parse_args().servers
    with tempfile.TemporaryDirectory() as directory:
        model_path = Path(directory) / "initial.safetensors"
        write_model({"weight": np.zeros(16, np.float32)}, model_path)
        with LocalCluster.create(
            Path(directory), model_path, server_count, [], cpu_count=2
        ) as cluster:
            uvloop.run(run_benchmark(cluster.servers))


if __name__ == "__main__":
    main()
