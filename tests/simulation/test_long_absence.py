import numpy as np
import pytest
from support.long_absence import measure_release_fall

from layerfair import Evaluation
from layerfair.errors import ConfigurationError
from layerfair.simulation import CustomFederation, SimulatedMember, run_simulation

INITIAL_WEIGHTS = {"weight": np.zeros(8, np.float32)}


def run_forward(weights, inputs):
    return inputs["x"] @ weights["weight"], lambda gradient: {"weight": inputs["x"].T @ gradient}


def create_member(seed, is_rural):
    """The rural member has converged when it leaves at round 40. Then the others' targets drift."""
    features = np.random.default_rng(seed).normal(0, 0.2, (200, 8)) + np.eye(8)[0]
    features[:, 1] = is_rural
    features[:, 0] = 1
    target, targets = np.ones(1), iter(np.minimum(np.linspace(2, -1, 150), 1))

    def train(weights):
        errors = features @ weights["weight"] - target
        target[:] = next(targets)
        return {"weight": weights["weight"] - features.T @ errors / 1000}

    def evaluate(weights):
        return Evaluation(float(np.mean((features @ weights["weight"] - target) ** 2)), None, 200)

    attendance = (lambda number: number <= 40) if is_rural else 1.0
    return SimulatedMember(train, evaluate, 200, attendance=attendance, inputs={"x": features})


def test_custom_federation_with_a_forward_function_keeps_its_absent_member():
    losses = []
    for send_references in (False, True):
        members = {str(index): create_member(index, index == 4) for index in range(5)}
        federation = CustomFederation(
            INITIAL_WEIGHTS, members, forward=run_forward, output_kind="values"
        )
        options = {"send_references": send_references}
        result = run_simulation(federation, "fair", 150, options=options)
        losses.append(result.final.worst_decile_loss)
    assert losses[1] < losses[0] / 4


def test_inputs_are_refused_without_a_forward_function():
    with pytest.raises(ConfigurationError, match="inputs of 'a' need the `forward` argument"):
        CustomFederation(INITIAL_WEIGHTS, {"a": create_member(0, False)})


@pytest.mark.slow
def test_release_keeps_the_worst_decile_while_groups_are_absent():
    assert np.mean([measure_release_fall(seed) for seed in range(9009, 9013)]) <= 0.03
