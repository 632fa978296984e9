"""Runs the local etcd member as a child process."""

import asyncio
import ctypes
import hashlib
import logging
import os
import platform
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO

import psutil

from layerfair._support.cpus import count_usable_cpus
from layerfair._support.parent_death import create_parent_death_hook
from layerfair._support.watchdog import Watchdog, create_cpu_counter
from layerfair.config import ServerConfig, format_url, list_revoked_serials
from layerfair.errors import ConfigurationError
from layerfair.metadata import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS
from layerfair.supervisor.etcd_versions import EtcdVersion, check_supported_version, parse_version
from layerfair.tls.revocation import extend_revocation_list

STOP_TIMEOUT_SECONDS = 2.0
POLL_INTERVAL_SECONDS = 0.05
_SNAPSHOT_ENTRY_COUNT = 5000
MAX_LOG_ENTRY_COUNT = _SNAPSHOT_ENTRY_COUNT + 5000
"""etcd keeps 5,000 entries before its last snapshot. A member that lags by more gets a snapshot."""
_PR_SET_TIMERSLACK = 29
# Go's monitor thread polls every 20 microseconds after each wake-up. This halves etcd's wake-ups.
_TIMER_SLACK_NANOSECONDS = 1_000_000

logger = logging.getLogger("etcd")

_FIXED_FLAGS = {
    "pre-vote": "true",
    # etcd refuses membership changes while any voter is down. membership.py has its own rule.
    "strict-reconfig-check": "false",
    # Freed pages are reused, so the database is defragmented only at its quota.
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "1m",
    # Log entries stay in memory until a snapshot; the default keeps 100,000.
    "snapshot-count": _SNAPSHOT_ENTRY_COUNT,
    # 0 disables etcd's purge of these files. See log_purge.py.
    "max-snapshots": 0,
    "max-wals": 0,
    "max-txn-ops": MAX_TRANSACTION_OPERATIONS + 1,
    "max-request-bytes": 2 * MAX_TRANSACTION_BYTES,
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    "logger": "zap",
    "log-outputs": "stderr",
    "log-level": "error",
}

# Messages of etcd that show damaged contents of its files. Any other failure, such as a bad flag,
# a used port or a denied permission, says nothing about them (journal/etcd-failures.md).
_DAMAGE_PATTERN = re.compile(
    rb"crc mismatch|wal: (file not found|snapshot (not found|mismatch)|conflicting)"
    rb"|max entry size limit exceeded"
    rb"|wal: slice bounds|failed to (read WAL, cannot be repaired|repair WAL)|cannot use none as id"
    rb"|raft log corrupted|state\.commit \d+ is out of range|failed to find database snapshot file"
    # After the colon, some builds of 3.7 print a no-break space.
    rb'|"(fatal|panic)".*(failed to unmarshal|"proto:|"unexpected EOF")'
    rb"|failed to open database.*(invalid database|version mismatch|checksum error|size too small)"
    rb"|^panic: freepages: |range failed to find revision pair"
    rb"|read \S+/member/\S+: (input/output error|bad message|structure needs cleaning)"
)
# bbolt has no page checksums, so damage usually appears as a crash in the code that loads a file.
_CRASH_PATTERN = re.compile(
    rb"panic: (runtime error|assertion failed|invalid page|page \d)|unexpected fault address"
)
_STORAGE_FRAME_PATTERN = re.compile(
    rb"go\.etcd\.io/(bbolt|etcd/\S*/(wal\.|snap\.|etcdserver\.bootstrap))"
)
_GRPC_WARNING_PATTERN = re.compile(rb"([\d/]+ [\d:]+ )?WARNING: ")  # 3.5 starts with the time.


@dataclass
class EtcdProcess:
    child: subprocess.Popen[bytes]
    has_reported_damage: bool = False


def find_etcd(executable: str) -> str:
    search_path = os.pathsep.join([os.environ.get("PATH", ""), str(Path(sys.executable).parent)])
    if path := shutil.which(executable, path=search_path):
        return path
    raise ConfigurationError(
        f"a deployment of several servers needs etcd 3.4 or later, and {executable!r} was not "
        "found. Install the latest 3.5 release from https://github.com/etcd-io/etcd/releases, "
        "or set etcd_executable"
    )


def get_etcd_directory(config: ServerConfig) -> Path:
    return config.metadata_directory / "etcd"


def get_database_path(config: ServerConfig) -> Path:
    return get_etcd_directory(config) / "member/snap/db"


def list_snapshot_paths(config: ServerConfig) -> list[Path]:
    """Oldest first. etcd writes such a file before it applies a snapshot that it has received."""
    return sorted(get_etcd_directory(config).glob("member/snap/*.snap"))


def has_raft_log(config: ServerConfig) -> bool:
    return any(get_etcd_directory(config).glob("member/wal/*.wal"))


def get_peer_listen_port(config: ServerConfig) -> int:
    return config.etcd_peer_listen_port or config.address.etcd_peer_port


