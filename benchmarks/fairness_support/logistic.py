"""Logistic regressions with one labelling function, in which one member can block every step."""

from dataclasses import dataclass

import numpy as np
from scipy.special import expit

from layerfair.simulation.attacks import NO_ATTACK, Attack

ROW_COUNTS = {"training": 320, "validation": 100, "test": 500}
BATCH_SIZE = 64
LABEL_NOISE = 0.05


@dataclass(frozen=True)
class LogisticTask:
    feature_count: int
    member_count: int = 40
    learning_rate: float = 0.1
    round_count: int = 80
    attack: Attack = NO_ATTACK

    def create_federation(self, seed):
        return LogisticFederation(self, seed)


class LogisticFederation:
    """Every member attends every round, and trains one epoch of SGD."""

    def __init__(self, task, seed):
        self._task, self._seed = task, seed
        generator = np.random.default_rng(seed)
        teacher = generator.standard_normal(task.feature_count) / task.feature_count**0.5
        self.member_ids = [f"member-{index + 1:03d}" for index in range(task.member_count)]
        self.initial_weights = {"weight": np.zeros(task.feature_count, np.float32)}
        self.row_counts = np.full(task.member_count, ROW_COUNTS["training"])
        self.validation_row_counts = np.full(task.member_count, ROW_COUNTS["validation"])
        self.is_minority = np.zeros(task.member_count, bool)
        self.is_attacker = task.attack.select_attackers(task.member_count)
        self._splits = {}
        for split, row_count in ROW_COUNTS.items():
            shape = (task.member_count, row_count)
            features = generator.standard_normal((*shape, task.feature_count), np.float32)
            labels = (features @ teacher > generator.normal(0, LABEL_NOISE, shape)).astype(int)
            labels = task.attack.corrupt_labels(labels, self.is_attacker[:, None], 2)
            self._splits[split] = features, labels
        for start, split in enumerate(("test-even", "test-odd")):
            self._splits[split] = [array[:, start::2] for array in self._splits["test"]]

    def get_present_indices(self, round_number):
        is_present = self._task.attack.corrupt_presence(np.True_, self.is_attacker, round_number)
        return np.flatnonzero(is_present)

    def train_members(self, weights, member_indices, round_number):
        features, labels = (array[member_indices] for array in self._splits["training"])
        deltas = np.zeros((len(member_indices), self._task.feature_count), np.float32)
        order = np.random.default_rng((self._seed, round_number)).permutation(labels.shape[1])
        for rows in order.reshape(-1, BATCH_SIZE):
            logits = np.einsum("mrf,mf->mr", features[:, rows], weights["weight"] + deltas)
            gradients = np.einsum("mrf,mr->mf", features[:, rows], expit(logits) - labels[:, rows])
            deltas -= self._task.learning_rate / BATCH_SIZE * gradients
        self._task.attack.corrupt_deltas(deltas, self.is_attacker[member_indices], round_number)
        return deltas

    def evaluate_members(self, weights, member_indices, round_number, split):
        features, labels = (array[member_indices] for array in self._splits[split])
        logits = features @ weights["weight"]
        losses = np.logaddexp(0, np.where(labels, -logits, logits)).mean(1, np.float64)
        self._task.attack.corrupt_losses(losses, self.is_attacker[member_indices])
        return losses, ((logits > 0) == labels).mean(1)
