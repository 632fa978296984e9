"""The first 400 rounds of the scenario `long-absence`."""

from functools import cache

import numpy as np

from layerfair.simulation import build_federation, run_simulation


@cache
def measure_release_fall(seed):
    """Return the largest fall of the release's worst 10% from an earlier release's."""
    result = run_simulation(build_federation("long-absence", seed), "fair", 400)
    scores = np.array([point.worst_decile for point in result.release_checkpoints])
    return (np.maximum.accumulate(scores) - scores).max()
