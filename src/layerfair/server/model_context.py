"""What belongs to one model, as opposed to the resources of `Node`, which models can share."""

from dataclasses import dataclass

from layerfair.archive.index import ArchiveIndex
from layerfair.archive.lookup import RoundLookup
from layerfair.archive.release_lookup import ReleaseLookup
from layerfair.metadata import MetadataStore
from layerfair.rounds.schemas import find_schema_version, read_schema
from layerfair.server.assumed_ties import AdmissionSchema
from layerfair.server.node import Node
from layerfair.tensors import ModelSchema


@dataclass(frozen=True)
class ModelContext:
    node: Node
    schema: ModelSchema
    schema_version: int
    """The first version with `schema`. After a model replacement, a new context is opened."""
    metadata: MetadataStore
    """For the model's rounds, settings, versions and releases. Other keys use `node.metadata`."""
    lookup: RoundLookup
    releases: ReleaseLookup
    admission_schema: AdmissionSchema

    async def read_schema(self, version: int) -> ModelSchema:
        """Return the schema of any published version."""
        schema_version = await find_schema_version(self.metadata, version)
        if schema_version == self.schema_version:
            return self.schema
        return await read_schema(self.metadata, schema_version)


def open_model_context(node: Node, schema: ModelSchema, schema_version: int) -> ModelContext:
    index = ArchiveIndex(node.config.data_directory)
    lookup = RoundLookup(node.metadata, index, node.network.peers)
    return ModelContext(
        node=node,
        schema=schema,
        schema_version=schema_version,
        metadata=node.metadata,
        lookup=lookup,
        releases=ReleaseLookup(node.metadata, node.network, lookup),
        admission_schema=AdmissionSchema(node, node.metadata, schema, schema_version),
    )
