"""Store large metadata values as objects, so that the metadata backend holds only small ones.

A round's record grows with its members and layers, and etcd cannot restart after it has logged a
transaction of 10 MB. The key of a large value holds a pointer to an object. The same transaction
writes an owner record that names the key, and the object is reachable while that record exists.
"""

import asyncio
import json
import zlib
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import nullcontext
from dataclasses import replace

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import decode_json, encode_json
from layerfair.metadata import RECHECK_SECONDS, MetadataStore, Range, Snapshot, Transaction
from layerfair.metadata.store import MAX_TRANSACTION_BYTES
from layerfair.storage.catalog import INTENT_PREFIX, Intent, declare_intent, encode_object_records
from layerfair.storage.confirmation import confirm_snapshot
from layerfair.storage.layout import ObjectReference, create_reference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.reader import read_object
from layerfair.storage.writer import create_memory_source, write_object

MAX_VALUE_BYTES = 256 * 1024
OWNER_PREFIX = "value-owner/"  # The key that points to an object, by object ID
_POINTER_PREFIX = b"\0zlib-object-v1 "  # Every other value is text.
# The rest of a transaction is for the pointers, their records and the checksums.
_MAX_INLINE_BYTES = MAX_TRANSACTION_BYTES - (1 << 20)
_VALUE_KIND = "value"
_USED_ID_COUNT = 1024
_MIN_OBJECT_BYTES = 8 * 1024
_CACHED_VALUE_COUNT = 4
_MAX_CACHE_BYTES = 32 << 20  # For further values, such as many models' lists of members.
_MAX_RELEASE_COUNT = 1000
_DEPLOYMENT_KEY, _PUBLISHED_KEY = "deployment", "published"
_FIRST_CHECKSUM_FORMAT = 4


def _select_large_keys(transaction: Transaction) -> list[str]:
    """Return the keys of the large values, and of as many next largest as must make room."""
    puts, selected = transaction.puts, []
    excess_bytes = transaction.count_bytes() - _MAX_INLINE_BYTES
    min_size = _MIN_OBJECT_BYTES if excess_bytes > 0 else MAX_VALUE_BYTES
    for key in sorted((k for k in puts if len(puts[k]) > min_size), key=lambda k: -len(puts[k])):
        if excess_bytes > 0 or len(puts[key]) > MAX_VALUE_BYTES:
            selected.append(key)
            excess_bytes -= len(puts[key])
    return selected


def create_value_id() -> str:
    """As a spare ID of the intent that a transaction consumes, it saves a large value's own."""
    return create_reference(_VALUE_KIND, 0).object_id


def _decode_pointer(pointer: bytes) -> ObjectReference:
    return decode_json(ObjectReference, pointer.removeprefix(_POINTER_PREFIX))


def find_value_object(value: bytes) -> ObjectReference | None:
    """Return the object that `value` points to, or None if it is no pointer."""
    return _decode_pointer(value) if value.startswith(_POINTER_PREFIX) else None


def encode_owner_record(key: str, reference: ObjectReference) -> dict[str, bytes]:
    """It must be in the transaction that writes the pointer."""
    return {OWNER_PREFIX + reference.object_id: key.encode()}


