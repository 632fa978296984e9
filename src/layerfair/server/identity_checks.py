"""Refuse to run a server that does not match its deployment, or whose data has a newer format."""

import asyncio
import logging
from contextlib import suppress
from dataclasses import dataclass

from layerfair._support.checksummed_json import add_checksum
from layerfair._support.concurrency import gather_or_cancel, get_seconds_until_tick
from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_stored_json
from layerfair.admin_actions.moves import list_abandoned_serials
from layerfair.admin_actions.server_changes import audit_agreed_settings, record_machine
from layerfair.backup.manifest import compute_file_digest
from layerfair.config import CONFIG_FILE_NAME, ServerConfig, list_revoked_serials
from layerfair.coordinator.bootstrap import BootstrapFile
from layerfair.deployment_identity import (
    IDENTITY_FILE_NAME,
    DeploymentIdentity,
    check_deployment_id,
    check_stored_identity,
    is_provisioned_without_id,
    read_stored_identities,
)
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata import RECHECK_SECONDS, Snapshot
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
from layerfair.server.model_context import ModelContext
from layerfair.supervisor.activation import has_metadata
from layerfair.supervisor.disk import read_record
from layerfair.supervisor.stores import get_sqlite_path, open_metadata_store
from layerfair.supervisor.waiting import WaitLog
from layerfair.tensors import ModelSchema
from layerfair.tls.contexts import get_loaded_serial
from layerfair.tls.revocation import extend_revocation_list

logger = logging.getLogger(__name__)

_PEER_TIMEOUT_SECONDS = 2.0
_RETRY_SECONDS = 0.1
_CERTIFICATE_CHECK_SECONDS = 2.0
_CHECKED_KEYS = (keys.DEPLOYMENT, keys.PUBLISHED, keys.ABANDONED_SERIALS, *AGREEMENT_KEYS)
_METADATA_SOURCE = "the metadata"


def check_local_files(config: ServerConfig) -> None:
    """Check the server directory and the data directory, without changing them."""
    decode_stored_json(ModelSchema, config.schema_path.read_bytes(), config.schema_path)
    path, model_path = config.bootstrap_path, config.initial_model_path
    bootstrap = decode_stored_json(BootstrapFile, path.read_bytes(), path)
    if not has_metadata(config):
        bootstrap.check_initial_model(model_path, compute_file_digest(model_path))
    for path, encoded in read_stored_identities(config).items():
        check_stored_identity(config, encoded, str(path))
    record = read_record(config)
    # Format 1 stored no identity, but its disk record names the servers.
    configured_names = {server.name for server in config.configured_servers}
    if record and (missing_names := sorted(set(record.observed_positions) - configured_names)):
        raise ConfigurationError(
            f"{config.directory} does not match its deployment: the list of servers in "
            f"{CONFIG_FILE_NAME} lacks {', '.join(missing_names)}. Undo the change"
        )


async def check_shared_state(config: ServerConfig) -> None:
    """Check the identities that reachable peers store, or a single server's metadata."""
    await (_check_peers(config) if len(config.servers) > 1 else check_single_server(config))


async def check_single_server(config: ServerConfig) -> None:
    """Check a single server's metadata, without changing it."""
    if len(config.servers) > 1 or not get_sqlite_path(config).exists():
        return
    metadata = open_metadata_store(config)
    try:
        snapshot = await metadata.read(keys.DEPLOYMENT, keys.PUBLISHED)
    finally:
        await metadata.close()
    is_unmarked = not (config.data_directory / IDENTITY_FILE_NAME).exists()
    if not _check_metadata(config, snapshot) and snapshot.get(keys.PUBLISHED) and is_unmarked:
        check_deployment_id(config, None, _METADATA_SOURCE)  # Format 1 stored no identity.


async def _check_peers(config: ServerConfig) -> None:
    client = PeerClient(config, PeerTable(len(config.servers)), "control_port")

    async def check_peer(index: int) -> None:
        with suppress(PeerError):
            encoded = await client.request_unconditionally(
                index, IDENTITY_PATH, b"", None, _PEER_TIMEOUT_SECONDS
            )
            name = config.servers[index].name
            # A server of an earlier release also answers a server of another deployment.
            is_old = decode_stored_json(DeploymentIdentity, encoded, name).predates_ids
            if not is_old or is_provisioned_without_id(config):
                check_stored_identity(config, encoded, name)

    try:
        await gather_or_cancel(map(check_peer, range(len(config.servers))))
    finally:
        await client.close()


