"""Remembers the peers that had an unproven disk while this server waited to start etcd.

Such a peer may have started etcd because this server would not. If it is then paused or cut off,
a confirmation of this disk would give it a quorum without the latest log once it returns.
"""

import shlex
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from layerfair._support.files import sync_path
from layerfair.config import ServerConfig
from layerfair.supervisor.disk import DiskRecord, get_record_path
from layerfair.supervisor.peers import PeerReport

_FILE_PREFIX = "unproven-peer-v1"


def _get_marker_paths(config: ServerConfig, record: DiskRecord) -> dict[str, Path]:
    """The files are empty, to fit on a full disk. The next quorum changes `record.position`."""
    prefix = f"{_FILE_PREFIX}-{record.position.join_revision}-{record.position.sequence}"
    return {
        server.name: config.metadata_directory / f"{prefix}-{index}"
        for index, server in enumerate(config.servers)
    }


def _create_marker(config: ServerConfig, path: Path) -> None:
    try:
        path.touch()
    except OSError:
        path.hardlink_to(get_record_path(config))  # Needs no free inode.
    try:
        sync_path(path.parent)
    except OSError:
        path.unlink()  # An existing marker counts as durable.
        raise


def save_unproven_peers(
    config: ServerConfig, record: DiskRecord, reports: Mapping[str, PeerReport]
) -> tuple[str, ...]:
    """Return the names of the peers that have a marker, or no name after an I/O error."""
    marker_paths = _get_marker_paths(config, record)
    with suppress(OSError):
        existing = set(config.metadata_directory.glob(f"{_FILE_PREFIX}-*"))
        expected = set()
        for name, path in marker_paths.items():
            report = reports.get(name)
            if (
                (report.has_usable_disk and not report.is_disk_proven)
                if report
                else path in existing
            ):
                expected.add(path)
        for path in existing - expected:
            path.unlink()
        for path in expected - existing:
            _create_marker(config, path)
        return tuple(name for name, path in marker_paths.items() if path in expected)
    return ()


def describe_absent_unproven_peers(
    config: ServerConfig, record: DiskRecord, reports: Mapping[str, PeerReport]
) -> str:
    for name, path in _get_marker_paths(config, record).items():
        if name not in reports and path.exists():
            return (
                f"this disk is confirmed, but {name} no longer answers, and may still run etcd on "
                "a disk that has lost writes. Bring it back or, once none of its processes "
                f"can resume, run on this machine: rm {shlex.quote(str(path))}"
            )
    return ""
