"""The baselines' step size and momentum apply to parameters, not to statistics."""

import numpy as np
import pytest

from layerfair import Evaluation
from layerfair.simulation import CustomFederation, SimulatedMember, run_simulation
from layerfair.simulation.baselines import BASELINES


@pytest.mark.parametrize("strategy", BASELINES)
@pytest.mark.parametrize("options", [{}, {"momentum": 0.9}, {"step_size": 2}])
def test_buffers_get_the_mean_weighted_by_rows(strategy, options):
    variances = []

    def create_member(variance, row_count):
        def train(weights):
            variances.append(weights["n.running_var"][0])
            return {"n.running_var": np.full(8, variance), "n.weight": weights["n.weight"] + 0.1}

        return SimulatedMember(train, lambda _: Evaluation(1.0, 0.5, 10), row_count)

    weights = {name: np.ones(8, np.float32) for name in ("n.weight", "n.running_var")}
    members = {"a": create_member(0.1, 300), "b": create_member(0.5, 100)}
    run_simulation(CustomFederation(weights, members), strategy, 4, options=options)
    assert variances[2:] == pytest.approx([0.2] * 6, rel=1e-5)
