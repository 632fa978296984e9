"""Delays traffic between etcd members so that a deposed leader believes that it still leads.

This is the sequence of https://github.com/etcd-io/etcd/issues/20418.
"""

import asyncio
import sys
from contextlib import closing, suppress
from functools import partial

from support.metadata_cluster import retry_until

from layerfair.errors import UnavailableError
from layerfair.metadata import Range, Transaction
from layerfair.metadata.batching import Batcher

KEY = "probe/value"
REQUEST_KINDS = ("key", "prefix", "comparison")


class PeerProxy:
    """Forwards TCP connections. A link is a pair (source index, destination index)."""

    def __init__(self, find_source_indexes):
        # On a busy machine a lookup is slow. If each connection had its own, etcd would time out
        # and reconnect faster than its connections are forwarded.
        self._sources = Batcher(partial(asyncio.to_thread, find_source_indexes), sys.maxsize)
        self._delayed_chunks = {}
        self._resources = []

    async def listen(self, address, destination_index, destination_address):
        """Forward `address` to `destination_address`, and return the listening port."""

        async def forward_connection(reader, writer):
            with closing(writer), suppress(OSError):
                # Connections to different destinations can share a source address.
                endpoints = writer.get_extra_info("peername"), writer.get_extra_info("sockname")
                source_index = await self._sources.submit(endpoints)
                link = source_index, destination_index
                target_reader, target_writer = await asyncio.open_connection(*destination_address)
                self._resources += [writer, target_writer]
                await asyncio.gather(
                    self._copy_stream(reader, target_writer, link),
                    self._copy_stream(target_reader, writer, link[::-1]),
                )

        listener = await asyncio.start_server(forward_connection, *address)
        self._resources.append(listener)
        return listener.sockets[0].getsockname()[1]

    def delay_links(self, links):
        """Buffer the later bytes of `links`, and return the chunks that were buffered so far."""
        chunks = [chunk for link in links for chunk in self._delayed_chunks.get(link, ())]
        self._delayed_chunks |= {link: [] for link in links}
        return chunks

    def release_links(self, links):
        for link in links:
            send_chunks(self._delayed_chunks.pop(link, ()))

    def close(self):
        for resource in self._resources:
            resource.close()

    async def _copy_stream(self, reader, writer, link):
        with closing(writer), suppress(OSError):
            while data := await reader.read(65536):
                if link in self._delayed_chunks:
                    self._delayed_chunks[link].append((writer, data))
                else:
                    send_chunks([(writer, data)])


def send_chunks(chunks):
    for writer, data in chunks:
        if not writer.is_closing():
            writer.write(data)


async def find_leader_index(stores):
    async def list_leaders():
        statuses = [await store.gateway.call("maintenance/status", {}) for store in stores]
        return [
            index
            for index, status in enumerate(statuses)
            if all(other.get("leader") == status["header"]["member_id"] for other in statuses)
        ]

    return (await retry_until(list_leaders))[0]


async def observe_value(store, request_kind, old_revision):
    """Return the value of KEY according to one request, or None if it is unavailable."""
    with suppress(UnavailableError):
        if request_kind == "comparison":
            return b"old" if await store.commit(Transaction({KEY: old_revision})) else b"new"
        return (await store.read(Range(KEY, is_prefix=request_kind == "prefix"))).get(KEY).value
    return None


async def read_from_deposed_leader(proxy, stores, leader, leader_process, request_kind):
    """Overwrite b"old" with b"new" while `leader` is paused, and return its `observe_value`."""
    others = [index for index in range(len(stores)) if index != leader]
    followers = others[: len(stores) // 2]  # With the leader they are a quorum.
    outgoing_links = [(leader, index) for index in followers]
    incoming_links = [(index, leader) for index in followers]
    all_links = [link for index in others for link in ((leader, index), (index, leader))]

    def write_value(index, value):
        return retry_until(lambda: stores[index].commit(Transaction(puts={KEY: value})))

    old_revision = await write_value(leader, b"old")
    await asyncio.sleep(0.2)
    proxy.delay_links(outgoing_links)
    reads = asyncio.gather(*(stores[i].read(KEY) for i in followers), return_exceptions=True)
    await asyncio.sleep(0.25)
    proxy.delay_links(incoming_links)
    await asyncio.sleep(0.4)  # A follower repeats an unanswered ReadIndex request after 0.5 s.
    proxy.release_links(outgoing_links)
    await asyncio.wait([reads], timeout=0.1)
    await asyncio.sleep(0.05)

    leader_process.suspend()
    try:
        old_chunks = proxy.delay_links(all_links)
        assert old_chunks, "no peer traffic was delayed"
        await write_value(others[-1], b"new")
    finally:
        leader_process.resume()
    observation = asyncio.create_task(observe_value(stores[leader], request_kind, old_revision))
    await asyncio.sleep(0.2)
    send_chunks(old_chunks)
    await asyncio.sleep(0.3)
    proxy.release_links(all_links)
    await reads
    return await observation
