"""Finds silent damage in the local etcd database, whose pages have no checksums.

etcd's own periodic check raises an alarm that stops the whole cluster; this one costs a rejoin.
"""

import asyncio
import random
from collections import Counter

from layerfair._support.quorum import get_majority_count
from layerfair.config import ServerAddress
from layerfair.errors import UnavailableError
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor.peers import Peers

SCRUB_INTERVAL_SECONDS = 60.0
APPLY_DELAY_SECONDS = 1.0
"""Lets the peers apply a revision before they are asked for its hash."""
MIN_MISMATCH_COUNT = 2
"""Hashes can also differ briefly during a compaction."""


async def _differs_from_majority(address: ServerAddress, peers: Peers, store: EtcdStore) -> bool:
    revision = (await store.read()).revision
    await asyncio.sleep(APPLY_DELAY_SECONDS)
    own_hash = await peers.fetch_database_hash(address, revision)
    others = peers.list_others()
    # Hashing reads the whole database, so the others are asked only after one has disagreed.
    if own_hash in (None, await peers.fetch_database_hash(random.choice(others), revision)):
        return False
    hashes = await asyncio.gather(*(peers.fetch_database_hash(item, revision) for item in others))
    ((common_hash, server_count),) = Counter(hashes).most_common(1)
    is_majority = server_count >= get_majority_count(len(peers.servers))
    return is_majority and common_hash not in (None, own_hash)


async def wait_for_corruption(address: ServerAddress, peers: Peers, store: EtcdStore) -> None:
    """Return once a majority of servers agree on contents that the local database does not have."""
    mismatch_count = 0
    while True:
        try:
            is_mismatch = await _differs_from_majority(address, peers, store)
        except UnavailableError:
            continue
        mismatch_count = mismatch_count + 1 if is_mismatch else 0
        if mismatch_count >= MIN_MISMATCH_COUNT:
            return
        if not is_mismatch:
            await asyncio.sleep(SCRUB_INTERVAL_SECONDS)
