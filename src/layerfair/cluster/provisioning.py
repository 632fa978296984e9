"""Creates a deployment directory: certificates, server directories and kits."""

import json
import os
import shutil
import tempfile
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from layerfair._support.files import create_directory, delete_file, replace_file, sync_path
from layerfair._support.serialization import encode_json
from layerfair.backup.manifest import compute_file_digest
from layerfair.cluster.activation_record import (
    ActivationRecord,
    get_activation_path,
    write_activation_record,
)
from layerfair.cluster.config_template import render_config
from layerfair.config import (
    CONFIG_FILE_NAME,
    DEFAULT_BASE_PORT,
    ConfigFile,
    ServerAddress,
    ServerConfig,
    load_server_config,
    merge_addresses,
    parse_settings,
)
from layerfair.deployment_id import read_deployment_id
from layerfair.deployment_identity import IDENTITY_FILE_NAME, build_identity
from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.protocol.kit import (
    ORIGIN_FILE_NAME,
    Kit,
    check_distinct_ids,
    derive_directory_name,
    generate_credential,
    hash_credential,
    is_same_certificate,
    load_kit,
    validate_member_id,
    write_kit,
)
from layerfair.tensors.model_file import import_model
from layerfair.tensors.schema import ModelSchema
from layerfair.tls.certificates import Authority, create_authority, issue_identity, load_authority

_SYNC_THREAD_COUNT = 16  # Concurrent syncs share commits of the file system's journal.
_STAGING_PREFIX = ".layerfair-staging-"
_MOVED_NAMES_FILE_NAME = (
    "moved-names"  # Written before the first part leaves the staging directory.
)


@dataclass(frozen=True)
class Deployment:
    """The directory that `layerfair init` writes."""

    directory: Path

    @property
    def authority_directory(self) -> Path:
        return self.directory / "authority"

    @property
    def admin_kit(self) -> Path:
        return self.directory / "admin"

    @property
    def members_directory(self) -> Path:
        return self.directory / "members"

    @property
    def credentials_directory(self) -> Path:
        """Exists only after `layerfair credential add`."""
        return self.directory / "credentials"

    @property
    def servers_directory(self) -> Path:
        return self.directory / "servers"

    def list_parts(self) -> list[Path]:
        """Return the subdirectories. The last one is created last and marks completion."""
        return [
            self.authority_directory,
            self.admin_kit,
            self.members_directory,
            self.servers_directory,
        ]

    def load_server_configs(self) -> list[ServerConfig]:
        paths = self.servers_directory.glob(f"*/{CONFIG_FILE_NAME}")
        configs = [load_server_config(path.parent) for path in paths]
        if not configs:
            raise ConfigurationError(
                f"{self.directory} is not a directory written by `layerfair init`: "
                f"{self.servers_directory} holds no server"
            )
        return sorted(configs, key=lambda config: config.server_index)

    def list_addresses(self) -> tuple[ServerAddress, ...]:
        """Return each server's latest address. Only its own directory has a replacement's."""
        configs = self.load_server_configs()
        return merge_addresses(configs[0].servers, (s for c in configs for s in c.servers))

    def load_trusted_authority(self, config: ServerConfig) -> Authority:
        authority = load_authority(self.authority_directory)
        if not is_same_certificate(authority.certificate_pem, config.ca_path.read_bytes()):
            raise ConfigurationError(
                f"{self.authority_directory} is not the authority that {config.ca_path} trusts"
            )
        return authority

    def load_named_kits(self) -> list[Kit]:
        paths = sorted(self.credentials_directory.glob("*/kit.json"))
        return [kit for path in paths if (kit := load_kit(path.parent)).credential_name]

    def load_member_kits(self) -> list[Kit]:
        return [load_kit(path.parent) for path in sorted(self.members_directory.glob("*/kit.json"))]


