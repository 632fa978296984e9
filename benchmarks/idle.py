"""Measure the CPU time and Raft entries of waiting, of status polling, and of small rounds.

python benchmarks/idle.py --servers 1 3 9

Each server is configured for `--cpu-count` cores. The model is tiny, so that arithmetic and bulk
transfer cost nothing. Two thirds of the members take part in each round, in rotation.
"""

import argparse
import asyncio
import json
import multiprocessing
import ssl
import statistics
import sys
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from multiprocessing.connection import Connection
from pathlib import Path

import aiohttp
import numpy as np
import psutil
import safetensors.numpy
import uvloop

from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.protocol.kit import load_kit
from layerfair.supervisor.stores import open_local_etcd
from layerfair.tensors.model_file import write_model

PHASES = ("idle", "waiting", "probing", "polling", "round", "polled-round", "slow-round")
SHAPE = (16, 16)
# These three are the Python client's. It probes only if it gets no interim responses.
LONG_POLL_HEADERS = {"Keep-Alive": "layerfair-interim"}
LONG_POLL_SECONDS = 30
PROBE_SECONDS = 5
SETTLING_SECONDS = 8
HISTORY_ROUND_COUNT = 3
MAX_ATTEMPT_COUNT = 10


class Member:
    """Its probes and status requests use the second of `sessions`, so they share no connection."""

    def __init__(self, sessions: list[aiohttp.ClientSession], kit_directory: Path, index: int):
        kit = load_kit(kit_directory)
        self.sessions = sessions
        self.url = kit.server_urls[index % len(kit.server_urls)]
        self.authorization = {"Authorization": f"Bearer {kit.credential}"}
        self.generator = np.random.default_rng(index)
        self.version, self.digest = -1, ""
        self.status_seconds: list[float] = []

    async def send_request(self, method: str, path: str, headers=None, **options):
        headers = self.authorization | (headers or {})
        session = self.sessions[path in ("/readyz", "/v1/status")]
        for _ in range(MAX_ATTEMPT_COUNT):
            try:
                request = session.request(method, self.url + path, headers=headers, **options)
                async with request as reply:
                    body = await reply.read()
                if reply.ok:
                    return reply, body
                failure = f"{reply.status} {body!r}"
            except aiohttp.ClientConnectionError as error:
                failure = repr(error)
            print(f"  retrying {method} {path} after {failure}", file=sys.stderr)
            await asyncio.sleep(1)
        raise RuntimeError(f"{method} {path} failed {MAX_ATTEMPT_COUNT} times")

    async def download_model(self, version: int) -> None:
        query = {"wait": LONG_POLL_SECONDS} | ({"after_version": version - 1} if version else {})
        while self.version < version:
            reply, _ = await self.send_request("GET", "/v1/model", LONG_POLL_HEADERS, params=query)
            if reply.status == 200:
                self.version = int(reply.headers["Layerfair-Version"])
                self.digest = reply.headers["Layerfair-Digest"]

    def create_evaluation(self) -> dict:
        return {"digest": self.digest, "loss": 1 / (2 + self.version), "sample_count": 100}

    async def upload_update(self, version: int, delay: float) -> None:
        await asyncio.sleep(delay)
        await self.download_model(version)
        delta = 1e-3 * (1 + self.generator.standard_normal(SHAPE, np.float32))
        headers = {
            "Layerfair-Base-Version": str(version),
            "Layerfair-Evaluation": json.dumps(self.create_evaluation()),
        }
        body = safetensors.numpy.save({"weight": delta})
        await self.send_request("PUT", f"/v1/updates/u{version}", headers, data=body)

    async def evaluate_model(self, version: int) -> None:
        await self.download_model(version)
        await self.send_request("PUT", f"/v1/evaluations/{version}", json=self.create_evaluation())

    async def probe_readiness(self) -> None:
        while True:
            await self.send_request("GET", "/readyz")
            await asyncio.sleep(PROBE_SECONDS)

    async def poll_status(self) -> None:
        version = 0
        while True:
            started_at, min_version = time.monotonic(), version
            _, body = await self.send_request("GET", "/v1/status")
            if (version := json.loads(body)["published_version"]) < min_version:
                raise RuntimeError(f"the status shows version {version} after {min_version}")
            self.status_seconds.append(time.monotonic() - started_at)
            await asyncio.sleep(started_at + 1 - time.monotonic())


