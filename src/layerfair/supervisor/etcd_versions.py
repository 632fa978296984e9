"""The etcd versions that a server accepts."""

import re
from typing import NamedTuple

from layerfair.errors import ConfigurationError


class EtcdVersion(NamedTuple):
    major: int
    minor: int
    patch: int

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"


def parse_version(text: str) -> EtcdVersion | None:
    """Parse the version at the start of `text`, ignoring a suffix such as "-rc.1"."""
    match = re.match(r"(\d+)\.(\d+)\.(\d+)", text)
    return EtcdVersion(*map(int, match.groups())) if match else None


def check_supported_version(executable: str, version: EtcdVersion) -> None:
    # In 3.5.0 to 3.5.5 a crash can leave a member with other data than its peers.
    if not ((3, 4) <= version < (3, 5) or (3, 5, 6) <= version < (3, 8)):
        raise ConfigurationError(
            f"{executable} is etcd {version}; expected 3.4, or 3.5.6 to 3.7. "
            "Install such a version, or set etcd_executable"
        )


def check_cluster_version(version: EtcdVersion, cluster_version: EtcdVersion | None) -> None:
    """Refuse a `version` that is neither the cluster's minor version nor the next one."""
    # A new cluster reports 3.0 until its leader has learned the version of every member.
    if cluster_version is None or cluster_version[:2] == (3, 0):
        return
    major, minor, _ = cluster_version
    if version[:2] not in ((major, minor), (major, minor + 1)):
        raise ConfigurationError(
            f"etcd {version} cannot join, because the cluster runs etcd {major}.{minor}; "
            f"set etcd_executable to version {major}.{minor} or {major}.{minor + 1}"
        )
