"""The configuration and connections that the request handlers of one process share."""

from dataclasses import dataclass

from aiohttp import web

from layerfair.archive.index import ArchiveIndex
from layerfair.archive.lookup import RoundLookup
from layerfair.archive.release_lookup import ReleaseLookup
from layerfair.backup.seal import SealableStore
from layerfair.compute.disk_reserve import get_reserved_bytes
from layerfair.config import ServerConfig
from layerfair.rounds.schemas import find_schema_version, read_schema
from layerfair.rpc import PeerTable
from layerfair.storage.network import ShardNetwork, open_shard_network
from layerfair.storage.scratch import Scratch
from layerfair.supervisor.stores import open_metadata_store
from layerfair.tensors import ModelSchema


@dataclass(frozen=True)
class Node:
    config: ServerConfig
    schema: ModelSchema
    table: PeerTable
    metadata: SealableStore
    network: ShardNetwork
    lookup: RoundLookup
    releases: ReleaseLookup
    scratch: Scratch
    reserved_bytes: int
    schema_version: int
    """The first version with `schema`. After a replacement, the server opens a new Node."""

    async def read_schema(self, version: int) -> ModelSchema:
        """Return the schema of any published version."""
        schema_version = await find_schema_version(self.metadata, version)
        if schema_version == self.schema_version:
            return self.schema
        return await read_schema(self.metadata, schema_version)


NODE = web.AppKey("node", Node)


def open_node(
    config: ServerConfig, schema: ModelSchema, schema_version: int, table: PeerTable
) -> Node:
    network = open_shard_network(config, table)
    metadata = SealableStore(open_metadata_store(config, table.metadata_condition), network)
    lookup = RoundLookup(metadata, ArchiveIndex(config.data_directory), network.peers)
    return Node(
        config=config,
        schema=schema,
        schema_version=schema_version,
        table=table,
        metadata=metadata,
        network=network,
        lookup=lookup,
        releases=ReleaseLookup(metadata, network, lookup),
        scratch=Scratch(config.data_directory),
        reserved_bytes=get_reserved_bytes(config, schema),
    )
