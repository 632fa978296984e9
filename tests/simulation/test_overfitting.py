"""A comparison that confirms a slow decline lets the regression guard restore its good version."""

import numpy as np

from layerfair import Evaluation
from layerfair.simulation import CustomFederation, SimulatedMember, run_simulation


def create_regression_member(generator, true_weights):
    features = generator.normal(size=(120, 200)) * np.geomspace(1, 0.05, 200)
    targets = features @ true_weights + generator.normal(0, 2, 120)

    def train_model(weights):
        errors = features[:20] @ weights["w"] - targets[:20]
        return {"w": weights["w"] - 0.001 * errors @ features[:20]}

    def evaluate_model(weights):
        errors = features[20:] @ weights["w"] - targets[20:]
        return Evaluation(float(np.mean(errors**2)), None, 100)

    return SimulatedMember(train_model, evaluate_model, row_count=20)


def test_latest_version_does_not_overfit():
    generator = np.random.default_rng(0)
    true_weights = generator.normal(size=200) * np.geomspace(1, 0.01, 200)
    members = {
        f"m{index}": create_regression_member(generator, true_weights) for index in range(10)
    }
    result = run_simulation(CustomFederation({"w": np.zeros(200)}, members), "fair", 120)
    losses = np.array([point.mean_loss for point in result.checkpoints])
    assert result.final_release.mean_loss < 1.1 * losses.min()
    ratio = (losses / np.minimum.accumulate(losses)).max()
    assert ratio <= 1.25
