"""The configuration of one server: `layerfair.toml` in its server directory."""

import ipaddress
import os
import re
import time
import tomllib
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Any, Literal, Self, TypeVar

from pydantic import (
    AfterValidator,
    BaseModel,
    ConfigDict,
    Field,
    ValidationError,
    ValidationInfo,
    field_validator,
    model_validator,
)

from layerfair._support.checksummed_json import read_json_file
from layerfair._support.paths import describe_missing_file
from layerfair.errors import ConfigurationError
from layerfair.protocol.encodings import DEFAULT_STEP_ENCODING, StepEncoding
from layerfair.protocol.policy import (
    DEFAULT_MAX_STALENESS,
    DEFAULT_RELEASE_INTERVAL,
    DEFAULT_RETAINED_VERSIONS,
    DEFAULT_STRATEGY,
    POLICY_SETTINGS,
    Strategy,
)
from layerfair.protocol.primary_metric import (
    DEFAULT_ALERT_RATE,
    DEFAULT_PRIMARY_METRIC,
    MIN_ALERT_RATE,
    PrimaryMetric,
)
from layerfair.protocol.releases import ReleaseApproval
from layerfair.protocol.report import Visibility

CONFIG_FILE_NAME = "layerfair.toml"
SERIAL_PATTERN = r"^[1-9a-f][0-9a-f]{0,39}$"
MAX_SERVER_COUNT = 15
DEFAULT_BASE_PORT = 7400
ADDRESS_REFRESH_SECONDS = 1.0

# A port that is not set explicitly is base_port plus its index here.
PORT_NAMES = (
    "api_port",
    "peer_port",
    "control_port",
    "supervisor_port",
    "etcd_client_port",
    "etcd_peer_port",
)


def _validate_host(host: str) -> str:
    try:
        return str(ipaddress.ip_address(host))
    except ValueError:
        if re.fullmatch(r"[\w-]{1,63}(\.[\w-]{1,63})*", host, re.ASCII):
            return host.lower()
    raise ValueError("expected a DNS name or an IP address, without a scheme or port")


def _validate_ip_address(address: str) -> str:
    return str(ipaddress.ip_address(address))


Port = Annotated[int, Field(ge=1, le=65535)]
Count = Annotated[int, Field(ge=1)]
PositiveNumber = Annotated[float, Field(gt=0)]


def format_url(host: str, port: int) -> str:
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


class Settings(BaseModel):
    model_config = ConfigDict(frozen=True, extra="forbid", allow_inf_nan=False)

    @field_validator("*", mode="before")
    @classmethod
    def _refuse_boolean(cls, value: Any, info: ValidationInfo) -> Any:
        is_boolean_field = cls.model_fields[info.field_name or ""].annotation is bool
        if isinstance(value, bool) and not is_boolean_field:  # pydantic would read it as 0 or 1.
            raise ValueError("this setting is not a boolean")
        return value


def _create_policy_field(name: str) -> Any:
    setting = POLICY_SETTINGS[name]
    return Field(default=setting.default, ge=setting.minimum, le=setting.maximum)


class RoundSettings(Settings):
    round_seconds: PositiveNumber = 600
    evaluation_timeout: float = Field(default=120, ge=0)
    min_updates: Count = 1
    max_staleness: int = Field(default=DEFAULT_MAX_STALENESS, ge=0)
    retained_versions: Count = DEFAULT_RETAINED_VERSIONS
    retained_releases: Count = 100
    strategy: Strategy = DEFAULT_STRATEGY
    priority_exponent: float = _create_policy_field("priority_exponent")
    max_step_ratio: float = _create_policy_field("max_step_ratio")
    history_half_life: float = _create_policy_field("history_half_life")
    step_encoding: StepEncoding = DEFAULT_STEP_ENCODING
    report_visibility: Visibility = "anonymous"
    release_interval: Count = DEFAULT_RELEASE_INTERVAL
    release_approval: ReleaseApproval = "automatic"
    primary_metric: PrimaryMetric = DEFAULT_PRIMARY_METRIC
    alert_rate: float = Field(default=DEFAULT_ALERT_RATE, ge=MIN_ALERT_RATE, lt=1)

    def get_policy_settings(self) -> dict[str, float]:
        return {name: getattr(self, name) for name in POLICY_SETTINGS}


class Limits(Settings):
    member_concurrency: Count = 8
    member_requests_per_second: PositiveNumber = 200
    reserved_disk_bytes: int = Field(default=512 * 2**20, ge=0)
    repair_bytes_per_second: Count = 100 * 2**20
    scrub_interval_seconds: PositiveNumber = 24 * 3600


