"""What all servers of a deployment must agree on, and the local copies of it.

Shards and coordinate ranges are assigned by server index, so a server with another server list or
schema would compute a wrong model.
"""

import hashlib
import json
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Final, Literal

from layerfair._support.serialization import decode_stored_json
from layerfair.aggregation.settings import POLICY_VERSION
from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError

FORMAT_VERSION: Final = 4
PROTOCOL_VERSION = 4
IDENTITY_FILE_NAME = "deployment.json"


@dataclass(frozen=True)
class DeploymentIdentity:
    server_names: tuple[str, ...]
    """In the order of the server indexes. Addresses may change, so they are not included."""
    initial_schema_digest: str
    """Of `schema.json`, which stays the same when the model is replaced."""
    schema_version: int = 0
    """The first model version with the current schema."""
    protocol_version: int = PROTOCOL_VERSION
    """Covers every message between servers."""
    format_version: Literal[2, 3, 4] = FORMAT_VERSION
    """Covers every metadata key and value."""
    policy_version: int = 3
    """Of the aggregation, in which every server takes part. The default is that of format 2."""

    @property
    def is_current(self) -> bool:
        """Whether all versions are this release's."""
        versions = (self.format_version, self.protocol_version, self.policy_version)
        return versions == (FORMAT_VERSION, PROTOCOL_VERSION, POLICY_VERSION)


def build_identity(config: ServerConfig) -> DeploymentIdentity:
    """Return the identity that this release and the files of the server directory describe."""
    schema = decode_stored_json(object, config.schema_path.read_bytes(), config.schema_path)
    digest = hashlib.sha256(json.dumps(schema, sort_keys=True).encode()).hexdigest()
    server_names = tuple(server.name for server in config.configured_servers)
    return DeploymentIdentity(
        server_names, digest, protocol_version=PROTOCOL_VERSION, policy_version=POLICY_VERSION
    )


def describe_differences(
    first: DeploymentIdentity, first_source: str, second: DeploymentIdentity, second_source: str
) -> str:
    """Name each value that prevents two servers from working together. Empty if there is none."""

    def format_values(identity: DeploymentIdentity) -> dict[str, str]:
        return {
            "the list of servers": f"[{', '.join(identity.server_names)}]",
            "the digest of schema.json": identity.initial_schema_digest[:16],
            "the protocol version": str(identity.protocol_version),
            "the policy version": str(identity.policy_version),
        }

    second_values = format_values(second)
    return "; ".join(
        f"{name} is {value} for {first_source}, but {second_values[name]} for {second_source}"
        for name, value in format_values(first).items()
        if value != second_values[name]
    )


def check_stored_identity(config: ServerConfig, encoded: bytes, source: str) -> DeploymentIdentity:
    """Decode the identity that `source` stores. Its versions may be older than this release's.

    Raise ConfigurationError if a version is newer, or if `config` describes another deployment.
    """
    stored, own = decode_stored_json(DeploymentIdentity, encoded, source), build_identity(config)
    deployment = f"the deployment (according to {source})"
    if stored.protocol_version > own.protocol_version or stored.policy_version > own.policy_version:
        differences = describe_differences(own, "this server", stored, deployment)
        raise ConfigurationError(f"{differences}. Run the deployment's release of layerfair")
    migrated = replace(
        stored, protocol_version=own.protocol_version, policy_version=own.policy_version
    )
    if differences := describe_differences(own, "this server", migrated, deployment):
        raise ConfigurationError(
            f"{config.directory} does not match its deployment: {differences}. Undo the change. "
            "`layerfair move` changes the servers, `layerfair model replace` the model"
        )
    return stored


def list_identity_paths(config: ServerConfig) -> list[Path]:
    """Return those that exist of the metadata's local copy and the file that `init` wrote."""
    paths = (config.data_directory / IDENTITY_FILE_NAME, config.directory / IDENTITY_FILE_NAME)
    return [path for path in paths if path.exists()]
