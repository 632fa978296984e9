"""Compare retained versions, to find the ties that a schema from before 0.4.0 does not list."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from layerfair.errors import UnavailableError
from layerfair.metadata import MetadataStore
from layerfair.rounds import keys
from layerfair.rounds.records import OpenRound, Published, RetainedVersion, get_record, list_records
from layerfair.server.node import Node
from layerfair.storage.layout import StoredModel
from layerfair.storage.reader import ObjectLostError
from layerfair.tensors import ModelSchema
from layerfair.tensors.assumed_ties import TensorReader, TieDetector, may_have_undeclared_ties
from layerfair.tensors.model_file import get_model_header

Result = TypeVar("Result")


class AdmissionSchema:
    """The schema against which uploads are validated.

    A process reads each new version for as long as a layer has equal, untrained tensors.
    """

    def __init__(
        self, node: Node, metadata: MetadataStore, schema: ModelSchema, schema_version: int
    ) -> None:
        self._node, self._metadata = node, metadata
        self._schema, self._schema_version = schema, schema_version
        self._is_complete = not may_have_undeclared_ties(schema)
        self._detector: TieDetector | None = None
        self._compared_version = -1
        self._lock = asyncio.Lock()

    async def read_schema(self) -> ModelSchema:
        if not self._is_complete:
            published = await self._read_published()
            async with self._lock:
                if not self._is_complete and published.version > self._compared_version:
                    self._detector = self._detector or await self._create_detector(published)
                    await self._read_model(published.model, self._detector.compare_version)
                    self._compared_version = published.version
                    self._is_complete = self._detector.is_complete
        return self._detector.schema if self._detector else self._schema

    async def _read_published(self) -> Published:
        snapshot = await self._metadata.read(keys.PUBLISHED, keys.OPEN_ROUND)
        published = get_record(snapshot, keys.PUBLISHED, Published)
        open_round = get_record(snapshot, keys.OPEN_ROUND, OpenRound)
        if not open_round.schema_version == self._schema_version <= published.version:
            raise UnavailableError("the model is being replaced")
        return published

    async def _create_detector(self, published: Published) -> TieDetector:
        """The baseline is the oldest readable version that has this schema."""
        create_detector = partial(TieDetector, self._schema)
        snapshot = await self._metadata.read(keys.build_range(keys.VERSIONS))
        for retained in list_records(snapshot, keys.VERSIONS, RetainedVersion):
            if self._schema_version <= retained.version < published.version:
                with suppress(ObjectLostError):
                    return await self._read_model(retained.model, create_detector)
        return await self._read_model(published.model, create_detector)

    async def _read_model(
        self, model: StoredModel, process: Callable[[TensorReader], Result]
    ) -> Result:
        cache, locations = self._node.scratch.models, get_model_header(self._schema).locations
        await cache.ensure_cached(self._node.network, model)
        with cache.open(model.reference) as file:

            def read_tensor(name: str) -> NDArray[Any]:
                location = locations[name]
                return np.frombuffer(file.read(location.start, location.stop), location.dtype)

            return await asyncio.to_thread(process, read_tensor)
