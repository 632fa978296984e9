from unittest import mock

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import load, save

from layerfair.errors import InvalidUpdateError
from layerfair.tensors.quantiles import compute_quantiles
from layerfair.tensors.reference_file import (
    MAX_ROW_COUNT,
    MIN_SOURCE_ROW_COUNT,
    build_reference,
    decode_reference,
    encode_reference,
    hash_counters,
    name_rows,
)

METADATA = {"layerfair.output_kind": "logits"}
TENSORS = {"quantiles.x": np.zeros((16, 2), np.float32)}


def draw_normal(*shape):
    return np.random.default_rng(0).standard_normal(shape)


def summarize_column(values):
    """Another input makes the rows distinct."""
    return build_reference({"x": values, "id": np.arange(len(values))}, "values").quantiles["x"]


def test_counters_give_the_published_outputs_of_splitmix64():
    expected = [6457827717110365317, 3203168211198807973, 9817491932198370423]
    assert hash_counters(1234567, np.arange(3)).tolist() == expected


@pytest.mark.parametrize("dtype", [np.float64, ml_dtypes.bfloat16, np.int64, np.int8, np.bool_])
def test_decoded_reference_draws_the_same_rows(dtype):
    rows = {"b": (3 * draw_normal(500, 2, 2)).round().astype(dtype), "a": draw_normal(500)}
    reference, row_indexes = build_reference(rows, "values"), np.array([2047, 0, 5])
    decoded = decode_reference(encode_reference(reference))
    inputs = decoded.draw_rows(7, row_indexes)
    assert (inputs["b"].dtype, inputs["b"].shape, inputs["a"].shape) == (dtype, (3, 2, 2), (3,))
    np.testing.assert_equal(inputs, reference.draw_rows(7, row_indexes))
    assert decoded.output_kind == "values"


def test_drawn_columns_are_independent_and_keep_their_distributions():
    rows = {"x": draw_normal(1000, 3) * [1, 2, 3] + [5, 0, -5]}
    reference = build_reference(rows, "values")
    drawn = reference.draw_rows(0, np.arange(MAX_ROW_COUNT))["x"]
    np.testing.assert_allclose(drawn.mean(axis=0), rows["x"].mean(axis=0), atol=0.2)
    np.testing.assert_allclose(drawn.std(axis=0), rows["x"].std(axis=0), rtol=0.05)
    np.testing.assert_allclose(np.corrcoef(drawn.T), np.eye(3), atol=0.07)


def test_quantiles_keep_categories_and_missing_values_but_no_value_of_a_single_row():
    amounts = draw_normal(MIN_SOURCE_ROW_COUNT)
    columns = [amounts, np.where(amounts > 0.3, 7, 2), np.where(amounts > 0, np.nan, 1)]
    reference = build_reference({"x": np.column_stack(columns)}, "values")
    quantiles = load(encode_reference(reference))["quantiles.x"].T
    assert not np.isin(quantiles[0], amounts).any()
    assert set(quantiles[1]) == {2, 7}
    np.testing.assert_array_equal(np.unique(quantiles[2]), [1, np.nan])


