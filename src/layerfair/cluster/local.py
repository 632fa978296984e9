"""Runs every server of a deployment on this machine, each in its own process group."""

import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import closing, suppress
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlsplit

import psutil

from layerfair._support.cpus import count_usable_cpus
from layerfair.cluster.activation import Activator
from layerfair.cluster.ports import LOOPBACK_HOST, reserve_block, reserve_free_blocks
from layerfair.cluster.provisioning import (
    Deployment,
    DeploymentPlan,
    parse_addresses,
    provision_deployment,
)
from layerfair.config import MAX_SERVER_COUNT, Limits, RoundSettings, ServerConfig
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.supervisor.etcd_process import find_etcd

READY_TIMEOUT_SECONDS = 180.0
STOP_TIMEOUT_SECONDS = 8.0
POLL_INTERVAL_SECONDS = 0.05
LOG_TAIL_CHARACTERS = 2000


def _has_live_process(group_id: int) -> bool:
    for pid in psutil.pids():
        with suppress(OSError, psutil.Error):
            if os.getpgid(pid) == group_id:
                process = psutil.Process(pid)
                # A zombie's files stay open until its last thread has exited.
                if process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    return True
    return False


class LocalServer:
    def __init__(self, config: ServerConfig, log_path: Path) -> None:
        self.config = config
        self.log_path = log_path
        self.url = config.address.url
        self.data_directory = config.data_directory
        self.command = [sys.executable, "-m", "layerfair.cli", "server", str(config.directory)]
        self.on_wait: Callable[[], None] = lambda: None
        """Called at intervals while a caller waits for this server to become ready."""
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int:
        """The leader of the process group that holds all of the server's processes."""
        if self._process is None:
            raise UnavailableError(f"{self.config.address.name} is not started")
        return self._process.pid

    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def is_ready(self) -> bool:
        context = ssl.create_default_context(cafile=self.config.ca_path)
        address = urlsplit(self.url).netloc
        with closing(HTTPSConnection(address, timeout=5, context=context)) as connection:
            try:
                connection.request("GET", "/readyz")
                return connection.getresponse().status == 200
            except (OSError, HTTPException):
                return False

    def start(self, environment: Mapping[str, str] | None = None) -> None:
        """Start the server unless it is running. `environment` adds to this process's."""
        if self.is_running():
            return
        self.kill()  # Children of a leader that has exited may still hold its ports.
        self.log_path.parent.mkdir(exist_ok=True)
        with self.log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                self.command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                env={**os.environ, **(environment or {})},
                start_new_session=True,
            )

    def wait_until_ready(self, timeout: float = READY_TIMEOUT_SECONDS) -> None:
        wait_for_servers([self], timeout)

    def describe_failure(self, problem: str) -> str:
        log_tail = self.log_path.read_text(errors="replace")[-LOG_TAIL_CHARACTERS:]
        return f"{self.config.address.name} {problem}; {self.log_path} ends with:\n{log_tail}"

    def pause(self) -> None:
        self._signal_group(signal.SIGSTOP)

    def resume(self) -> None:
        self._signal_group(signal.SIGCONT)

    def kill(self) -> None:
        """Send SIGKILL to the process group, and wait until its ports and locks are released."""
        if self._process is None:
            return
        self._signal_group(signal.SIGKILL)
        self._process.wait()
        while _has_live_process(self._process.pid):
            time.sleep(POLL_INTERVAL_SECONDS)
        self._process = None

    def terminate(self) -> None:
        """Ask the server to exit, without waiting."""
        if self._process is not None:
            self._process.terminate()
            self.resume()

    def stop(self) -> None:
        stop_servers([self])

    def wipe(self) -> None:
        """Kill the server and empty its data directory, as if its disk were lost."""
        self.kill()
        if self.data_directory.exists():
            shutil.rmtree(self.data_directory)
        self.data_directory.mkdir()

    def _signal_group(self, signal_number: int) -> None:
        if self._process is not None:
            with suppress(ProcessLookupError, PermissionError):
                os.killpg(self._process.pid, signal_number)


def wait_for_servers(servers: Sequence[LocalServer], timeout: float) -> None:
    """Wait until every server is ready. Fails as soon as any has exited."""
    deadline = time.monotonic() + timeout
    for server in servers:
        while not server.is_ready():
            if exited := [other for other in servers if not other.is_running()]:
                raise UnavailableError(exited[0].describe_failure("exited"))
            if time.monotonic() > deadline:
                raise UnavailableError(server.describe_failure(f"is not ready after {timeout:g} s"))
            server.on_wait()
            time.sleep(POLL_INTERVAL_SECONDS)


