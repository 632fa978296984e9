"""The metadata of a cluster, as one etcd member holds it.

Every read is ordered by an entry in the Raft log. etcd's linearizable reads use ReadIndex, which
can return an overwritten value before 3.4.42, 3.5.28 and 3.6.9 (journal/linearizable-reads.md).
"""

import asyncio
import re
import time
from base64 import b64encode
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from functools import lru_cache
from typing import ClassVar

from layerfair._support.timeouts import extend_timeout, timeout_unless_overloaded
from layerfair.errors import UnavailableError
from layerfair.metadata.batching import Batcher
from layerfair.metadata.changes import Change, ChangeNotifier
from layerfair.metadata.checksums import CorruptValueError
from layerfair.metadata.entry_decoder import EntryDecoder
from layerfair.metadata.gateway import (
    REQUEST_TIMEOUT_SECONDS,
    EtcdGateway,
    FutureRevisionError,
    Json,
    QuotaExceededError,
    ReplyTooLargeError,
)
from layerfair.metadata.grouping import CommitQueue
from layerfair.metadata.store import (
    MAX_TRANSACTION_OPERATIONS,
    RECHECK_SECONDS,
    Entry,
    Range,
    RangeResult,
    Snapshot,
    Transaction,
    normalize_ranges,
)

READ_TIMEOUT_SECONDS = 3.5
"""Covers a leader election. A read that takes longer is reported as unavailable."""
LARGE_READ_TIMEOUT_SECONDS = 60.0
RETRY_DELAY_SECONDS = 0.1
FIRST_POLL_DELAY_SECONDS = 0.002
MAX_READ_ATTEMPTS = 3
MAX_BATCHED_RANGES = 32
MAX_MERGED_RANGES = 192
"""Of a forwarded read. A full batch of those stays within `MAX_TRANSACTION_OPERATIONS`."""
MAX_PAGE_SIZE = 4**6
"""In entries. Decoding a reply blocks the event loop, which also sends the heartbeats."""
# A batch's ranges are sent to a majority of members, and later batches repeat many of them.
_CACHED_RANGE_COUNT = 2048
MIN_COMMIT_BYTES_PER_SECOND = 2**20
MIN_COMMIT_OPERATIONS_PER_SECOND = 1000

# Deleting a key that never exists sends a request through the Raft log. It creates no revision and
# no watch event, and needs no quota. The key is the byte 0xff, which no UTF-8 string contains.
_NO_OP_DELETE: Json = {"key": "/w=="}
_NO_OP_OPERATION: Json = {"request_delete_range": _NO_OP_DELETE}
_NO_OP_RANGE: Json = {"key": "/w==", "serializable": True}
# Before 3.5.33, 3.6.14 and 3.7.1, etcd's quota overlooks nested puts. It counts this one, in a
# branch that is never taken.
_QUOTA_PUT: Json = {"request_put": {"key": "/w=="}}

_entry_decoder = EntryDecoder()


def _encode_bytes(data: bytes) -> str:
    return b64encode(data).decode()


def _encode_bounds(key_range: Range) -> Json:
    start, end = key_range.encode_bounds()
    if key_range.is_prefix:
        return {"key": _encode_bytes(start), "range_end": _encode_bytes(end)}
    return {"key": _encode_bytes(start)}


@lru_cache(_CACHED_RANGE_COUNT)
def _encode_range(key_range: Range, revision: int = 0) -> Json:
    """Do not modify the result."""
    request = _encode_bounds(key_range) | {"serializable": True}  # A no-op delete overrides this.
    if revision:
        request |= {"revision": revision, "limit": MAX_PAGE_SIZE}
    if key_range.keys_only:
        request["keys_only"] = True
    if key_range.count_only:
        request["count_only"] = True
    if key_range.after_revision:
        request["min_mod_revision"] = key_range.after_revision + 1
    return {"request_range": request}


def _decode_entries(response: Json) -> list[Entry]:
    return _entry_decoder.decode_entries(response["kvs"]) if "kvs" in response else []


def _decode_range(key_range: Range, response: Json) -> RangeResult:
    return int(response.get("count", 0)) if key_range.count_only else _decode_entries(response)


