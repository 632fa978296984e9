"""Measure the CPU time of every stage from a round's close to its stored model, on one core.

One process runs the coordinator, one server and its worker, on real shards. The absent members
send the first round, and the live ones the second, which is measured. Its last `--late` updates
arrive after the Gram entries of the others were computed. The step is verified in float64.

    python benchmarks/stages.py --members 600 --live 400 --late 64 --parameters 6.25e6 --layers 10
"""

import argparse
import asyncio
import pickle
import tempfile
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from round_support.workload import Workload
from threadpoolctl import threadpool_limits

from layerfair import aggregation
from layerfair._support.serialization import decode_json, encode_json
from layerfair.compute import messages
from layerfair.compute.assembly import get_step_file_size
from layerfair.compute.gram_driver import GramMemory
from layerfair.compute.gram_service import GramService
from layerfair.compute.job_order import JobEpoch
from layerfair.compute.kernel_loading import load_kernels
from layerfair.compute.messages import CombineRequest
from layerfair.compute.model_service import ModelService
from layerfair.compute.pass_service import PassService
from layerfair.compute.row_objects import create_row_reference, get_row_size, get_tile_layout
from layerfair.compute.step_driver import solve_round
from layerfair.compute.worker import Worker
from layerfair.rpc import PeerTable
from layerfair.storage.codec import encode_stripes
from layerfair.storage.layout import ObjectReference, StoredModel, create_reference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import ShardStore, ShardWrite
from layerfair.tensors.model_file import get_model_header, import_weights
from layerfair.tensors.quantization import encode_values, round_values
from layerfair.tensors.sketches import plan_sketch_widths

VERIFIED_MEMBER_COUNT = 100


class Server:
    """Replaces `RoundJob` and `WorkerPool`. Messages are encoded as on the network."""

    server_indexes = owner_indexes = (0,)
    epoch, timeout_factor = JobEpoch(0, 0), 1000  # No heartbeats list the running stages.

    def __init__(self, directory, workload, worker_count):
        self.worker_count, self.task_count = worker_count, 2 * worker_count
        self.seconds, self.counts, self.timings, self.job_id = Counter(), Counter(), {}, ""
        self.control = SimpleNamespace(table=PeerTable(1), server_index=0, request=self.request)
        self.scratch, self.store = Scratch(directory), ShardStore(directory, 1)
        self.scratch.reset()
        self.store.prepare()
        path, network = self.scratch.models.get_temporary_path(), ShardNetwork(0, self.store, self)
        self.table = self.control.table
        schema = import_weights(workload.generate_initial_weights(), {}, path, None, (), ())
        reference = create_reference("model", path.stat().st_size)
        self.model = StoredModel(reference, self.scratch.models.insert(path, reference.object_id))
        layout, kernels = get_tile_layout(schema, 1), load_kernels(schema, directory)
        config = SimpleNamespace(limits=SimpleNamespace(reserved_disk_bytes=0))
        self.worker = Worker(config, schema, layout, network, self.scratch, kernels)
        self.schema, self.grams = schema, GramMemory(schema)
        grams = GramService(schema, 0, self.control, self)
        models = ModelService(schema, network, self.scratch, self)
        passes = PassService(schema, self.scratch, self.control, self, grams, models)
        self.handlers = {
            messages.RESUME_PATH: grams.resume_session,
            messages.GRAM_PATH: grams.compute_partials,
            messages.REDUCE_PATH: grams.reduce_partials,
            messages.SOLVE_PATH: passes.solve_layers,
            messages.COMBINE_PATH: passes.combine_rows,
            messages.ASSEMBLE_PATH: models.assemble_model,
        }
        self._lock = asyncio.Lock()

    @contextmanager
    def measure_cpu(self, name):
        started_at = time.process_time()
        yield
        self.seconds[name] += time.process_time() - started_at
        self.counts[name] += 1

    async def run(self, task, *arguments):
        async with self._lock:
            with self.measure_cpu(f"task {task.__name__}"):
                result = await task(self.worker, *pickle.loads(pickle.dumps(arguments)))
                return pickle.loads(pickle.dumps(result))

    async def run_stage(self, path, request):
        request = request[0] if isinstance(request, dict) else request
        started_at, stage = time.monotonic(), path.rpartition("/")[2]
        with self.measure_cpu(f"stage {stage}"):
            response = await self.handlers[path](decode_json(type(request), encode_json(request)))
        self.timings[stage] = time.monotonic() - started_at
        return [response]

    def add_repaired_owners(self):
        """The only server always reads all tiles."""

    async def request(self, server_index, path, body, *options):
        """Answer a request that the server sends to itself, as the owner of all layers."""
        with self.measure_cpu(f"request {path.rpartition('/')[2]}"):
            return await self.handlers[path](decode_json(CombineRequest, body))

    def store_update(self, workload, member_index):
        """Return the row's ID. A row that an earlier run left in the directory is reused."""
        tiling, layout = self.worker.tiling, self.worker.layout
        object_id = f"update-int4-{layout.chunk_size}-{member_index:032x}"
        if not Path(self.store.get_path(object_id, 0)).exists():
            delta = workload.generate_delta(member_index, 1)
            tiles = np.zeros((len(tiling.tiles), layout.chunk_size), np.uint8)
            for piece in tiling.pieces:
                values = delta[piece.tensor.name][piece.start : piece.stop]
                encoded = encode_values(values, piece.get_encoding("int4"))
                tiles[piece.tile_index, piece.get_byte_range("int4")] = encoded
            shards = encode_stripes(object_id, layout, range(len(tiles)), tiles.ravel().data, [0])
            reference = ObjectReference(object_id, get_row_size(self.schema, "int4"))
            self.store.append(ShardWrite(reference, 0, "benchmark", 0), shards[0])
        return object_id

    async def publish_round(self, plan, row_ids, late_ids):
        self.job_id, bit_counts = f"job{plan.state.version}", self.schema.list_bit_counts(4)
        widths = plan_sketch_widths(self.schema, bit_counts, len(row_ids))
        for excluded_ids in (
            {row_id for row_id, row in zip(row_ids, plan.rows, strict=True) if row.kind == "live"},
            late_ids,
        ):
            self.seconds.clear()
            self.counts.clear()
            early_ids = [row_id for row_id in row_ids if row_id not in excluded_ids]
            await self.grams.update_rows(self, early_ids, widths, len(row_ids))
        self.print_seconds(f"before the close of round {plan.state.version + 1}")
        with self.measure_cpu("total"):
            outcome, step = await solve_round(self, self.grams, plan, row_ids, bit_counts)
            objects = messages.RoundObjects(
                create_reference("model", self.model.reference.size),
                create_reference("step", get_step_file_size(self.schema, step)),
                create_row_reference("direction", self.schema, "int8"),
            )
            placement = {0: frozenset([0])}
            request = messages.AssembleRequest(self.job_id, self.model, step, objects, placement)
            (response,) = await self.run_stage(messages.ASSEMBLE_PATH, request)
        self.model = decode_json(messages.AssembleResult, response).model
        self.seconds["assessment"] = self.timings.pop("assess")
        self.print_seconds("after it")
        return outcome.state, objects.direction.object_id

    def print_seconds(self, title):
        print(f"Core-seconds {title}:")
        for name, seconds in sorted(self.seconds.items()):
            print(f"  {name:28}{seconds:8.3f}  x{self.counts[name]}", flush=True)
        self.seconds.clear()
        self.counts.clear()

    def read_weights(self):
        with self.scratch.models.open(self.model.reference) as model:
            return {
                name: np.frombuffer(model.read(span.start, span.stop), np.float32).astype(float)
                for name, span in get_model_header(self.schema).locations.items()
            }


