"""One server's assemble stage, whose tasks may finish in any order."""

import asyncio
import hashlib
from types import SimpleNamespace

import numpy as np
import pytest
from xxhash import xxh3_128_hexdigest

from layerfair._support.serialization import decode_json
from layerfair.compute import assembly, messages, partial_file, payload_fetching
from layerfair.compute.model_service import ModelService
from layerfair.compute.row_objects import create_row_reference, get_tile_layout
from layerfair.compute.worker import Worker
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.storage import layout
from layerfair.storage.layout import StoredModel, create_reference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.reader import read_object
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import ShardStore
from layerfair.tensors.model_file import import_weights
from layerfair.tensors.quantization import decode_values
from layerfair.tensors.step_file import PayloadEncoder, apply_step_files


class Server:
    """A single server. `before_task` is awaited before each worker task."""

    def __init__(self, directory):
        self.scratch, self.store = Scratch(directory), ShardStore(directory, 1)
        self.scratch.reset()
        self.store.prepare()
        self.network = ShardNetwork(0, self.store, SimpleNamespace(table=PeerTable(1)))
        self.network.table.set_health(0, ServerHealth())
        # The file orders tensors by dtype, and the tiles order them by name.
        dtypes = {"a": "f2", "b": "f4", "c": "f4", "d": "f8", "e": "f4", "f": "f4", "g": "f4"}
        generator = np.random.default_rng(0)
        weights = {name: generator.normal(size=700_001).astype(dtypes[name]) for name in dtypes}
        path = self.scratch.models.get_temporary_path()
        self.schema = schema = import_weights(weights, {}, path, {"tied": ["b", "g"]}, (), ["c"])
        self.base_content = path.read_bytes()
        reference = create_reference("model", len(self.base_content))
        self.base = StoredModel(reference, self.scratch.models.insert(path, reference.object_id))
        self.worker = Worker(None, schema, get_tile_layout(schema, 1), self.network, self.scratch)
        pool = SimpleNamespace(run=self.run_task, worker_count=32)
        self.service = ModelService(schema, self.network, self.scratch, pool)
        self.parts = assembly.split_model(schema, self.worker.layout, pool.worker_count)
        self.before_task = lambda *_: asyncio.sleep(0)
        self.directions = {}

    async def run_task(self, task, *arguments):
        await self.before_task(task, arguments)
        return await task(self.worker, *arguments)

    def create_request(self, version):
        """Return a job that leaves tensor e unchanged, and gives b and g the same payloads."""
        job_id, payloads = f"job{version}", {}
        with assembly.get_job_path(self.scratch, job_id, "payloads").open("wb") as file:
            for piece in (p for p in self.worker.tiling.pieces if p.tensor.name != "e"):
                generator = np.random.default_rng([version, piece.tensor.layer_index, piece.start])
                encoder, values = PayloadEncoder(8), generator.normal(size=piece.size).astype("f4")
                self.directions[job_id, piece.index] = encoder.append_values(values)
                file.seek(assembly.get_payload_offset(piece))
                size = file.write(content := encoder.build_payload())
                payloads[piece.index] = messages.Payload(0, 8, size, xxh3_128_hexdigest(content))
        assert len({payload.digest for payload in payloads.values()}) < len(payloads)
        step = messages.StepDescription(payloads, (0.5,) * len(self.schema.layers), version)
        objects = messages.RoundObjects(
            model=create_reference("model", self.base.reference.size),
            step=create_reference("step", assembly.get_step_file_size(self.schema, step)),
            direction=create_row_reference("direction", self.schema, "int8"),
        )
        return messages.AssembleRequest(job_id, self.base, step, objects, {0: frozenset([0])})

    async def assemble_and_verify(self, request):
        """Compare the digests, the shards and the cached files with a member's own result."""
        result = decode_json(messages.AssembleResult, await self.service.assemble_model(request))
        step = await read_object(self.network, result.step.reference)
        apply_step_files(memoryview(step), model := np.frombuffer(self.base_content, "u1").copy())
        for file, content in ((result.model, model), (result.step, step)):
            with self.scratch.models.open(file.reference) as cached:
                copies = [content, cached.read(0, cached.size)]
            copies.append(await read_object(self.network, file.reference))
            assert [hashlib.sha256(copy).hexdigest() for copy in copies] == [file.digest] * 3
        direction = await read_object(self.network, request.objects.direction)
        tiles = np.frombuffer(direction, "u1").reshape(len(self.worker.tiling.tiles), -1)
        for piece in self.worker.tiling.pieces:
            encoded = tiles[piece.tile_index, piece.get_byte_range("int8")]
            expected = self.directions.get((request.job_id, piece.index), 0)
            assert (decode_values(encoded, "int8", piece.size) == expected).all()


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.setattr(layout, "_BATCH_BYTES", 256 * 1024)
    return Server(tmp_path)


