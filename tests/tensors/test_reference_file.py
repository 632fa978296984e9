import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import load, save

from layerfair.errors import InvalidUpdateError
from layerfair.tensors.reference_file import (
    MAX_REFERENCE_BYTES,
    MAX_ROW_COUNT,
    MIN_SOURCE_ROW_COUNT,
    build_reference,
    decode_reference,
    encode_reference,
    hash_counters,
)

METADATA = {"layerfair.seed": "7", "layerfair.release": "3", "layerfair.output_kind": "logits"}
TENSORS = {"quantiles.x": np.zeros((16, 2), np.float32), "outputs": np.zeros(128, np.float32)}


def sum_inputs(inputs):
    return sum(
        np.nan_to_num(x.astype(np.float32)).reshape(len(x), -1).sum(1) for x in inputs.values()
    )


def draw_normal(*shape):
    return np.random.default_rng(0).standard_normal(shape)


def test_counters_give_the_published_outputs_of_splitmix64():
    expected = [6457827717110365317, 3203168211198807973, 9817491932198370423]
    assert hash_counters(1234567, np.arange(3)).tolist() == expected


@pytest.mark.parametrize("dtype", [np.float64, ml_dtypes.bfloat16, np.int64, np.int8, np.bool_])
def test_decoded_reference_draws_the_rows_that_gave_its_outputs(dtype):
    rows = {"b": (3 * draw_normal(500, 2, 2)).round().astype(dtype), "a": draw_normal(500)}
    data = encode_reference(build_reference(rows, sum_inputs, "values", 3, seed=2**63 - 1))
    reference, row_indexes = decode_reference(data), np.array([2047, 0, 5])
    inputs = reference.draw_rows(row_indexes)
    assert (inputs["b"].dtype, inputs["b"].shape, inputs["a"].shape) == (dtype, (3, 2, 2), (3,))
    np.testing.assert_array_equal(reference.outputs[row_indexes], sum_inputs(inputs))
    assert (reference.output_kind, reference.release_number) == ("values", 3)


def test_drawn_columns_are_independent_and_keep_their_distributions():
    rows = {"x": draw_normal(1000, 3) * [1, 2, 3] + [5, 0, -5]}
    reference = build_reference(rows, sum_inputs, "values", 1)
    drawn = reference.draw_rows(np.arange(MAX_ROW_COUNT))["x"]
    np.testing.assert_allclose(drawn.mean(axis=0), rows["x"].mean(axis=0), atol=0.2)
    np.testing.assert_allclose(drawn.std(axis=0), rows["x"].std(axis=0), rtol=0.05)
    np.testing.assert_allclose(np.corrcoef(drawn.T), np.eye(3), atol=0.07)


def test_quantiles_keep_categories_and_missing_values_but_no_value_of_a_single_row():
    amounts = draw_normal(MIN_SOURCE_ROW_COUNT)
    columns = [amounts, np.where(amounts > 0.3, 7, 2), np.where(amounts > 0, np.nan, 1)]
    reference = build_reference({"x": np.column_stack(columns)}, sum_inputs, "values", 1)
    quantiles = load(encode_reference(reference))["quantiles.x"].T
    assert not np.isin(quantiles[0], amounts).any()
    assert set(quantiles[1]) == {2, 7}
    np.testing.assert_array_equal(np.unique(quantiles[2]), [1, np.nan])


def test_wide_outputs_get_fewer_rows():
    reference = build_reference(
        {"x": draw_normal(100)}, lambda inputs: np.outer(inputs["x"], np.ones(1000)), "values", 1
    )
    assert len(reference.outputs) == 128
    assert len(encode_reference(reference)) <= MAX_REFERENCE_BYTES


@pytest.mark.parametrize(
    ("shape", "compute_outputs"),
    [
        ((MIN_SOURCE_ROW_COUNT - 1, 2), sum_inputs),
        ((64, 3, 64, 64), sum_inputs),
        ((64, 2), lambda inputs: np.zeros((len(inputs["x"]), 5000))),
        ((64, 2), lambda inputs: sum_inputs(inputs) + np.inf),
    ],
)
def test_there_is_no_reference_for_rows_that_it_cannot_represent(shape, compute_outputs):
    assert build_reference({"x": draw_normal(*shape)}, compute_outputs, "values", 1) is None


def test_file_from_the_safetensors_library_is_accepted():
    assert decode_reference(save(TENSORS, METADATA)).seed == 7


@pytest.mark.parametrize(
    ("tensors", "metadata", "message"),
    [
        ({"quantiles.x": np.zeros((15, 2))}, {}, r"shape \(16, ...\), received \(15, 2\)"),
        ({"quantiles.x": np.zeros((16, 0))}, {}, "nonempty shape"),
        ({"quantiles.x": np.zeros((16, 2**13))}, {}, "bytes exceed"),
        ({"rows": np.zeros(1)}, {}, "expected the tensors outputs and quantiles.NAME"),
        ({"outputs": np.zeros(128)}, {}, "outputs must be float32"),
        ({"outputs": np.zeros(127, np.float32)}, {}, "128 to 2048 nonempty rows"),
        ({"outputs": np.zeros((), np.float32)}, {}, "128 to 2048 nonempty rows"),
        ({"outputs": np.full(128, np.nan, np.float32)}, {}, "outputs must be finite"),
        ({}, {"layerfair.seed": "-1"}, "'layerfair.seed' must be a decimal integer"),
        ({}, {"layerfair.release": str(2**63)}, "release_number must be an integer in"),
        ({}, {"layerfair.output_kind": "scores"}, "output_kind must be one of"),
    ],
)
def test_invalid_file_is_refused_with_its_cause(tensors, metadata, message):
    with pytest.raises(InvalidUpdateError, match=message):
        decode_reference(save(TENSORS | tensors, METADATA | metadata))


def test_every_truncated_file_is_refused():
    data = save(TENSORS, METADATA)
    for size in range(len(data)):
        with pytest.raises(InvalidUpdateError, match="invalid reference"):
            decode_reference(data[:size])
