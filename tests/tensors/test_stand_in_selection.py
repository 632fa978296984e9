"""A member whose values in one column nobody else has is never called similar."""

import numpy as np
import pytest

from layerfair.protocol.stand_in import StandInRequest
from layerfair.tensors.reference_file import build_reference
from layerfair.tensors.stand_in_selection import select_members

ROW_COUNT = 500


def select_absent_members(present_rows, absent_rows):
    rows = {f"present-{index}": array for index, array in enumerate(present_rows)}
    absent = {f"absent-{index}": array for index, array in enumerate(absent_rows)}
    references = {
        member_id: build_reference({"x": array.astype(np.float32)}, "logits")
        for member_id, array in (rows | absent).items()
    }
    return select_members(StandInRequest(5, dict.fromkeys(absent, 1.0), tuple(rows)), references)


def draw_rows(generator, first_values, column_count=8):
    rows = generator.standard_normal((ROW_COUNT, column_count))
    rows[:, 0] = generator.choice(first_values, ROW_COUNT)
    return rows


@pytest.mark.parametrize(("mean_deviation", "offsets"), [(0.5, [6]), (0.25, [-2.5] * 5)])
def test_few_distinct_columns_are_not_hidden_by_hundreds(mean_deviation, offsets):
    generator = np.random.default_rng(0)
    means = generator.normal(0, mean_deviation, (20, 1, 500))
    means[16:, 0, : len(offsets)] += offsets
    rows = means + generator.standard_normal((20, ROW_COUNT, 500))
    assert len(select_absent_members(rows[:16], rows[16:])) == 4


@pytest.mark.parametrize(
    ("present_values", "absent_values"),
    [
        ([[0], [1], [3], [4]], [2]),
        ([[1, 3]], [2]),
        ([[0, 1, 3, 4, 6, 7, 9, 10]], [2, 5, 8]),
        ([[-0.7, 0.7]], [0.1]),
        ([[5411, 5812]], [5541]),
        ([np.linspace(-1, 1, 1000)], [np.nan]),
    ],
    ids=["neighbours", "between", "interleaved", "scaled", "large", "missing"],
)
def test_member_with_categories_of_its_own_is_selected(present_values, absent_values):
    generator = np.random.default_rng(0)
    present_rows = [draw_rows(generator, values) for values in present_values * 4]
    absent_rows = [draw_rows(generator, values) for values in (absent_values, present_values[0])]
    assert select_absent_members(present_rows, absent_rows) == ["absent-0"]


def test_two_members_with_the_same_category_are_found_among_many():
    generator = np.random.default_rng(0)
    present_rows = [draw_rows(generator, values) for values in [[1, 3]] * 9 + [[2], [1, 3], [2]]]
    absent_rows = [draw_rows(generator, [2])]
    assert select_absent_members(present_rows, absent_rows) == []
    assert select_absent_members(present_rows[:-1], absent_rows) == ["absent-0"]


@pytest.mark.parametrize("absent_values", [[5], [0, 0, 0, 5, 5]], ids=["all_rows", "some_rows"])
@pytest.mark.parametrize("value", [0, 50, 5000])
def test_one_member_with_large_values_does_not_make_others_similar(absent_values, value):
    generator = np.random.default_rng(0)
    present_rows = [draw_rows(generator, [item]) for item in [0] * 12 + [value]]
    absent_rows = [draw_rows(generator, absent_values)]
    assert select_absent_members(present_rows, absent_rows) == ["absent-0"]


def test_members_with_one_distribution_are_similar_in_columns_of_every_kind():
    generator, shape = np.random.default_rng(0), (12, 200, 100)
    columns = [
        generator.standard_normal(shape),
        generator.lognormal(4, 1.5, shape),
        generator.integers(0, 24, shape),
        generator.random(shape) < 0.1,
        np.where(generator.random(shape) < 0.7, np.nan, generator.standard_normal(shape)),
    ]
    rows = np.concatenate(columns, axis=2)
    assert select_absent_members(rows[:8], rows[8:]) == []