def test_no_part_is_hashed_or_stored_before_it_is_written(server):
    assert len(server.parts) > 6
    for version, late_part in enumerate(server.parts, 1):

        async def delay_part(task, arguments, late_part=late_part):
            await asyncio.sleep(0.3 if late_part in arguments else 0)

        server.before_task = delay_part
        asyncio.run(server.assemble_and_verify(server.create_request(version)))


def test_a_part_that_fails_after_shards_were_begun_leaves_no_model(server):
    request, is_storing = server.create_request(1), asyncio.Event()
    last_part = server.parts[-1]

    async def fail_last_part(task, arguments):
        if task is partial_file.store_local_shards and request.objects.model in arguments:
            is_storing.set()
        if last_part in arguments:
            await asyncio.wait_for(is_storing.wait(), 60)
            raise OSError("injected failure")

    server.before_task = fail_last_part
    with pytest.raises(OSError, match="injected failure"):
        asyncio.run(server.service.assemble_model(request))
    assert request.objects.model.object_id in server.store.list_object_ids()
    assert request.objects.model.object_id not in server.store.list_shards()
    assert not server.scratch.models.contains(request.objects.model)


def test_later_jobs_do_not_overwrite_the_model_file_of_a_deposed_coordinators_job(server):
    slow_request, later_versions = server.create_request(1), [2, 3, 4]

    async def run_later_jobs(task, arguments):
        while slow_request.objects.model in arguments and later_versions:
            await asyncio.sleep(0.3)  # The slow job finishes everything but its shards.
            await server.assemble_and_verify(server.create_request(later_versions.pop()))

    server.before_task = run_later_jobs
    asyncio.run(server.assemble_and_verify(slow_request))
    assert later_versions == []


@pytest.mark.parametrize("kind", ["model", "step"])
def test_file_that_changes_after_its_hash_is_not_published(server, monkeypatch, kind):
    request, is_hashed = server.create_request(1), asyncio.Event()
    reference, hash_content = getattr(request.objects, kind), partial_file.PartialFile.hash_content

    async def hash_and_corrupt(file):
        await hash_content(file)
        if file.reference == reference:
            content = np.memmap(assembly.get_job_path(server.scratch, request.job_id, kind))
            content[-1] ^= 1
            is_hashed.set()

    async def delay_encoding(task, arguments):
        if task is partial_file.store_local_shards and reference in arguments:
            await is_hashed.wait()

    monkeypatch.setattr(partial_file.PartialFile, "hash_content", hash_and_corrupt)
    server.before_task = delay_encoding
    with pytest.raises(UnavailableError, match="changed between its hash and its encoding"):
        asyncio.run(server.service.assemble_model(request))
    assert not server.scratch.models.contains(reference)


@pytest.mark.parametrize("group_bytes", [1 << 20, 1 << 30])
def test_payloads_are_fetched_with_one_request_for_each_group(server, monkeypatch, group_bytes):
    request, requests = server.create_request(1), []
    read_payloads = payload_fetching.read_payloads

    def record_request(scratch, payloads_request):
        requests.append(payloads_request)
        return read_payloads(scratch, payloads_request)

    monkeypatch.setattr(payload_fetching, "_MIN_GROUP_BYTES", group_bytes)
    monkeypatch.setattr(payload_fetching, "_MAX_GROUP_BYTES", group_bytes)
    monkeypatch.setattr(payload_fetching, "read_payloads", record_request)
    asyncio.run(server.assemble_and_verify(request))
    assert len(requests) == -(-request.objects.step.size // group_bytes) < len(server.parts)


def test_assembly_frees_the_disk_space_of_the_saved_sums(server):
    request = server.create_request(1)
    (path := assembly.get_job_path(server.scratch, request.job_id, "sums")).write_bytes(b"sums")
    asyncio.run(server.assemble_and_verify(request))
    assert not path.exists()


def test_payload_that_changes_in_the_step_file_is_not_applied(server):
    request = server.create_request(1)

    async def corrupt_payload(task, arguments):
        if task is assembly.assemble_part and arguments[-1]:
            content = np.memmap(assembly.get_job_path(server.scratch, request.job_id, "step"))
            content[next(iter(arguments[-1].values())).record.payload_offset] ^= 1

    server.before_task = corrupt_payload
    with pytest.raises(UnavailableError, match="of the step is corrupt on server-1"):
        asyncio.run(server.service.assemble_model(request))
