"""Every operation on a packed matrix equals that on the dense one."""

import numpy as np
import pytest

from layerfair.aggregation.packed_matrix import PackedMatrix, count_packed_entries


def assert_operations_match(packed, dense, generator):
    mask, vectors = generator.random(len(dense)) < 0.5, generator.standard_normal((2, len(dense)))
    for operation in (
        np.asarray,
        lambda matrix: matrix.diagonal(),
        lambda matrix: matrix @ vectors[0],
        lambda matrix: matrix @ mask,
        lambda matrix: vectors @ matrix,
        lambda matrix: matrix[0],
        lambda matrix: matrix[0, len(matrix) - 1],
        lambda matrix: matrix[mask],
        lambda matrix: matrix[np.ix_(mask, ~mask)],
        lambda matrix: matrix > 1,
        lambda matrix: matrix < 0.5,
    ):
        np.testing.assert_allclose(operation(packed), operation(dense), atol=1e-9, strict=True)


@pytest.mark.parametrize(("row_count", "slot_count"), [(1, 1), (16, 16), (17, 40), (300, 333)])
def test_operations_match_the_dense_matrix(row_count, slot_count):
    generator = np.random.default_rng(0)
    stored = (vectors := generator.standard_normal((slot_count, 4))) @ vectors.T
    entries, indexes = np.zeros(count_packed_entries(slot_count)), np.arange(slot_count)
    whole = PackedMatrix.from_entries(entries, indexes)
    entries[whole.locate_entries(indexes[:, None], indexes)] = stored
    slots = generator.permutation(slot_count)[:row_count]
    packed, dense = PackedMatrix.from_entries(entries, slots), stored[np.ix_(slots, slots)]
    assert_operations_match(packed, dense, generator)

    left, factors = generator.standard_normal((row_count, 2)), generator.random(row_count)
    packed = packed.add_product(left, left * [1, -1]).scale_rows_and_columns(factors)
    dense = (dense + left @ (left * [1, -1]).T) * np.outer(factors, factors)
    assert_operations_match(packed, dense, generator)
    assert_operations_match(packed + packed, 2 * dense, generator)

    row = generator.standard_normal(row_count + 1)
    bordered = np.block([[dense, row[:-1, None]], [row]])
    assert_operations_match(packed.append_row(row), bordered, generator)