def _decode_ranges(ranges: list[Range], responses: list[Json]) -> dict[Range, RangeResult]:
    return {
        item: _decode_range(item, response["response_range"])
        for item, response in zip(ranges, responses, strict=True)
    }


def _encode_transaction(transaction: Transaction) -> Json:
    comparisons = [
        {"key": _encode_bytes(key.encode()), "target": "MOD", "mod_revision": revision}
        for key, revision in transaction.expected_revisions.items()
    ]
    deletes: list[Json] = [
        {"request_delete_range": _encode_bounds(item)} for item in transaction.list_deleted_ranges()
    ]
    puts: list[Json] = [
        {"request_put": {"key": _encode_bytes(key), "value": _encode_bytes(value)}}
        for key, value in transaction.encode_puts()
    ]
    operations = deletes + puts or [_NO_OP_OPERATION]
    return {"compare": comparisons, "success": operations}


def is_small_read(ranges: Sequence[Range], max_count: int = MAX_BATCHED_RANGES) -> bool:
    return len(ranges) <= max_count and all(
        item.count_only or not item.is_prefix for item in ranges
    )


def parse_alarms(status: Json) -> list[str]:
    return sorted(set(re.findall(r"alarm:\s*(\w+)", " ".join(status.get("errors", ())))))


class EtcdStore:
    """Implements `MetadataStore`. Concurrent small reads of a process share one request."""

    _ORDERING_OPERATION: ClassVar[Json] = _NO_OP_OPERATION
    _ORDERING_REQUEST: ClassVar[tuple[str, Json]] = ("kv/deleterange", _NO_OP_DELETE)

    def __init__(self, gateway: EtcdGateway) -> None:
        self.gateway = gateway
        self._small_reads = Batcher(
            self._read_batch, MAX_TRANSACTION_OPERATIONS // MAX_BATCHED_RANGES
        )
        self._commits = CommitQueue(self._commit_group)
        self._notifier = ChangeNotifier(self._stream_changes)
        self._raft_term = 0
        self._read_timeout: asyncio.Timeout | None = None

    async def read(self, *ranges: Range | str) -> Snapshot:
        requested = normalize_ranges(ranges)
        return await (self._read_small if is_small_read(requested) else self._read_large)(requested)

    async def read_merged(self, *ranges: Range) -> Snapshot:
        """Read the distinct ranges of several small reads in one request."""
        return await self._read_small(list(ranges))

    async def read_at_revision(self, revision: int, *ranges: Range) -> Snapshot:
        """Read a revision that the member has applied. This adds no entry to the Raft log."""
        results = await self._fetch_at_revision(list({*ranges}), revision, REQUEST_TIMEOUT_SECONDS)
        return Snapshot(revision, results)

    async def read_committed_revision(self, revision: int, ranges: Sequence[Range]) -> Snapshot:
        """Read a revision that any member has returned, even if this one is still behind it."""
        with suppress(FutureRevisionError):  # Usually no Raft entry is needed to catch up.
            return await self._read_with_probes(list(ranges), revision)
        await self._read_small([])
        return await self._read_with_probes(list(ranges), revision)

    async def commit(self, transaction: Transaction) -> int | None:
        transaction.validate()
        return await self._commits.submit(transaction)

    async def wait_for_change(
        self,
        prefixes: str | Sequence[str],
        after_revision: int,
        timeout: float = RECHECK_SECONDS,
        key_count: int = 1,
    ) -> bool:
        return await self._notifier.wait_for_change(prefixes, after_revision, timeout, key_count)

    async def get_size_bytes(self) -> int:
        return int((await self.gateway.read_status())["dbSizeInUse"])

    async def list_alarms(self) -> list[str]:
        return parse_alarms(await self.gateway.read_status())

    async def close(self) -> None:
        try:
            await self._notifier.close()
            await self._small_reads.close()
        finally:
            await self.gateway.close()

    async def _commit_group(self, transactions: Sequence[Transaction]) -> list[int | None]:
        return (await self._commit_and_read(transactions, []))[0]

    async def _commit_and_read(
        self, transactions: Sequence[Transaction], ranges: list[Range]
    ) -> tuple[list[int | None], Snapshot]:
        """Apply independent `transactions` and then read `ranges`, in one Raft entry."""
        timeout = REQUEST_TIMEOUT_SECONDS + sum(
            item.count_bytes() / MIN_COMMIT_BYTES_PER_SECOND
            + item.count_operations() / MIN_COMMIT_OPERATIONS_PER_SECOND
            for item in transactions
        )
        bodies = [_encode_transaction(item) for item in transactions]
        if len(bodies) == 1 and not ranges:
            results = [reply := await self.gateway.call("kv/txn", bodies[0], timeout)]
            range_responses = []
        else:
            operations = [{"request_txn": item} for item in bodies] + [*map(_encode_range, ranges)]
            body = {"success": operations, "failure": [_QUOTA_PUT]}
            reply = await self.gateway.call("kv/txn", body, timeout)
            results = [response["response_txn"] for response in reply["responses"][: len(bodies)]]
            range_responses = reply["responses"][len(bodies) :]
        self._record_raft_term(reply)
        revision = int(reply["header"]["revision"])
        revisions = [revision if result.get("succeeded") else None for result in results]
        return revisions, Snapshot(revision, _decode_ranges(ranges, range_responses))

    async def _read_small(self, ranges: list[Range]) -> Snapshot:
        try:
            async with timeout_unless_overloaded(READ_TIMEOUT_SECONDS):
                for _ in range(MAX_READ_ATTEMPTS - 1):
                    try:
                        return await self._small_reads.submit(ranges)
                    except UnavailableError:
                        await asyncio.sleep(RETRY_DELAY_SECONDS)
                return await self._small_reads.submit(ranges)
        except TimeoutError:
            raise UnavailableError(
                f"no majority of servers confirmed a read in {READ_TIMEOUT_SECONDS} s"
            ) from None

    async def _read_large(self, ranges: list[Range]) -> Snapshot:
        """Wait for a slow read as long as small reads show that a quorum exists."""
        try:
            return await self._read_with_probes(ranges)
        except _ReadFailedError:
            await self._read_small([])
            return await self._read_with_probes(ranges)

    async def _read_with_probes(self, ranges: list[Range], revision: int = 0) -> Snapshot:
        # Inside a log entry, a large read would delay every later entry on this member.
        revision = revision or (await self._read_small([])).revision
        task = asyncio.create_task(
            self._fetch_at_revision(list(set(ranges)), revision, LARGE_READ_TIMEOUT_SECONDS)
        )
        try:
            while not (await asyncio.wait([task], timeout=REQUEST_TIMEOUT_SECONDS / 3))[0]:
                await self._read_small([])
        finally:
            if not task.cancel():
                task.exception()  # Marks a failure as retrieved if the probe failed too.
        try:
            return Snapshot(revision, task.result())
        except (CorruptValueError, FutureRevisionError):
            raise
        except UnavailableError as error:
            raise _ReadFailedError(str(error)) from error

    async def _read_batch(self, requests: Sequence[list[Range]]) -> list[Snapshot]:
        unique_ranges = list({item for ranges in requests for item in ranges})
        operations = [*map(_encode_range, unique_ranges), self._ORDERING_OPERATION]
        try:
            reply = await self._send_read({"success": operations})
            revision = int(reply["header"]["revision"])
            results = _decode_ranges(unique_ranges, reply["responses"][:-1])
        except (ReplyTooLargeError, QuotaExceededError):
            reply = await self.gateway.call(*self._ORDERING_REQUEST)
            revision = int(reply["header"]["revision"])
            results = await self._fetch_at_revision(
                unique_ranges, revision, REQUEST_TIMEOUT_SECONDS
            )
        return [Snapshot(revision, {item: results[item] for item in ranges}) for ranges in requests]

    async def _send_read(self, body: Json) -> Json:
        """Send it again after an election, since a request to a leader that failed is lost.

        Until its timeout, it would delay all later reads of this process.
        """
        while True:
            with suppress(TimeoutError):
                try:
                    async with asyncio.timeout(None) as self._read_timeout:
                        reply = await self.gateway.call("kv/txn", body)
                finally:
                    self._read_timeout = None
                self._record_raft_term(reply)
                return reply

    def _record_raft_term(self, reply: Json) -> None:
        term = int(reply["header"].get("raft_term", 0))
        if 0 < self._raft_term < term and self._read_timeout and not self._read_timeout.expired():
            self._read_timeout.reschedule(0)
        self._raft_term = max(self._raft_term, term)

    async def _fetch_at_revision(
        self, ranges: list[Range], revision: int, timeout: float
    ) -> dict[Range, RangeResult]:
        """Read `ranges` from the member's own state, in parts if one transaction is refused.

        At its quota etcd refuses even read-only transactions, but no single range.
        """
        if not ranges:
            return {}
        with suppress(ReplyTooLargeError, QuotaExceededError):
            body = {"success": [_encode_range(item, revision) for item in ranges]}
            responses = (await self.gateway.call("kv/txn", body, timeout))["responses"]
            results = _decode_ranges(ranges, responses)
            for (item, result), response in zip(results.items(), responses, strict=True):
                if isinstance(result, list) and response["response_range"].get("more"):
                    results[item] = await self._fetch_pages(item, revision, timeout, result)
            return results
        if len(ranges) > 1:
            results = await self._fetch_at_revision(ranges[::2], revision, timeout)
            return results | await self._fetch_at_revision(ranges[1::2], revision, timeout)
        (key_range,) = ranges
        if not key_range.count_only:
            return {key_range: await self._fetch_pages(key_range, revision, timeout, [])}
        request = _encode_range(key_range, revision)["request_range"]
        reply = await self.gateway.call("kv/range", request, timeout)
        return {key_range: _decode_range(key_range, reply)}

    async def _fetch_pages(
        self, key_range: Range, revision: int, timeout: float, entries: list[Entry]
    ) -> list[Entry]:
        """Extend `entries`, which are the first ones of the range, by the rest."""
        request = dict(_encode_range(key_range, revision)["request_range"])
        while True:
            if entries:
                request["key"] = _encode_bytes(entries[-1].key.encode() + b"\0")
            try:
                reply = await self.gateway.call("kv/range", request, timeout)
            except ReplyTooLargeError:
                request["limit"] //= 4
                if request["limit"] == 0:
                    raise
                continue
            entries += _decode_entries(reply)
            if not reply.get("more"):
                return entries

    async def _stream_changes(self, prefix: str, revision: int) -> AsyncGenerator[Change, None]:
        request = _encode_bounds(Range(prefix, is_prefix=True)) | {"start_revision": revision + 1}
        try:
            async with aclosing(
                self.gateway.stream("watch", {"create_request": request})
            ) as stream:
                async for message in stream:
                    if events := message.get("events"):
                        yield Change(int(events[-1]["kv"]["mod_revision"]), len(events))
                    if "compact_revision" in message:  # Earlier changes can no longer be listed.
                        yield Change(int(message["compact_revision"]))
                    if message.get("canceled"):
                        return
        except ReplyTooLargeError:
            yield Change((await self.read()).revision)


