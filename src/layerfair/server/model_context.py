"""What belongs to one model, as opposed to the resources of `Node`, which models can share."""

from contextlib import suppress
from dataclasses import dataclass, replace

from layerfair.archive.index import ArchiveIndex, get_index_directory
from layerfair.archive.lookup import RoundLookup
from layerfair.archive.release_lookup import ReleaseLookup
from layerfair.metadata import MetadataStore
from layerfair.rounds.model_store import ModelStore, get_model_name
from layerfair.rounds.models import ModelRecord
from layerfair.rounds.schemas import find_schema_version, read_schema
from layerfair.server.assumed_ties import AdmissionSchema
from layerfair.server.node import Node
from layerfair.storage.scratch import Scratch
from layerfair.tensors import ModelSchema


@dataclass(frozen=True)
class ModelContext:
    node: Node
    """Its `scratch` has the model's own directories."""
    schema: ModelSchema
    schema_version: int
    """The first version with `schema`. After a model replacement, a new context is opened."""
    metadata: MetadataStore
    """For the model's rounds, settings, versions and releases. Other keys use `node.metadata`."""
    lookup: RoundLookup
    releases: ReleaseLookup
    admission_schema: AdmissionSchema

    @property
    def name(self) -> str:
        return get_model_name(self.metadata)

    async def read_schema(self, version: int) -> ModelSchema:
        """Return the schema of any published version."""
        schema_version = await find_schema_version(self.metadata, version)
        if schema_version == self.schema_version:
            return self.schema
        return await read_schema(self.metadata, schema_version)


def open_model_context(
    node: Node, schema: ModelSchema, schema_version: int, metadata: MetadataStore | None = None
) -> ModelContext:
    """Open the model whose store is `metadata`, or else the default model."""
    metadata, data_directory = metadata or node.metadata, node.config.data_directory
    node = replace(node, scratch=Scratch(data_directory, name := get_model_name(metadata)))
    index = ArchiveIndex(get_index_directory(data_directory, name))
    lookup = RoundLookup(metadata, index, node.network.peers)
    return ModelContext(
        node=node,
        schema=schema,
        schema_version=schema_version,
        metadata=metadata,
        lookup=lookup,
        releases=ReleaseLookup(metadata, node.network, lookup),
        admission_schema=AdmissionSchema(node, metadata, schema, schema_version),
    )


async def load_model_context(node: Node, record: ModelRecord, store: ModelStore) -> ModelContext:
    schema = await read_schema(store, record.schema_version)
    context = open_model_context(node, schema, record.schema_version, store)
    with suppress(OSError):  # A server with a full disk still answers reads.
        context.node.scratch.create_directories()
    return context
