"""The per-round results from which `support.history` builds a deployment."""

from dataclasses import dataclass

import numpy as np

from layerfair.aggregation import LayerReport, UpdateSummary
from layerfair.in_process import FairAggregator
from layerfair.rounds.records import StoredEvaluation
from layerfair.simulation.attendance import Attendance
from layerfair.simulation.federation import build_federation
from layerfair.simulation.weights import flatten_weights, get_tensor_slices

LARGEST_MEMBER_COUNT = 5
RESTORE_FRACTION = 0.62
RESTORE_DISTANCE = 20


@dataclass(frozen=True)
class RoundResult:
    """`evaluations` are of the version that the round produced."""

    participant_ids: list[str]
    evaluations: list[StoredEvaluation]
    layers: tuple[LayerReport, ...]
    step_size: float
    restored_version: int | None


def get_restored_version(round_number, round_count):
    """Each history has one rollback. Return its target if it falls in `round_number`."""
    is_restore = round_number == int(RESTORE_FRACTION * round_count) and round_number > 1
    return max(0, round_number - RESTORE_DISTANCE) if is_restore else None


def create_evaluation(member_id, version, loss, confusion_counts):
    true_negatives, false_positives, false_negatives, true_positives = map(int, confusion_counts)
    positive_count = true_positives + false_negatives
    negative_count = true_negatives + false_positives
    recall = true_positives / max(1, positive_count)
    return StoredEvaluation(
        member_id,
        version,
        float(loss),
        (true_negatives + true_positives) / (positive_count + negative_count),
        positive_count + negative_count,
        (recall + true_negatives / max(1, negative_count)) / 2,
        recall,
        true_positives / max(1, true_positives + false_positives),
    )


class SyntheticSource:
    """Random learning curves for any number of members and layers. No model is trained."""

    def __init__(self, member_ids, round_count, layer_count=40):
        self.member_ids, self.round_count = list(member_ids), round_count
        self.layer_names = [f"block{index:02d}" for index in range(layer_count)]
        self.initial_weights = {
            f"{name}.weight": np.zeros((8, 8), np.float32) for name in self.layer_names
        }

    def generate_rounds(self):
        generator, member_count = np.random.default_rng(0), len(self.member_ids)
        quantiles = np.arange(member_count) / member_count
        groups = np.clip(np.floor((quantiles - 0.65) / 0.05), 0, 6).astype(int)
        presence = Attendance().draw_presence(generator, groups, self.round_count + 1)
        limits = np.where(groups > 0, 0.87, 0.95) + generator.normal(0, 0.012, member_count)
        half_counts = generator.integers(60, 250, member_count)
        half_counts[:LARGEST_MEMBER_COUNT] = 5000
        for number in range(1, self.round_count + 1):
            restored_version = get_restored_version(number, self.round_count)
            progress = 1 - np.exp(-number / self.round_count * np.where(groups > 0, 8, 30))
            accuracies = np.clip(0.55 + (limits - 0.55) * progress, 0, 1)
            negatives, positives = generator.binomial(half_counts, accuracies, (2, member_count))
            counts = np.stack(
                [negatives, half_counts - negatives, half_counts - positives, positives], axis=1
            )
            indices = np.flatnonzero(presence[number - 1])
            layers = tuple(
                LayerReport(
                    (name,),
                    "solved",
                    min_cosine=generator.uniform(0, 1e-7),
                    history_share=generator.uniform(0.05, 1 / 3),
                    conflict_count=int(generator.binomial(len(indices), 0.15)),
                )
                for name in self.layer_names
            )
            yield RoundResult(
                [self.member_ids[i] for i in indices] if restored_version is None else [],
                [
                    create_evaluation(self.member_ids[i], number, -np.log(accuracies[i]), counts[i])
                    for i in indices
                ],
                layers if restored_version is None else (),
                1.0,
                restored_version,
            )


class WabashSource:
    """The `wabash` scenario, trained with FairAggregator. Participants evaluate on test rows."""

    def __init__(self, round_count):
        self.federation, self.round_count = build_federation("wabash"), round_count
        self.member_ids = self.federation.member_ids
        self.initial_weights = self.federation.initial_weights

    def generate_rounds(self):
        federation, aggregator = self.federation, FairAggregator(self.initial_weights)
        tensor_slices = get_tensor_slices(self.initial_weights)
        columns = [tensor_slices[tensor.name] for tensor in aggregator.schema.tensors]
        for number in range(1, self.round_count + 1):
            indices, weights = federation.get_present_indices(number), aggregator.weights
            if (restore_version := get_restored_version(number, self.round_count)) is not None:
                result = aggregator.aggregate([], restore_version=restore_version)
            else:
                losses, _ = federation.evaluate_members(weights, indices, number, "validation")
                deltas = federation.train_members(weights, indices, number)
                updates = [
                    UpdateSummary(self.member_ids[i], loss, 48, number - 1)
                    for i, loss in zip(indices, losses.tolist(), strict=True)
                ]
                result = aggregator.aggregate_matrix(
                    updates, np.concatenate([deltas[:, column] for column in columns], axis=1)
                )
            yield RoundResult(
                [] if result.restore_reason else [self.member_ids[i] for i in indices],
                self._evaluate_members(result.weights, indices, number),
                tuple(
                    LayerReport(**{k: v for k, v in vars(layer).items() if k != "tensor_names"})
                    for layer in result.layers
                ),
                result.step_size,
                result.base_version if result.restore_reason else None,
            )

    def _evaluate_members(self, weights, indices, version):
        network, dataset = self.federation.network, self.federation.dataset
        parameters = flatten_weights(weights, self.initial_weights)
        evaluations = []
        for index in indices:
            # A report finds the largest members by the sample counts of their evaluations.
            row_count = min(500, 250 + int(self.federation.row_counts[index]) // 20)
            labels = dataset.test_labels[0, index, :row_count]
            logits = network.compute_logits(parameters, dataset.test_features[index, :row_count])
            counts = np.bincount(2 * labels + network.predict_labels(logits), minlength=4)
            loss = network.compute_losses(logits, labels).mean()
            evaluations.append(create_evaluation(self.member_ids[index], version, loss, counts))
        return evaluations