@dataclass(frozen=True)
class DeploymentPlan:
    model_path: Path
    servers: Sequence[ServerAddress]
    member_ids: Sequence[str]
    settings: Mapping[str, Any] = field(default_factory=dict)
    """Values for `layerfair.toml`, other than `name` and `servers`."""
    layers: Mapping[str, Sequence[str]] | None = None
    buffers: Sequence[str] = ()
    frozen: Sequence[str] = ()
    encoded_schema: bytes | None = None
    """That of an existing deployment, whose `model_path` is used as it is and not validated."""


def parse_address(name: str, text: str, default_port: int = DEFAULT_BASE_PORT) -> ServerAddress:
    """Parse HOST, HOST:BASE_PORT or [IPV6]:BASE_PORT, each optionally followed by @SITE."""
    endpoint, separator, site = text.strip().partition("@")
    host, _, port = endpoint.rpartition(":")
    if not (port.isdecimal() and host and (":" not in host or host.endswith("]"))):
        host, port = endpoint, str(default_port)
    values = {"name": name, "host": host.strip("[]"), "base_port": int(port)}
    if separator:
        values["site"] = site
    return parse_settings(ServerAddress, values, f"server {text!r}")


def parse_addresses(texts: Sequence[str]) -> list[ServerAddress]:
    return [parse_address(f"server-{number}", text) for number, text in enumerate(texts, start=1)]


def link_file(source_path: Path, path: Path) -> None:
    try:
        os.link(source_path, path)
    except OSError:  # They are on different file systems, or on one without hard links.
        shutil.copyfile(source_path, path)


def write_identity(config: ServerConfig, authority: Authority) -> None:
    replace_file(config.identity_path, issue_identity(authority, config.address.host))


def write_schema(config: ServerConfig, encoded_schema: bytes) -> None:
    """Write `schema.json`, and the deployment's identity, which includes its digest."""
    config.schema_path.write_bytes(encoded_schema)
    (config.directory / IDENTITY_FILE_NAME).write_bytes(encode_json(build_identity(config)))


def _build_config_file(plan: DeploymentPlan, server: ServerAddress) -> ConfigFile:
    values = {"format_version": 1, "name": server.name, "servers": plan.servers}
    if ":" in server.host:
        values["listen_host"] = "::"
    return parse_settings(ConfigFile, {**values, **plan.settings}, "invalid settings")


def _import_initial_model(plan: DeploymentPlan, destination_path: Path) -> ModelSchema:
    try:
        return import_model(
            plan.model_path, destination_path, plan.layers, plan.buffers, plan.frozen
        )
    except InvalidModelError as error:
        if plan.model_path.suffix in (".safetensors", ".json"):
            raise
        raise InvalidModelError(
            f"{error}. From PyTorch, write the file with "
            'layerfair.torch.save_initial_model(model, "initial.safetensors")'
        ) from error


def _write_servers(deployment: Deployment, plan: DeploymentPlan) -> list[ServerConfig]:
    configs = []
    for config_file in [_build_config_file(plan, server) for server in plan.servers]:
        directory = deployment.servers_directory / config_file.name
        directory.mkdir(mode=0o700, parents=True)
        (directory / CONFIG_FILE_NAME).write_text(render_config(config_file), encoding="utf-8")
        configs.append(load_server_config(directory))
    model_path = configs[0].initial_model_path
    if encoded_schema := plan.encoded_schema:
        link_file(plan.model_path, model_path)
    else:
        encoded_schema = encode_json(_import_initial_model(plan, model_path))
    for config in configs:
        write_schema(config, encoded_schema)
    for config in configs[1:]:
        link_file(model_path, config.initial_model_path)
    return configs


