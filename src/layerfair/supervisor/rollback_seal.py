"""Seals a cluster that has started from old disks, so that it can only be backed up.

Its metadata lacks the later versions and revocations. A restore of the backup skips those version
numbers, and has the operator confirm the members.
"""

import asyncio
import logging
from contextlib import suppress

from layerfair._support.serialization import encode_json
from layerfair.errors import UnavailableError
from layerfair.metadata import Transaction
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor.waiting import RETRY_DELAY_SECONDS

ROLLBACK_REASON = (
    "the servers' disks were restored from snapshots, which lack later versions and revocations. "
    "The operator must run `layerfair backup create BACKUP --sealed DEPLOYMENT`, "
    "and restore that backup"
)
SEAL_PUTS = {"cluster/seal": b"", "cluster/final-seal": encode_json({"reason": ROLLBACK_REASON})}
"""The result of `rounds.final_seal.encode_final_seal`, which this package may not import."""

logger = logging.getLogger(__name__)


async def seal_after_rollback(store: EtcdStore) -> None:
    while True:
        with suppress(UnavailableError):
            await store.commit(Transaction(puts=SEAL_PUTS))
            return logger.error("%s", ROLLBACK_REASON)
        await asyncio.sleep(RETRY_DELAY_SECONDS)
