"""Digests of the values that releases before 0.4 wrote without a checksum.

Those values cannot be rewritten, since their revisions carry meaning. With the digests, a
comparison shows which of two databases is damaged, however many copies the damaged one has.
"""

import asyncio
from contextlib import suppress

from pydantic import BaseModel, ValidationError

from layerfair._support.concurrency import sleep_until_tick
from layerfair._support.quorum import get_majority_count
from layerfair.errors import UnavailableError
from layerfair.metadata import MAX_TRANSACTION_BYTES, CorruptValueError, Transaction
from layerfair.metadata.checksums import verify_entry
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor.peers import Peers
from layerfair.supervisor.stored_entries import StoredEntry, scan_entries

DIGESTS_KEY = "cluster/value-digests"
_POLL_INTERVAL_SECONDS = 2.0
_RETRY_DELAY_SECONDS = 10.0


class _ValueDigests(BaseModel):
    revision: int
    """Every value without a checksum that was written up to this revision has a digest."""
    digests: frozenset[str]


def _compute_digest(entry: StoredEntry) -> str | None:
    """Return None if the value has a checksum. Raises CorruptValueError if that is wrong."""
    if verify_entry(entry.key, entry.value)[1] != entry.value:
        return None
    return f"{entry.compute_hash():016x}"[:8]


async def list_corrupt_keys(store: EtcdStore) -> set[bytes]:
    """Return the keys whose values fail their checksum or their digest."""
    known, corrupt_keys = _ValueDigests(revision=0, digests=frozenset()), set()
    with suppress(CorruptValueError, ValidationError):  # The scan reports this value too.
        if stored := (await store.read(DIGESTS_KEY)).get(DIGESTS_KEY):
            known = _ValueDigests.model_validate_json(stored.value)
    async for entry in scan_entries(store):
        try:
            digest = _compute_digest(entry)
        except CorruptValueError:
            corrupt_keys.add(entry.key)
            continue
        if digest and entry.revision <= known.revision and digest not in known.digests:
            corrupt_keys.add(entry.key)
    return corrupt_keys


async def _compute_digests(store: EtcdStore, revision: int) -> _ValueDigests:
    await store.read()  # The member has then applied `revision`.
    digests = [_compute_digest(entry) async for entry in scan_entries(store, revision)]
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
