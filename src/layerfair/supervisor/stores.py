"""Connects a server's processes to its metadata backend."""

import ssl
from functools import cache
from pathlib import Path

from layerfair.config import ServerConfig, format_url
from layerfair.errors import UnavailableError
from layerfair.metadata import MetadataStore
from layerfair.metadata.condition import MetadataCondition
from layerfair.metadata.confirmed import ConfirmedStore
from layerfair.metadata.etcd import AppliedStateReader, EtcdStore
from layerfair.metadata.gateway import REQUEST_TIMEOUT_SECONDS, EtcdGateway, Json
from layerfair.metadata.sqlite import SqliteStore
from layerfair.supervisor.etcd_process import get_database_path
from layerfair.supervisor.recorder_client import RecorderClient
from layerfair.tls.contexts import create_peer_client_context

_LOOPBACK_BY_WILDCARD = {"0.0.0.0": "127.0.0.1", "::": "::1"}


def read_database_inode(config: ServerConfig) -> int | None:
    """A Raft snapshot and a defragmentation replace the file."""
    return _read_inode(get_database_path(config))


def _read_inode(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except OSError:
        return None


class _GuardedGateway(EtcdGateway):
    """Refuses to use keys while the supervisor has not verified the member's database."""

    def __init__(
        self, url: str, context: ssl.SSLContext, condition: MetadataCondition, database_path: Path
    ) -> None:
        super().__init__(url, context)
        self._database_path = database_path
        self._condition = condition

    async def call(self, path: str, body: Json, timeout: float = REQUEST_TIMEOUT_SECONDS) -> Json:
        self._check_condition(path)
        reply = await super().call(path, body, timeout)
        self._check_condition(path)  # Another etcd process may have answered.
        return reply

    def _check_condition(self, path: str) -> None:
        inode = self._condition.verified_inode
        is_replaced = inode and inode != _read_inode(self._database_path)
        if (self._condition.is_blocked or is_replaced) and path.startswith("kv/"):
            raise UnavailableError("no other server has confirmed this server's metadata")


def get_sqlite_path(config: ServerConfig) -> Path:
    return config.metadata_directory / "metadata.sqlite"


def get_local_host(config: ServerConfig) -> str:
    return _LOOPBACK_BY_WILDCARD.get(config.listen_host, config.listen_host)


def _create_local_context(config: ServerConfig) -> ssl.SSLContext:
    context = create_peer_client_context(config)
    context.check_hostname = False  # The certificate need not name listen_host.
    return context


def _get_local_etcd_url(config: ServerConfig) -> str:
    return format_url(get_local_host(config), config.address.etcd_client_port)


def open_local_etcd(config: ServerConfig) -> EtcdStore:
    """Return the local member's own data, which no other server has confirmed."""
    return EtcdStore(EtcdGateway(_get_local_etcd_url(config), _create_local_context(config)))


def open_confirmed_store(config: ServerConfig, condition: MetadataCondition) -> ConfirmedStore:
    context, local_context = create_peer_client_context(config), _create_local_context(config)

    @cache
    def open_peer_store(url: str) -> AppliedStateReader:
        return AppliedStateReader(EtcdGateway(url, context))

    def get_peer_store(server_index: int) -> AppliedStateReader:
        server = config.servers[server_index]  # A replacement changes its address.
        return open_peer_store(format_url(server.host, server.etcd_client_port))

    def locate_supervisor(server_index: int) -> tuple[str, ssl.SSLContext]:
        if server_index == config.server_index:
            return format_url(get_local_host(config), config.address.supervisor_port), local_context
        server = config.servers[server_index]
        return format_url(server.host, server.supervisor_port), context

    # Each server prefers its successors, which spreads the load.
    server_count = len(config.servers)
    peer_indexes = [(config.server_index + i) % server_count for i in range(1, server_count)]
    gateway = _GuardedGateway(
        _get_local_etcd_url(config), local_context, condition, get_database_path(config)
    )
    recorder = RecorderClient(config, [config.server_index, *peer_indexes], locate_supervisor)
    return ConfirmedStore(gateway, condition, peer_indexes, get_peer_store, recorder)


def open_metadata_store(
    config: ServerConfig, condition: MetadataCondition | None = None
) -> MetadataStore:
    """Return a store that connects on first use.

    It raises UnavailableError until `supervise_metadata` has started the backend, and while
    `condition` is blocked.
    """
    if len(config.servers) == 1:
        return SqliteStore(get_sqlite_path(config))
    return open_confirmed_store(config, condition or MetadataCondition())