@asynccontextmanager
async def run_in_background(
    members: list[Member], run_member: Callable[[Member], Awaitable[None]], spread_seconds: float
) -> AsyncIterator[None]:
    """Enter once all members have started, at even intervals over `spread_seconds`."""

    async def run_after_delay(member: Member, delay: float) -> None:
        await asyncio.sleep(delay)
        await run_member(member)

    async with asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(run_after_delay(member, spread_seconds * index / len(members)))
            for index, member in enumerate(members)
        ]
        await asyncio.sleep(spread_seconds + 1)
        yield
        for task in tasks:
            task.cancel()


@asynccontextmanager
async def connect_members(kit_directories: list[Path]) -> AsyncIterator[list[Member]]:
    context = ssl.create_default_context(cafile=load_kit(kit_directories[0]).ca_path)

    def create_session() -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(ssl=context, limit=0, keepalive_timeout=100)
        return aiohttp.ClientSession(connector=connector)

    async with create_session() as first, create_session() as second:
        yield [Member([first, second], kit, index) for index, kit in enumerate(kit_directories)]


def run_pollers(kit_directories: list[Path], parent: Connection) -> None:
    """Send None once all members poll, and answer `parent`'s next message with the latencies."""

    async def poll_until_stopped() -> None:
        async with (
            connect_members(kit_directories) as members,
            run_in_background(members, Member.poll_status, 1),
        ):
            await asyncio.sleep(SETTLING_SECONDS / 2)
            for member in members:
                member.status_seconds.clear()
            parent.send(None)
            await asyncio.to_thread(parent.recv)
        parent.send([seconds for member in members for seconds in member.status_seconds])

    uvloop.run(poll_until_stopped())


def read_cpu_seconds(cluster: LocalCluster) -> Counter[tuple[int, str]]:
    """Return the CPU time so far, by server index and kind of process."""
    seconds: Counter[tuple[int, str]] = Counter()
    for index, server in enumerate(cluster.servers):
        monitor = psutil.Process(server.pid)
        for process in (monitor, *monitor.children(recursive=True)):
            kind = "control" if server.pid in (process.pid, process.ppid()) else "workers"
            kind = "etcd" if process.name().startswith("etcd") else kind
            seconds[index, kind] += sum(process.cpu_times()[:2])
    return seconds


async def read_raft_index(cluster: LocalCluster) -> int:
    if len(cluster.servers) == 1:
        return 0
    store = open_local_etcd(cluster.servers[0].config)
    status = await store.gateway.call("maintenance/status", {}, 30)
    await store.close()
    return int(status["raftIndex"])


async def measure_phase(cluster: LocalCluster, name: str, work: Awaitable[None]) -> None:
    first_index, before = await read_raft_index(cluster), read_cpu_seconds(cluster)
    started_at = time.monotonic()
    await work
    seconds, server_count = time.monotonic() - started_at, len(cluster.servers)
    by_server, by_kind = Counter(), Counter()
    for (index, kind), cpu_seconds in (read_cpu_seconds(cluster) - before).items():
        by_server[index] += cpu_seconds / seconds
        by_kind[kind] += cpu_seconds / seconds / server_count
    entry_count = await read_raft_index(cluster) - first_index
    kinds = ", ".join(f"{kind} {cores:.3f}" for kind, cores in sorted(by_kind.items()))
    print(
        f"N={server_count} {name}: {seconds:.1f} s, {by_server.total() * seconds:.1f} core-s; "
        f"cores per server {by_kind.total():.3f} ({kinds}), at most {max(by_server.values()):.3f}; "
        f"{entry_count} Raft entries, {entry_count / seconds:.1f} a second",
        flush=True,
    )