def verify_step(workload, member_indexes, before, after):
    """The tolerance covers rounding the weights to float32."""
    lowest = 1.0
    for member_index in member_indexes[:: -(-len(member_indexes) // VERIFIED_MEMBER_COUNT)]:
        for name, delta in workload.generate_delta(member_index, 1).items():
            row, step = round_values(delta, 4).astype(float), after[name] - before[name]
            lowest = np.minimum(lowest, row @ step / np.linalg.norm(row) / np.linalg.norm(step))
    if not lowest > -1e-5:
        raise SystemExit(f"the step has cosine {lowest:.1e} with a live update")
    print(f"Lowest cosine with a sample of the live updates: {lowest:.1e}")


async def run_rounds(options, directory):
    workload = Workload(
        options.members, options.live, 2, int(options.parameters), options.layers, options.sizes
    )
    server, state = Server(directory, workload, options.workers), aggregation.AggregatorState()
    row_ids = {
        member_id: server.store_update(workload, index)
        for index, member_id in enumerate(workload.member_ids)
    }
    for indexes in filter(None, (range(options.live, options.members), range(options.live))):
        updates = tuple(
            aggregation.UpdateSummary(
                workload.member_ids[i], workload.generate_evaluation(i, 0).loss, 500, state.version
            )
            for i in indexes
        )
        inputs, before = aggregation.RoundInputs(updates), server.read_weights()
        plan = aggregation.plan_round(aggregation.AggregationSettings(), state, inputs)
        late_ids = {row_ids[update.member_id] for update in updates[-options.late :]}
        planned_ids = [row_ids[row.member_id] for row in plan.rows]
        state, row_ids[None] = await server.publish_round(plan, planned_ids, late_ids)
    verify_step(workload, indexes, before, server.read_weights())


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--members", type=int, default=600)
    parser.add_argument("--live", type=int, default=400)
    parser.add_argument("--late", type=int, default=64)
    parser.add_argument("--parameters", type=float, default=6.25e6)
    parser.add_argument("--layers", type=int, default=10)
    parser.add_argument("--sizes", default="uneven", help="as --layer-sizes of round.py")
    parser.add_argument("--workers", type=int, default=8, help="sets the number of tasks")
    parser.add_argument("--directory", type=Path, help="keep the updates for the same workload")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, threadpool_limits(1):
        asyncio.run(run_rounds(options, options.directory or Path(directory)))


if __name__ == "__main__":
    main()
