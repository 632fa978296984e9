import numpy as np
import pytest

from layerfair.aggregation import LayerShape, accumulate_gram, combine_rows, partition_layers


@pytest.mark.parametrize("first_new_row", [0, 1, 12, 19, 20])
def test_gram_of_a_strided_block_is_added_to_the_new_rows(first_new_row):
    block = np.random.default_rng(0).standard_normal((20, 900), np.float32)[:, 7:700]
    gram, expected = np.ones((20, 20)), np.ones((20, 20))
    accumulate_gram(gram[first_new_row:].T, block)
    expected[first_new_row:] += block[first_new_row:].astype(np.float64) @ block.T
    np.testing.assert_allclose(gram, expected, atol=1e-3)


def test_gram_of_the_largest_accepted_values_is_finite():
    gram = np.zeros((2, 2))
    accumulate_gram(gram, np.full((2, 16384), 1e15, np.float32))
    np.testing.assert_allclose(gram, 16384e30, rtol=1e-4)


def test_oversized_block_is_refused():
    with pytest.raises(ValueError, match="16385 columns"):
        accumulate_gram(np.zeros((1, 1)), np.zeros((1, 16385), np.float32))


@pytest.mark.parametrize("row_count", [0, 1, 3, 600])
def test_combined_column_does_not_depend_on_its_position(row_count):
    generator = np.random.default_rng(1)
    block = generator.standard_normal((row_count, 9000), np.float32)
    coefficients = generator.standard_normal(row_count)
    expected = combine_rows(coefficients, block)
    assert expected.dtype == np.float32
    np.testing.assert_allclose(expected, coefficients @ block, atol=2e-4)
    for width in (1, 2, 3, 5, 17, 64, 1001, 8193):
        for start in (0, 1, 13):
            view = block[:, start : start + width]
            for layout in (view, view.copy()):
                actual = combine_rows(coefficients, layout)
                np.testing.assert_array_equal(actual, expected[start : start + width])


@pytest.mark.parametrize(
    ("sizes", "expected"),
    [
        ([100, 100], [range(1), range(1, 2)]),
        ([5, 100, 5, 100], [range(3), range(3, 4)]),
        ([100, -500, 5, 100], [range(3), range(3, 4)]),
        ([5, 5], [range(2)]),
        ([-500], [range(1)]),
    ],
)
def test_small_layer_shares_a_partition_with_a_trainable_neighbour(sizes, expected):
    layers = [LayerShape(str(index), abs(size), size < 0) for index, size in enumerate(sizes)]
    assert partition_layers(layers, row_count=50) == expected
