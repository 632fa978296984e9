"""What all servers of a deployment must agree on, and the local copies of it.

Shards and coordinate ranges are assigned by server index, so a server with another server list or
schema would compute a wrong model.
"""

import hashlib
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from layerfair._support.serialization import decode_stored_json
from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError

PROTOCOL_VERSION = 2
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
    format_version: Literal[2] = 2
    """Covers every metadata key and value."""


def build_identity(config: ServerConfig) -> DeploymentIdentity:
    """Return the identity that this release and the files of the server directory describe."""
    schema = decode_stored_json(object, config.schema_path.read_bytes(), config.schema_path)
    digest = hashlib.sha256(json.dumps(schema, sort_keys=True).encode()).hexdigest()
    return DeploymentIdentity(tuple(server.name for server in config.configured_servers), digest)


def describe_differences(
    first: DeploymentIdentity, first_source: str, second: DeploymentIdentity, second_source: str
) -> str:
    """Name each value that prevents two servers from working together. Empty if there is none."""

    def format_values(identity: DeploymentIdentity) -> dict[str, str]:
        return {
            "the list of servers": f"[{', '.join(identity.server_names)}]",
            "the digest of schema.json": identity.initial_schema_digest[:16],
            "the protocol version": str(identity.protocol_version),
        }

    second_values = format_values(second)
    return "; ".join(
        f"{name} is {value} for {first_source}, but {second_values[name]} for {second_source}"
        for name, value in format_values(first).items()
        if value != second_values[name]
    )


def check_stored_identity(config: ServerConfig, encoded: bytes, source: str) -> DeploymentIdentity:
    """Decode the identity that `source` stores. Raise ConfigurationError unless `config` has it."""
    stored = decode_stored_json(DeploymentIdentity, encoded, source)
    if differences := describe_differences(
        build_identity(config), "this server", stored, f"the deployment (according to {source})"
    ):
        raise ConfigurationError(
            f"{config.directory} does not match its deployment: {differences}. Undo the change. "
            "`layerfair backup restore` changes the servers, `layerfair model replace` the model"
        )
    return stored


def list_identity_paths(config: ServerConfig) -> list[Path]:
    """Return those that exist of the metadata's local copy and the file that `init` wrote."""
    paths = (config.data_directory / IDENTITY_FILE_NAME, config.directory / IDENTITY_FILE_NAME)
    return [path for path in paths if path.exists()]
