"""The Numba kernels and the NumPy ones against float64, and how workers load them."""

import os
import subprocess
import sys

import numpy as np
import pytest

from layerfair.aggregation.packed_matrix import count_packed_entries, multiply_strips
from layerfair.compute.piece_rows import CompiledRowGroup, RowGroup, multiply_rows, sum_rows
from layerfair.tensors.quantization import decode_values, encode_values

compiled_kernels = pytest.importorskip("layerfair.compute.compiled_kernels")
OFFSET = 12
PRINT_SUM = """
import hashlib, pathlib, sys
import numpy as np
from layerfair.compute.kernel_loading import load_kernels
from layerfair.compute.piece_rows import CompiledRowGroup, sum_rows
from layerfair.tensors import build_schema
from layerfair.tensors.quantization import encode_values
kernels = load_kernels(build_schema({"w": np.zeros(1 << 20, "f4")}), pathlib.Path(sys.argv[1]))
rows = np.random.default_rng(0).standard_normal((11, 5000), np.float32)
records = np.array([encode_values(row, "int4") for row in rows])
group = CompiledRowGroup(np.arange(11), records, 0, "int4", kernels)
print(hashlib.sha256(sum_rows([group], rows[:2, :11], 5000)).hexdigest())
print(sum(kernels.add_weighted_rows.stats.cache_hits.values()))
"""


def create_groups(values, is_compiled):
    """Encode the rows in turn as int4, int8 and float32. Codes past the last value are not zero."""
    groups, decoded, count = [], np.empty(values.shape), values.shape[1]
    for index, encoding in enumerate(("int4", "int8", "float32")):
        rows = np.arange(index, len(values), 3)
        content = np.array(
            [encode_values(np.resize(v, count + 64), encoding) for v in values[rows]]
        )
        decoded[rows] = decode_values(content, encoding, count + 64)[:, :count]
        arguments = (rows, np.pad(content, ((0, 0), (OFFSET, 0))), OFFSET, encoding)
        if is_compiled and encoding != "float32":
            groups.append(CompiledRowGroup(*arguments, compiled_kernels))
        else:
            groups.append(RowGroup(*arguments))
    return groups, decoded


@pytest.mark.parametrize("is_compiled", [True, False])
@pytest.mark.parametrize("row_count", [3, 12, 31])
@pytest.mark.parametrize("count", [1, 63, 1024, 2049, 32768])
def test_kernels_match_float64(is_compiled, row_count, count):
    generator = np.random.default_rng(0)
    values = generator.standard_normal((row_count, count), np.float32)
    groups, decoded = create_groups(values, is_compiled)
    coefficients = generator.standard_normal((3, row_count), np.float32)
    sums = sum_rows(groups, coefficients, count)
    np.testing.assert_allclose(sums, coefficients @ decoded, atol=1e-5)
    expected = sums @ decoded.T
    np.testing.assert_allclose(multiply_rows(groups, sums), expected, atol=3e-6 * count)

    block, start = np.full((row_count, count + 2), 7, np.float32), count // 128 * 64
    for group in groups:
        group.decode_columns(start, count, block, start + 1)
    assert np.array_equal(block[:, start + 1 : -1], decoded[:, start:])
    assert (block[:, [start, -1]] == 7).all()

    signs, width = generator.choice(np.float32([-1, 1]), count), min(count, 333)
    squared_norms, expected = np.zeros(row_count), np.zeros((width, row_count))
    np.add.at(expected, np.arange(count) % width, (decoded * signs).T)
    for group in groups:
        group.write_sketches(signs, width, squared_norms, block, 1)
    np.testing.assert_allclose(block[:, 1 : width + 1], expected.T, atol=1e-4)
    np.testing.assert_allclose(squared_norms, (decoded**2).sum(axis=1), rtol=1e-6)


@pytest.mark.parametrize("is_compiled", [True, False])
def test_sum_of_a_block_does_not_depend_on_its_position(is_compiled):
    values = np.random.default_rng(0).standard_normal((31, 64), np.float32)
    groups, _ = create_groups(np.tile(values, 40), is_compiled)
    (sums,) = sum_rows(groups, values[:1, :31], 39 * 64 + 5)
    assert np.array_equal(sums, np.resize(sums[:64], len(sums)))


