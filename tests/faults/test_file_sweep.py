"""Damage each kind of file on one server, wait until all are healthy, and destroy a minority.

The default is a seeded sample. CONTRIBUTING.md says how to run every case.
"""

import asyncio
import itertools
import os
import random
import re
import shutil
import time
import traceback
from contextlib import contextmanager, suppress

import psutil
import pytest
from faults import file_damage
from faults.confirmed_data import RETAINED_VERSION_COUNT, TIMEOUT_SECONDS, ConfirmedData
from support.cluster import copy_deployment, start_cluster, wait_until
from support.commands import run_command
from support.etcd_versions import OLDER_ETCD, requires_older_etcd
from support.metadata_cluster import connect, retry_until

from layerfair.admin.health import wait_until_healthy
from layerfair.admin.session import open_session
from layerfair.cluster.local import LocalServer
from layerfair.cluster.maintenance import replace_machine
from layerfair.config import Limits
from layerfair.errors import UnavailableError
from layerfair.storage.catalog import INTENT_PREFIX
from layerfair.supervisor.disk import read_record
from layerfair.supervisor.disk_proof import PositionCopies

CASE_PATTERN = os.environ.get("LAYERFAIR_SWEEP")
SEED = os.environ.get("LAYERFAIR_SWEEP_SEED", "1")
SCENARIOS = ("stopped", "running", "peers-down")
SAMPLED_CASE_COUNT = 2
ARCHIVED_ROUND_COUNT = 40
SNAPSHOT_ENTRY_COUNT = 5200
OBSERVATION_SECONDS = 8
"""How long a damaged server gets to form a majority with lagging ones. It may also never do so."""


@contextmanager
def pause_server(server):
    server.pause()
    leader = psutil.Process(server.pid)
    wait_until(lambda: leader.status() in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE))
    time.sleep(0.2)  # System calls that were in progress finish first.
    try:
        yield
    finally:
        server.resume()


class Sweep:
    """One cluster, which serves many cases."""

    def __init__(self, directory, cluster):
        self._directory, self._cluster, self._servers = directory, cluster, cluster.servers
        self._minority_count = len(self._servers) // 2
        self._stopped_servers = set()
        self._data = ConfirmedData(cluster, random.Random(SEED), self._restart_exited_servers)

    def _restart_exited_servers(self):
        """As a service manager does."""
        for server in set(self._servers) - self._stopped_servers:
            server.start()

    def _kill_servers(self, servers):
        self._stopped_servers.update(servers)
        for server in servers:
            server.pause()  # None may outlive another and repair it.
        for server in servers:
            server.kill()

    def _start_servers(self, servers):
        self._stopped_servers.difference_update(servers)
        self._restart_exited_servers()

    def _wait_until_healthy(self):
        """Wait as `layerfair cluster wait` does."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        with open_session(self._cluster.admin_kit, TIMEOUT_SECONDS) as session:
            while True:
                self._restart_exited_servers()
                try:
                    return wait_until_healthy(session, 1, lambda problem: None)
                except UnavailableError:
                    if time.monotonic() > deadline:
                        raise

    def _copy_files(self, server, copy_name, kind):
        with pause_server(server):
            file_damage.copy_files(server.config.directory, self._directory / copy_name, kind)

    def create_files(self):
        """Give every server a Raft snapshot, an archive and the address of a replaced machine."""

        async def append_log_entries():
            async with connect(self._servers[0]) as store:
                for _ in range(SNAPSHOT_ENTRY_COUNT):
                    await retry_until(store.read)

        self._data.complete_round(self._servers[0])
        for server in self._servers:
            self._copy_files(server, f"initial-{server.config.server_index}", "all")
        asyncio.run(append_log_entries())
        deployment = copy_deployment(self._cluster, self._directory / "operator")
        old_server = self._servers[-1]
        config = replace_machine(deployment, old_server.config.address.name, None)
        old_server.wipe()
        self._servers[-1] = LocalServer(config, old_server.log_path)
        self._wait_until_healthy()
        while self._data.version < ARCHIVED_ROUND_COUNT:
            self._data.complete_round(self._servers[0])
        for kind in file_damage.PATTERN_BY_KIND:
            for server in self._servers:
                self._wait_for_files(server, kind)

    def _wait_for_files(self, server, kind):
        self._data.check_server(server)  # This fills the caches.
        wait_until(lambda: file_damage.list_files(server.config.directory, kind), TIMEOUT_SECONDS)
        assert file_damage.list_unknown_files(server.config.directory) == []

    def _damage_files(self, server, kind, damage, generator):
        directory, copy_directory = server.config.directory, self._directory / "recent"
        before = file_damage.read_files(directory, kind)
        if damage == "revert":
            if generator.random() < 0.3 or file_damage.read_files(copy_directory, kind) == before:
                copy_directory = self._directory / f"initial-{server.config.server_index}"
            file_damage.copy_files(copy_directory, directory, kind)
            descriptions = [f"reverted to {copy_directory.name}"]
        else:
            descriptions = [
                file_damage.damage_file(directory / name, damage, generator) for name in before
            ]
        after = file_damage.read_files(directory, kind)
        print(f"  {server.config.address.name}, {len(before)} files: {descriptions[:1]}")
        return {
            directory / name: content
            for name, content in after.items()
            if name.startswith("data/shards-v1/sealed/") and content != before.get(name, content)
        }

    def _wait_for_scrub(self, damaged_shards):
        """A server with silent corruption counts as failed until it has found and repaired that.

        An object with an intent was never confirmed. If its writer was killed, its shards are not
        scrubbed, and are deleted only when the intent expires, which exceeds `TIMEOUT_SECONDS`.
        """

        def is_repaired(path):
            try:
                return file_damage.read_used_bytes(path) != damaged_shards[path]
            except FileNotFoundError:
                return True

        async def has_intent(path):
            key = INTENT_PREFIX + path.stem
            async with connect(self._servers[0]) as store:
                return (await store.read(key)).get(key) is not None

        def are_all_repaired():
            self._restart_exited_servers()
            paths = itertools.filterfalse(is_repaired, damaged_shards)
            with suppress(UnavailableError):
                return all(asyncio.run(has_intent(path)) for path in paths)

        try:
            wait_until(are_all_repaired, TIMEOUT_SECONDS, interval=0.2)
        except TimeoutError as error:
            error.add_note(f"not repaired: {[*itertools.filterfalse(is_repaired, damaged_shards)]}")
            raise
        for path in itertools.filterfalse(is_repaired, damaged_shards):
            print(f"  {path.name} belongs to an unconfirmed write")

    def run_case(self, scenario, kind, damage, generator):
        victim, *others = generator.sample(self._servers, len(self._servers))
        lagging, witnesses = others[: self._minority_count], others[self._minority_count :]
        self._data.complete_round(victim)
        self._wait_for_files(victim, kind)
        if scenario == "peers-down":
            self._kill_servers(lagging)
        if damage == "revert":
            self._copy_files(victim, "recent", kind)
            # A revert by less than the interval of the records is a known issue.
            record = wait_until(lambda: read_record(victim.config))
            while not PositionCopies(victim.config).find_rollback(record):
                self._data.complete_round(victim)
        self._data.complete_round(victim)

        if scenario == "running":
            with pause_server(victim):
                damaged_shards = self._damage_files(victim, kind, damage, generator)
            self._data.check_server(victim)
            self._data.complete_round(victim)
            self._kill_servers([victim])  # Its files must also suffice for a start.
        else:
            self._kill_servers([victim, *witnesses] if scenario == "peers-down" else [victim])
            damaged_shards = self._damage_files(victim, kind, damage, generator)
        if scenario == "peers-down":  # Of the running servers, only the victim had the last round.
            self._start_servers([victim, *lagging])
            deadline = time.monotonic() + OBSERVATION_SECONDS
            while time.monotonic() < deadline:
                for server in (victim, *lagging):
                    self._data.check_server(server, may_be_unavailable=True)
                time.sleep(0.5)
        self._start_servers(self._servers)
        self._wait_for_scrub(damaged_shards)
        self._wait_until_healthy()

        self._kill_servers(destroyed := generator.sample(others, self._minority_count))
        for server in destroyed:
            server.wipe()
        for server in set(self._servers).difference(destroyed):
            self._data.check_server(server, is_complete=server is victim)
        self._check_objects()
        self._data.complete_round(victim)
        self._start_servers(destroyed)
        self._wait_until_healthy()

    def _check_objects(self):
        """A backup reads every object, including the optimizer's state."""
        directory = self._directory / "backup"
        run_command(self._cluster.admin_kit, "backup", "create", directory, "--timeout", 180)
        shutil.rmtree(directory)


