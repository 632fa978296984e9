"""TLS contexts of a server. Only servers hold certificates signed by the deployment's CA."""

import asyncio
import logging
import ssl
from collections.abc import Set
from datetime import datetime
from pathlib import Path
from typing import Any, NoReturn
from weakref import WeakKeyDictionary, WeakSet

from layerfair.config import ServerConfig, list_revoked_serials
from layerfair.errors import ConfigurationError
from layerfair.tls.certificates import (
    check_certificate,
    describe_expiry,
    read_expiry_time,
    read_serial,
)
from layerfair.tls.revocation import read_revocation_list

RELOAD_INTERVAL_SECONDS = 2.0
_REVOKED_MESSAGE = "the peer's certificate belongs to a replaced machine"
_MAX_RECORD_BYTES = 16 * 1024

logger = logging.getLogger(__name__)

_configs_by_context: WeakKeyDictionary[ssl.SSLContext, ServerConfig] = WeakKeyDictionary()
# By `identity_path`.
_expiry_times: dict[Path, datetime] = {}
_serials: dict[Path, int] = {}
_reload_errors: dict[Path, str] = {}


class _RecordSizedSSLObject(ssl.SSLObject):
    """Allocate at most one TLS record per read, which is all that a read can return.

    uvloop requests 256 KiB, and `ssl` shrinks the result in place. The small remainder then splits
    a free block that the next read would have reused, so the heap grows (journal/soak.md).
    """

    _sslobj: Any
    _is_revoked = False

    def read(self, len: int = 1024, buffer: Any = None) -> Any:
        if self._is_revoked:
            raise ConnectionAbortedError(_REVOKED_MESSAGE)
        # This runs for every record: calling `super().read` and `min` slows decryption by 7%.
        if buffer is not None:
            return self._sslobj.read(len, buffer)
        return self._sslobj.read(len if len < _MAX_RECORD_BYTES else _MAX_RECORD_BYTES)


class _PeerSSLObject(_RecordSizedSSLObject):
    """A connection between servers. OpenSSL itself accepts only revocations that the CA signed."""

    _serial: int

    def do_handshake(self) -> None:
        super().do_handshake()
        self._serial = _get_peer_serial(self)
        self.refresh_revocation(_read_revoked_serials(_configs_by_context[self.context]))
        if self._is_revoked:
            raise ssl.SSLCertVerificationError(_REVOKED_MESSAGE)
        _peer_connections.add(self)

    def refresh_revocation(self, revoked_serials: Set[int]) -> None:
        self._is_revoked = self._serial in revoked_serials


_peer_connections: WeakSet[_PeerSSLObject] = WeakSet()


def _get_peer_serial(connection: ssl.SSLObject) -> int:
    certificate: Any = connection.getpeercert()
    return int(certificate["serialNumber"], 16)


def _read_revoked_serials(config: ServerConfig) -> Set[int]:
    listed_serials = read_revocation_list(config.revocation_list_path)  # With abandoned moves.
    return listed_serials | list_revoked_serials(config.servers)


def is_peer_revoked(config: ServerConfig, connection: ssl.SSLObject) -> bool:
    return _get_peer_serial(connection) in _read_revoked_serials(config)


def _refresh_revocations() -> None:
    """Read each list once, since a process has connections to every peer."""
    serials_by_config: dict[int, Set[int]] = {}
    for connection in list(_peer_connections):
        config = _configs_by_context[connection.context]
        if id(config) not in serials_by_config:
            serials_by_config[id(config)] = _read_revoked_serials(config)
        connection.refresh_revocation(serials_by_config[id(config)])


def _record_loaded_certificate(path: Path) -> None:
    _expiry_times[path], _serials[path] = read_expiry_time(path), read_serial(path)


def _create_context(config: ServerConfig, protocol: ssl._SSLMethod) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.sslobject_class = _RecordSizedSSLObject
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    try:
        context.load_cert_chain(config.identity_path)
        context.load_verify_locations(config.ca_path)
        _record_loaded_certificate(config.identity_path)
    except (OSError, ValueError) as error:
        raise ConfigurationError(
            f"cannot load {config.identity_path} and {config.ca_path}: {error}"
        ) from error
    _configs_by_context[context] = config
    return context


def create_api_context(config: ServerConfig) -> ssl.SSLContext:
    """Return the API port's context, which requests no client certificate."""
    return _create_context(config, ssl.PROTOCOL_TLS_SERVER)


def create_supervisor_context(config: ServerConfig) -> ssl.SSLContext:
    """Require a server's certificate. The request handler must call `is_peer_revoked`."""
    context = _create_context(config, ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_REQUIRED
    context.num_tickets = 0  # No server resumes a session.
    return context


def create_peer_server_context(config: ServerConfig) -> ssl.SSLContext:
    context = create_supervisor_context(config)
    context.sslobject_class = _PeerSSLObject
    return context


def create_peer_client_context(config: ServerConfig) -> ssl.SSLContext:
    context = _create_context(config, ssl.PROTOCOL_TLS_CLIENT)
    context.sslobject_class = _PeerSSLObject
    return context


def get_loaded_expiry_time(config: ServerConfig) -> datetime:
    """Return when the certificate that this process uses expires. The file may have another."""
    return _expiry_times[config.identity_path]


def get_loaded_serial(config: ServerConfig) -> int:
    return _serials[config.identity_path]


def describe_certificate_problem(config: ServerConfig) -> str | None:
    """A refused file is a problem too, since etcd and each new worker read it."""
    if expiry := describe_expiry(get_loaded_expiry_time(config)):
        return f"its certificate {expiry}"
    return _reload_errors.get(config.identity_path)


def check_own_certificate(config: ServerConfig) -> None:
    """Ignore the revocations by a successor of this machine, which have their own error."""
    servers = [config.address if s.name == config.address.name else s for s in config.servers]
    serials = list_revoked_serials(servers)
    check_certificate(config.identity_path, config.ca_path, config.address.host, serials)


def _reload_contexts(config: ServerConfig) -> None:
    check_own_certificate(config)
    path = config.identity_path
    # A failed load leaves a context unusable, so try a partly copied file elsewhere.
    ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(path)
    for context, context_config in list(_configs_by_context.items()):
        if context_config.identity_path == path:
            context.load_cert_chain(path)
    _record_loaded_certificate(path)


async def reload_certificates(config: ServerConfig) -> NoReturn:
    """Apply a renewed certificate to every context that this process created from `config`.

    Run one such task in each process. It also ends established connections to revoked peers.
    """
    path, loaded_identity = config.identity_path, None
    while True:
        _refresh_revocations()
        try:
            if (identity := path.read_bytes()) != loaded_identity:
                _reload_contexts(config)
                loaded_identity = identity
            _reload_errors.pop(path, None)
        except (OSError, ValueError, ConfigurationError) as error:
            message = f"cannot reload {path}: {error}"
            if message != _reload_errors.get(path):
                logger.warning("%s", message)
            _reload_errors[path] = message
        await asyncio.sleep(RELOAD_INTERVAL_SECONDS)
