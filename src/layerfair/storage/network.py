"""The shard stores of all servers, local or remote, behind one interface."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

from layerfair._support.serialization import decode_json, encode_json
from layerfair.config import ServerConfig
from layerfair.rpc import PeerClient, PeerTable
from layerfair.rpc.hedging import call_with_duplicate
from layerfair.rpc.timing import DUPLICATE_SECONDS
from layerfair.storage.codec import Buffer
from layerfair.storage.layout import Layout, ObjectReference
from layerfair.storage.shards import RecordAddress, ShardStore, ShardWrite

APPEND_PATH = "/shards/append"
READ_PATH = "/shards/read"
LIST_PATH = "/shards/list"
_READ_TIMEOUT_SECONDS = 30


@dataclass(frozen=True)
class ShardQuery:
    object_ids: Sequence[str]
    is_intact_required: bool


def answer_query(store: ShardStore, query: ShardQuery) -> dict[str, list[int]]:
    list_shards = store.list_intact_shards if query.is_intact_required else store.list_shards
    return list_shards(query.object_ids)


@dataclass(frozen=True)
class ShardNetwork:
    server_index: int
    local: ShardStore
    peers: PeerClient

    @property
    def table(self) -> PeerTable:
        return self.peers.table

    def list_reachable(self) -> list[int]:
        return self.table.list_reachable(self.server_index)

    def list_preferred(self) -> list[int]:
        """Return the servers that are eligible for storage. Others are used only if these fail."""
        return list(self.table.get_roles(self.server_index).storage_indexes)

    def get_layout(self, reference: ObjectReference) -> Layout:
        return reference.get_layout(self.table.server_count)

    async def append(self, server_index: int, write: ShardWrite, records: Buffer) -> None:
        if server_index == self.server_index:
            await asyncio.to_thread(self.local.append, write, records)
        else:
            parameters = encode_json(write).decode()
            send = partial(self.peers.transfer, server_index, APPEND_PATH, records, parameters)
            await call_with_duplicate(send, self.table.scale_timeout(DUPLICATE_SECONDS))

    async def read_records(self, server_index: int, addresses: list[RecordAddress]) -> Buffer:
        if server_index == self.server_index:
            return await asyncio.to_thread(self.local.read_records, addresses)
        body = encode_json(addresses)
        return await self.peers.transfer(server_index, READ_PATH, body, "", _READ_TIMEOUT_SECONDS)

    async def list_shards(self, server_index: int, query: ShardQuery) -> dict[str, list[int]]:
        if server_index == self.server_index:
            return await asyncio.to_thread(answer_query, self.local, query)
        response = await self.peers.request(server_index, LIST_PATH, encode_json(query))
        return decode_json(dict[str, list[int]], response)


def open_shard_network(config: ServerConfig, table: PeerTable) -> ShardNetwork:
    store = ShardStore(config.data_directory, table.server_count, table.has_unmarked_damage)
    return ShardNetwork(config.server_index, store, PeerClient(config, table, "peer_port"))
