"""The errors of Gram matrices and sketches do not reach the step."""

import numpy as np
from support.aggregation import compute_cosines
from support.member_rounds import run_round

from layerfair import Encodings, FairAggregator


def test_cancelling_sign_compressed_updates_keep_the_cosine_bound():
    aggregator, generator = FairAggregator({"w": np.zeros(1000)}), np.random.default_rng(0)
    cosines = []
    for _ in range(600):  # Which rounds fail depends on the summation order of the BLAS kernel.
        values = generator.normal(generator.normal(0, generator.uniform(0, 3), 1000), 1, (3, 1000))
        deltas = np.float32(np.sign(values) * generator.uniform(0.005, 0.01))
        deltas[1] = -deltas[0]
        cosines.append(compute_cosines(deltas, run_round(aggregator, deltas)).min())
    assert min(cosines) >= -1e-6, f"the lowest cosine is {min(cosines):.3g}"


def test_sketched_step_has_the_length_of_the_exact_step():
    size, lengths = 131_072, {}
    scales = np.float32(1e-3 / (1 + np.arange(size) / 20_000))
    for encoding in ("int8", "float32"):
        generator, encodings = np.random.default_rng(0), Encodings("float32", encoding)
        aggregator = FairAggregator({"w": np.zeros(size)}, encodings=encodings)
        rounds = (scales * generator.standard_normal((64, size), np.float32) for _ in range(6))
        lengths[encoding] = [np.linalg.norm(run_round(aggregator, deltas)) for deltas in rounds]
    error = np.abs(np.divide(lengths["int8"], lengths["float32"]) - 1).max()
    assert error < 0.005, f"the lengths differ by {error:.1%}"
