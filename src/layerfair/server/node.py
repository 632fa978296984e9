"""The configuration, connections and directories of one process, which belong to no model."""

from dataclasses import dataclass

from aiohttp import web

from layerfair.backup.seal import SealableStore
from layerfair.config import ServerConfig
from layerfair.rpc import PeerTable
from layerfair.storage.network import ShardNetwork, open_shard_network
from layerfair.storage.scratch import Scratch
from layerfair.supervisor.stores import open_metadata_store


@dataclass(frozen=True)
class Node:
    config: ServerConfig
    table: PeerTable
    metadata: SealableStore
    network: ShardNetwork
    scratch: Scratch
    default_reserved_bytes: int
    """`reserved_bytes` without the named models."""

    @property
    def reserved_bytes(self) -> int:
        """The disk space that uploads and repairs leave free for the rounds of all models."""
        return self.default_reserved_bytes + int(self.table.named_round_bytes.value)


NODE = web.AppKey("node", Node)


def open_metadata(config: ServerConfig, network: ShardNetwork) -> SealableStore:
    return SealableStore(open_metadata_store(config, network.table.metadata_condition), network)


def open_node(config: ServerConfig, table: PeerTable, reserved_bytes: int) -> Node:
    network = open_shard_network(config, table)
    return Node(
        config=config,
        table=table,
        metadata=open_metadata(config, network),
        network=network,
        scratch=Scratch(config.data_directory),
        default_reserved_bytes=reserved_bytes,
    )
