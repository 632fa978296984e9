"""Digests of the values that releases before 0.4 wrote without a checksum.

Those values cannot be rewritten, since their revisions carry meaning. With the digests, a
comparison shows which of two databases is damaged, however many copies the damaged one has.
"""

import asyncio
from base64 import b64decode, b64encode
from collections.abc import AsyncIterator
from contextlib import suppress
from dataclasses import dataclass

from pydantic import BaseModel, ValidationError
from xxhash import xxh3_64_hexdigest

from layerfair._support.concurrency import sleep_until_tick
from layerfair._support.quorum import get_majority_count
from layerfair.errors import UnavailableError
from layerfair.metadata import MAX_TRANSACTION_BYTES, CorruptValueError, Transaction
from layerfair.metadata.checksums import verify_entry
from layerfair.metadata.etcd import LARGE_READ_TIMEOUT_SECONDS, EtcdStore
from layerfair.supervisor.peers import Peers

DIGESTS_KEY = "cluster/value-digests"
_PAGE_KEY_COUNT = 1000
_POLL_INTERVAL_SECONDS = 2.0
_RETRY_DELAY_SECONDS = 10.0


class _ValueDigests(BaseModel):
    revision: int
    """Every value without a checksum that was written up to this revision has a digest."""
    digests: frozenset[str]


@dataclass(frozen=True)
class _StoredEntry:
    key: bytes
    value: bytes
    revision: int

    def compute_digest(self) -> str | None:
        """Return None if the value has a checksum. Raises CorruptValueError if that is wrong."""
        if verify_entry(self.key, self.value)[1] != self.value:
            return None
        return xxh3_64_hexdigest(b"%b\0%b" % (self.key, self.value), self.revision)[:8]


async def _scan_entries(store: EtcdStore, revision: int = 0) -> AsyncIterator[_StoredEntry]:
    """Read in pages, since decoding one large reply would delay this process's heartbeats."""
    start_key = b"\0"
    while True:
        body = {"key": b64encode(start_key).decode(), "range_end": "AA==", "serializable": True}
        reply = await store.gateway.call(
            "kv/range",
            body | {"limit": _PAGE_KEY_COUNT, "revision": revision},
            LARGE_READ_TIMEOUT_SECONDS,
        )
        for entry in reply.get("kvs", ()):
            key = b64decode(entry["key"])
            yield _StoredEntry(
                key, b64decode(entry.get("value", "")), int(entry.get("mod_revision", 0))
            )
        # A damaged key must not move the scan backward.
        if not reply.get("more") or key < start_key:
            return
        start_key = key + b"\0"


async def list_corrupt_keys(store: EtcdStore) -> set[bytes]:
    """Return the keys whose values fail their checksum or their digest."""
    known, corrupt_keys = _ValueDigests(revision=0, digests=frozenset()), set()
    with suppress(CorruptValueError, ValidationError):  # The scan reports this value too.
        if stored := (await store.read(DIGESTS_KEY)).get(DIGESTS_KEY):
            known = _ValueDigests.model_validate_json(stored.value)
    async for entry in _scan_entries(store):
        try:
            digest = entry.compute_digest()
        except CorruptValueError:
            corrupt_keys.add(entry.key)
            continue
        if digest and entry.revision <= known.revision and digest not in known.digests:
            corrupt_keys.add(entry.key)
    return corrupt_keys


async def _compute_digests(store: EtcdStore, revision: int) -> _ValueDigests:
    await store.read()  # The member has then applied `revision`.
    digests = [entry.compute_digest() async for entry in _scan_entries(store, revision)]
    return _ValueDigests(revision=revision, digests=frozenset(filter(None, digests)))


async def _try_storing_digests(peers: Peers, store: EtcdStore) -> bool:
    if (snapshot := await store.read(DIGESTS_KEY)).get(DIGESTS_KEY):
        return True
    voters = peers.list_voters(await peers.fetch_reports())
    if 1 + len(voters) < get_majority_count(len(peers.servers)):
        return False
    digests = await _compute_digests(store, snapshot.revision)
    for voter in voters:
        async with peers.connect_to_server(voter) as peer_store:
            if await _compute_digests(peer_store, snapshot.revision) != digests:
                return False
    puts = {DIGESTS_KEY: digests.model_dump_json().encode()}
    transaction = Transaction({DIGESTS_KEY: 0}, puts, checksummed_keys=puts)
    if transaction.count_bytes() <= MAX_TRANSACTION_BYTES // 2:  # About 380,000 values.
        await store.commit(transaction)
    return True


async def store_value_digests(peers: Peers, store: EtcdStore) -> None:
    """Store the digests once, after the migration, when all running servers agree on them."""
    while not peers.is_migrated():
        await sleep_until_tick(_POLL_INTERVAL_SECONDS)
    while True:
        with suppress(UnavailableError, OSError):
            if await _try_storing_digests(peers, store):
                return
        await asyncio.sleep(_RETRY_DELAY_SECONDS)