class ServerAddress(Settings):
    name: str = Field(pattern=r"^[a-z0-9][a-z0-9-]*$")
    host: Annotated[str, AfterValidator(_validate_host)]
    base_port: int = Field(ge=1, le=65536 - len(PORT_NAMES))
    generation: int = Field(default=0, ge=0)
    """How often the machine was replaced. The address with the highest generation is current."""
    revoked_serials: tuple[Annotated[str, Field(pattern=SERIAL_PATTERN)], ...] = ()
    """Hexadecimal serial numbers of the certificates of all earlier generations."""
    site: str | None = Field(
        default=None, pattern=r"^[\w][\w.-]{0,62}$", exclude_if=lambda site: site is None
    )
    """The data center or zone. Its servers are assumed to be able to fail together."""
    api_port: Port
    peer_port: Port
    control_port: Port
    supervisor_port: Port
    etcd_client_port: Port
    etcd_peer_port: Port

    @model_validator(mode="before")
    @classmethod
    def _add_default_ports(cls, values: Any) -> Any:
        if not isinstance(values, dict):
            return values
        values = {"base_port": DEFAULT_BASE_PORT} | values
        base_port = values["base_port"]
        if not isinstance(base_port, int) or not 0 < base_port <= 65536 - len(PORT_NAMES):
            raise ValueError(
                f"base_port is {base_port!r}; expected an integer from 1 to "
                f"{65536 - len(PORT_NAMES)}"
            )
        return {name: base_port + index for index, name in enumerate(PORT_NAMES)} | values

    @property
    def url(self) -> str:
        """The URL of the API for members and administrators."""
        return format_url(self.host, self.api_port)

    @property
    def etcd_peer_url(self) -> str:
        return format_url(self.host, self.etcd_peer_port)


class ConfigFile(Settings):
    """The contents of `layerfair.toml`."""

    format_version: Literal[1]
    name: str
    data_directory: Path = Path("data")
    listen_host: Annotated[str, AfterValidator(_validate_ip_address)] = "0.0.0.0"
    etcd_peer_listen_port: Port | None = None
    """Differs from etcd_peer_port when a proxy forwards that port."""
    etcd_executable: str = "etcd"
    etcd_quota_bytes: int = Field(default=8 * 2**30, ge=2**20)
    assume_disk_never_reverted: bool = False
    """Resumes without an operator after a power loss, although a server is absent.

    Off, because a machine that is restored from a snapshot could then lose acknowledged writes.
    Turn it on where no snapshot is ever restored. See journal/clean-stops.md.
    """
    cpu_count: Count | None = None
    http_worker_count: Count | None = None
    compute_worker_count: Count | None = None
    rounds: RoundSettings = RoundSettings()
    limits: Limits = Limits()
    servers: tuple[ServerAddress, ...]

    @model_validator(mode="after")
    def _validate_servers(self) -> Self:
        names = [server.name for server in self.servers]
        if not 1 <= len(names) <= MAX_SERVER_COUNT:
            raise ValueError(f"servers has {len(names)} entries; expected 1 to {MAX_SERVER_COUNT}")
        if len(set(names)) < len(names):
            raise ValueError(f"servers has a duplicate name: {names}")
        if self.name not in names:
            raise ValueError(f"name is {self.name!r}; expected one of {names}")
        users: dict[tuple[str, int], str] = {}
        for server in self.servers:
            for port_name in PORT_NAMES:
                port, user = getattr(server, port_name), f"{port_name} of {server.name}"
                if (first_user := users.setdefault((server.host, port), user)) != user:
                    raise ValueError(f"{first_user} and {user} are both {server.host}:{port}")
        return self


class AddressFile(Settings):
    """Addresses of replaced machines, which the supervisor learns from the cluster."""

    format_version: Literal[1] = 1
    servers: tuple[ServerAddress, ...]


def merge_addresses(
    servers: Iterable[ServerAddress], candidates: Iterable[ServerAddress]
) -> tuple[ServerAddress, ...]:
    """Replace each of `servers` by its candidate with the highest generation, if higher."""
    latest = {server.name: server for server in servers}
    for candidate in candidates:
        if candidate.name in latest and candidate.generation > latest[candidate.name].generation:
            latest[candidate.name] = candidate
    return tuple(latest.values())


def list_revoked_serials(servers: Iterable[ServerAddress]) -> set[int]:
    return {int(serial, 16) for server in servers for serial in server.revoked_serials}


@dataclass
class _AddressCache:
    servers: tuple[ServerAddress, ...] = ()
    expiry_time: float = float("-inf")


