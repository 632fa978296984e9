"""The moving average of the versions, from which the coordinator builds candidates.

It is a scratch file. A new coordinator starts another, since members evaluate every candidate.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

from xxhash import xxh3_64_digest, xxh3_128_hexdigest

from layerfair.aggregation.candidate_schedule import compute_average_weight
from layerfair.compute.candidate_tasks import Segment, add_to_average, list_batches, write_candidate
from layerfair.compute.worker import WorkerPool
from layerfair.coordinator.fenced_term import Term
from layerfair.errors import UnavailableError
from layerfair.protocol.encodings import StepEncoding
from layerfair.rounds.records import Published
from layerfair.storage.layout import StoredModel, create_reference
from layerfair.storage.model_cache import CANDIDATE_KIND, CANDIDATE_STEP_KIND, ModelCache
from layerfair.tensors.step_file import PayloadLayout, StepRecord, encode_table

_PUBLICATION_POLL_SECONDS = 0.02
_COPY_BYTES = 4 << 20


_Checksums = dict[tuple[int, int], bytes]
"""By the start and stop of a range of bytes."""


def _write_range(path: Path, offset: int, content: bytes | bytearray) -> _Checksums:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(content)
    return {(offset, offset + len(content)): xxh3_64_digest(content)} if content else {}


def _list_gaps(ranges: Iterable[tuple[int, int]], size: int) -> Iterator[tuple[int, int]]:
    """Return the other bytes of a file, in ranges of bounded length."""
    offset = 0
    for start, stop in [*sorted(ranges), (size, size)]:
        yield from ((i, min(start, i + _COPY_BYTES)) for i in range(offset, start, _COPY_BYTES))
        offset = stop


@dataclass
class VersionAverage:
    term: Term
    pool: WorkerPool
    cache: ModelCache
    _version: int = -1
    _version_count: int = 0
    _checksums: dict[int, bytes] = field(default_factory=dict)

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
        count = self._version_count if self._version >= published.lineage.restart_version else 0
        counts = range(count, count + (published.version - self._version if count else 1))
        weight = 1 - math.prod(1 - compute_average_weight(n, interval) for n in counts)
        self._version = -1  # After a failure, only some tensors include this version.
        await asyncio.to_thread(self._path.touch)
        async with self._hold_model(published.model):
            async for batch in self._iterate_batches(list_batches(self.term.schema, "float32")):
                self._checksums |= await self.pool.run(
                    add_to_average,
                    self._path,
                    published.model.reference,
                    weight,
                    batch,
                    self._checksums,
                )
        self._version, self._version_count = published.version, counts.stop

    async def build_candidate(
        self, release: StoredModel, encoding: StepEncoding
    ) -> tuple[StoredModel, StoredModel]:
        """Return a model near the average, and the step to it from `release`. Both are cached."""
        version, self._version = self._version, -1  # A failure may be due to a corrupt average.
        batches = list_batches(self.term.schema, encoding)
        model_path, step_path = self._model_path, self._step_path
        records: list[StepRecord] = []
        layout = PayloadLayout(sum(map(len, batches)))
        async with self._hold_model(release):
            model_checksums = await asyncio.to_thread(
                self._copy_model, release, model_path, batches
            )
            step_checksums: _Checksums = {}
            await asyncio.to_thread(step_path.write_bytes, b"")
            async for batch in self._iterate_batches(batches):
                results = await self.pool.run(
                    write_candidate,
                    self._path,
                    release.reference,
                    model_path,
                    batch,
                    self._checksums,
                )
                start, content = layout.file_size, bytearray()
                for (_, record), (payload, checksum) in zip(batch, results, strict=True):
                    model_checksums[record.model_offset, record.model_stop] = checksum
                    offset = layout.add_payload(xxh3_128_hexdigest(payload), size := len(payload))
                    records.append(record._replace(payload_offset=offset, payload_size=size))
                    if offset == start + len(content):
                        content += payload
                step_checksums |= await asyncio.to_thread(_write_range, step_path, start, content)
            table = encode_table(records, layout.file_size)
            step_checksums |= await asyncio.to_thread(_write_range, step_path, 0, table)
        self._version = version
        return (
            await asyncio.to_thread(self._insert_file, model_path, CANDIDATE_KIND, model_checksums),
            await asyncio.to_thread(
                self._insert_file, step_path, CANDIDATE_STEP_KIND, step_checksums
            ),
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

    def _copy_model(
        self, model: StoredModel, path: Path, batches: list[list[Segment]]
    ) -> _Checksums:
        """Copy what `batches` do not overwrite: the header and the frozen tensors."""
        ranges = [(r.model_offset, r.model_stop) for batch in batches for _, r in batch]
        checksums: _Checksums = {}
        path.write_bytes(b"")
        with self.cache.open(model.reference) as cached:
            for start, stop in _list_gaps(ranges, cached.size):
                checksums |= _write_range(path, start, bytes(cached.read(start, stop)))
        return checksums

    def _insert_file(self, path: Path, kind: str, checksums: _Checksums) -> StoredModel:
        """Raise UnavailableError unless the bytes that were hashed are those that were written."""
        reference = create_reference(kind, max(stop for _, stop in checksums))
        digest = self.cache.insert(path, reference.object_id)
        with self.cache.open(reference) as cached:
            if any(xxh3_64_digest(cached.read(*span)) != checksums[span] for span in checksums):
                raise UnavailableError(f"{path} changed between its write and its hash")
        return StoredModel(reference, digest)
