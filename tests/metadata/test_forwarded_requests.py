"""A process's connection to the merging server, with a stream that the test answers."""

import asyncio
from types import SimpleNamespace

import aiohttp
import pytest

from layerfair._support.serialization import decode_json, encode_json
from layerfair.errors import UnavailableError
from layerfair.metadata import MAX_TRANSACTION_OPERATIONS, Entry, Range, Transaction, forwarded
from layerfair.metadata.etcd import MAX_MERGED_RANGES
from layerfair.metadata.forwarded import MergerConnection
from layerfair.metadata.grouping import _MAX_GROUPED_OPERATIONS, MAX_GROUP_SIZE

TIMEOUT_SECONDS = 0.05


class Stream:
    def __init__(self):
        self.requests, self._messages = asyncio.Queue(), asyncio.Queue()

    async def send_bytes(self, content):
        self.requests.put_nowait(decode_json(forwarded._Request, content))

    async def __aiter__(self):
        while True:
            yield await self._messages.get()

    def answer_request(self, request):
        results = [[Entry(item.key, b"value", 1)] for item in request.ranges]
        content = encode_json(forwarded._Reply(request.request_id, 7, results))
        self._messages.put_nowait(SimpleNamespace(type=aiohttp.WSMsgType.BINARY, data=content))


@pytest.fixture
async def ends():
    connection = MergerConnection(stream := Stream(), "merger")
    task = asyncio.create_task(connection.receive_replies())
    yield connection, stream
    task.cancel()


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=1.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(forwarded, "time", clock)
    monkeypatch.setattr(forwarded, "COMMIT_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    # The overload factor is that of the process's latest PeerTable, which another test created.
    monkeypatch.setattr(forwarded, "extend_timeout", lambda seconds: seconds)
    return clock


async def test_simultaneous_reads_share_requests_of_bounded_size(ends):
    connection, stream = ends
    keys = [f"key-{index:03}" for index in range(MAX_MERGED_RANGES + 5)]
    reads = asyncio.gather(*(connection.read([Range(key), Range("shared")]) for key in keys))
    requests = [await stream.requests.get(), await stream.requests.get()]
    assert [len(request.ranges) for request in requests] == [MAX_MERGED_RANGES, 7]
    for request in requests:
        stream.answer_request(request)
    for key, snapshot in zip(keys, await reads, strict=True):
        assert [entry.key for entry in snapshot.list("")] == [key, "shared"]
    largest_batch = MAX_GROUP_SIZE * (MAX_MERGED_RANGES + _MAX_GROUPED_OPERATIONS + 1)
    assert largest_batch <= MAX_TRANSACTION_OPERATIONS


@pytest.mark.parametrize(
    ("reply_count", "silence_factor", "is_failure"),
    [(3, 0.9, False), (0, 1.1, True), (3, 1.1, True), (5, 0, True)],
    ids=["backlog", "silent", "falls silent", "never answered"],
)
async def test_timeout_counts_from_the_latest_reply(
    ends, clock, reply_count, silence_factor, is_failure
):
    connection, stream = ends
    commit = asyncio.create_task(connection.commit(Transaction(puts={"key": b""})))
    request = await stream.requests.get()
    for _ in range(reply_count):
        read = asyncio.create_task(connection.read([]))
        answered = await stream.requests.get()
        clock.now += 0.9 * TIMEOUT_SECONDS
        stream.answer_request(answered)
        await read
    clock.now += silence_factor * TIMEOUT_SECONDS
    if is_failure:
        with pytest.raises(UnavailableError, match="no reply"):
            await commit
    else:
        assert not (await asyncio.wait([commit], timeout=4 * TIMEOUT_SECONDS))[0]
        stream.answer_request(request)
        assert await commit == 7
    assert bool(connection.failure) == is_failure
