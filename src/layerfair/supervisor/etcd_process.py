"""Runs the local etcd member as a child process."""

import asyncio
import ctypes
import hashlib
import logging
import os
import platform
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager
from pathlib import Path
from typing import IO

from layerfair.config import ServerConfig, format_url
from layerfair.errors import ConfigurationError
from layerfair.metadata import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS

STOP_TIMEOUT_SECONDS = 2.0
POLL_INTERVAL_SECONDS = 0.05
_PR_SET_PDEATHSIG = 1

logger = logging.getLogger("etcd")

_FIXED_FLAGS = {
    "pre-vote": "true",
    # etcd refuses membership changes while any voter is down. membership.py has its own rule.
    "strict-reconfig-check": "false",
    # Nothing reads old revisions, and freed pages are reused, so no defragmentation is needed.
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "1m",
    "quota-backend-bytes": 8 * 2**30,
    # Log entries stay in memory until a snapshot; the default keeps 100,000.
    "snapshot-count": 5000,
    "max-snapshots": 2,
    "max-wals": 2,
    "max-txn-ops": MAX_TRANSACTION_OPERATIONS + 1,
    "max-request-bytes": 2 * MAX_TRANSACTION_BYTES,
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    # Behind NAT, or with several interfaces, a peer's source address is not in its certificate.
    "experimental-peer-skip-client-san-verification": "true",
    "logger": "zap",
    "log-outputs": "stderr",
    "log-level": "error",
}


def find_etcd(executable: str) -> str:
    search_path = os.pathsep.join([os.environ.get("PATH", ""), str(Path(sys.executable).parent)])
    if path := shutil.which(executable, path=search_path):
        return path
    raise ConfigurationError(
        f"a deployment of several servers needs etcd 3.4 or later, and {executable!r} was not "
        "found. Install it (`apt install etcd-server`, or `conda install -c conda-forge etcd`), "
        "or set etcd_executable"
    )


def get_etcd_directory(config: ServerConfig) -> Path:
    return config.metadata_directory / "etcd"


def has_raft_log(config: ServerConfig) -> bool:
    return any(get_etcd_directory(config).glob("member/wal/*.wal"))


def get_peer_listen_port(config: ServerConfig) -> int:
    return config.etcd_peer_listen_port or config.address.etcd_peer_port


def _build_command(
    config: ServerConfig, peer_urls: Mapping[str, str], is_new_cluster: bool
) -> list[str]:
    address = config.address
    flags = _FIXED_FLAGS | {
        "name": address.name,
        "data-dir": get_etcd_directory(config),
        "listen-client-urls": format_url(config.listen_host, address.etcd_client_port),
        "advertise-client-urls": format_url(address.host, address.etcd_client_port),
        "listen-peer-urls": format_url(config.listen_host, get_peer_listen_port(config)),
        "initial-advertise-peer-urls": address.etcd_peer_url,
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-state": "new" if is_new_cluster else "existing",
        "initial-cluster-token": hashlib.sha256(config.bootstrap_path.read_bytes()).hexdigest(),
    }
    for prefix in ("", "peer-"):
        flags[f"{prefix}cert-file"] = flags[f"{prefix}key-file"] = config.identity_path
        flags[f"{prefix}trusted-ca-file"] = config.ca_path
    return [find_etcd(config.etcd_executable), *(f"--{k}={v}" for k, v in flags.items())]


def _build_environment(config: ServerConfig) -> dict[str, str]:
    # ETCD_* variables conflict with flags, and a proxy must not carry traffic between servers.
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") and not name.lower().endswith("_proxy")
    }
    environment["GOMAXPROCS"] = str(max(2, min(config.cpu_count or 4, 4)))
    if platform.machine() in ("aarch64", "arm64"):
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return environment


def _create_parent_death_hook() -> Callable[[], None] | None:
    if sys.platform != "linux":
        return None
    prctl, parent_pid = ctypes.CDLL(None).prctl, os.getpid()

    def request_kill_on_parent_death() -> None:
        prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent_pid:
            os._exit(1)

    return request_kill_on_parent_death


def _forward_output(output: IO[bytes]) -> None:
    """Keep the server's log one stream of JSON lines."""
    with output:
        for line in output:
            # gRPC ignores etcd's log level, and warns of closed connections at every shutdown.
            level = logging.DEBUG if line.startswith(b"WARNING: ") else logging.ERROR
            logger.log(level, "%s", line.decode(errors="replace").rstrip())


@asynccontextmanager
async def run_etcd(
    config: ServerConfig, peer_urls: Mapping[str, str], is_new_cluster: bool
) -> AsyncIterator[subprocess.Popen[bytes]]:
    """Run etcd for the duration of the block. With a Raft log it ignores the other arguments."""
    process = subprocess.Popen(
        _build_command(config, peer_urls, is_new_cluster),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=_build_environment(config),
        preexec_fn=_create_parent_death_hook(),
    )
    try:
        threading.Thread(target=_forward_output, args=(process.stdout,), daemon=True).start()
        yield process
    finally:
        try:
            process.terminate()  # A leader hands over first, which avoids an election.
            deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
            while process.poll() is None and time.monotonic() < deadline:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        finally:
            process.kill()
            process.wait()
