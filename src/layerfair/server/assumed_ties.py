"""Read the latest version, to find the ties that a schema from before 0.4.0 does not list."""

import asyncio
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.errors import UnavailableError
from layerfair.metadata import MetadataStore
from layerfair.rounds import keys
from layerfair.rounds.records import OpenRound, Published, get_record
from layerfair.server.node import Node
from layerfair.tensors import ModelSchema
from layerfair.tensors.assumed_ties import assume_ties, may_have_undeclared_ties
from layerfair.tensors.model_file import get_model_header


class AdmissionSchema:
    """The schema against which uploads are validated. A process derives it at most once."""

    def __init__(
        self, node: Node, metadata: MetadataStore, schema: ModelSchema, schema_version: int
    ) -> None:
        self._node, self._metadata = node, metadata
        self._schema, self._schema_version = schema, schema_version
        self._is_complete = not may_have_undeclared_ties(schema)
        self._lock = asyncio.Lock()

    async def read_schema(self) -> ModelSchema:
        async with self._lock:
            if not self._is_complete:
                self._schema, self._is_complete = await self._assume_ties(), True
        return self._schema

    async def _assume_ties(self) -> ModelSchema:
        snapshot = await self._metadata.read(keys.PUBLISHED, keys.OPEN_ROUND)
        published = get_record(snapshot, keys.PUBLISHED, Published)
        open_round = get_record(snapshot, keys.OPEN_ROUND, OpenRound)
        if not open_round.schema_version == self._schema_version <= published.version:
            raise UnavailableError("the model is being replaced")
        cache, locations = self._node.scratch.models, get_model_header(self._schema).locations
        await cache.ensure_cached(self._node.network, published.model)
        with cache.open(published.model.reference) as file:

            def read_tensor(name: str) -> NDArray[Any]:
                location = locations[name]
                return np.frombuffer(file.read(location.start, location.stop), location.dtype)

            return await asyncio.to_thread(assume_ties, self._schema, read_tensor)