@pytest.mark.parametrize("is_compiled", [True, False])
@pytest.mark.parametrize("width", [2, 31, 64, 1024, 1025, 4999, 5000])
def test_sketch_of_any_width_has_the_norms_of_the_last_rows(is_compiled, width):
    generator = np.random.default_rng(0)
    groups, decoded = create_groups(generator.standard_normal((9, 5000), np.float32), is_compiled)
    signs, expected = generator.choice(np.float32([-1, 1]), 5000), np.zeros((width, 9))
    np.add.at(expected, np.arange(5000) % width, (decoded * signs).T)
    block, squared_norms = np.zeros((9, width), np.float32), np.zeros(4)
    for group in groups:
        group.write_sketches(signs, width, squared_norms, block, 0)
    np.testing.assert_allclose(block, expected.T, atol=1e-3)
    np.testing.assert_allclose(squared_norms, (decoded[-4:] ** 2).sum(axis=1), rtol=1e-6)


@pytest.mark.parametrize("vector_count", [1, 2, 4, 5])
@pytest.mark.parametrize("scale", [1e-15, 2e14])
def test_passes_handle_extreme_values_and_scales(vector_count, scale):
    """A legal block of zeros can have any finite scale."""
    generator = np.random.default_rng(0)
    groups, decoded = create_groups(scale * generator.standard_normal((16, 200), np.float32), True)
    groups[0].records[0, OFFSET : OFFSET + 34], decoded[0, :64] = [0x7F, 0x7F] + [0] * 32, 0
    coefficients = 100 * generator.standard_normal((vector_count, 16), np.float32)
    sums = sum_rows(groups, coefficients, 200)
    np.testing.assert_allclose(sums, coefficients @ decoded, atol=1e-3 * scale)
    np.testing.assert_allclose(multiply_rows(groups, sums), sums @ decoded.T, atol=0.1 * scale**2)


@pytest.mark.parametrize("slot_count", [16, 208])
def test_product_with_a_packed_matrix_matches_numpy(slot_count):
    generator = np.random.default_rng(0)
    entries = generator.standard_normal(count_packed_entries(slot_count), np.float32)
    weights, (actual, expected) = generator.standard_normal(slot_count), np.ones((2, slot_count))
    compiled_kernels.multiply_strips(entries, weights, actual)
    multiply_strips(entries, weights, expected)
    np.testing.assert_allclose(actual, expected, atol=1e-12)


def run_sum(data_directory, prelude="", **variables):
    """Return the digest of a weighted sum in a new process, and whether its kernel was cached."""
    command = [sys.executable, "-c", prelude + PRINT_SUM, data_directory]
    digest, hit_count = subprocess.check_output(command, env=os.environ | variables).split()
    return digest, int(hit_count) > 0


def test_sum_has_the_same_bits_on_a_processor_without_vector_extensions(tmp_path):
    generic_digest, _ = run_sum(tmp_path, NUMBA_CPU_NAME="generic", NUMBA_CACHE_DIR=str(tmp_path))
    assert generic_digest == run_sum(tmp_path)[0]


def test_read_only_installation_has_a_cache_that_survives_a_power_loss(tmp_path):
    # Permissions do not restrict root, so the check is replaced.
    prelude = "import os; os.access = lambda *_: False"
    assert not run_sum(tmp_path, prelude)[1]
    paths = list((tmp_path / "compiled-kernels").rglob("*.nb?"))
    assert paths
    for path in paths:
        path.write_bytes(b"")
    assert [run_sum(tmp_path, prelude)[1] for _ in range(2)] == [False, True]


def test_cached_machine_code_with_a_flipped_bit_is_compiled_again(tmp_path):
    variables = {"NUMBA_CACHE_DIR": str(tmp_path)}
    digest, _ = run_sum(tmp_path, **variables)
    (path,) = tmp_path.rglob("*add_weighted_rows*.nbc")
    content = bytearray(path.read_bytes())
    content[content.index(b"\x7fELF") + 9] ^= 1  # Padding, which no loader would notice.
    path.write_bytes(content)
    assert [run_sum(tmp_path, **variables) for _ in range(2)] == [(digest, False), (digest, True)]
