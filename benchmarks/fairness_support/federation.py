"""Members that train a PyTorch model on a real table. Results depend only on the task and seed."""

import math
from dataclasses import dataclass, field, replace
from itertools import count, cycle
from typing import Literal

import numpy as np
import torch
from scipy.stats import rankdata
from torch import nn

from fairness_support.models import LoraEncoder, Perceptron, Transformer
from fairness_support.tables import load_table
from layerfair.simulation.attacks import NO_ATTACK, Attack
from layerfair.simulation.attendance import Attendance, Outage
from layerfair.simulation.federation import evaluate_binary_predictions
from layerfair.simulation.weights import flatten_weights, unflatten_weights
from layerfair.tensors.reference_file import MAX_SOURCE_ROW_COUNT
from layerfair.torch import record_update

MIN_CLASS_ROW_COUNT = 4
POOLED_AVERAGE_DECAY = 0.7


@dataclass(frozen=True)
class TorchTask:
    table_name: str
    model: Perceptron | Transformer | LoraEncoder = field(default_factory=Perceptron)
    metric: Literal["accuracy", "auc"] = "accuracy"
    """With "auc", training weights the positive rows up to half of the loss."""
    optimizer: Literal["adamw", "sgd"] = "adamw"
    learning_rate: float = 1e-3
    other_optimizers: tuple[tuple[str, float], ...] = ()
    """Further (optimizer, learning rate) pairs. The members use all pairs in turn."""
    update_directions: tuple[str, ...] = ("gradient",)
    """What the members send, repeated over their indices."""
    shift_rounds: tuple[int, ...] = ()
    """After each of these rounds, every label becomes the next class."""
    batch_size: int = 128
    max_step_count: int | None = None
    """Local steps per round. None trains one whole epoch."""
    round_count: int = 100
    max_member_count: int = 600
    min_row_count: int = 100
    training_fraction: float = 0.4
    validation_fraction: float = 0.15
    max_validation_row_count: int = 1000
    max_test_row_count: int = 3000
    attendance: Attendance = field(
        default_factory=lambda: Attendance((9, 1), (9, 1), 0, 5, Outage(1 / 8, 1 / 8), Outage())
    )
    pooled_step_count: int = 60
    pooled_learning_rate: float = 3e-3
    attack: Attack = NO_ATTACK