def stop_servers(servers: Sequence[LocalServer]) -> None:
    try:
        for server in servers:
            server.terminate()
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        while any(server.is_running() for server in servers) and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_SECONDS)
    finally:
        for server in servers:
            server.kill()


class LocalCluster:
    """As a context manager: starts all servers, waits until they are ready, and stops them."""

    def __init__(
        self, deployment: Deployment, reservations: Iterable[socket.socket], is_new: bool = False
    ) -> None:
        """`is_new` states that `deployment` has never run. Waiting for a server activates it."""
        self.directory = deployment.directory
        self.admin_kit = deployment.admin_kit
        self.member_kits = {
            str(kit.member_id): kit.directory for kit in deployment.load_member_kits()
        }
        self.servers = [
            LocalServer(config, self.directory / "logs" / f"{config.address.name}.log")
            for config in deployment.load_server_configs()
        ]
        self._reservations = list(reservations)
        self._is_activation_due = is_new
        self.on_wait: Callable[[], None] = lambda: None
        """Called at intervals while waiting for a server. It raises to end the wait."""
        for server in self.servers:
            server.on_wait = self._handle_wait

    @classmethod
    def create(
        cls,
        directory: Path,
        model_path: Path,
        server_count: int,
        member_ids: Sequence[str],
        rounds: RoundSettings | None = None,
        limits: Limits | None = None,
        layers: Mapping[str, Sequence[str]] | None = None,
        buffers: Sequence[str] = (),
        frozen: Sequence[str] = (),
        **settings: Any,
    ) -> Self:
        """Provision a deployment on free loopback ports. `settings` go into `layerfair.toml`."""
        if not 1 <= server_count <= MAX_SERVER_COUNT:
            raise ConfigurationError(
                f"server count is {server_count}; expected 1 to {MAX_SERVER_COUNT}"
            )
        if server_count > 1:
            find_etcd(settings.get("etcd_executable", "etcd"))
        settings |= {
            "listen_host": LOOPBACK_HOST,
            "cpu_count": settings.get("cpu_count") or max(2, count_usable_cpus() // server_count),
            "rounds": rounds or RoundSettings(),
            "limits": limits or Limits(),
        }
        reservations = reserve_free_blocks(server_count)
        servers = parse_addresses([f"{LOOPBACK_HOST}:{port}" for port in reservations])
        plan = DeploymentPlan(model_path, servers, member_ids, settings, layers, buffers, frozen)
        return cls(provision_deployment(directory, plan), reservations.values(), is_new=True)

    @classmethod
    def open(cls, directory: Path, is_new: bool = False) -> Self:
        """Prepare to resume a cluster that `create` provisioned earlier."""
        deployment = Deployment(directory.absolute())
        reservations = []
        for config in deployment.load_server_configs():
            try:
                reservations.append(reserve_block(config.address.base_port))
            except OSError as error:
                raise ConfigurationError(
                    f"a port of {config.address.name} is in use, so the cluster in {directory} "
                    f"may already be running: {error}"
                ) from error
        return cls(deployment, reservations, is_new)

    def _handle_wait(self) -> None:
        self.on_wait()
        if self._is_activation_due:
            running_names = [s.config.address.name for s in self.servers if s.is_running()]
            activator = Activator(Deployment(self.directory), is_unused=True)
            self._is_activation_due = activator.advance(running_names) is not None

    def start(self, timeout: float = READY_TIMEOUT_SECONDS) -> None:
        for server in self.servers:
            server.start()
        self.wait_until_ready(timeout)

    def wait_until_ready(self, timeout: float = READY_TIMEOUT_SECONDS) -> None:
        wait_for_servers(self.servers, timeout)

    def close(self) -> None:
        stop_servers(self.servers)
        for reservation in self._reservations:
            reservation.close()

    def describe(self) -> dict[str, Any]:
        """Return the contents of `cluster.json`."""
        return {
            "format_version": 1,
            "servers": [
                {
                    "url": server.url,
                    "pid": server.pid,
                    "data_directory": str(server.data_directory),
                    "command": server.command,
                    "log_file": str(server.log_path),
                }
                for server in self.servers
            ],
            "member_kits": {member_id: str(kit) for member_id, kit in self.member_kits.items()},
            "admin_kit": str(self.admin_kit),
        }

    def __enter__(self) -> Self:
        try:
            self.start()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