class Federation:
    """Between two calls of `run_round`, the open round lacks one update."""

    def __init__(self, members: list[Member], live_count: int) -> None:
        self.members = members
        self.live_count = live_count
        self.version = 0

    def list_live_members(self) -> list[Member]:
        start = self.version * self.live_count % len(self.members)
        return (self.members * 2)[start : start + self.live_count]

    async def fill_round(self, spread_seconds: float = 0) -> None:
        await asyncio.gather(
            *(
                member.upload_update(self.version, spread_seconds * index / self.live_count)
                for index, member in enumerate(self.list_live_members()[1:])
            )
        )

    async def run_round(self, spread_seconds: float = 0) -> None:
        await self.list_live_members()[0].upload_update(self.version, 0)
        self.version += 1
        await asyncio.gather(*(member.evaluate_model(self.version) for member in self.members))
        await self.fill_round(spread_seconds)


async def run_phase(cluster: LocalCluster, federation: Federation, name: str, seconds: float):
    members = federation.members
    match name:
        case "idle":
            await measure_phase(cluster, name, asyncio.sleep(seconds))
        case "waiting" | "probing":
            version, probers = federation.version + 1, members if name == "probing" else []
            async with (
                run_in_background(members, lambda m: m.download_model(version), LONG_POLL_SECONDS),
                run_in_background(probers, Member.probe_readiness, PROBE_SECONDS),
            ):
                await measure_phase(cluster, name, asyncio.sleep(seconds))
        case "round":
            await measure_phase(cluster, name, federation.run_round())
        case "slow-round":
            await measure_phase(cluster, name, federation.run_round(seconds))
        case "polling" | "polled-round":
            # Pollers in this process would slow the round's members instead of the servers.
            connection, child_connection = multiprocessing.Pipe()
            arguments = list(cluster.member_kits.values()), child_connection
            context = multiprocessing.get_context("spawn")
            context.Process(target=run_pollers, args=arguments, daemon=True).start()
            child_connection.close()
            connection.recv()
            work = asyncio.sleep(seconds) if name == "polling" else federation.run_round()
            await measure_phase(cluster, name, work)
            connection.send(None)
            durations = [1000 * duration for duration in connection.recv()]
            percentiles = statistics.quantiles(durations, n=100)
            print(
                f"  {len(durations)} status requests: median {percentiles[49]:.0f} ms, "
                f"p99 {percentiles[98]:.0f} ms"
            )


async def run_phases(cluster: LocalCluster, live_count: int, arguments: argparse.Namespace) -> None:
    async with connect_members(list(cluster.member_kits.values())) as members:
        federation = Federation(members, live_count)
        await federation.fill_round(SETTLING_SECONDS / 4)
        for _ in range(HISTORY_ROUND_COUNT):
            await federation.run_round()
        for name in arguments.phases:
            await asyncio.sleep(SETTLING_SECONDS)
            await run_phase(cluster, federation, name, arguments.seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--servers", type=int, nargs="+", default=[3])
    parser.add_argument("--cpu-count", type=int, default=2)
    parser.add_argument("--members", type=int, default=600)
    parser.add_argument("--seconds", type=float, default=60, help="the duration of a phase")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES)
    arguments = parser.parse_args()
    member_ids = [f"member-{index}" for index in range(arguments.members)]
    live_count = 2 * len(member_ids) // 3
    rounds = RoundSettings(round_seconds=0.05, min_updates=live_count, evaluation_timeout=600)
    for server_count in arguments.servers:
        with tempfile.TemporaryDirectory(prefix="layerfair-idle-") as directory:
            model_path = Path(directory, "model.safetensors")
            write_model({"weight": np.ones(SHAPE, np.float32)}, model_path)
            with LocalCluster.create(
                Path(directory, "cluster"),
                model_path,
                server_count,
                member_ids,
                rounds,
                cpu_count=arguments.cpu_count,
            ) as cluster:
                uvloop.run(run_phases(cluster, live_count, arguments))


if __name__ == "__main__":
    main()