def write_deployment(deployment: Deployment, plan: DeploymentPlan) -> None:
    """Write the authority, server directories and kits into a `stage_deployment` result."""
    if not plan.servers:
        raise ConfigurationError("a deployment needs at least one server")
    member_ids = [validate_member_id(member_id) for member_id in plan.member_ids]
    if duplicates := [member_id for member_id, count in Counter(member_ids).items() if count > 1]:
        raise ConfigurationError(f"member ID {duplicates[0]!r} is listed more than once")
    configs = _write_servers(deployment, plan)
    authority = create_authority(deployment.authority_directory)
    server_urls = [server.url for server in plan.servers]
    ca_certificate = authority.certificate_pem

    def issue_kit(directory: Path, member_id: str | None, member_index: int | None) -> str:
        credential = generate_credential()
        write_kit(directory, member_id, server_urls, ca_certificate, credential, member_index)
        return hash_credential(credential)

    deployment.members_directory.mkdir(mode=0o700)
    bootstrap = {
        "format_version": 1,
        "admin_credential_hash": issue_kit(deployment.admin_kit, None, None),
        "members": {
            member_id: issue_kit(
                deployment.members_directory / derive_directory_name(member_id), member_id, index
            )
            for index, member_id in enumerate(member_ids)
        },
        "initial_model_digest": compute_file_digest(configs[0].initial_model_path),
    }
    for config in configs:
        config.bootstrap_path.write_text(json.dumps(bootstrap, indent=1) + "\n")
        config.ca_path.write_bytes(ca_certificate)
        write_identity(config, authority)


@contextmanager
def _lock_output_directory(directory: Path) -> Iterator[None]:
    """Lock the directory itself, so that an error leaves no lock file."""
    import fcntl  # Only the commands for Linux write a deployment.

    create_directory(directory)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def _delete_interrupted_attempts(deployment: Deployment) -> None:
    """Delete what a killed command staged, and the parts that it had already moved into place."""
    for staging_directory in deployment.directory.glob(f"{_STAGING_PREFIX}*"):
        path = staging_directory / _MOVED_NAMES_FILE_NAME
        if path.exists() and Deployment(staging_directory).servers_directory.exists():
            for name in path.read_text().split():
                if not (staging_directory / name).exists():
                    shutil.rmtree(deployment.directory / name, ignore_errors=True)
            delete_file(path)
        shutil.rmtree(staging_directory)


def sync_deployment(deployment: Deployment) -> None:
    with ThreadPoolExecutor(_SYNC_THREAD_COUNT) as pool:
        list(pool.map(sync_path, deployment.directory.rglob("*")))


def _move_staged_parts(staged: Deployment, deployment: Deployment) -> None:
    origin = os.fsencode(deployment.admin_kit.resolve())
    (staged.admin_kit / ORIGIN_FILE_NAME).write_bytes(origin)
    deployment_id = read_deployment_id(staged.load_server_configs()[0])
    activation_path = get_activation_path(staged.authority_directory, deployment_id)
    if not activation_path.exists():  # A restore writes its own.
        write_activation_record(activation_path, ActivationRecord())
    sync_deployment(staged)
    parts = [part for part in (staged.credentials_directory, *staged.list_parts()) if part.exists()]
    names = " ".join(part.name for part in parts)
    replace_file(staged.directory / _MOVED_NAMES_FILE_NAME, names.encode())
    for part in parts:
        part.rename(deployment.directory / part.name)


@contextmanager
def stage_deployment(deployment: Deployment) -> Iterator[Deployment]:
    """Yield a temporary deployment, which durably becomes `deployment` unless the block raises."""
    directory = deployment.directory
    try:
        with _lock_output_directory(directory):
            _delete_interrupted_attempts(deployment)
            if existing := [part for part in deployment.list_parts() if part.exists()]:
                raise ConfigurationError(
                    f"{existing[-1]} already exists; choose another --directory"
                )
            with tempfile.TemporaryDirectory(prefix=_STAGING_PREFIX, dir=directory) as temporary:
                yield (staged := Deployment(Path(temporary)))
                _move_staged_parts(staged, deployment)
        sync_path(directory)
    except OSError as error:
        raise ConfigurationError(f"cannot write the deployment to {directory}: {error}") from error


def provision_deployment(directory: Path, plan: DeploymentPlan) -> Deployment:
    """Write a new deployment. On an error nothing is left behind, and nothing is overwritten."""
    deployment = Deployment(directory.absolute())
    check_distinct_ids(map(validate_member_id, plan.member_ids))
    with stage_deployment(deployment) as staged:
        write_deployment(staged, plan)
    return deployment
