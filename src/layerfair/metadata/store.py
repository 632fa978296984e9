"""The contract that every metadata backend implements."""

from bisect import bisect_left
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import chain, islice, takewhile
from typing import Protocol

from layerfair.metadata.checksums import add_checksum

ERASURE_COUNT_KEY = "erasure-count"
"""Grows when erasures finish. A single server then purges the deleted values from its files."""
# The limit applies separately to a transaction's comparisons and to its writes.
MAX_TRANSACTION_OPERATIONS = 16_384
# etcd 3.4 accepts a log entry of over 10 MiB, and then cannot read its own log at a restart.
MAX_TRANSACTION_BYTES = 8 * 2**20
RECHECK_SECONDS = 60.0
"""A background task that awaits a change also runs this often, in case its watch has stalled."""


@dataclass(frozen=True, slots=True)
class Entry:
    key: str
    value: bytes
    revision: int
    """The revision of the transaction that last wrote the key."""


@dataclass(frozen=True, slots=True)
class Range:
    """One key, or with `is_prefix` every key that starts with `key`."""

    key: str
    is_prefix: bool = False
    keys_only: bool = False
    """Return entries with empty values."""
    count_only: bool = False
    """Return no entries; only `Snapshot.count(key)` is available."""
    after_revision: int = 0
    """Return only the entries that were written after this revision."""
    known_count: int | None = None
    """The number of keys at `after_revision`. With it, a backend may return only the added keys."""

    def encode_bounds(self) -> tuple[bytes, bytes]:
        """Return the half-open interval of UTF-8 keys. No UTF-8 string contains the byte 0xff."""
        start = self.key.encode()
        return start or b"\0", start + (b"\xff" if self.is_prefix else b"\0")


RangeResult = list[Entry] | int
"""The entries of a range, or their number if the range is `count_only`."""


def normalize_ranges(ranges: Iterable[Range | str]) -> list[Range]:
    return [Range(item) if isinstance(item, str) else item for item in dict.fromkeys(ranges)]


class Snapshot:
    """The requested ranges at one revision. Keys outside those ranges appear absent."""

    def __init__(self, revision: int, results: Mapping[Range, RangeResult]) -> None:
        self.revision = revision
        self.results = results
        """As the backend returned them. `set_value` does not change them."""
        self._entries: dict[str, Entry] = {}
        self._counts: dict[str, int] = {}
        # Where ranges overlap, an entry with its value must replace a keys-only entry.
        for key_range in sorted(results, key=lambda item: not item.keys_only):
            result = results[key_range]
            if isinstance(result, int):
                self._counts[key_range.key] = result
            else:
                self._entries.update((entry.key, entry) for entry in result)

    @cached_property
    def _sorted_keys(self) -> Sequence[str]:
        return sorted(self._entries)

    def get(self, key: str) -> Entry | None:
        return self._entries.get(key)

    def set_value(self, key: str, value: bytes) -> None:
        self._entries[key] = Entry(key, value, self._entries[key].revision)

    def map_keys(self, find_key: Callable[[Entry], str | None]) -> "Snapshot":
        """Return a copy with other keys, without the entries for which `find_key` returns None.

        `results` stays the same, so that another server can confirm it.
        """
        mapped = Snapshot(self.revision, {})
        mapped.results = self.results
        for entry in self._entries.values():
            if (key := find_key(entry)) is not None:
                mapped._entries[key] = Entry(key, entry.value, entry.revision)
        for prefix, count in self._counts.items():
            if (key := find_key(Entry(prefix, b"", 0))) is not None:
                mapped._counts[key] = count
        return mapped

    def count(self, prefix: str) -> int:
        return self._counts[prefix] if prefix in self._counts else len(self.list(prefix))

    def list(self, prefix: str) -> list[Entry]:
        """Return the entries whose key starts with `prefix`, sorted by key."""
        keys = islice(self._sorted_keys, bisect_left(self._sorted_keys, prefix), None)
        return [self._entries[key] for key in takewhile(lambda key: key.startswith(prefix), keys)]