class LargeValueStore:
    """Implements `MetadataStore` for values of any size, on top of `backend`."""

    def __init__(self, backend: MetadataStore, network: ShardNetwork) -> None:
        self.backend = backend
        self._is_migrated = False
        self._network = network
        self._value_by_pointer: dict[bytes, bytes] = {}
        self._used_ids: deque[str] = deque(maxlen=_USED_ID_COUNT)
        self._load_lock = asyncio.Lock()

    async def read(self, *ranges: Range | str) -> Snapshot:
        return await self.read_with_pointers(lambda key: False, *ranges)

    async def read_with_pointers(
        self, is_pointer_kept: Callable[[str], bool], *ranges: Range | str
    ) -> Snapshot:
        """Return the pointer instead of a large value, if `is_pointer_kept` accepts its key."""
        snapshot = await self.backend.read(*ranges)
        for entry in snapshot.list(""):
            if entry.value.startswith(_POINTER_PREFIX) and not is_pointer_kept(entry.key):
                snapshot.set_value(entry.key, await self._load_value(entry.value))
        return snapshot

    async def commit(self, transaction: Transaction) -> int | None:
        puts = dict(transaction.puts)
        if not (large_keys := _select_large_keys(transaction)):
            return await self.backend.commit(await self._request_checksums(transaction))
        contents, undeclared = {}, []
        for key in large_keys:
            content = await asyncio.to_thread(zlib.compress, puts[key], 1)
            if spare_id := self._take_spare_id(transaction):
                reference = ObjectReference(spare_id, len(content))
                puts |= encode_object_records(reference)
            else:
                undeclared.append(reference := create_reference(_VALUE_KIND, len(content)))
            contents[reference] = content
            puts[key] = _POINTER_PREFIX + encode_json(reference)
            puts |= encode_owner_record(key, reference)
            self._cache_value(puts[key], transaction.puts[key])
        declaration = declare_intent(self.backend, *undeclared) if undeclared else None
        async with declaration or nullcontext(Intent((), revision=0)) as intent:
            await gather_or_cancel(
                write_object(self._network, reference, create_memory_source(content))
                for reference, content in contents.items()
            )
            transaction = intent.extend(replace(transaction, puts=puts))
            revision = await self.backend.commit(await self._request_checksums(transaction))
            intent.is_consumed = revision is not None
        return revision

    async def wait_for_change(
        self,
        prefixes: str | Sequence[str],
        after_revision: int,
        timeout: float = RECHECK_SECONDS,
        key_count: int = 1,
    ) -> bool:
        return await self.backend.wait_for_change(prefixes, after_revision, timeout, key_count)

    async def list_alarms(self) -> list[str]:
        return await self.backend.list_alarms()

    async def get_size_bytes(self) -> int:
        return await self.backend.get_size_bytes()

    async def close(self) -> None:
        await self.backend.close()

    def _take_spare_id(self, transaction: Transaction) -> str | None:
        """Use each ID once, so that a retry does not rewrite the shards of a committed value."""
        for key in transaction.expected_revisions.keys() & transaction.deletes:
            object_id = key.removeprefix(INTENT_PREFIX)
            if key.startswith(f"{INTENT_PREFIX}{_VALUE_KIND}-") and object_id not in self._used_ids:
                self._used_ids.append(object_id)
                return object_id
        return None

    async def _request_checksums(self, transaction: Transaction) -> Transaction:
        """Add checksums unless a server of an earlier format may still have to read the values.

        The identity never has one, so that such a server can read that it must stop.
        """
        is_initial = transaction.expected_revisions.get(_PUBLISHED_KEY) == 0
        is_supported = self._is_migrated or is_initial or _DEPLOYMENT_KEY in transaction.puts
        if transaction.puts and not is_supported:
            entry = (await self.backend.read(_DEPLOYMENT_KEY)).get(_DEPLOYMENT_KEY)
            if entry and json.loads(entry.value)["format_version"] >= _FIRST_CHECKSUM_FORMAT:
                is_supported = self._is_migrated = True
        if not is_supported:
            return transaction
        return replace(transaction, checksummed_keys=transaction.puts.keys() - {_DEPLOYMENT_KEY})

    async def _load_value(self, pointer: bytes) -> bytes:
        async with self._load_lock:  # Concurrent readers of a value share one transfer.
            if (value := self._value_by_pointer.pop(pointer, None)) is None:
                content = await read_object(self._network, _decode_pointer(pointer))
                value = await asyncio.to_thread(zlib.decompress, content)
            self._cache_value(pointer, value)
        return value

    def _cache_value(self, pointer: bytes, value: bytes) -> None:
        """Insert `value`, and evict the least recently used ones."""
        self._value_by_pointer[pointer] = value
        cache = self._value_by_pointer
        while len(cache) > _CACHED_VALUE_COUNT and sum(map(len, cache.values())) > _MAX_CACHE_BYTES:
            del cache[next(iter(cache))]


async def release_replaced_values(
    metadata: MetadataStore, network: ShardNetwork
) -> tuple[list[str], int]:
    """Delete the owner records whose key has since been rewritten or deleted.

    Return the prefixes under which a change can replace a value, and the revision checked.
    """
    owner_snapshot = await metadata.read(Range(OWNER_PREFIX, is_prefix=True))
    if not (owners := owner_snapshot.list(OWNER_PREFIX)):
        return [OWNER_PREFIX], owner_snapshot.revision
    snapshot = await metadata.read(*(Range(o.value.decode(), keys_only=True) for o in owners))
    current = {(entry.key, entry.revision) for entry in snapshot.list("")}
    if replaced := [o.key for o in owners if (o.value.decode(), o.revision) not in current]:
        await gather_or_cancel(confirm_snapshot(network, s) for s in (owner_snapshot, snapshot))
        await metadata.commit(Transaction(deletes=replaced[:_MAX_RELEASE_COUNT]))
    prefixes = {owner.value.decode().partition("/")[0] for owner in owners}
    return [OWNER_PREFIX, *prefixes], owner_snapshot.revision


def list_owned_object_ids(snapshot: Snapshot) -> list[str]:
    return [entry.key.removeprefix(OWNER_PREFIX) for entry in snapshot.list(OWNER_PREFIX)]
