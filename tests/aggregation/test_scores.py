import math
import subprocess
import sys

import numpy as np
import pytest
from scipy.stats import binomtest

from layerfair.aggregation import compute_confidence_interval, summarize_accuracies


def test_summary_matches_the_definitions():
    values = np.random.default_rng(0).random(25)
    summary = summarize_accuracies(values)
    jain_index = values.sum() ** 2 / (25 * values @ values)
    assert summary.fairness_score == pytest.approx(jain_index)
    assert summary.fairness_angle == pytest.approx(math.acos(math.sqrt(jain_index)))
    assert summary.standard_deviation == pytest.approx(values.std())
    assert summary.mean == pytest.approx(values.mean())
    assert summary.worst_decile == pytest.approx(np.sort(values)[:3].mean())


@pytest.mark.parametrize("values", [[0.0, 0.0], [0.91], [0.1] * 7])
def test_equal_accuracies_score_exactly_one(values):
    summary = summarize_accuracies(values)
    assert (summary.fairness_score, summary.fairness_angle) == (1, 0)


def test_empty_summary_is_refused():
    with pytest.raises(ValueError, match="at least one"):
        summarize_accuracies([])


@pytest.mark.parametrize(("correct_count", "sample_count"), [(0, 10), (10, 10), (440, 500), (1, 1)])
def test_confidence_interval_is_wilsons(correct_count, sample_count):
    expected = binomtest(correct_count, sample_count).proportion_ci(method="wilson")
    actual = compute_confidence_interval(correct_count / sample_count, sample_count)
    assert actual == pytest.approx(tuple(expected))


def test_confidence_interval_without_samples_is_the_whole_range():
    assert compute_confidence_interval(0.5, 0) == (0, 1)


def test_importing_the_package_loads_no_solver_library():
    code = "import sys, layerfair.aggregation; print({'scipy', 'daqp'} & sys.modules.keys())"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "set()"
