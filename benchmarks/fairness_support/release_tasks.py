"""Tasks that make the choice of a release difficult."""

from dataclasses import dataclass, replace

import numpy as np

from fairness_support.models import Perceptron
from fairness_support.tasks import TASKS
from layerfair import Evaluation
from layerfair.simulation import CustomFederation, SimulatedMember

FEATURE_COUNT = 10
VALIDATION_ROW_COUNT = 60
TEST_ROWS = {"test": np.s_[:], "test-even": np.s_[::2], "test-odd": np.s_[1::2]}
TEST_ROW_COUNT = 1000


@dataclass(frozen=True)
class RegressionTask:
    """Least squares on random features. Members report only a loss; the test score is R squared."""

    member_count: int = 20
    row_count: int = 200
    width: int = 1500
    noise: float = 0.3
    step_count: int = 5
    round_count: int = 200

    def create_federation(self, seed):
        return RegressionFederation(self, seed)


class RegressionFederation(CustomFederation):
    def __init__(self, task, seed):
        generator = np.random.default_rng(seed)
        projection = generator.normal(0, 0.4, (FEATURE_COUNT, task.width))
        phases = generator.uniform(0, 2 * np.pi, task.width)
        teacher = generator.normal(0, 0.4, (FEATURE_COUNT, 4))
        members, self._test_sets = {}, []
        for index in range(task.member_count):
            row_count = int(task.row_count * generator.lognormal(0, 0.5))
            boundaries = np.cumsum([row_count, VALIDATION_ROW_COUNT, TEST_ROW_COUNT])
            center = generator.normal(0, 0.5, FEATURE_COUNT)
            inputs = generator.normal(center, 1, (boundaries[-1], FEATURE_COUNT))
            targets = np.sin(inputs @ teacher).sum(1) + generator.normal(0, task.noise, len(inputs))
            features = np.cos(inputs @ projection + phases, dtype=np.float32) / task.width**0.5
            training, validation, test = zip(
                np.split(features, boundaries[:-1]),
                np.split(targets.astype(np.float32), boundaries[:-1]),
                strict=True,
            )
            members[f"member-{index}"] = create_member(task, training, validation)
            self._test_sets.append(test)
        super().__init__({"weight": np.zeros(task.width, np.float32)}, members, seed)

    def evaluate_members(self, weights, member_indices, round_number, split):
        if split == "validation":
            return super().evaluate_members(weights, member_indices, round_number, split)
        sets = [[part[TEST_ROWS[split]] for part in self._test_sets[i]] for i in member_indices]
        losses = np.array([compute_squared_error(weights, *rows) for rows in sets])
        return losses, 1 - losses / [targets.var() for _, targets in sets]


def compute_squared_error(weights, features, targets):
    return float(np.mean((features @ weights["weight"] - targets) ** 2))


def create_member(task, training, validation):
    features, targets = training

    def train(weights):
        for _ in range(task.step_count):
            errors = features @ weights["weight"] - targets
            weights["weight"] -= 6 * errors @ features / len(targets)
        return weights

    def evaluate(weights):
        return Evaluation(compute_squared_error(weights, *validation), None, VALIDATION_ROW_COUNT)

    return SimulatedMember(train, evaluate, len(targets), attendance=0.8)


DEMO, FRAUD, WAGES = TASKS["demo"], TASKS["fraud"], TASKS["wages"]
OVERFITTING_WAGES = replace(
    WAGES, model=Perceptron(), training_fraction=0.05, learning_rate=3e-3, round_count=150
)
RELEASE_TASKS = {
    "demo-overfit": replace(
        DEMO,
        data=replace(
            DEMO.data,
            majority_log_rows=(4.3, 0.3),
            minority_log_rows=(4.3, 0.3),
            largest_row_share=0.2,
            label_noise=0.3,
        ),
        width=64,
        round_count=300,
    ),
    "flights-overfit": replace(TASKS["flights"], training_fraction=0.01, round_count=300),
    "wages-overfit": OVERFITTING_WAGES,
    "wages-1-member": replace(OVERFITTING_WAGES, max_member_count=1, training_fraction=0.2),
    "wages-2-members": replace(OVERFITTING_WAGES, max_member_count=2, training_fraction=0.2),
    "wages-3-positives": replace(WAGES, max_validation_row_count=30),
    "fraud-3-positives": replace(
        FRAUD,
        data=replace(FRAUD.data, majority_count=12, group_sizes=(3, 3), validation_row_count=200),
    ),
    "regression": RegressionTask(),
    "regression-overfit": RegressionTask(row_count=30, noise=0.8, step_count=20),
    "wabash-2000": replace(
        TASKS["wabash"],
        data=replace(
            TASKS["wabash"].data, majority_count=1400, group_sizes=(100,) * 6, test_row_count=200
        ),
        block_count=2,
        round_count=200,
    ),
}
