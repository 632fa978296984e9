"""The reference: AdamW on all members' rows in one place, absent members' included."""

import numpy as np

from layerfair.simulation.federation import ScenarioFederation
from layerfair.simulation.weights import Weights, flatten_weights, unflatten_weights

_STEPS_PER_ROUND = 20
_BATCH_SIZE = 256
_BASE_LEARNING_RATE = 4e-3
_WEIGHT_DECAY = 0.1
_MAJORITY_SHARE = 0.3
_SECOND_MOMENT_DECAY = 0.999
_AVERAGE_DECAY = 0.99


class PooledTrainer:
    """Oversamples the minority groups, and returns a moving average of the iterates."""

    def __init__(
        self, federation: ScenarioFederation, step_size: float = 1.0, momentum: float = 0.9
    ) -> None:
        self._federation, self._momentum = federation, momentum
        self._learning_rate = step_size * _BASE_LEARNING_RATE
        self._generator = np.random.default_rng((federation.seed, 3))
        groups = federation.dataset.groups
        shares = np.where(
            groups == 0, _MAJORITY_SHARE, (1 - _MAJORITY_SHARE) / max(groups.max(), 1)
        )
        self._probabilities = shares / np.bincount(groups)[groups]
        self._probabilities /= self._probabilities.sum()
        self._parameters = flatten_weights(federation.initial_weights, federation.initial_weights)
        self._average = self._parameters.copy()
        self._first_moment = np.zeros_like(self._parameters)
        self._second_moment = np.zeros_like(self._parameters)
        self._step_count = 0

    def train_round(self, round_number: int) -> Weights:
        shape = (_STEPS_PER_ROUND, 1, 1, _BATCH_SIZE)
        members = self._generator.choice(len(self._probabilities), shape, p=self._probabilities)
        batches = self._federation.select_training_rows(
            members, self._generator.random(shape), round_number
        )
        for features, labels in zip(*batches, strict=True):
            descent = self._federation.network.train_members(self._parameters, features, labels, 1)[
                0
            ]
            self._step_count += 1
            self._first_moment += (1 - self._momentum) * (descent - self._first_moment)
            self._second_moment += (1 - _SECOND_MOMENT_DECAY) * (descent**2 - self._second_moment)
            scale = np.sqrt(self._second_moment / (1 - _SECOND_MOMENT_DECAY**self._step_count))
            self._parameters *= 1 - self._learning_rate * _WEIGHT_DECAY
            self._parameters += self._learning_rate * self._first_moment / (scale + 1e-8)
            self._average += (1 - _AVERAGE_DECAY) * (self._parameters - self._average)
        return unflatten_weights(self._average, self._federation.initial_weights)
