import hashlib
import itertools
import struct

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from layerfair.tensors import build_schema
from layerfair.tensors.quantization import decode_values, encode_values, round_values
from layerfair.tensors.step_file import (
    PayloadEncoder,
    StepFileError,
    StepRecord,
    apply_step_files,
    encode_table,
    get_table_size,
)
from layerfair.tensors.tiles import get_tiling

seeded = settings(derandomize=True, deadline=None, max_examples=60)


@st.composite
def vectors(draw):
    generator = np.random.default_rng(draw(st.integers(0, 999)))
    values = generator.standard_t(2, draw(st.integers(1, 300)))
    values *= generator.random(len(values)) < draw(st.sampled_from([0, 0.1, 1]))
    return (values * 10.0 ** draw(st.integers(-44, 12))).astype(np.float32)


def decode_as_documented(content, bit_count):
    """Follows docs/encodings.md, in exact arithmetic and without the product's code."""
    values, block_size = [], 2 + 8 * bit_count
    for start in range(0, len(content), block_size):
        (scale,) = struct.unpack("<f", b"\0\0" + content[start : start + 2])
        for byte in content[start + 2 : start + block_size]:
            for code in divmod(byte, 16) if bit_count == 4 else [byte]:
                values.append(scale * (code - (code >> (bit_count - 1) << bit_count)))
    return values


@seeded
@given(vectors(), st.sampled_from([4, 8]))
def test_updates_decode_exactly_as_documented(values, bit_count):
    encoded = encode_values(values, f"int{bit_count}")
    expected = decode_as_documented(encoded.tobytes(), bit_count)[: len(values)]
    assert decode_values(encoded, f"int{bit_count}", len(values)).tolist() == expected
    assert round_values(values, bit_count).tolist() == expected


@seeded
@pytest.mark.parametrize(("rounding", "max_error"), [("nearest", 0.5), ("stochastic", 1)])
@given(vectors(), st.sampled_from([4, 5, 6, 8, 12]))
def test_rounding_error_is_bounded_and_zeros_are_kept(rounding, max_error, values, bit_count):
    rounded = round_values(values, bit_count, rounding=rounding)
    assert not rounded[values == 0].any()
    for start in range(0, len(values), 64):
        block = slice(start, start + 64)
        level = 1.01 * float(np.abs(values[block]).max()) / (2 ** (bit_count - 1) - 1)
        error = np.abs(rounded[block] - values[block]).max()
        assert error <= max_error * level + 2.0 ** (bit_count - 127)


@pytest.mark.parametrize("bit_count", [4, 8])
def test_rounding_keeps_the_largest_legal_values_legal(bit_count):
    values = np.repeat(np.float32([1e15, -1e15, 0.999e15, 0.99e15, 1]), 64)
    rounded = round_values(values, bit_count)
    assert float(np.abs(rounded).max()) <= 1e15
    assert rounded == pytest.approx(values, rel=1 / (2 ** (bit_count - 1) - 1))


@pytest.mark.parametrize("dtype", [np.float32, ml_dtypes.bfloat16])
@pytest.mark.parametrize("small_value", [0.02, -0.002])
def test_update_values_far_below_the_largest_of_their_block_are_unbiased(small_value, dtype):
    blocks = small_value * np.random.default_rng(0).uniform(0.5, 1.5, (20_000, 64))
    blocks[:, 0] = 1
    rounded = round_values(blocks.astype(dtype).astype(np.float32).ravel(), 4).reshape(-1, 64)
    assert rounded[:, 1:].mean() == pytest.approx(small_value, rel=0.05)
    assert rounded[:, 1:].mean(axis=0) == pytest.approx(small_value, rel=0.3)


@pytest.mark.parametrize(("encoding", "max_code"), [("int4", 7), ("int8", 127)])
def test_stochastic_rounding_never_changes_the_largest_code(encoding, max_code):
    blocks = np.random.default_rng(0).choice(np.float32([-max_code, max_code]), (20_000, 64))
    blocks[:, 0] = np.linspace(0, 1, len(blocks))
    decoded = decode_values(encode_values(blocks.ravel(), encoding), encoding, blocks.size)
    assert (decoded.reshape(-1, 64) == blocks)[:, 1:].all()


def test_encoding_of_an_update_does_not_change():
    """A retry after an upgrade of layerfair or NumPy must have the same content digest."""
    values = (np.arange(100_000) * 7919 % 10_007 - 5000).astype(np.float32)
    assert hashlib.sha256(encode_values(values, "int4")).hexdigest()[:16] == "81a86bfdd15162b6"


def build_step_file(direction, bit_count):
    encoder = PayloadEncoder(bit_count)
    for start in range(0, len(direction), 128):
        encoder.append_values(direction[start : start + 128])
    payload, offset = encoder.build_payload(), get_table_size(1)
    record = StepRecord(4, len(direction), "F32", False, bit_count, 0.5, offset, len(payload))
    return encode_table([record], offset + len(payload)) + payload


@seeded
@given(vectors(), st.sampled_from([4, 8, 12, 32]))
def test_concatenated_steps_are_applied_in_order(direction, bit_count):
    model = np.ones(len(direction) + 2, np.float32)
    apply_step_files(memoryview(2 * build_step_file(direction, bit_count)), model.view(np.uint8))
    change = round_values(direction, bit_count, rounding="nearest") / 2
    assert model.tolist() == [1, *(1 + change + change).tolist(), 1]


def test_truncated_step_or_one_for_a_larger_model_is_refused():
    content = memoryview(build_step_file(np.arange(70, dtype=np.float32), 8))
    for size in range(1, len(content)):
        with pytest.raises(StepFileError):
            apply_step_files(content[:size], np.zeros(400, np.uint8))
    with pytest.raises(StepFileError):
        apply_step_files(content, np.zeros(200, np.uint8))


@seeded
@given(st.lists(st.integers(0, 1500) | st.integers(0, 400_000), min_size=1, max_size=8).filter(any))
def test_tiles_cover_every_coordinate_once_in_whole_blocks(sizes):
    schema = build_schema({f"t{i}.weight": np.zeros(n, np.float32) for i, n in enumerate(sizes)})
    pieces = get_tiling(schema).pieces
    stops = list(itertools.accumulate(piece.size for piece in pieces))
    assert stops == [piece.tensor.start + piece.stop for piece in pieces]
    assert stops[-1] == sum(sizes)
    assert {piece.start % 64 for piece in pieces} == {0}


def test_tiling_of_format_2_does_not_change():
    """Stored updates are decoded with the tiling that the running code derives."""
    shapes = {"a.bias": 500, "a.weight": 1_000_001, "b.running_var": 3000, "c.x": 300_000}
    weights = {name: np.zeros(size, np.float32) for name, size in shapes.items()}
    tiling = get_tiling(build_schema(weights | {"c.y": weights["c.x"]}))
    assert tiling.tile_sizes == {"float32": 131072, "int8": 33792, "int4": 17408}
    first_pieces = [(p.tile_index, p.size) for p in tiling.pieces if p.start == 0]
    assert first_pieces == [(0, 500), (0, 28992), (30, 1536), (32, 32768), (42, 32768)]