async def wait_for_confirmation(config: ServerConfig, table: PeerTable) -> None:
    """Wait until a stored identity or a peer's heartbeat confirms the list of servers.

    With a wrong list, a rejoining supervisor could remove another server's etcd member.
    """
    wait_log = WaitLog("start etcd", table.metadata_condition)
    while not read_stored_identities(config) and table.server_count > 1 >= len(table.list_up()):
        wait_log.report("no other server has confirmed the list of servers")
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

    def __init__(self, context: ModelContext) -> None:
        self._context = context
        self._node = node = context.node
        self.metadata_checked = asyncio.Event()
        self.stored_identity: DeploymentIdentity | None = None
        """None until the coordinator has migrated the metadata to this release."""
        self._settings_difference: str | None = None
        self._recorded_serial: str | None = None
        self._checked_revision: int | None = None
        self._discard_count = node.table.metadata_condition.discard_count

    async def run(self) -> None:
        """Raise ConfigurationError on a mismatch, and ModelReplacedError on a new schema."""
        node = self._node
        while True:
            if node.table.metadata_condition.discard_count != self._discard_count:
                # The workers' caches may hold values from the damaged database.
                raise ModelReplacedError(self._context.schema, self._context.schema_version)
            try:
                await self._check_next_change()
            except (UnavailableError, OSError):
                await asyncio.sleep(_RETRY_SECONDS)

    async def _record_certificate(self) -> None:
        """Let a restore revoke the certificate, which an older deployment directory lacks."""
        # The deployment may be sealed. The next check tries again.
        with suppress(OSError, UnavailableError):
            config, metadata = self._node.config, self._node.metadata
            serial = f"{get_loaded_serial(config):x}"
            if serial != self._recorded_serial and await record_machine(
                metadata, config.address, serial
            ):
                self._recorded_serial = serial

    async def _check_next_change(self) -> None:
        config, metadata = self._node.config, self._node.metadata
        snapshot = await metadata.read(*_CHECKED_KEYS)
        identity = _check_metadata(config, snapshot)
        if serials := {int(serial, 16) for serial in list_abandoned_serials(snapshot)}:
            with suppress(OSError):  # The next check tries again.
                serials |= list_revoked_serials(config.servers)
                extend_revocation_list(config.revocation_list_path, serials)
        server_names = [server.name for server in config.servers]
        if record := plan_file_record(snapshot, server_names, config.address.name, config.rounds):
            if identity and identity.is_current:  # An earlier release may not read the entry.
                record = await audit_agreed_settings(metadata, record)
            await metadata.commit(record)
            return
        difference = describe_differing_files(snapshot).get(config.address.name)
        if difference and difference != self._settings_difference:
            logger.warning("this server's settings differ: %s", difference)
        self._settings_difference = difference
        if (revision := get_revision(snapshot, keys.DEPLOYMENT)) != self._checked_revision:
            if identity and (entry := snapshot.get(keys.DEPLOYMENT)):
                if (version := identity.schema_version) != self._context.schema_version:
                    raise ModelReplacedError(await read_schema(metadata, version), version)
                path = config.data_directory / IDENTITY_FILE_NAME
                # An earlier release, which may run until the migration, refuses a checksum.
                content = entry.value if identity.predates_ids else add_checksum(entry.value)
                with suppress(OSError):  # A server with a full disk still answers reads.
                    await asyncio.to_thread(replace_file, path, content)
            self.stored_identity = identity if identity and identity.is_current else None
            self._checked_revision = revision
            self.metadata_checked.set()
        for _ in range(round(RECHECK_SECONDS / _CERTIFICATE_CHECK_SECONDS)):
            if self.stored_identity:
                await self._record_certificate()
            if self._node.table.metadata_condition.is_blocked:
                return
            timeout = get_seconds_until_tick(_CERTIFICATE_CHECK_SECONDS)
            if await metadata.wait_for_change(_CHECKED_KEYS, snapshot.revision, timeout):
                return
