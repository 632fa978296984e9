"""A worker's threads and operators change only its speed."""

import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from support.stand_ins import adapter, nn, torch

from layerfair.client.download import view_model
from layerfair.protocol.stand_in import StandInRequest
from layerfair.protocol.stand_in_tasks import StandInTask
from layerfair.server import stand_in_worker
from layerfair.server.model_capacity import ModelLoad
from layerfair.tensors.model_file import import_model
from layerfair.tensors.reference_file import build_reference, encode_reference
from layerfair.torch.worker import operators, threads
from layerfair.torch.worker.forward import measure_member_bytes
from layerfair.torch.worker.solver import TaskSolver

pytestmark = pytest.mark.slow  # The first export imports the compiler.


def publish_model(directory, module, **options):
    adapter.save_initial_model(module, directory / "initial", **options)
    schema = import_model(directory / "initial", directory / "published")
    flags = [schema.is_quantized(tensor) for tensor in schema.tensors]
    return view_model(0, "", np.fromfile(directory / "published", np.uint8), flags), schema


@pytest.fixture(scope="module")
def published(tmp_path_factory):
    torch.manual_seed(0)
    layers = [nn.Linear(8, 512), nn.Linear(512, 512), nn.ReLU(inplace=True), nn.Linear(512, 2)]
    return publish_model(tmp_path_factory.mktemp("model"), nn.Sequential(*layers))


@pytest.fixture(autouse=True)
def restore_thread_count():
    thread_count = torch.get_num_threads()
    yield
    torch.set_num_threads(thread_count)


def complete_task(model, store_targets, **options):
    files = {}
    for index in range(12):
        rows = np.random.default_rng(index).normal(index, 1, (200, 8 - (index == 5)))
        files[str(index)] = encode_reference(build_reference({"0": rows}, "logits"))
    request, solver = StandInRequest(0, dict.fromkeys(files, 1.0), ()), TaskSolver(**options)
    task = StandInTask(request, "", dict.fromkeys(files, "id"), {}, "", 0)
    solver.add_files(task, files, {})
    solver.select_members(task)
    solver.add_targets(model, store_targets)
    weights = {name: 1.1 * array for name, array in model.published_weights.items()}
    return solver.solve_task(task, replace(model, published_weights=weights))


def test_concurrent_members_give_the_same_file(published):
    results = []
    assert threads._choose_max_member_count(published[0]) > 3
    for thread_count in (1, 3):
        torch.set_num_threads(thread_count)
        results.append(complete_task(published[0], lambda member_id, _: member_id != "7"))
        assert torch.get_num_threads() == thread_count
    assert results[0] == results[1]
    assert results[0][0].failed_member_ids == ("5",)
    assert len(results[0][0].summary.member_ids) == 10


def test_targets_are_stored_while_the_next_are_computed(published):
    barrier, member_ids = threading.Barrier(3, timeout=60), []

    def store_targets(member_id, content):
        member_ids.append(member_id)
        return member_ids.index(member_id) >= barrier.parties or barrier.wait() >= 0

    assert len(complete_task(published[0], store_targets)[0].summary.member_ids) == 11


def test_task_can_be_paused_before_each_batch(published):
    calls = []
    complete_task(published[0], lambda *_: True, before_forward=lambda: calls.append(None))
    assert len(calls) > 11 * (16 + 1)


@pytest.mark.parametrize(("member_count", "expected"), [(0.5, 4), (2, 2), (3, 2), (9, 1)])
def test_memory_limit_moves_threads_into_the_operators(
    published, monkeypatch, member_count, expected
):
    member_bytes = measure_member_bytes(model := published[0])
    assert member_bytes > 4 * (512 * 512 + 2 * 128 * 512)
    monkeypatch.setattr(threads, "MAX_CONCURRENT_MEMBER_BYTES", int(member_count * member_bytes))
    torch.set_num_threads(4)
    with threads.open_program_map(model) as map_members:
        assert set(map_members(lambda _: torch.get_num_threads(), range(8))) == {expected}


@pytest.mark.parametrize(
    ("width", "max_norm", "is_sequential"), [(512, None, False), (512, 0.5, True), (3, None, True)]
)
def test_program_that_is_small_or_writes_to_its_weights_runs_one_member_at_a_time(
    tmp_path, width, max_norm, is_sequential
):
    module = nn.Sequential(nn.Embedding(4, width, max_norm=max_norm), nn.Linear(width, 2))
    model, _ = publish_model(tmp_path, module, example_inputs=torch.ones(1).long())
    torch.set_num_threads(2)
    with threads.open_program_map(model) as map_members:
        assert (map_members is map) == is_sequential


@pytest.mark.skipif(not torch.backends.mkldnn.is_available(), reason="needs oneDNN")
@pytest.mark.parametrize("shape", [(520,), (5, 520), (2, 3, 520), (0, 520)])
@pytest.mark.parametrize(
    "variant", ["plain", "no-bias", "frozen", "frozen-bias", "transposed", "scalar-bias", "float64"]
)
def test_linear_operator_has_the_outputs_and_gradients_of_pytorch(shape, variant):
    torch.manual_seed(0)
    dtype = torch.float64 if variant == "float64" else torch.float32
    rows = torch.randn(*shape, 2, dtype=dtype)[..., 0].requires_grad_()
    weight = torch.randn(520, 512, dtype=dtype).T
    weight = weight if variant == "transposed" else weight.contiguous()
    bias = torch.randn(1 if variant == "scalar-bias" else 512, dtype=dtype)
    arguments = [rows, weight.requires_grad_(variant != "frozen")]
    arguments += [bias.requires_grad_(variant != "frozen-bias")] * (variant != "no-bias")
    results = []
    for compute_linear in (operators._compute_linear, nn.functional.linear):
        outputs = compute_linear(*arguments).mul_(0.1)
        inputs = [tensor for tensor in arguments if tensor.requires_grad]
        results.append([outputs, *torch.autograd.grad(outputs.sin().sum(), inputs)])
    torch.testing.assert_close(*results, rtol=1e-4, atol=1e-4)


@pytest.mark.skipif(sys.platform != "linux", reason="other kernels have no priority per thread")
def test_only_the_threads_of_a_task_have_a_lower_priority():
    def read_niceness_of_new_thread():
        with ThreadPoolExecutor(1) as executor:
            return executor.submit(os.nice, 0).result()

    niceness = os.nice(0)
    with stand_in_worker._create_task_executor() as executor:
        assert executor.submit(read_niceness_of_new_thread).result() == min(19, niceness + 10)
    assert os.nice(0) == niceness


def test_capacity_check_counts_the_worker_of_a_model_with_a_program(published):
    config = SimpleNamespace(cpu_count=2, compute_worker_count=1, servers=[None])
    node = SimpleNamespace(config=config, table=SimpleNamespace(majority_count=1))
    with_program, without = (
        ModelLoad(schema, 10, 5).estimate_memory_bytes(node)
        for schema in (published[1], replace(published[1], header_metadata={}))
    )
    assert with_program - without > 300e6
