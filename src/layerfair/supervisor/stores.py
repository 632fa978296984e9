"""Connects a server's processes to its metadata backend."""

from pathlib import Path

from layerfair.config import ServerConfig, format_url
from layerfair.metadata import MetadataStore
from layerfair.metadata.etcd import EtcdStore
from layerfair.metadata.gateway import EtcdGateway
from layerfair.metadata.sqlite import SqliteStore
from layerfair.tls.contexts import create_peer_client_context

_LOOPBACK_BY_WILDCARD = {"0.0.0.0": "127.0.0.1", "::": "::1"}


def get_sqlite_path(config: ServerConfig) -> Path:
    return config.metadata_directory / "metadata.sqlite"


def open_local_etcd(config: ServerConfig) -> EtcdStore:
    context = create_peer_client_context(config)
    context.check_hostname = False  # The certificate need not name listen_host.
    host = _LOOPBACK_BY_WILDCARD.get(config.listen_host, config.listen_host)
    return EtcdStore(EtcdGateway(format_url(host, config.address.etcd_client_port), context))


def open_metadata_store(config: ServerConfig) -> MetadataStore:
    """Return a store that connects on first use.

    It raises UnavailableError until `supervise_metadata` has started the backend.
    """
    if len(config.servers) == 1:
        return SqliteStore(get_sqlite_path(config))
    return open_local_etcd(config)
