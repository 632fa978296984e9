"""A small compare-and-swap interface over etcd (several servers) or SQLite (one server)."""

from layerfair.metadata.checksums import CorruptValueError
from layerfair.metadata.store import (
    ERASURE_COUNT_KEY,
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    RECHECK_SECONDS,
    Entry,
    MetadataStore,
    Range,
    Snapshot,
    Transaction,
)

__all__ = [
    "ERASURE_COUNT_KEY",
    "MAX_TRANSACTION_BYTES",
    "MAX_TRANSACTION_OPERATIONS",
    "RECHECK_SECONDS",
    "CorruptValueError",
    "Entry",
    "MetadataStore",
    "Range",
    "Snapshot",
    "Transaction",
]