@dataclass(frozen=True)
class ServerConfig:
    directory: Path
    data_directory: Path
    server_index: int
    configured_servers: tuple[ServerAddress, ...]
    listen_host: str
    etcd_peer_listen_port: int | None
    etcd_executable: str
    etcd_quota_bytes: int
    assume_disk_never_reverted: bool
    cpu_count: int | None
    http_worker_count: int | None
    compute_worker_count: int | None
    rounds: RoundSettings
    limits: Limits
    _address_cache: _AddressCache = field(default_factory=_AddressCache, compare=False, repr=False)

    @property
    def servers(self) -> tuple[ServerAddress, ...]:
        """The current addresses. Names and order are fixed; a replaced machine's host is not."""
        cache = self._address_cache
        if time.monotonic() >= cache.expiry_time:
            learned = self.read_learned_addresses()
            cache.servers = merge_addresses(cache.servers or self.configured_servers, learned)
            cache.expiry_time = time.monotonic() + ADDRESS_REFRESH_SECONDS
        return cache.servers

    def read_learned_addresses(self) -> tuple[ServerAddress, ...]:
        """Return nothing if the file is damaged, since the supervisor then learns them again."""
        with suppress(OSError, ValidationError):
            if file := read_json_file(self.addresses_path):
                return AddressFile.model_validate_json(file.content).servers
        return ()

    @property
    def address(self) -> ServerAddress:
        """This server's own address."""
        return self.configured_servers[self.server_index]

    @property
    def initial_model_path(self) -> Path:
        return self.directory / "initial.safetensors"

    @property
    def schema_path(self) -> Path:
        return self.directory / "schema.json"

    @property
    def bootstrap_path(self) -> Path:
        return self.directory / "bootstrap.json"

    @property
    def ca_path(self) -> Path:
        return self.directory / "ca.pem"

    @property
    def identity_path(self) -> Path:
        """The one file of the certificate and its private key, which makes renewal atomic."""
        return self.directory / "server.pem"

    @property
    def metadata_directory(self) -> Path:
        return self.data_directory / "metadata"

    @property
    def addresses_path(self) -> Path:
        return self.data_directory / "addresses.json"

    @property
    def revocation_list_path(self) -> Path:
        return self.data_directory / "revoked.crl"


SettingsType = TypeVar("SettingsType", bound=BaseModel)


def parse_settings(model: type[SettingsType], values: Any, source: str) -> SettingsType:
    """Validate `values`, or raise a ConfigurationError that names each setting and its value."""
    try:
        return model.model_validate(values)
    except ValidationError as error:
        problems = []
        for detail in error.errors():
            setting = ".".join(str(part) for part in detail["loc"])
            message = detail["msg"].removeprefix("Value error, ")
            if detail["type"] == "missing":
                problems.append(f"{setting} is missing")
            elif detail["type"] == "extra_forbidden":
                problems.append(f"{setting} = {detail['input']!r}: unknown setting")
            elif isinstance(detail["input"], dict):
                problems.append(f"{setting}: {message}" if setting else message)
            else:
                problems.append(f"{setting} = {detail['input']!r}: {message}")
        raise ConfigurationError(f"{source}: {'; '.join(problems)}") from None


def load_server_config(directory: str | os.PathLike[str]) -> ServerConfig:
    directory = Path(directory).absolute()
    path = directory / CONFIG_FILE_NAME
    try:
        values = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (FileNotFoundError, NotADirectoryError):
        problem = describe_missing_file(directory, CONFIG_FILE_NAME)
        raise ConfigurationError(f"{directory} is not a server directory: {problem}") from None
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{path} must be saved as UTF-8: {error}") from None
    except (OSError, tomllib.TOMLDecodeError) as error:
        raise ConfigurationError(f"{path}: {error}") from None
    settings = parse_settings(ConfigFile, values, str(path))
    data_directory = directory / os.path.expanduser(settings.data_directory)
    if directory.resolve().is_relative_to(data_directory.resolve()):
        raise ConfigurationError(
            f"{path}: data_directory = {str(settings.data_directory)!r} contains the server "
            "directory; expected a directory of its own, because the server deletes files in it"
        )
    return ServerConfig(
        directory=directory,
        data_directory=data_directory,
        server_index=[server.name for server in settings.servers].index(settings.name),
        configured_servers=settings.servers,
        listen_host=settings.listen_host,
        etcd_peer_listen_port=settings.etcd_peer_listen_port,
        etcd_executable=settings.etcd_executable,
        etcd_quota_bytes=settings.etcd_quota_bytes,
        assume_disk_never_reverted=settings.assume_disk_never_reverted,
        cpu_count=settings.cpu_count,
        http_worker_count=settings.http_worker_count,
        compute_worker_count=settings.compute_worker_count,
        rounds=settings.rounds,
        limits=settings.limits,
    )