@dataclass(frozen=True)
class Transaction:
    """Writes that are applied atomically if every key has its expected revision (0 = absent)."""

    expected_revisions: Mapping[str, int] = field(default_factory=dict)
    puts: Mapping[str, bytes] = field(default_factory=dict)
    deletes: Sequence[str] = ()
    delete_prefixes: Sequence[str] = ()
    checksummed_keys: Container[str] = ()
    """The keys of `puts` that are stored with a checksum. Other values must be UTF-8."""

    def merge(self, other: "Transaction") -> "Transaction":
        """Return one transaction with the parts of both. For a key in both, `other` applies."""
        return Transaction(
            {**self.expected_revisions, **other.expected_revisions},
            {**self.puts, **other.puts},
            [*self.deletes, *other.deletes],
            [*self.delete_prefixes, *other.delete_prefixes],
        )

    def encode_puts(self) -> list[tuple[bytes, bytes]]:
        """Return the keys and values as a backend stores them."""
        return [
            (key.encode(), add_checksum(key, value) if key in self.checksummed_keys else value)
            for key, value in self.puts.items()
        ]

    def list_deleted_ranges(self) -> list[Range]:
        prefixes = [Range(prefix, is_prefix=True) for prefix in self.delete_prefixes]
        return normalize_ranges(self.deletes) + prefixes

    def count_operations(self) -> int:
        write_count = len(self.puts) + len(self.deletes) + len(self.delete_prefixes)
        return max(write_count, len(self.expected_revisions))

    def count_bytes(self) -> int:
        keys = chain(self.expected_revisions, self.puts, self.deletes, self.delete_prefixes)
        return sum(map(len, keys)) + sum(map(len, self.puts.values()))

    def validate(self) -> None:
        """Raise ValueError for what etcd would refuse, so that both backends behave alike."""
        if (operation_count := self.count_operations()) > MAX_TRANSACTION_OPERATIONS:
            raise ValueError(
                f"transaction has {operation_count} operations; "
                f"the limit is {MAX_TRANSACTION_OPERATIONS}"
            )
        if (byte_count := self.count_bytes()) > MAX_TRANSACTION_BYTES:
            raise ValueError(
                f"transaction has {byte_count} bytes; the limit is {MAX_TRANSACTION_BYTES}"
            )
        deletes, prefixes = set(self.deletes), tuple(self.delete_prefixes)
        for key in self.puts:
            if key in deletes or key.startswith(prefixes):
                raise ValueError(f"transaction both puts and deletes key {key!r}")


class MetadataStore(Protocol):
    """Every result of `read` and `commit` is durable on at least f + 1 of the N servers.

    A store belongs to one event loop. Every process opens its own.
    """

    async def read(self, *ranges: Range | str) -> Snapshot:
        """Read all ranges at one revision, linearizably.

        Raises UnavailableError, which is a CorruptValueError if a checksum is wrong.
        """

    async def commit(self, transaction: Transaction) -> int | None:
        """Return the resulting revision, or None if a comparison failed.

        Concurrent transactions that write no key of each other may share a revision.
        Never retries. After UnavailableError the transaction may have been applied, or may
        still be applied later.
        """

    async def wait_for_change(
        self,
        prefixes: str | Sequence[str],
        after_revision: int,
        timeout: float = RECHECK_SECONDS,
        key_count: int = 1,
    ) -> bool:
        """Return True once a key under `prefixes` changed after `after_revision`, else False.

        With `key_count`, wait until that many keys under one prefix have been written.
        This is a hint: it may return True early, and it never raises.
        """

    async def get_size_bytes(self) -> int:
        """Return the space in use in the local database."""

    async def list_alarms(self) -> list[str]:
        """Return the active alarms, without a quorum. Under "NOSPACE" every put fails."""

    async def close(self) -> None: ...
