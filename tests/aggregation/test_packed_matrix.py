"""Every operation on a packed matrix equals that on the dense one."""

import numpy as np
import pytest

from layerfair.aggregation import LayerShape, PartitionGrams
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


@pytest.mark.parametrize("has_equal_slots", [True, False])
def test_merged_groups_read_each_layer_once(has_equal_slots):
    generator, indexes, matrices = np.random.default_rng(0), np.arange(40), []
    for seed in range(5):
        entries = np.zeros(count_packed_entries(40), np.float32)
        positions = PackedMatrix.from_entries(entries, indexes).locate_entries(
            indexes[:, None], indexes
        )
        entries[positions] = (vectors := generator.standard_normal((40, 4))) @ vectors.T
        slots = np.random.default_rng(0 if has_equal_slots else seed).permutation(40)[:33]
        matrices.append(PackedMatrix.from_entries(entries, slots))
    read_indexes = []
    grams = PartitionGrams(
        {index: LayerShape(str(index), 4) for index in range(5)},
        {index: matrix.diagonal() for index, matrix in enumerate(matrices)},
        lambda index: read_indexes.append(index) or matrices[index],
    )
    for group in ([0, 1], [0, 1, 2], [0, 1, 2, 3], [3, 4]):
        dense = sum(np.asarray(matrices[index]) for index in group)
        expected = dense / np.sqrt(np.outer(dense.diagonal(), dense.diagonal()))
        cosines = grams.compute_geometry(group).cosines
        np.testing.assert_allclose(np.asarray(cosines), expected, atol=1e-9)
        np.testing.assert_allclose(cosines @ dense[0], expected @ dense[0], atol=1e-9)
    assert read_indexes == [0, 1, 2, 3, 3, 4]
