"""Jobs of a coordinator and of its deposed predecessor on the same server."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from layerfair.compute import assembly
from layerfair.compute.messages import AssembleRequest, RoundObjects, StepDescription
from layerfair.compute.model_service import ModelService
from layerfair.compute.row_objects import create_row_reference, get_tile_layout
from layerfair.compute.worker import Worker
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerTable
from layerfair.storage.layout import StoredModel, create_reference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import ShardStore
from layerfair.tensors.model_file import import_weights


def test_a_job_fails_if_its_model_file_is_recycled_before_its_shards_are_stored(tmp_path):
    scratch, store = Scratch(tmp_path), ShardStore(tmp_path, 1)
    scratch.reset()
    store.prepare()
    network = ShardNetwork(0, store, SimpleNamespace(table=PeerTable(1)))
    path = scratch.models.get_temporary_path()
    schema = import_weights({"linear.weight": np.ones(100, np.float32)}, {}, path, None, (), ())
    reference = create_reference("model", path.stat().st_size)
    base = StoredModel(reference, scratch.models.insert(path, reference.object_id))
    worker = Worker(None, schema, get_tile_layout(schema, 1), network, scratch)

    def create_request(job_id):
        step = StepDescription({}, (1.0,), 1)
        objects = RoundObjects(
            model=create_reference("model", reference.size),
            step=create_reference("step", assembly.plan_step_file(schema, step)[1]),
            direction=create_row_reference("direction", schema, "int8"),
        )
        return AssembleRequest(job_id, base, step, objects, {0: frozenset([0])})

    slow_request = create_request("slow")

    async def run_task(task, *arguments):
        if slow_request.objects.model in arguments:
            while not scratch.models.contains(slow_request.objects.model):
                await asyncio.sleep(0.01)
            for job_id in ("second", "third"):
                await asyncio.sleep(0.05)  # The cache orders its files by modification time.
                await service.assemble_model(create_request(job_id))
        return await task(worker, *arguments)

    service = ModelService(schema, network, scratch, SimpleNamespace(run=run_task, worker_count=1))
    with pytest.raises(UnavailableError, match=slow_request.objects.model.object_id):
        asyncio.run(service.assemble_model(slow_request))