class TorchFederation:
    """A `layerfair.simulation` federation whose members are ordered by descending row count.

    The members take turns with one module. Each keeps its own optimizer state between rounds.
    """

    def __init__(self, task, seed):
        self.task, self.seed = task, seed
        self.validation_results = {}
        self._table = load_table(task.table_name)
        self._rows = split_members(self._table, task, np.random.default_rng(seed))
        self.member_ids = [f"member-{index + 1:03d}" for index in range(len(self._rows))]
        self.row_counts = np.array([len(rows["training"]) for rows in self._rows])
        self.validation_row_counts = np.array([len(rows["validation"]) for rows in self._rows])
        self.is_minority = np.arange(len(self._rows)) >= task.attendance.always_present_count
        self.is_attacker = task.attack.select_attackers(len(self._rows))
        self._presence = task.attendance.draw_presence(
            np.random.default_rng((seed, 2)), self.is_minority.astype(int), task.round_count
        )
        is_attacker_row = np.zeros(len(self._table.labels), bool)
        for index in np.flatnonzero(self.is_attacker):
            is_attacker_row[np.concatenate(list(self._rows[index].values()))] = True
        labels, class_count = self._table.labels.numpy(), self._table.class_count
        labels = torch.from_numpy(task.attack.corrupt_labels(labels, is_attacker_row, class_count))
        self._labels_by_phase = [
            (labels + phase) % class_count for phase in range(len(task.shift_rounds) + 1)
        ]
        self._positive_weight = None
        if task.metric == "auc":
            self._positive_weight = 1 / self._table.labels.float().mean() - 1

        torch.manual_seed(seed)
        self._model = task.model.build_model(self._table)
        frozen_names = {name for name, p in self._model.named_parameters() if not p.requires_grad}
        self._parameters = [p for p in self._model.parameters() if p.requires_grad]
        self._arrays = {
            name: tensor.numpy()
            for name, tensor in self._model.state_dict().items()
            if name not in frozen_names
        }
        self.initial_weights = {name: array.copy() for name, array in self._arrays.items()}
        choices = cycle([(task.optimizer, task.learning_rate), *task.other_optimizers])
        self._optimizers = [self._create_optimizer(*next(choices)) for _ in self._rows]
        self._update_directions = np.resize(task.update_directions, len(self._rows)).tolist()

    def get_present_indices(self, round_number):
        attack, is_present = self.task.attack, self._presence[round_number - 1]
        return np.flatnonzero(attack.corrupt_presence(is_present, self.is_attacker, round_number))

    def train_members(self, weights, member_indices, round_number):
        size = sum(array.size for array in self._arrays.values())
        deltas = np.empty((len(member_indices), size), np.float32)
        self._select_labels(round_number)
        self._model.train()
        for delta, index in zip(deltas, member_indices, strict=True):
            generator = np.random.default_rng((self.seed, 1, round_number, index))
            rows = generator.permutation(self._rows[index]["training"])
            batches = np.array_split(rows, math.ceil(len(rows) / self.task.batch_size))
            self._load_weights(weights)
            direction = self._update_directions[index]
            with record_update(self._model, update_direction=direction) as update:
                self._train(self._optimizers[index], batches[: self.task.max_step_count], generator)
            np.concatenate([update.delta[name].ravel() for name in self._arrays], out=delta)
            # A diverged model has no finite gradient to record.
            assert update.direction == direction or round_number > 1
        self.task.attack.corrupt_deltas(deltas, self.is_attacker[member_indices], round_number)
        return deltas

    @torch.no_grad()
    def evaluate_members(self, weights, member_indices, round_number, split):
        """Return each member's unweighted loss, and its accuracy or, on test rows, its metric."""
        self._load_weights(weights)
        self._model.eval()
        member_rows = [self._rows[index][split] for index in member_indices]
        rows, sizes = np.concatenate(member_rows), list(map(len, member_rows))
        logits = torch.cat(list(map(self._model, self._table.features[rows].split(1024))))
        self._select_labels(round_number)
        labels = self._labels[rows]
        losses = np.array([float(x.mean()) for x in compute_losses(logits, labels).split(sizes)])
        self.task.attack.corrupt_losses(losses, self.is_attacker[member_indices])
        if self.task.metric == "auc":
            pairs = [
                (y.numpy(), x.numpy())
                for y, x in zip(labels.split(sizes), logits[:, 0].split(sizes), strict=True)
            ]
            aucs = np.array([compute_auc(*pair) for pair in pairs])
            if split == "validation":
                for index, loss, auc, (y, x) in zip(
                    member_indices, losses, aucs, pairs, strict=True
                ):
                    evaluation = evaluate_binary_predictions(loss, y, x > 0)
                    self.validation_results[int(index)] = replace(evaluation, metrics={"auc": auc})
            return losses, np.nan_to_num(aucs, nan=0.5)
        predictions = logits[:, 0] > 0 if logits.shape[1] == 1 else logits.argmax(1)
        scores = [float(part.mean()) for part in (predictions == labels).float().split(sizes)]
        return losses, np.array(scores)

    def sample_inputs(self, member_index):
        rows = self._rows[member_index]["training"][:MAX_SOURCE_ROW_COUNT]
        return {"features": self._table.features[rows].numpy()}

    def run_forward(self, weights, inputs):
        self._load_weights(weights)
        logits = self._model.eval()(torch.from_numpy(inputs["features"]))

        def run_backward(logit_gradient):
            self._model.zero_grad()
            logits.backward(torch.from_numpy(logit_gradient))
            parameters = self._model.named_parameters()
            return {name: p.grad.numpy() for name, p in parameters if p.grad is not None}

        return logits.detach().numpy(), run_backward

    def generate_pooled_versions(self, step_size=1.0):
        """Yield a moving average of AdamW's iterates on all members' rows, absent ones' included.

        A member's share of each batch is proportional to the square root of its row count.
        """
        learning_rate = step_size * self.task.pooled_learning_rate
        optimizer = torch.optim.AdamW(self._parameters, learning_rate, fused=True)
        rows = np.concatenate([member_rows["training"] for member_rows in self._rows])
        shares = np.repeat(self.row_counts**-0.5, self.row_counts)
        shape = (self.task.pooled_step_count, self.task.batch_size)
        average = iterate = flatten_weights(self.initial_weights, self._arrays)
        for round_number in count(1):
            generator = np.random.default_rng((self.seed, 3, round_number))
            self._load_weights(unflatten_weights(iterate, self._arrays))
            self._select_labels(round_number)
            self._model.train()
            self._train(
                optimizer, generator.choice(rows, shape, p=shares / shares.sum()), generator
            )
            iterate = flatten_weights(self._arrays, self._arrays)
            average = average + (1 - POOLED_AVERAGE_DECAY) * (iterate - average)
            yield unflatten_weights(average, self._arrays)

    def _create_optimizer(self, name, learning_rate):
        optimizer_class = {"adamw": torch.optim.AdamW, "sgd": torch.optim.SGD}[name]
        return optimizer_class(self._parameters, learning_rate, fused=True)

    def _select_labels(self, round_number):
        self._labels = self._labels_by_phase[np.searchsorted(self.task.shift_rounds, round_number)]

    def _load_weights(self, weights):
        for name, array in self._arrays.items():
            array[...] = weights[name]

    def _train(self, optimizer, batches, generator):
        torch.default_generator.manual_seed(int(generator.integers(2**32)))
        for rows in map(torch.from_numpy, batches):
            optimizer.zero_grad()
            logits = self._model(self._table.features[rows])
            compute_losses(logits, self._labels[rows], self._positive_weight).mean().backward()
            optimizer.step()


