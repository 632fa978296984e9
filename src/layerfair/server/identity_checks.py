"""Refuse to run a server that does not match its deployment, or whose data has a newer format."""

import asyncio
import logging
from contextlib import suppress
from dataclasses import dataclass

from layerfair._support.concurrency import gather_or_cancel, get_seconds_until_tick
from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_stored_json
from layerfair.config import CONFIG_FILE_NAME, ServerConfig
from layerfair.coordinator.bootstrap import BootstrapFile
from layerfair.deployment_identity import (
    IDENTITY_FILE_NAME,
    DeploymentIdentity,
    check_stored_identity,
    list_identity_paths,
)
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata import RECHECK_SECONDS, Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import Published, get_revision
from layerfair.rounds.schemas import read_schema
from layerfair.rounds.settings_agreement import (
    AGREEMENT_KEYS,
    describe_differing_files,
    plan_file_record,
)
from layerfair.rpc import PeerClient, PeerError, PeerTable
from layerfair.rpc.handshake import IDENTITY_PATH
from layerfair.server.node import Node
from layerfair.supervisor.disk import list_recorded_servers
from layerfair.supervisor.stores import get_sqlite_path, open_metadata_store
from layerfair.tensors import ModelSchema
from layerfair.tls.certificates import read_serial

logger = logging.getLogger(__name__)

_PEER_TIMEOUT_SECONDS = 2.0
_RETRY_SECONDS = 0.1
_CERTIFICATE_CHECK_SECONDS = 2.0
_CHECKED_KEYS = (keys.DEPLOYMENT, keys.PUBLISHED, *AGREEMENT_KEYS)
_METADATA_SOURCE = "the metadata"


def check_local_files(config: ServerConfig) -> None:
    """Check the server directory and the data directory, without changing them."""
    decode_stored_json(ModelSchema, config.schema_path.read_bytes(), config.schema_path)
    decode_stored_json(BootstrapFile, config.bootstrap_path.read_bytes(), config.bootstrap_path)
    for path in list_identity_paths(config):
        check_stored_identity(config, path.read_bytes(), str(path))
    # Format 1 stored no identity, but its disk record names the servers.
    configured_names = {server.name for server in config.configured_servers}
    if missing_names := sorted(set(list_recorded_servers(config)) - configured_names):
        raise ConfigurationError(
            f"{config.directory} does not match its deployment: the list of servers in "
            f"{CONFIG_FILE_NAME} lacks {', '.join(missing_names)}. Undo the change"
        )


async def check_shared_state(config: ServerConfig) -> None:
    """Check the identities that reachable peers store, or a single server's metadata."""
    if len(config.servers) > 1:
        await _check_peers(config)
    elif get_sqlite_path(config).exists():
        metadata = open_metadata_store(config)
        try:
            _check_metadata(config, await metadata.read(keys.DEPLOYMENT, keys.PUBLISHED))
        finally:
            await metadata.close()


async def _check_peers(config: ServerConfig) -> None:
    client = PeerClient(config, PeerTable(len(config.servers)), "control_port")

    async def check_peer(index: int) -> None:
        with suppress(PeerError):
            encoded = await client.request_unconditionally(
                index, IDENTITY_PATH, b"", None, _PEER_TIMEOUT_SECONDS
            )
            check_stored_identity(config, encoded, config.servers[index].name)

    try:
        await gather_or_cancel(map(check_peer, range(len(config.servers))))
    finally:
        await client.close()


async def wait_for_confirmation(config: ServerConfig, table: PeerTable) -> None:
    """Wait until a stored identity or a peer's heartbeat confirms the list of servers.

    With a wrong list, a rejoining supervisor could remove another server's etcd member.
    """
    while not list_identity_paths(config) and table.server_count > 1 >= len(table.list_up()):
        await _check_peers(config)
        await asyncio.sleep(_RETRY_SECONDS)


def _check_metadata(config: ServerConfig, snapshot: Snapshot) -> DeploymentIdentity | None:
    """Return the stored identity, which a new deployment and format 1 lack."""
    if published := snapshot.get(keys.PUBLISHED):
        decode_stored_json(Published, published.value, _METADATA_SOURCE)
    entry = snapshot.get(keys.DEPLOYMENT)
    return check_stored_identity(config, entry.value, _METADATA_SOURCE) if entry else None


@dataclass
class ModelReplacedError(Exception):
    """The server must start its workers again, with this schema."""

    schema: ModelSchema
    schema_version: int


class IdentityMonitor:
    """Compares a running server with the metadata, where it records its settings and serial."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self.metadata_checked = asyncio.Event()
        self.stored_identity: DeploymentIdentity | None = None
        """None until the coordinator has migrated the metadata to this release."""
        self._settings_difference: str | None = None
        self._certificate_key: str | None = None
        self._checked_revision: int | None = None

    async def run(self) -> None:
        """Raise ConfigurationError on a mismatch, and ModelReplacedError on a new schema."""
        while True:
            try:
                await self._check_next_change()
            except (UnavailableError, OSError):
                await asyncio.sleep(_RETRY_SECONDS)

    async def _record_certificate(self) -> None:
        """Let a restore revoke the certificate, which an older deployment directory lacks."""
        # The file may be being replaced, or the deployment sealed. The next check tries again.
        with suppress(OSError, ValueError, UnavailableError):
            key = f"{keys.CERTIFICATES}{read_serial(self._node.config.identity_path):x}"
            if key != self._certificate_key:
                await self._node.metadata.commit(Transaction(puts={key: b""}))
                self._certificate_key = key

    async def _check_next_change(self) -> None:
        config, metadata = self._node.config, self._node.metadata
        snapshot = await metadata.read(*_CHECKED_KEYS)
        identity = _check_metadata(config, snapshot)
        server_names = [server.name for server in config.servers]
        if record := plan_file_record(snapshot, server_names, config.address.name, config.rounds):
            await metadata.commit(record)
            return
        difference = describe_differing_files(snapshot).get(config.address.name)
        if difference and difference != self._settings_difference:
            logger.warning("this server's settings differ: %s", difference)
        self._settings_difference = difference
        if (revision := get_revision(snapshot, keys.DEPLOYMENT)) != self._checked_revision:
            if identity and (entry := snapshot.get(keys.DEPLOYMENT)):
                if (version := identity.schema_version) != self._node.schema_version:
                    raise ModelReplacedError(await read_schema(metadata, version), version)
                path = config.data_directory / IDENTITY_FILE_NAME
                with suppress(OSError):  # A server with a full disk still answers reads.
                    await asyncio.to_thread(replace_file, path, entry.value)
            self.stored_identity = identity if identity and identity.is_current else None
            self._checked_revision = revision
            self.metadata_checked.set()
        for _ in range(round(RECHECK_SECONDS / _CERTIFICATE_CHECK_SECONDS)):
            if self.stored_identity:
                await self._record_certificate()
            timeout = get_seconds_until_tick(_CERTIFICATE_CHECK_SECONDS)
            if await metadata.wait_for_change(_CHECKED_KEYS, snapshot.revision, timeout):
                return
