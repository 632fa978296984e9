"""The state of one coordinator term, and the fencing of its transactions (P4)."""

from collections import Counter
from dataclasses import dataclass, field, replace

from layerfair._support.serialization import decode_json
from layerfair.config import ServerConfig
from layerfair.coordinator.backup_holds import HoldTimer
from layerfair.metadata import MetadataStore, Transaction
from layerfair.rounds import keys
from layerfair.rounds.model_store import get_model_name
from layerfair.rounds.records import Checkpoint, Published
from layerfair.rpc import PeerClient
from layerfair.storage.layout import ObjectReference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.reader import read_object
from layerfair.tensors import ModelSchema


async def read_checkpoint(network: ShardNetwork, published: Published) -> Checkpoint:
    if published.checkpoint is None:
        return Checkpoint()
    return decode_json(Checkpoint, await read_object(network, published.checkpoint))


@dataclass
class Term:
    config: ServerConfig
    schema: ModelSchema
    metadata: MetadataStore
    network: ShardNetwork
    control: PeerClient
    revision: int
    schema_version: int = 0
    is_publishing: bool = False
    loss_counts: Counter[str] = field(default_factory=Counter)
    """By object ID, the attempts to publish the closed round that found the object lost."""
    hold_timer: HoldTimer = field(default_factory=HoldTimer)
    _checkpoints: dict[ObjectReference | None, Checkpoint] = field(default_factory=dict)

    @property
    def model_name(self) -> str:
        return get_model_name(self.metadata)

    def fence_transaction(self, transaction: Transaction) -> Transaction:
        """Make the transaction fail once another server has taken over."""
        expected_revisions = {**transaction.expected_revisions, keys.TERM: self.revision}
        return replace(transaction, expected_revisions=expected_revisions)

    async def commit(self, transaction: Transaction) -> bool:
        return await self.metadata.commit(self.fence_transaction(transaction)) is not None

    async def load_checkpoint(self, published: Published) -> Checkpoint:
        if (checkpoint := self._checkpoints.get(published.checkpoint)) is None:
            checkpoint = await read_checkpoint(self.network, published)
            self.cache_checkpoint(published.checkpoint, checkpoint)
        return checkpoint

    def cache_checkpoint(self, reference: ObjectReference | None, checkpoint: Checkpoint) -> None:
        """Keep only the latest checkpoint."""
        self._checkpoints = {reference: checkpoint}
