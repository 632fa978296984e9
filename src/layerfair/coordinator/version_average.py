"""The moving average of the versions, from which the coordinator builds candidates.

It is a scratch file. A new coordinator starts another, since members evaluate every candidate.
"""

import asyncio
import math
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from xxhash import xxh3_128_hexdigest

from layerfair.aggregation.candidate_schedule import compute_average_weight
from layerfair.compute.candidate_tasks import Segment, add_to_average, list_batches, write_candidate
from layerfair.compute.worker import WorkerPool
from layerfair.coordinator.fenced_term import Term
from layerfair.protocol.encodings import StepEncoding
from layerfair.rounds.records import Published
from layerfair.storage.layout import StoredModel, create_reference
from layerfair.storage.model_cache import CANDIDATE_KIND, CANDIDATE_STEP_KIND, ModelCache
from layerfair.tensors.step_file import PayloadLayout, StepRecord, encode_table

_PUBLICATION_POLL_SECONDS = 0.02
_COPY_BYTES = 4 << 20


def _write_range(path: Path, offset: int, content: bytes | bytearray) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(content)


@dataclass
class VersionAverage:
    term: Term
    pool: WorkerPool
    cache: ModelCache
    _version: int = -1
    _version_count: int = 0

    def __post_init__(self) -> None:
        self._path = self.cache.get_temporary_path()
        self._model_path = self.cache.get_temporary_path()
        self._step_path = self.cache.get_temporary_path()

    def delete_files(self) -> None:
        """Delete in a thread, because a term also ends when this server's disk blocks."""
        asyncio.get_running_loop().run_in_executor(None, self._unlink_files)

    def _unlink_files(self) -> None:
        for path in (self._path, self._model_path, self._step_path):
            with suppress(OSError):
                path.unlink()

    async def add_version(self, published: Published, interval: int) -> None:
        """Add `published`, with the weight of all versions since the last call."""
        if published.version == self._version:
            return
        count = self._version_count if self._version >= published.lineage_version else 0
        counts = range(count, count + (published.version - self._version if count else 1))
        weight = 1 - math.prod(1 - compute_average_weight(n, interval) for n in counts)
        self._version = -1  # After a failure, only some tensors include this version.
        await asyncio.to_thread(self._path.touch)
        async with self._hold_model(published.model):
            async for batch in self._iterate_batches(list_batches(self.term.schema, "float32")):
                await self.pool.run(
                    add_to_average, self._path, published.model.reference, weight, batch
                )
        self._version, self._version_count = published.version, counts.stop

    async def build_candidate(
        self, release: StoredModel, encoding: StepEncoding
    ) -> tuple[StoredModel, StoredModel]:
        """Return a model near the average, and the step to it from `release`. Both are cached."""
        batches = list_batches(self.term.schema, encoding)
        model_path, step_path = self._model_path, self._step_path
        records: list[StepRecord] = []
        layout = PayloadLayout(sum(map(len, batches)))
        async with self._hold_model(release):
            await asyncio.to_thread(self._copy_model, release, model_path)
            await asyncio.to_thread(step_path.write_bytes, b"")
            async for batch in self._iterate_batches(batches):
                payloads = await self.pool.run(
                    write_candidate, self._path, release.reference, model_path, batch
                )
                start, content = layout.file_size, bytearray()
                for (_, record), payload in zip(batch, payloads, strict=True):
                    offset = layout.add_payload(xxh3_128_hexdigest(payload), size := len(payload))
                    records.append(record._replace(payload_offset=offset, payload_size=size))
                    if offset == start + len(content):
                        content += payload
                await asyncio.to_thread(_write_range, step_path, start, content)
            table = encode_table(records, layout.file_size)
            await asyncio.to_thread(_write_range, step_path, 0, table)
        return (
            await asyncio.to_thread(self._insert_file, model_path, CANDIDATE_KIND),
            await asyncio.to_thread(self._insert_file, step_path, CANDIDATE_STEP_KIND),
        )

    async def wait_for_publication(self) -> None:
        """Return once no round is being computed, so that none shares its servers with this."""
        while self.term.is_publishing:
            await asyncio.sleep(_PUBLICATION_POLL_SECONDS)

    async def _iterate_batches(self, batches: list[list[Segment]]) -> AsyncIterator[list[Segment]]:
        for batch in batches:
            await self.wait_for_publication()
            yield batch

    @asynccontextmanager
    async def _hold_model(self, model: StoredModel) -> AsyncIterator[None]:
        """Keep `model` in the cache, where the workers open it."""
        await self.cache.ensure_cached(self.term.network, model)
        with self.cache.open(model.reference):
            yield

    def _copy_model(self, model: StoredModel, path: Path) -> None:
        with self.cache.open(model.reference) as cached, path.open("wb") as file:
            for start in range(0, cached.size, _COPY_BYTES):
                file.write(cached.read(start, min(cached.size, start + _COPY_BYTES)))

    def _insert_file(self, path: Path, kind: str) -> StoredModel:
        reference = create_reference(kind, path.stat().st_size)
        return StoredModel(reference, self.cache.insert(path, reference.object_id))
