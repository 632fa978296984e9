import gc
import subprocess
import sys

import numpy as np
import pytest

from layerfair import Model
from layerfair.client.buffers import allocate_buffer

SIZE = 5 << 20


@pytest.mark.parametrize(
    "create_view",
    [lambda b: b[8:].view(np.float32)[::2].T, lambda b: np.asarray(b[8:].data), memoryview],
)
def test_a_buffer_is_reused_only_after_its_last_view_is_gone(create_view):
    buffer = allocate_buffer(SIZE)
    buffer[:] = 0
    address, view = buffer.ctypes.data, create_view(buffer)
    del buffer
    gc.collect()
    other_buffer = allocate_buffer(SIZE)
    other_buffer[:] = 1
    assert not np.any(view)
    del view
    assert allocate_buffer(SIZE).ctypes.data == address


def test_model_weights_are_independent_writable_copies():
    published = {
        "a": np.arange(3, dtype=np.int8),
        "b": np.arange(SIZE // 4, dtype=np.float64).reshape(-1, 4).T,
        "c": np.array(7),
        "d": np.zeros((0, 2), np.float32),
    }
    weights = Model(0, "", published).weights
    for array in weights.values():
        array += 1
    for name, array in published.items():
        np.testing.assert_array_equal(weights[name], array + array.dtype.type(1), strict=True)
        assert weights[name].flags.aligned


def test_buffers_of_alternating_sizes_are_all_reused():
    mappings = [allocate_buffer(size).base.obj for size in 2 * [SIZE, 8 * SIZE]]
    assert mappings[2] is mappings[0]
    assert mappings[3] is mappings[1]


QUANTIZING_PROGRAM = """
import resource
import numpy as np
from layerfair import Model
from layerfair.client.delta_file import create_delta_file

weights = {"weight": np.ones(10_000_000, np.float32)}
model = Model(0, "", weights, quantized_names=frozenset(weights))
for _ in range(2):
    initial_count = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
    create_delta_file(model, weights, "int4")
print(resource.getrusage(resource.RUSAGE_SELF).ru_minflt - initial_count)
"""


def test_second_quantization_of_a_new_process_reuses_its_pages():
    fault_count = int(subprocess.check_output([sys.executable, "-c", QUANTIZING_PROGRAM]))
    assert fault_count < 3000
