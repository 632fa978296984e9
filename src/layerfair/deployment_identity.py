"""What all servers of a deployment must agree on, and the local copies of it.

Shards and coordinate ranges are assigned by server index, so a server with another server list or
schema would compute a wrong model.
"""

import hashlib
import json
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Final, Literal

from pydantic import ValidationError

from layerfair._support.checksummed_json import add_checksum, read_json_file
from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_json, decode_stored_json, encode_json
from layerfair.aggregation.settings import POLICY_VERSION
from layerfair.config import ServerConfig
from layerfair.deployment_id import read_deployment_id
from layerfair.errors import ConfigurationError

FORMAT_VERSION: Final = 6
PROTOCOL_VERSION = 5
IDENTITY_FILE_NAME = "deployment.json"
_FIRST_FORMAT_WITH_ID = 4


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
    format_version: Literal[2, 3, 4, 5, 6] = FORMAT_VERSION
    """Covers every metadata key and value."""
    policy_version: int = 3
    """Of the aggregation, in which every server takes part. The default is that of format 2."""
    deployment_id: str | None = None
    """Absent before format 4, and from the server directory, whose `bootstrap.json` defines it."""

    @property
    def predates_ids(self) -> bool:
        return self.format_version < _FIRST_FORMAT_WITH_ID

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


def build_server_identity(config: ServerConfig) -> DeploymentIdentity:
    """Like `build_identity`, with the deployment ID."""
    return replace(build_identity(config), deployment_id=read_deployment_id(config))


def is_provisioned_without_id(config: ServerConfig) -> bool:
    """Return whether an earlier release wrote the server directory, so its data may lack the ID."""
    path = config.directory / IDENTITY_FILE_NAME
    if not path.exists():
        return True
    return decode_stored_json(DeploymentIdentity, path.read_bytes(), path).predates_ids


def may_peers_lack_id(config: ServerConfig) -> bool:
    """Return whether servers of an earlier release can belong to this deployment."""
    copy = _read_identity_copy(config)
    return is_provisioned_without_id(config) and not (
        copy and json.loads(copy).get("deployment_id")
    )


def check_deployment_id(config: ServerConfig, stored_id: str | None, source: object) -> None:
    """Raise ConfigurationError unless the data in `source` can be this deployment's."""
    own_id = read_deployment_id(config)
    if stored_id != own_id and not (stored_id is None and is_provisioned_without_id(config)):
        raise ConfigurationError(
            f"{config.data_directory} holds the data of another deployment: the deployment ID is "
            f"{own_id} for {config.directory}, but {stored_id or 'absent'} in {source}. After a "
            "restore or a move, each server needs an empty data directory. Nothing was changed"
        )


def describe_differences(
    first: DeploymentIdentity, first_source: str, second: DeploymentIdentity, second_source: str
) -> str:
    """Name each value that prevents two servers from working together. Empty if there is none."""

    has_ids = first.deployment_id and second.deployment_id

    def format_values(identity: DeploymentIdentity) -> dict[str, str]:
        return {
            "the list of servers": f"[{', '.join(identity.server_names)}]",
            "the digest of schema.json": identity.initial_schema_digest[:16],
            "the protocol version": str(identity.protocol_version),
            "the policy version": str(identity.policy_version),
            "the deployment ID": str(identity.deployment_id) if has_ids else "",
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
    if stored.deployment_id or stored.predates_ids:
        check_deployment_id(config, stored.deployment_id, source)
    migrated = replace(
        stored, protocol_version=own.protocol_version, policy_version=own.policy_version
    )
    if differences := describe_differences(own, "this server", migrated, deployment):
        raise ConfigurationError(
            f"{config.directory} does not match its deployment: {differences}. Undo the change. "
            "`layerfair move` changes the servers, `layerfair model replace` the model"
        )
    return stored


def _read_identity_copy(config: ServerConfig) -> bytes | None:
    """Return the metadata's local copy, unless it is missing or damaged."""
    if (file := read_json_file(config.data_directory / IDENTITY_FILE_NAME)) is None:
        return None
    with suppress(ValidationError):
        if file.is_verified or decode_json(DeploymentIdentity, file.content).predates_ids:
            return file.content
    return None


def mark_data_directory(config: ServerConfig) -> None:
    """Store the ID at once, since the metadata has no identity while a backup or move is loaded."""
    content = add_checksum(encode_json(build_server_identity(config)))
    replace_file(config.data_directory / IDENTITY_FILE_NAME, content)


def read_stored_identities(config: ServerConfig) -> dict[Path, bytes]:
    """Return those that exist of the metadata's local copy and the file that `init` wrote."""
    identities = {}
    if copy := _read_identity_copy(config):
        identities[config.data_directory / IDENTITY_FILE_NAME] = copy
    if (path := config.directory / IDENTITY_FILE_NAME).exists():
        identities[path] = path.read_bytes()
    return identities
