"""A digest of all keys that is computed from their changes, and not from the database file.

A Raft snapshot copies a damaged database, so the equality of a copy and its source proves nothing.
The digest is a sum over the entries, which each watch event updates. It therefore describes what
was written, and any member can check its database against it. See journal/database-digest.md.
"""

import asyncio
import os
from collections.abc import Iterable
from contextlib import aclosing, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NoReturn

from pydantic import ValidationError

from layerfair._support.checksummed_json import add_checksum, read_json_file
from layerfair._support.concurrency import get_first_result
from layerfair._support.serialization import decode_json, encode_json
from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.metadata.etcd import EtcdStore
from layerfair.metadata.gateway import Json, ReplyTooLargeError
from layerfair.supervisor.stored_entries import ALL_KEYS, decode_entry, scan_entries
from layerfair.supervisor.stores import read_database_inode
from layerfair.supervisor.waiting import RETRY_DELAY_SECONDS

DIGEST_MODULUS = 2**63
REPAIR_KEY = b"cluster/repair"
"""Written last by `key_repair`: the sum of the hashes that the restored keys had as written."""
_FILE_BYTES = 256
_SAVE_INTERVAL_SECONDS = 0.02


@dataclass(frozen=True)
class ContentDigest:
    revision: int
    value: int
    inode: int | None
    """Of the database. None once that file was replaced, since its events may then be copies."""


async def compute_digest_value(store: EtcdStore, revision: int) -> int:
    value = 0
    async for entry in scan_entries(store, revision):
        value += entry.compute_hash()
    return value % DIGEST_MODULUS


def apply_events(digest: ContentDigest, events: Iterable[Json]) -> ContentDigest | None:
    """Return None if a revision or a replaced entry is missing, as after a compaction."""
    revision, value = digest.revision, digest.value
    replaced_value = 0  # Of the previous entries of the current revision's events.
    for event in events:
        entry, previous = decode_entry(event["kv"]), event.get("prev_kv")
        is_creation = int(event["kv"].get("version", 0)) == 1
        if entry.revision > revision + 1 or not (previous or is_creation):
            return None
        if entry.revision > revision:
            revision, replaced_value = entry.revision, 0
        if entry.key == REPAIR_KEY and entry.value.isdigit():  # Those entries were damaged.
            value += replaced_value - int(entry.value)
        if previous:
            previous_hash = decode_entry(previous).compute_hash()
            value, replaced_value = value - previous_hash, replaced_value + previous_hash
        if event.get("type") != "DELETE":
            value += entry.compute_hash()
    return replace(digest, revision=revision, value=value % DIGEST_MODULUS)


def _get_digest_path(config: ServerConfig) -> Path:
    return config.metadata_directory / "content-digest-v1.json"


def save_digest(config: ServerConfig, digest: ContentDigest | None) -> None:
    """Needs no sync: an older digest is still true, and a torn one fails its checksum."""
    content = add_checksum(encode_json(digest)) if digest else b""
    with (
        suppress(OSError),
        open(os.open(_get_digest_path(config), os.O_WRONLY | os.O_CREAT, 0o600), "wb", 0) as file,
    ):
        file.write(content.ljust(_FILE_BYTES))


def load_digest(config: ServerConfig) -> ContentDigest | None:
    with suppress(OSError, ValidationError):
        if (file := read_json_file(_get_digest_path(config))) and file.is_verified:
            return decode_json(ContentDigest, file.content)
    return None


class DigestTracker:
    """Covers one run of etcd. Its file is discarded with the database."""

    def __init__(self, config: ServerConfig, store: EtcdStore) -> None:
        self._config = config
        self._store = store
        self._digest = load_digest(config)
        self._recomputed, self._changed = asyncio.Event(), asyncio.Event()

    def read_digest(self) -> ContentDigest | None:
        """Forgets the inode of a replaced database, since the next file can reuse the number."""
        if self._digest and self._digest.inode not in (None, read_database_inode(self._config)):
            self._set_digest(replace(self._digest, inode=None))
        return self._digest

    async def recompute_digest(self, inode: int) -> None:
        """Start again from the database file `inode`, which a comparison has just verified."""
        revision = int((await self._store.gateway.read_status())["header"]["revision"])
        value = await compute_digest_value(self._store, revision)
        if read_database_inode(self._config) != inode:
            raise UnavailableError("the database was replaced during its scan")
        self._set_digest(ContentDigest(revision, value, inode))
        self._recomputed.set()

    def set_inode(self, inode: int) -> None:
        """The file `inode` has the contents of the digest's earlier file."""
        if self._digest:
            self._set_digest(replace(self._digest, inode=inode))

    async def run(self) -> None:
        await get_first_result([self._track_changes(), self._save_changes()])

    def _set_digest(self, digest: ContentDigest | None) -> None:
        self._digest = digest
        self._changed.set()

    async def _track_changes(self) -> NoReturn:
        while True:
            self._recomputed.clear()
            if self._digest is None:
                await self._recomputed.wait()
                continue
            try:
                await self._apply_watch_events(self._digest.revision + 1)
            except ReplyTooLargeError:
                self._set_digest(None)
            except UnavailableError:
                await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _apply_watch_events(self, start_revision: int) -> None:
        request = ALL_KEYS | {"start_revision": start_revision, "prev_kv": True}
        async with aclosing(
            self._store.gateway.stream("watch", {"create_request": request})
        ) as stream:
            async for message in stream:
                if self._recomputed.is_set() or self._digest is None:
                    return
                if message.get("canceled"):  # The revisions are compacted.
                    self._set_digest(None)
                    return
                self._set_digest(apply_events(self._digest, message.get("events", ())))

    async def _save_changes(self) -> NoReturn:
        while True:
            await self._changed.wait()
            self._changed.clear()
            await asyncio.to_thread(save_digest, self._config, self._digest)
            await asyncio.sleep(_SAVE_INTERVAL_SECONDS)
