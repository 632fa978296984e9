import numpy as np
import pytest

from layerfair.simulation import build_federation, run_simulation


@pytest.mark.slow
def test_release_keeps_the_worst_decile_while_groups_are_absent():
    result = run_simulation(build_federation("long-absence", 9009), "fair", 400)
    scores = np.array([point.worst_decile for point in result.release_checkpoints])
    assert (np.maximum.accumulate(scores) - scores).max() <= 0.04
