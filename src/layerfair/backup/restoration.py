"""Load the backup in a server's directory into an empty deployment.

Only one server has that backup, so this does not depend on who coordinates. Every transaction
requires that no version is published, and the last one publishes. An interrupted load resumes.
"""

import asyncio
import logging
import os
import shutil
from collections.abc import Sequence

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.text import format_count
from layerfair.backup.manifest import Backup, open_backup
from layerfair.config import ServerConfig
from layerfair.coordinator.bootstrap import wait_for_peers
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata import MetadataStore, Transaction
from layerfair.rounds import keys
from layerfair.storage.catalog import encode_object_records
from layerfair.storage.layout import ObjectReference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.writer import write_object

logger = logging.getLogger(__name__)

RESTORE_DIRECTORY_NAME = "restore"
_CONCURRENCY = 4
_BATCH_KEY_COUNT = 2000
_BATCH_BYTES = 1 << 20
_PROGRESS_OBJECT_COUNT = 50


async def load_backup(config: ServerConfig, metadata: MetadataStore, network: ShardNetwork) -> None:
    """Do nothing unless this server has a backup to load. Delete that copy once it is loaded."""
    directory = config.directory / RESTORE_DIRECTORY_NAME
    if not directory.exists():
        return
    if not (await metadata.read(keys.PUBLISHED)).get(keys.PUBLISHED):
        await wait_for_peers(network.table)
        try:
            backup = await asyncio.to_thread(open_backup, directory)
            await _load_objects(backup, metadata, network)
        except ConfigurationError as error:
            raise UnavailableError(f"{error}; copy {directory} again") from None
        await _load_metadata(backup, metadata)
        logger.info("the backup is restored as version %d", backup.manifest.published_version)
    await asyncio.to_thread(shutil.rmtree, directory)


async def _commit_while_unpublished(
    metadata: MetadataStore, puts: dict[str, bytes], delete_prefixes: Sequence[str] = ()
) -> None:
    transaction = Transaction({keys.PUBLISHED: 0}, puts, delete_prefixes=delete_prefixes)
    if not await metadata.commit(transaction):
        raise UnavailableError("a version was published while the backup was being loaded")


async def _load_objects(backup: Backup, metadata: MetadataStore, network: ShardNetwork) -> None:
    loaded = await metadata.read(keys.build_range(keys.LOADED_OBJECTS))
    remaining = [
        r for r in backup.manifest.objects if not loaded.get(keys.LOADED_OBJECTS + r.object_id)
    ]

    async def load_next() -> None:
        while remaining:
            if len(remaining) % _PROGRESS_OBJECT_COUNT == 0:
                logger.info("loading the backup: %s left", format_count(len(remaining), "object"))
            await _load_object(backup, remaining.pop(), metadata, network)

    await gather_or_cancel(load_next() for _ in range(_CONCURRENCY))


async def _load_object(
    backup: Backup, reference: ObjectReference, metadata: MetadataStore, network: ShardNetwork
) -> None:
    path = await asyncio.to_thread(backup.get_verified_path, reference)
    # The object keeps its ID across attempts. The collection of an aborted intent could therefore
    # delete a later attempt's shards, so the object is recorded first and has no intent.
    await _commit_while_unpublished(metadata, encode_object_records(reference))
    with path.open("rb") as file:

        async def read_range(start: int, stop: int) -> bytes:
            return await asyncio.to_thread(os.pread, file.fileno(), stop - start, start)

        await write_object(network, reference, read_range)
    await _commit_while_unpublished(metadata, {keys.LOADED_OBJECTS + reference.object_id: b""})


async def _load_metadata(backup: Backup, metadata: MetadataStore) -> None:
    """Write the backup's metadata, credentials last, so that no request sees a part of it."""
    last: dict[str, bytes] = {}
    batch: dict[str, bytes] = {}
    batch_bytes = 0
    for key, value, _ in backup.manifest.entries:
        if key == keys.PUBLISHED or key.startswith(keys.CREDENTIALS):
            last[key] = value.encode()
            continue
        batch[key] = value.encode()
        batch_bytes += len(key) + len(value)
        if len(batch) >= _BATCH_KEY_COUNT or batch_bytes >= _BATCH_BYTES:
            await _commit_while_unpublished(metadata, batch)
            batch, batch_bytes = {}, 0
    await _commit_while_unpublished(metadata, batch | last, [keys.LOADED_OBJECTS])
