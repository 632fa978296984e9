"""Remembers the peers that had an unproven disk while this server waited to start etcd.

Such a peer may have started etcd because this server would not. If it is then paused or cut off,
a confirmation of this disk would give it a quorum without the latest log once it returns.
"""

from collections.abc import Iterable, Mapping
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


def get_withdrawal_path(config: ServerConfig, record: DiskRecord) -> Path:
    """While this file exists, the server treats its own disk as unproven, and ranks it last."""
    join_revision, sequence = record.position
    return config.metadata_directory / f"withdrawn-v1-{join_revision}-{sequence}"


def save_withdrawal(config: ServerConfig, record: DiskRecord) -> None:
    with suppress(OSError):
        _create_marker(config, get_withdrawal_path(config, record))


def select_unproven_peers(
    marked_names: Iterable[str], reports: Mapping[str, PeerReport]
) -> set[str]:
    """Return the peers that need a marker. An absent peer keeps the one that it has."""
    unproven = (
        n for n, item in reports.items() if item.has_usable_disk and not item.is_disk_proven
    )
    return set(marked_names).difference(reports).union(unproven)


def read_markers(config: ServerConfig, record: DiskRecord) -> dict[str, Path]:
    return {name: path for name, path in _get_marker_paths(config, record).items() if path.exists()}


def save_unproven_peers(
    config: ServerConfig, record: DiskRecord, reports: Mapping[str, PeerReport]
) -> tuple[str, ...]:
    """Return the names of the peers that have a marker, or no name after an I/O error."""
    marker_paths = _get_marker_paths(config, record)
    with suppress(OSError):
        names = select_unproven_peers(read_markers(config, record), reports)
        existing = set(config.metadata_directory.glob(f"{_FILE_PREFIX}-*"))
        expected = {marker_paths[name] for name in names}
        for path in existing - expected:
            path.unlink()
        for path in expected - existing:
            _create_marker(config, path)
        return tuple(sorted(names))
    return ()
