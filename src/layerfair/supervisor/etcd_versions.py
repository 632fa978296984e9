"""The etcd versions that a server accepts."""

import re
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from layerfair._support.device_reads import DAMAGE_ERRORS
from layerfair._support.files import replace_file
from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError


class EtcdVersion(NamedTuple):
    major: int
    minor: int
    patch: int

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"


class PeerVersions(NamedTuple):
    server: EtcdVersion | None
    cluster: EtcdVersion | None


# By minor version, the patch release from which etcd supports an upgrade to it.
_UPGRADE_PREREQUISITES = {(3, 6): EtcdVersion(3, 5, 32), (3, 7): EtcdVersion(3, 6, 11)}


def parse_version(text: str) -> EtcdVersion | None:
    """Parse the version at the start of `text`, ignoring a suffix such as "-rc.1"."""
    match = re.match(r"(\d+)\.(\d+)\.(\d+)", text)
    return EtcdVersion(*map(int, match.groups())) if match else None


def check_supported_version(executable: str, version: EtcdVersion) -> None:
    # In 3.5.0 to 3.5.5 a crash can leave a member with other data than its peers.
    # 3.7.0 to 3.7.3 panic when they replay an entry of the Raft log that 3.5 wrote.
    ranges = [((3, 4, 0), (3, 5)), ((3, 5, 6), (3, 7)), ((3, 7, 4), (3, 8))]
    if not any(start <= version < stop for start, stop in ranges):
        raise ConfigurationError(
            f"{executable} is etcd {version}; expected 3.4, 3.5 from 3.5.6, 3.6, or 3.7 from "
            "3.7.4. Install such a version, or set etcd_executable"
        )


def _get_version_path(config: ServerConfig) -> Path:
    return config.metadata_directory / "etcd-version-v1"


def read_disk_version(config: ServerConfig) -> EtcdVersion | None:
    """Return the version that was last started on this disk, if that is recorded."""
    try:
        return parse_version(_get_version_path(config).read_text(errors="replace"))
    except OSError as error:
        if isinstance(error, FileNotFoundError) or error.errno in DAMAGE_ERRORS:
            return None
        raise


def save_disk_version(config: ServerConfig, version: EtcdVersion) -> None:
    if version != read_disk_version(config):
        replace_file(_get_version_path(config), f"{version}\n".encode())


def check_cluster_version(
    version: EtcdVersion, disk_version: EtcdVersion | None, peers: Mapping[str, PeerVersions]
) -> None:
    """Refuse a `version` to which the cluster, or the disk that it resumes, cannot be upgraded."""
    # A new cluster reports 3.0 until its leader has learned the version of every member.
    cluster_version = max(
        (peer.cluster for peer in peers.values() if peer.cluster and peer.cluster[:2] != (3, 0)),
        default=version,
    )
    major, minor, _ = cluster_version
    if version[:2] not in ((major, minor), (major, minor + 1)):
        raise ConfigurationError(
            f"etcd {version} cannot join, because the cluster runs etcd {major}.{minor}; "
            f"set etcd_executable to version {major}.{minor} or {major}.{minor + 1}"
        )
    required = _UPGRADE_PREREQUISITES.get(version[:2])
    if required is None or (disk_version and disk_version[:2] >= version[:2]):
        return
    causes = []
    if disk_version and disk_version < required:
        causes.append(f"this server last ran {disk_version}")
    if cluster_version[:2] < version[:2]:
        # A peer that runs the new version has passed this check, with every server reachable.
        has_begun = any(peer.server and peer.server[:2] >= version[:2] for peer in peers.values())
        for name, peer in peers.items():
            if peer.server and peer.server < required:
                causes.append(f"{name} runs {peer.server}")
            elif peer.server is None and not has_begun:
                causes.append(f"{name} does not answer")
    if causes:
        raise ConfigurationError(
            f"etcd {version} cannot start until every server has run etcd {required} or later: "
            f"{', '.join(causes)}. Run the latest {required.major}.{required.minor} release on "
            "every server first, this one included"
        )
