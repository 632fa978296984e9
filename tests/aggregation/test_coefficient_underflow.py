"""The weighted sums take float32 coefficients, which lose precision below 1e-38."""

import numpy as np
import pytest
from support.aggregation import STRATEGIES, RoundRunner, compute_cosines


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("value", [1e8, 1e-1, 1e-2, 1e-3, 1e-4, 1e-5])
def test_step_of_extremely_different_updates_has_the_reported_cosine(strategy, value):
    # Clipping scales the first update by 1e-28, and limits the second to 10 times the result.
    deltas = np.zeros((5, 10), np.float32)
    deltas[:, :2] = 1e-15
    deltas[0, :4], deltas[1, 2:4] = (1e13, 1e13, value, 0), (-6e12, 8e12)
    record = RoundRunner([2, 8], strategy=strategy).run_round(deltas)
    report, direction = record.outcome.layers[-1], record.direction[2:]
    cosine = compute_cosines(deltas[:2, 2:], direction).min()
    assert cosine >= -1e-6
    assert report.min_cosine == pytest.approx(cosine, abs=1e-5)
    assert direction.any() or value < 1
