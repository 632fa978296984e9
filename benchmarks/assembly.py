"""Time one server's assemble stage: building, hashing, erasure coding and syncing a version.

The step's payloads are on the local disk, so the time excludes their transfer between servers.
"""

import argparse
import asyncio
import hashlib
import multiprocessing
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from xxhash import xxh3_128_hexdigest

from layerfair._support.serialization import decode_json
from layerfair.compute import assembly, messages
from layerfair.compute.model_service import ModelService
from layerfair.compute.row_objects import create_row_reference, get_tile_layout
from layerfair.compute.worker import Worker
from layerfair.protocol.encodings import get_direction_encoding
from layerfair.rpc import PeerTable
from layerfair.storage.layout import StoredModel, create_reference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import ShardStore
from layerfair.tensors.model_file import import_weights
from layerfair.tensors.step_file import PayloadEncoder, apply_step_files

LAYER_COUNT = 40
# The worker processes inherit this when they are forked.
_process = SimpleNamespace(worker=None)


def run_task(task, arguments):
    started_at, cpu_started_at = time.monotonic(), time.process_time()
    result = asyncio.run(task(_process.worker, *arguments))
    return result, time.monotonic() - started_at, time.process_time() - cpu_started_at


class TimedPool:
    """Replaces `WorkerPool`, and sums the wall and CPU seconds of each kind of task."""

    def __init__(self, executor, worker_count):
        self.executor = executor
        self.worker_count = worker_count
        self.seconds = Counter()

    async def run(self, task, *arguments):
        future = self.executor.submit(run_task, task, arguments)
        result, wall_seconds, cpu_seconds = await asyncio.wrap_future(future)
        self.seconds.update({task.__name__: wall_seconds, f"{task.__name__} CPU": cpu_seconds})
        return result


def create_worker(directory, parameter_count, server_count):
    """Return a worker, and the model that its cache holds."""
    scratch, store = Scratch(directory), ShardStore(directory, server_count)
    scratch.reset()
    store.prepare()
    network = ShardNetwork(0, store, SimpleNamespace(table=PeerTable(server_count)))
    values = np.random.default_rng(0).standard_normal(parameter_count // LAYER_COUNT, np.float32)
    weights = {f"layer{index}.weight": values + index for index in range(LAYER_COUNT)}
    path = scratch.models.get_temporary_path()
    schema = import_weights(weights, {}, path, None, (), ())
    reference = create_reference("model", path.stat().st_size)
    model = StoredModel(reference, scratch.models.insert(path, reference.object_id))
    return Worker(None, schema, get_tile_layout(schema, server_count), network, scratch), model


def write_payloads(worker, path):
    generator, payloads = np.random.default_rng(1), {}
    with path.open("wb") as file:
        for piece in worker.tiling.pieces:
            bit_count = 4 if piece.is_quantized else 32
            encoder = PayloadEncoder(bit_count)
            encoder.append_values(generator.standard_normal(piece.size, np.float32))
            content = encoder.build_payload()
            file.seek(assembly.get_payload_offset(piece))
            file.write(content)
            digest = xxh3_128_hexdigest(content)
            payloads[piece.index] = messages.Payload(0, bit_count, len(content), digest)
    return payloads


def verify_result(models, base, result):
    with models.open(base.reference) as model, models.open(result.step.reference) as step:
        content = np.frombuffer(model.read(0, model.size), np.uint8).copy()
        apply_step_files(step.read(0, step.size), content)
    if (digest := hashlib.sha256(content).hexdigest()) != result.model.digest:
        raise SystemExit(f"the step gives digest {digest}, expected {result.model.digest}")


async def time_rounds(worker, model, pool, round_count):
    schema, scratch = worker.schema, worker.scratch
    service = ModelService(schema, worker.network, scratch, pool)
    payloads = write_payloads(worker, payloads_path := scratch.root / "payloads")
    for version in range(1, round_count + 1):
        job_id, base = f"job{version}", model
        assembly.get_job_path(scratch, job_id, "payloads").hardlink_to(payloads_path)
        step = messages.StepDescription(payloads, (0.01,) * len(schema.layers), version)
        objects = messages.RoundObjects(
            create_reference("model", base.reference.size),
            create_reference("step", assembly.get_step_file_size(schema, step)),
            create_row_reference("direction", schema, get_direction_encoding("int4")),
        )
        request = messages.AssembleRequest(job_id, base, step, objects, {0: frozenset([0])})
        pool.seconds.clear()
        started_at, cpu_started_at = time.monotonic(), time.process_time()
        result = decode_json(messages.AssembleResult, await service.assemble_model(request))
        seconds, model = time.monotonic() - started_at, result.model
        pool.seconds["control process CPU"] = time.process_time() - cpu_started_at
        parts = ", ".join(f"{name} {value:.3f}" for name, value in pool.seconds.items())
        print(f"version {version}: {seconds:.3f} s ({parts})")
        await service.release_job(messages.JobRequest(job_id))
        scratch.models.evict_files(())
    verify_result(scratch.models, base, result)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=float, default=25e6)
    parser.add_argument("--servers", type=int, default=9)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        worker, model = create_worker(Path(directory), int(options.parameters), options.servers)
        _process.worker = worker
        with ProcessPoolExecutor(options.workers, multiprocessing.get_context("fork")) as executor:
            executor.submit(int).result()  # Forks the workers before the event loop starts.
            pool = TimedPool(executor, options.workers)
            asyncio.run(time_rounds(worker, model, pool, options.rounds))


if __name__ == "__main__":
    main()