class AppliedStateReader(EtcdStore):
    """Reads what the member has applied so far. That needs no Raft entry, and can be outdated."""

    _ORDERING_OPERATION: ClassVar[Json] = {"request_range": _NO_OP_RANGE}
    _ORDERING_REQUEST = ("kv/range", _NO_OP_RANGE)

    def __init__(self, gateway: EtcdGateway) -> None:
        super().__init__(gateway)
        self._ordered_store = EtcdStore(gateway)

    async def apply_committed_entries(self) -> None:
        """Concurrent callers share one Raft entry."""
        await self._ordered_store.read()

    async def close(self) -> None:
        self._ordered_store._small_reads.cancel()
        await super().close()

    async def read_at_least(
        self, revision: int, read_latest: Callable[[], Awaitable[Snapshot]]
    ) -> Snapshot:
        """Repeat `read_latest`, a read of this member, until it has applied `revision`."""
        started_at, delay = time.monotonic(), FIRST_POLL_DELAY_SECONDS
        while (snapshot := await read_latest()).revision < revision:
            if time.monotonic() - started_at > extend_timeout(READ_TIMEOUT_SECONDS):
                raise FutureRevisionError(
                    f"etcd at {self.gateway.url} has not reached revision {revision}"
                )
            await asyncio.sleep(delay)
            delay = min(2 * delay, RETRY_DELAY_SECONDS)
        return snapshot


class _ReadFailedError(UnavailableError):
    """The read request itself failed, as it does when the leader changes, so a retry may work."""