@contextmanager
def start_sweep(directory, server_count, etcd_executable):
    cluster = start_cluster(
        directory / "cluster",
        server_count=server_count,
        member_count=2,
        etcd_executable=etcd_executable,
        limits=Limits(scrub_interval_seconds=10, member_requests_per_second=10_000),
        round_seconds=0.01,
        evaluation_timeout=0,
        min_updates=2,
        retained_versions=RETAINED_VERSION_COUNT,
        release_interval=5,
    )
    with cluster:
        sweep = Sweep(directory, cluster)
        sweep.create_files()
        yield sweep
    shutil.rmtree(directory)


def list_clusters():
    if not CASE_PATTERN:
        return [("etcd", 3), pytest.param(OLDER_ETCD, 5, marks=requires_older_etcd)]
    executables = os.environ.get("LAYERFAIR_SWEEP_ETCD", f"etcd {OLDER_ETCD}").split()
    return list(itertools.product(executables, (3, 5)))


@pytest.mark.timeout(0 if CASE_PATTERN else 900)
@pytest.mark.parametrize(
    "scenarios", [[s] for s in SCENARIOS] if CASE_PATTERN else [SCENARIOS], ids="+".join
)
@pytest.mark.parametrize(("etcd_executable", "server_count"), list_clusters())
def test_damaged_files_lose_no_confirmed_data(tmp_path, etcd_executable, server_count, scenarios):
    prefix = f"{etcd_executable}/{server_count}"
    cases = list(itertools.product(scenarios, file_damage.PATTERN_BY_KIND, file_damage.DAMAGES))
    random.Random(f"{SEED}/{prefix}").shuffle(cases)
    if CASE_PATTERN:
        cases = [case for case in cases if re.search(CASE_PATTERN, "/".join([prefix, *case]))]
    else:
        del cases[SAMPLED_CASE_COUNT:]
    if not cases:
        pytest.skip(f"no case matches LAYERFAIR_SWEEP={CASE_PATTERN}")
    failed_names = []
    while cases:  # A failure leaves its files for inspection, and the rest gets a new cluster.
        directory, name = tmp_path / str(len(failed_names)), None
        try:
            with start_sweep(directory, server_count, etcd_executable) as sweep:
                while cases:
                    name, start_time = "/".join([prefix, *cases[0]]), time.monotonic()
                    print(f"{time.strftime('%X')} {name}")
                    sweep.run_case(*cases.pop(0), random.Random(f"{SEED}/{name}"))
                    print(f"PASSED {name} in {time.monotonic() - start_time:.0f} s")
        except Exception:
            if name is None or not CASE_PATTERN:
                raise
            print(f"FAILED {name} in {directory}\n{traceback.format_exc()}")
            failed_names.append(name)
    assert failed_names == []
