"""Compare a published version with the result of `FairAggregator` for the same round."""

import numpy as np


def assert_same_round(weights, result, base_weights):
    """All values agree, except that 0.1% may have been rounded to the next quantization level."""
    bit_counts = {
        name: layer.step_bit_count for layer in result.layers for name in layer.tensor_names
    }
    for name, expected in result.weights.items():
        max_code = 2 ** (bit_counts.get(name, 32) - 1) - 1
        level = 1.01 * np.abs(expected - base_weights[name]).max() / max_code
        deviations = np.abs(weights[name] - expected)
        assert deviations.max() <= level + 2e-6, name
        # One block's scale may also have been rounded otherwise.
        assert (deviations > 2e-6).sum() <= 64 + expected.size / 1000, name