def split_members(table, task, generator):
    """Return each member's row indices by split name. AUC tasks are stratified by label."""
    members, labels = [], table.labels.numpy()
    boundaries = np.cumsum([task.training_fraction, task.validation_fraction])
    for owner in np.argsort(-np.bincount(table.owners), kind="stable")[: task.max_member_count]:
        rows = generator.permutation(np.flatnonzero(table.owners == owner))
        strata = [rows[labels[rows] == y] for y in (0, 1)] if task.metric == "auc" else [rows]
        if len(rows) < task.min_row_count or min(map(len, strata)) < MIN_CLASS_ROW_COUNT:
            continue
        parts = [np.split(item, np.rint(boundaries * len(item)).astype(int)) for item in strata]
        training, validation, test = (
            generator.permutation(np.concatenate(split)) for split in zip(*parts, strict=True)
        )
        members.append(
            {
                "training": training,
                "validation": validation[: task.max_validation_row_count],
                "test": test[: task.max_test_row_count],
                "test-even": test[: task.max_test_row_count : 2],
                "test-odd": test[1 : task.max_test_row_count : 2],
            }
        )
    return members


def compute_auc(labels, scores):
    """Return the area under the ROC curve, or NaN if `labels` has only one class."""
    ranks = rankdata(np.nan_to_num(scores))[labels == 1]
    if not 0 < len(ranks) < len(labels):
        return math.nan
    return (ranks.mean() - (len(ranks) + 1) / 2) / (len(labels) - len(ranks))


def compute_losses(logits, labels, positive_weight=None):
    if logits.shape[1] > 1:
        return nn.functional.cross_entropy(logits, labels, reduction="none")
    return nn.functional.binary_cross_entropy_with_logits(
        logits[:, 0], labels.float(), pos_weight=positive_weight, reduction="none"
    )
