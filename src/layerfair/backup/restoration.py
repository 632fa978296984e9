"""Load a snapshot into an empty deployment: the backup in a server's directory, or that of a move.

This does not depend on who coordinates. Every transaction requires that no version is published,
and the last one publishes. An interrupted load resumes.
"""

import asyncio
import hashlib
import json
import logging
import os
import shutil
from collections.abc import Iterator, Mapping
from dataclasses import replace
from itertools import filterfalse
from typing import IO

from xxhash import xxh3_64_digest

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import encode_json
from layerfair._support.text import format_count
from layerfair.backup.manifest import FORMAT_VERSION, Backup, Manifest, get_object_name, open_backup
from layerfair.config import ServerConfig
from layerfair.coordinator.bootstrap import wait_for_peers
from layerfair.errors import ConfigurationError, RequestError, UnavailableError
from layerfair.metadata import MetadataStore, Transaction
from layerfair.rounds import keys
from layerfair.rounds.models import scope_key
from layerfair.rounds.records import list_evaluations
from layerfair.storage.catalog import OBJECT_PREFIX, encode_object_records, list_objects
from layerfair.storage.large_values import encode_owner_record, find_value_object
from layerfair.storage.layout import Layout, ObjectReference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.reader import open_reader
from layerfair.storage.writer import write_object

logger = logging.getLogger(__name__)

RESTORE_DIRECTORY_NAME = "restore"
SNAPSHOT_DIGEST_KEY = f"{keys.LOADED_OBJECTS}/batch-0"
"""Exists once `load_metadata` has begun. Until 0.5, it was also the key of the first batch."""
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
        await metadata.commit(plan_opening(await load_metadata(backup.manifest, metadata)))
        logger.info("the backup is restored as version %d", backup.manifest.published_version)
    await asyncio.to_thread(shutil.rmtree, directory)


async def commit_while_unpublished(metadata: MetadataStore, puts: dict[str, bytes]) -> None:
    if not await metadata.commit(Transaction({keys.PUBLISHED: 0}, puts)):
        raise UnavailableError("a version was published while the snapshot was being loaded")


async def list_loaded_ids(metadata: MetadataStore, network: ShardNetwork) -> set[str]:
    """Return the objects that were loaded and can still be read. Disks may have been lost since."""
    snapshot = await metadata.read(
        keys.build_range(keys.LOADED_OBJECTS, keys_only=True), keys.build_range(OBJECT_PREFIX)
    )
    references = [
        r for r in list_objects(snapshot) if snapshot.get(keys.LOADED_OBJECTS + r.object_id)
    ]
    if not references:
        return set()
    reader = await open_reader(network, (r.object_id for r in references), is_intact_required=True)
    if network.table.server_count - len(reader.unresponsive_servers) < network.table.majority_count:
        raise UnavailableError("too few servers have listed their shards")

    def is_readable(reference: ObjectReference) -> bool:
        shard_indexes = {shard for _, shard in reader.holders.get(reference.object_id, ())}
        return reference.size == 0 or len(shard_indexes) >= network.table.majority_count

    return {reference.object_id for reference in filter(is_readable, references)}


async def _load_objects(backup: Backup, metadata: MetadataStore, network: ShardNetwork) -> None:
    loaded_ids = await list_loaded_ids(metadata, network)
    remaining = [r for r in backup.manifest.objects if r.object_id not in loaded_ids]

    async def load_next() -> None:
        while remaining:
            if len(remaining) % _PROGRESS_OBJECT_COUNT == 0:
                logger.info("loading the backup: %s left", format_count(len(remaining), "object"))
            path = await asyncio.to_thread(backup.get_verified_path, reference := remaining.pop())
            digest = backup.digests[get_object_name(reference)]
            with path.open("rb") as file:
                await load_object(file, reference, digest, metadata, network)

    await gather_or_cancel(load_next() for _ in range(_CONCURRENCY))


def _hash_batches(file: IO[bytes], layout: Layout) -> tuple[str, dict[int, bytes]]:
    """Return the file's SHA-256 digest, and the checksum of each batch by its first byte."""
    digest, checksums = hashlib.sha256(), {}
    for start, stop in map(layout.get_byte_range, layout.list_batches()):
        digest.update(content := os.pread(file.fileno(), stop - start, start))
        checksums[start] = xxh3_64_digest(content)
    return digest.hexdigest(), checksums


