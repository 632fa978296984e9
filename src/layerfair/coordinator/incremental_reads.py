"""Repeat the read of a prefix by transferring only the entries that were written since."""

from collections.abc import Sequence
from copy import copy
from dataclasses import replace
from typing import NamedTuple

from layerfair.metadata import RECHECK_SECONDS, Entry, MetadataStore, Range, Snapshot, Transaction
from layerfair.metadata.store import RangeResult, normalize_ranges
from layerfair.rounds.model_store import ModelStore

_MAX_PREFIX_COUNT = 8


class _CachedPrefix(NamedTuple):
    revision: int
    entries: dict[str, Entry]


def _get_result(snapshot: Snapshot, item: Range) -> RangeResult:
    """`Snapshot.get` has the content of a large value, and `results` only its pointer."""
    result = snapshot.results[item]
    return result if isinstance(result, int) else [snapshot.get(e.key) or e for e in result]


class IncrementalStore:
    """Implements `MetadataStore`, with the same snapshots as `store` apart from their `results`.

    The cached entries and those written since include every current key, with its current value.
    They include no other if their number equals the prefix's count in the same snapshot.
    """

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._prefixes: dict[Range, _CachedPrefix] = {}

    async def read(self, *ranges: Range | str) -> Snapshot:
        requested = normalize_ranges(ranges)
        cached = {item: self._prefixes[item] for item in requested if item in self._prefixes}
        changes = {item: replace(item, after_revision=cached[item].revision) for item in cached}
        snapshot = await self._store.read(
            *(changes.get(item, item) for item in requested),
            *(replace(item, count_only=True) for item in cached),
        )
        results = {item: _get_result(snapshot, changes.get(item, item)) for item in requested}
        for item, result in results.items():
            if item != Range(item.key, is_prefix=True) or isinstance(result, int):
                continue
            self._prefixes.pop(item, None)
            entries = {entry.key: entry for entry in result}
            if item in cached:
                entries = cached[item].entries | entries
                if len(entries) != snapshot.count(item.key):
                    return await self.read(*requested)
            results[item] = list(entries.values())
            self._prefixes[item] = _CachedPrefix(snapshot.revision, entries)
        while len(self._prefixes) > _MAX_PREFIX_COUNT:
            del self._prefixes[next(iter(self._prefixes))]
        return Snapshot(snapshot.revision, results)

    async def commit(self, transaction: Transaction) -> int | None:
        return await self._store.commit(transaction)

    async def wait_for_change(
        self,
        prefixes: str | Sequence[str],
        after_revision: int,
        timeout: float = RECHECK_SECONDS,
        key_count: int = 1,
    ) -> bool:
        return await self._store.wait_for_change(prefixes, after_revision, timeout, key_count)

    async def get_size_bytes(self) -> int:
        return await self._store.get_size_bytes()

    async def list_alarms(self) -> list[str]:
        return await self._store.list_alarms()

    async def close(self) -> None:
        await self._store.close()


def open_incremental_store(metadata: MetadataStore) -> MetadataStore:
    """A named model hides members without a write to their keys, so the cache is below it."""
    if not isinstance(metadata, ModelStore):
        return IncrementalStore(metadata)
    model_store = copy(metadata)
    model_store.deployment_store = IncrementalStore(metadata.deployment_store)
    return model_store