def _build_command(
    config: ServerConfig, version: EtcdVersion, peer_urls: Mapping[str, str], is_new_cluster: bool
) -> list[str]:
    address = config.address
    flags = _FIXED_FLAGS | {
        "name": address.name,
        "quota-backend-bytes": config.etcd_quota_bytes,
        "client-crl-file": config.revocation_list_path,
        "peer-crl-file": config.revocation_list_path,
        "data-dir": get_etcd_directory(config),
        "listen-client-urls": format_url(config.listen_host, address.etcd_client_port),
        "advertise-client-urls": format_url(address.host, address.etcd_client_port),
        "listen-peer-urls": format_url(config.listen_host, get_peer_listen_port(config)),
        "initial-advertise-peer-urls": address.etcd_peer_url,
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-state": "new" if is_new_cluster else "existing",
        "initial-cluster-token": hashlib.sha256(config.bootstrap_path.read_bytes()).hexdigest(),
    }
    # Behind NAT, or with several interfaces, a peer's source address is not in its certificate.
    san_flag = "peer-skip-client-san-verification"
    flags[san_flag if version >= (3, 6) else f"experimental-{san_flag}"] = "true"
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
    # With a second thread, Go spends 40% of an idle member's time on looking for work.
    cpu_count = config.cpu_count or count_usable_cpus()
    environment["GOMAXPROCS"] = str(1 if cpu_count <= 2 else min(cpu_count, 4))
    if platform.machine() in ("aarch64", "arm64"):
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return environment


def _query_version(config: ServerConfig, command: list[str]) -> EtcdVersion:
    """Run `command` with `--version`, which makes etcd parse its flags and exit.

    Raises OSError if it cannot start, lacks memory or is killed, which may not recur.
    """
    result = subprocess.run(
        [*command, "--version"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=_build_environment(config),
        errors="replace",
        check=False,
    )
    if result.returncode < 0:
        signal_number = -result.returncode
        raise ChildProcessError(
            f"etcd_executable {command[0]} was terminated by signal {signal_number} "
            f"({signal.strsignal(signal_number)}) before it printed its version"
        )
    output = result.stdout
    if version := parse_version(output.partition("etcd Version: ")[2]):
        return version
    first_line = output.partition("\n")[0]
    message = f"etcd_executable {command[0]} printed {first_line!r} instead of its version"
    # Go's runtime lacked memory or threads, or a wrapper script reports the signal of its child.
    if first_line.startswith(("fatal error: ", "runtime")) or result.returncode > 128:
        raise ChildProcessError(message)
    raise ConfigurationError(message)


def check_etcd(config: ServerConfig) -> EtcdVersion:
    """Return etcd's version. Raises ConfigurationError if it is unsupported or refuses a flag."""
    executable = find_etcd(config.etcd_executable)
    version = _query_version(config, [executable])
    check_supported_version(executable, version)
    return _query_version(config, _build_command(config, version, {}, is_new_cluster=False))


def _forward_output(output: IO[bytes], etcd: EtcdProcess) -> None:
    """Copy etcd's output to the server's log, and record whether it reports damaged files."""
    is_in_crash_trace, goroutine_count = False, 0
    with output:
        for line in output:
            is_in_crash_trace |= bool(_CRASH_PATTERN.match(line))
            goroutine_count += line.startswith(b"goroutine ")  # The first is the one that crashed.
            if _DAMAGE_PATTERN.search(line) or (
                is_in_crash_trace and goroutine_count == 1 and _STORAGE_FRAME_PATTERN.match(line)
            ):
                etcd.has_reported_damage = True
            # gRPC ignores etcd's log level, and warns of closed connections at every shutdown.
            level = logging.DEBUG if _GRPC_WARNING_PATTERN.match(line) else logging.ERROR
            logger.log(level, "%s", line.decode(errors="replace").rstrip())


async def _kill_when_frozen(process: subprocess.Popen[bytes]) -> None:
    """Kill etcd once its timers stop. A missing response may only mean that it has no quorum."""
    with suppress(psutil.NoSuchProcess):
        handle = psutil.Process(process.pid)
        failure = await Watchdog(handle, create_cpu_counter(process.pid)).wait_for_failure()
        if process.poll() is None:
            logger.error("etcd %s and will be restarted", failure)
            process.kill()


def _create_child_hook() -> Callable[[], None]:
    prctl, request_kill_on_parent_death = ctypes.CDLL(None).prctl, create_parent_death_hook()

    def prepare_child() -> None:
        request_kill_on_parent_death()
        prctl(_PR_SET_TIMERSLACK, ctypes.c_ulong(_TIMER_SLACK_NANOSECONDS))

    return prepare_child


@asynccontextmanager
async def run_etcd(
    config: ServerConfig, version: EtcdVersion, peer_urls: Mapping[str, str], is_new_cluster: bool
) -> AsyncIterator[EtcdProcess]:
    """Run etcd during the block. With a Raft log it ignores `peer_urls` and `is_new_cluster`."""
    extend_revocation_list(config.revocation_list_path, list_revoked_serials(config.servers))
    process = subprocess.Popen(
        _build_command(config, version, peer_urls, is_new_cluster),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=_build_environment(config),
        preexec_fn=_create_child_hook(),
    )
    etcd = EtcdProcess(process)
    reader = threading.Thread(target=_forward_output, args=(process.stdout, etcd), daemon=True)
    watchdog = asyncio.create_task(_kill_when_frozen(process))
    try:
        reader.start()
        yield etcd
    finally:
        watchdog.cancel()
        try:
            process.terminate()  # A leader hands over first, which avoids an election.
            deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
            while process.poll() is None and time.monotonic() < deadline:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        finally:
            process.kill()
            process.wait()
    await asyncio.to_thread(reader.join, STOP_TIMEOUT_SECONDS)
