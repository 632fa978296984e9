"""An empty server joins a cluster that exists, and creates one only once it is activated.

No file can permit that, since a file is copied with its directory. See journal/activation.md.
"""

import asyncio
import logging
import secrets
import sqlite3
from contextlib import suppress
from pathlib import Path

from layerfair._support.concurrency import get_first_result
from layerfair._support.files import create_directory, delete_file, replace_file, sync_path
from layerfair.config import ServerConfig
from layerfair.deployment_id import read_deployment_id
from layerfair.deployment_identity import mark_data_directory
from layerfair.metadata.condition import MetadataCondition
from layerfair.metadata.sqlite import create_database
from layerfair.protocol.activation import ActivationState
from layerfair.supervisor.disk import DiskRecord, read_record, save_record
from layerfair.supervisor.peers import Peers
from layerfair.supervisor.stores import get_sqlite_path
from layerfair.supervisor.waiting import RETRY_DELAY_SECONDS, WaitLog

_POLL_SECONDS = 0.02
_NONCE_BYTES = 8

logger = logging.getLogger(__name__)


def has_metadata(config: ServerConfig) -> bool:
    """Return whether the data directory holds a database, even a damaged or discarded one."""
    if len(config.servers) == 1:
        return get_sqlite_path(config).exists()
    return any(config.data_directory.glob(f"{config.metadata_directory.name}*/[!.]*"))


def create_metadata(config: ServerConfig) -> None:
    """Make an empty server a founding member of a new cluster."""
    if len(config.servers) == 1:
        if not has_metadata(config):
            create_directory(config.metadata_directory)
            create_database(get_sqlite_path(config))
        sync_path(config.metadata_directory)
        mark_data_directory(config)
    elif not has_metadata(config):
        name, deployment_id = config.address.name, read_deployment_id(config)
        save_record(config, DiskRecord(server_name=name, deployment_id=deployment_id))


def describe_empty_server(config: ServerConfig) -> str:
    remedy = (
        "start the other servers, which it then joins"
        if len(config.servers) > 1
        else "mount its data directory and restart it"
    )
    return (
        f"{config.address.name} has no data. If the deployment is new, run "
        "`layerfair cluster activate` (for a move, `layerfair move finish`). "
        f"If it has run before, {remedy}, or restore a backup"
    )


def read_activation_state(config: ServerConfig, condition: MetadataCondition) -> ActivationState:
    identity = read_deployment_id(config), config.address.name
    if nonce := condition.activation_nonce:
        stored_nonce = f"{condition.stored_nonce:016x}" if condition.stored_nonce else ""
        return ActivationState(*identity, "empty", f"{nonce:016x}", stored_nonce)
    if len(config.servers) == 1:
        return ActivationState(*identity, "active" if has_metadata(config) else "joining")
    if (record := read_record(config)) is None:
        return ActivationState(*identity, "joining")
    return ActivationState(*identity, "founding" if record.is_founding else "active")


async def _wait_for_active_peer(peers: Peers) -> None:
    while True:
        with suppress(OSError):  # A full disk cannot store a new address.
            reports = (await peers.fetch_reports()).values()
            if any(report.record and not report.record.is_founding for report in reports):
                return
        await asyncio.sleep(2 * RETRY_DELAY_SECONDS)


def _get_nonce_path(config: ServerConfig) -> Path:
    """The file proves that this disk has not held metadata since the server was prepared."""
    return config.data_directory / "activation-nonce"


def _read_stored_nonce(config: ServerConfig) -> int:
    path = _get_nonce_path(config)
    return int.from_bytes(path.read_bytes()[:_NONCE_BYTES], "big") if path.exists() else 0


async def _create_metadata_on_request(config: ServerConfig, condition: MetadataCondition) -> None:
    """Nothing is written in a thread, which could write after a rejoin has begun."""
    wait_log = WaitLog("start", condition)
    while True:
        try:
            if condition.is_activation_requested:
                create_metadata(config)
                logger.info("activated as a founding member of a new cluster")
                return
            if condition.is_preparation_requested and not condition.stored_nonce:
                nonce = condition.activation_nonce
                replace_file(_get_nonce_path(config), nonce.to_bytes(_NONCE_BYTES, "big"))
                condition.stored_nonce = nonce
        except (OSError, sqlite3.OperationalError) as error:
            wait_log.report(f"cannot create the metadata: {error}; the disk may be full")
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        else:
            wait_log.report(describe_empty_server(config))
            await asyncio.sleep(_POLL_SECONDS)


async def wait_for_cluster(
    config: ServerConfig, condition: MetadataCondition, peers: Peers | None = None
) -> None:
    """Return once this server has metadata, or knows of a cluster that it must join."""
    if has_metadata(config) or (peers and config.address.generation):
        delete_file(_get_nonce_path(config))
        return
    condition.stored_nonce = _read_stored_nonce(config)
    condition.activation_nonce = secrets.randbits(64) | 1
    waits = [_create_metadata_on_request(config, condition)]
    await get_first_result([*waits, _wait_for_active_peer(peers)] if peers else waits)
    delete_file(_get_nonce_path(config))  # Before this server votes or answers.
    condition.activation_nonce, condition.problem = 0, ""