@pytest.mark.parametrize("dtype", [np.float32, np.int64])
@pytest.mark.parametrize("rows_per_customer", [4, 20, 200])
def test_no_quantile_is_the_value_of_a_customer_with_many_rows(rows_per_customer, dtype):
    incomes = np.exp(11 + draw_normal(1000 // rows_per_customer)).astype(dtype)
    rows = incomes.repeat(rows_per_customer)
    quantiles = summarize_column(rows)
    assert not np.isin(quantiles, incomes).any()
    assert 0 < quantiles.min() <= quantiles.max() <= incomes.max()
    assert quantiles.mean() == pytest.approx(rows.mean(), rel=0.1)


@pytest.mark.parametrize("value", [0, -1, 7, 999, -9999, 2**62 + 1])
def test_common_value_stays_exact_only_if_it_is_small_a_sentinel_or_on_nearly_all_rows(value):
    rows = np.where(draw_normal(1000) > 0, value, np.arange(1000))
    assert (value in summarize_column(rows).tolist()) == (value < 2**62)
    assert summarize_column(np.full(1000, value)).tolist() == [value] * 16


def test_standardized_flag_is_nearly_exact_and_equal_among_members():
    modes = {
        np.median(summarize_column(np.where(np.arange(1000) < count, 3.17, -0.3159)))
        for count in (0, 20, 400)
    }
    assert modes == {-0.3125}


@pytest.mark.parametrize("codes", [[37, 85], [3, 437, 438, 901], [4111, 5411], [10_027, 94_107]])
def test_codes_stay_exact_beside_features_of_customers_and_of_the_codes(codes):
    generator = np.random.default_rng(0)
    column, incomes = generator.choice(codes, 1000), generator.lognormal(10, 1, 100)
    risks = generator.normal(size=10**5)[column]
    rows = np.column_stack([column, risks, generator.choice(incomes, 1000), draw_normal(1000)])
    assert set(build_reference({"x": rows}, "values").quantiles["x"][:, 0]) == set(codes)


@pytest.mark.parametrize("dtype", [np.float32, np.int64])
@pytest.mark.parametrize(
    "shares",
    [
        {5411: 0.5, 5812: 0.5},
        {5411: 0.2, 5812: 0.2, 5541: 0.2, 4111: 0.2, 742: 0.2},
        {5411: 0.18, 5812: 0.12, **dict.fromkeys(range(3000, 8000, 100), 0.014)},
    ],
)
def test_frequent_codes_of_four_digits_stay_exact(shares, dtype):
    rows = np.repeat(list(shares), [round(1000 * share) for share in shares.values()])
    assert {5411, 5812} <= set(summarize_column(rows.astype(dtype)).tolist())


def test_frequent_code_stays_exact_beside_a_feature_of_many_codes():
    codes = np.concatenate([np.full(300, 437), np.arange(100, 900, 16).repeat(14)])
    rows = np.column_stack([codes, draw_normal(900)[codes], draw_normal(1000)])
    assert 437 in build_reference({"x": rows}, "values").quantiles["x"][:, 0]


def test_wide_table_of_few_customers_is_not_sorted_for_each_pair_of_columns(monkeypatch):
    generator = np.random.default_rng(0)
    attributes = generator.integers(40, 900, (60, 100))[generator.integers(60, size=1000)]
    rows = np.column_stack([attributes, draw_normal(1000)])
    monkeypatch.setattr(np, "unique", find_unique := mock.Mock(wraps=np.unique))
    build_reference({"x": rows}, "values")
    assert sum("axis" in call.kwargs for call in find_unique.call_args_list) < 10


def test_rare_categories_are_drawn_but_no_rare_amount_is_exact():
    flags = np.arange(1000) < 20
    assert summarize_column(flags).tolist() == [False] * 15 + [True]
    codes = np.repeat([0, 1, 7, 37, 99], [500, 480, 3, 12, 5])
    assert set(summarize_column(codes).tolist()) == {0, 1, 37, 99}
    standardized = (flags - flags.mean()) / (1.1 * flags.std())
    assert summarize_column(standardized)[-1] == 6 != standardized.max()
    assert summarize_column(437 * flags)[-1] == 384


@pytest.mark.parametrize("mode", [37, 1013, 2024])
def test_rare_value_is_not_rounded_far_outside_a_narrow_column(mode):
    values = mode - np.repeat([0.0, 1.0, 2.0], [600, 390, 10])
    assert compute_quantiles(values, is_continuous=True).min() >= values.min()


def test_a_drawn_row_of_many_rare_flags_has_about_one():
    rows = np.eye(100)[np.arange(1000) % 100]
    reference = build_reference({"x": rows, "id": np.arange(1000)}, "values")
    drawn = reference.draw_rows(0, np.arange(MAX_ROW_COUNT))["x"]
    assert drawn.sum(axis=1).mean() == pytest.approx(1, abs=0.1)


def test_repeated_row_counts_once_and_the_sample_is_bounded():
    rows = draw_normal(5000, 3)
    expected = build_reference({"x": rows}, "values").quantiles
    repeated = np.vstack([rows[::-1], rows[:1].repeat(5000, axis=0)])
    np.testing.assert_equal(build_reference({"x": repeated}, "values").quantiles, expected)
    assert build_reference({"x": rows[:3].repeat(30, axis=0)}, "values") is None


@pytest.mark.parametrize("rows", [draw_normal(10, 64).tolist(), list(draw_normal(50, 64))])
def test_list_of_rows_is_not_taken_for_inputs(rows):
    with pytest.raises(TypeError, match="convert a list of rows"):
        name_rows(rows)


@pytest.mark.parametrize("shape", [(MIN_SOURCE_ROW_COUNT - 1, 2), (64, 3, 64, 64)])
def test_there_is_no_reference_for_rows_that_it_cannot_represent(shape):
    assert build_reference({"x": draw_normal(*shape)}, "values") is None


def test_file_from_the_safetensors_library_is_accepted():
    assert decode_reference(save(TENSORS, METADATA)).output_kind == "logits"


@pytest.mark.parametrize(
    ("tensors", "metadata", "message"),
    [
        ({"quantiles.x": np.zeros((15, 2))}, {}, r"shape \(16, ...\), received \(15, 2\)"),
        ({"quantiles.x": np.zeros((16, 0))}, {}, "nonempty shape"),
        ({"quantiles.x": np.zeros((16, 2**13))}, {}, "bytes exceed"),
        ({"targets": np.zeros(128, np.float32)}, {}, "expected only tensors named quantiles.NAME"),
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