async def load_object(
    file: IO[bytes],
    reference: ObjectReference,
    expected_digest: str,
    metadata: MetadataStore,
    network: ShardNetwork,
    reserved_bytes: int = 0,
) -> None:
    """Verify each byte before it is written, since no later attempt replaces a complete shard."""
    error = UnavailableError(f"the copy of object {reference.object_id} changed on a disk")
    digest, checksums = await asyncio.to_thread(_hash_batches, file, network.get_layout(reference))
    if digest != expected_digest:
        raise error

    async def read_range(start: int, stop: int) -> bytes:
        content = await asyncio.to_thread(os.pread, file.fileno(), stop - start, start)
        if xxh3_64_digest(content) != checksums[start]:
            raise error
        return content

    # The object keeps its ID across attempts. The collection of an aborted intent could therefore
    # delete a later attempt's shards, so the object is recorded first and has no intent.
    await commit_while_unpublished(metadata, encode_object_records(reference))
    await write_object(network, reference, read_range, reserved_bytes)
    await commit_while_unpublished(metadata, {keys.LOADED_OBJECTS + reference.object_id: b""})


def _get_batch_key(batch_index: int) -> str:
    """Each format has its own batches, so a load starts again after an upgrade."""
    return f"{keys.LOADED_OBJECTS}/format-{FORMAT_VERSION}/batch-{batch_index}"


def create_other_snapshot_error() -> RequestError:
    return RequestError(
        "conflict",
        "the new servers hold a snapshot that the old deployment no longer has, so this move can "
        "never finish. Run `layerfair move abandon`, and prepare another in a new directory",
    )


def _is_final_entry(key: str) -> bool:
    """Return whether requests or the coordinator's tasks start once `key` exists."""
    return key == keys.PUBLISHED or key.startswith((keys.CREDENTIALS, keys.MODELS))


def _list_loaded_values(manifest: Manifest) -> dict[str, bytes]:
    """Store each evaluation's order of arrival, which its revision has given until now.

    Omit the attachments whose objects were lost, so that they can be attached again.
    """
    values, stored = {}, {None, *manifest.objects}
    for key, text, _ in manifest.entries:
        if find_value_object(value := text.encode()) in stored:
            values[key] = value
    for name, snapshot in manifest.build_model_snapshots().items():
        for version in {int(entry.key.split("/")[1]) for entry in snapshot.list(keys.EVALUATIONS)}:
            for index, evaluation in enumerate(list_evaluations(snapshot, version)):
                key = keys.build_key(keys.EVALUATIONS, version, evaluation.member_id)
                values[scope_key(name, key)] = encode_json(replace(evaluation, arrival_index=index))
    return dict(sorted(values.items()))


def _iterate_batches(values: Mapping[str, bytes]) -> Iterator[dict[str, bytes]]:
    batch: dict[str, bytes] = {}
    batch_bytes = 0
    for key in filterfalse(_is_final_entry, values):
        if len(batch) >= _BATCH_KEY_COUNT or batch_bytes >= _BATCH_BYTES:
            yield batch
            batch, batch_bytes = {}, 0
        batch[key] = values[key]
        if reference := find_value_object(values[key]):
            batch |= encode_owner_record(key, reference)
        batch_bytes += len(key) + len(values[key])
    yield batch


async def _commit_once(metadata: MetadataStore, marker_key: str, puts: dict[str, bytes]) -> None:
    """Do nothing if `marker_key` exists, or a version is published."""
    revisions = {keys.PUBLISHED: 0, marker_key: 0}
    while not await metadata.commit(Transaction(revisions, puts)):
        if any(map((await metadata.read(*revisions)).get, revisions)):
            break  # Otherwise the intent of a large value was aborted.


async def load_metadata(manifest: Manifest, metadata: MetadataStore) -> dict[str, bytes]:
    """Write most entries, and return the rest for `plan_opening`.

    Each batch is written at most once, so that a repeated load resumes.
    The digest of all entries is stored first, so that two snapshots are never mixed.
    """
    entries = sorted((key, value) for key, value, _ in manifest.entries)
    digest = hashlib.sha256(json.dumps(entries).encode()).hexdigest().encode()
    await _commit_once(metadata, SNAPSHOT_DIGEST_KEY, {SNAPSHOT_DIGEST_KEY: digest})
    entry = (await metadata.read(SNAPSHOT_DIGEST_KEY)).get(SNAPSHOT_DIGEST_KEY)
    if entry and entry.value not in (digest, b""):  # 0.3 wrote an empty value.
        raise create_other_snapshot_error()
    values = await asyncio.to_thread(_list_loaded_values, manifest)
    for index, batch in enumerate(_iterate_batches(values)):
        await _commit_once(metadata, key := _get_batch_key(index), batch | {key: b""})
    return {key: value.encode() for key, value, _ in manifest.entries if _is_final_entry(key)}


def plan_opening(final_entries: dict[str, bytes]) -> Transaction:
    return Transaction({keys.PUBLISHED: 0}, final_entries, delete_prefixes=[keys.LOADED_OBJECTS])
