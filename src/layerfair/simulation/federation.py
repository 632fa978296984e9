"""A scenario's simulated members. Every result is a function of the scenario and the seed."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.protocol.evaluation import Evaluation
from layerfair.simulation.interfaces import FloatArray, Split
from layerfair.simulation.network import Float32Array, IndexArray, Network
from layerfair.simulation.scenarios import Scenario, get_scenario
from layerfair.simulation.weights import Weights, flatten_weights, unflatten_weights
from layerfair.tensors.reference_file import MAX_SOURCE_ROW_COUNT, Inputs
from layerfair.tensors.stand_in import Backward

# Its multiples modulo 1 are evenly spread over any range of consecutive rows.
_GOLDEN_RATIO = (1 + 5**0.5) / 2
_TEST_ROWS = {"test": np.s_[:], "test-even": np.s_[::2], "test-odd": np.s_[1::2]}


class ScenarioFederation:
    """Members are addressed by index. Round r trains on version r - 1, starting from round 1."""

    def __init__(self, scenario: Scenario, seed: int) -> None:
        self.scenario, self.seed = scenario, seed
        data_generator, weight_generator = np.random.default_rng(seed).spawn(2)
        data = scenario.data
        self.dataset = data.generate_dataset(data_generator, len(scenario.shift_rounds) + 1)
        self.network = Network(
            data.feature_count,
            scenario.width,
            scenario.block_count,
            data.class_count,
            scenario.positive_weight,
        )
        self.initial_weights: Weights = self.network.initialize_weights(weight_generator)
        self.row_counts = self.dataset.row_counts
        self.is_minority: NDArray[np.bool_] = self.dataset.groups > 0
        self.member_ids = [f"member-{index + 1:03d}" for index in range(len(self.row_counts))]
        self.is_attacker = scenario.attack.select_attackers(len(self.row_counts))
        directions = np.resize(scenario.update_directions, len(self.row_counts))
        self._sends_gradient = directions == "gradient"
        self.validation_results: dict[int, Evaluation] = {}
        self._row_offsets = np.cumsum(self.row_counts) - self.row_counts
        self._presence = self._draw_presence(scenario.round_count)

    @property
    def validation_row_counts(self) -> IndexArray:
        return np.full_like(self.row_counts, self.dataset.validation_features.shape[1])

    def get_present_indices(self, round_number: int) -> IndexArray:
        """Return the members that report in `round_number`, which may exceed the run length."""
        if round_number > len(self._presence):
            self._presence = self._draw_presence(2 * round_number)
        attack, is_present = self.scenario.attack, self._presence[round_number - 1]
        return np.flatnonzero(attack.corrupt_presence(is_present, self.is_attacker, round_number))

    def train_member(
        self, weights: Weights, member_index: int, round_number: int
    ) -> dict[str, NDArray[Any]]:
        """Return `weights` plus one member's update."""
        delta = self.train_members(weights, np.array([member_index]), round_number)[0]
        parameters = flatten_weights(weights, self.initial_weights)
        return unflatten_weights(parameters + delta, self.initial_weights)

    def evaluate_member(
        self, weights: Weights, member_index: int, round_number: int, split: Split = "validation"
    ) -> tuple[float, float, int]:
        """Return one member's loss, accuracy and number of evaluated rows."""
        indices = np.array([member_index])
        losses, accuracies = self.evaluate_members(weights, indices, round_number, split)
        return float(losses[0]), float(accuracies[0]), self._get_split(split)[0].shape[1]

    def train_members(
        self, weights: Weights, member_indices: IndexArray, round_number: int
    ) -> Float32Array:
        """Return one flattened update per member."""
        scenario, parameters = self.scenario, flatten_weights(weights, self.initial_weights)
        deltas = np.empty((len(member_indices), len(parameters)), np.float32)
        for selection, quantiles in self._draw_batches(member_indices, round_number):
            indices = member_indices[selection][:, None, None]
            deltas[selection] = self.network.train_members(
                parameters,
                *self.select_training_rows(indices, quantiles, round_number),
                scenario.learning_rate,
                scenario.optimizer,
                self._sends_gradient[indices.ravel()],
            )
        scenario.attack.corrupt_deltas(deltas, self.is_attacker[member_indices], round_number)
        return deltas

    def evaluate_members(
        self, weights: Weights, member_indices: IndexArray, round_number: int, split: Split
    ) -> tuple[FloatArray, FloatArray]:
        """Return each member's loss and accuracy."""
        features, all_labels = self._get_split(split)
        rows = np.arange(features.shape[1])
        phases = self._get_phases(rows, round_number)
        indices = member_indices[:, None]
        labels = self._corrupt_labels(all_labels[phases, indices, rows], indices).ravel()
        logits = self.network.compute_logits(
            flatten_weights(weights, self.initial_weights),
            features[member_indices].reshape(len(labels), -1),
        )
        shape = (len(member_indices), -1)
        losses = self.network.compute_losses(logits, labels).reshape(shape).mean(1, np.float64)
        self.scenario.attack.corrupt_losses(losses, self.is_attacker[member_indices])
        predictions = self.network.predict_labels(logits).reshape(shape)
        expected = labels.reshape(predictions.shape)
        if split == "validation" and self.scenario.positive_weight != 1:
            evaluations = map(evaluate_binary_predictions, losses, expected, predictions)
            self.validation_results.update(zip(member_indices.tolist(), evaluations, strict=True))
        return losses, (predictions == expected).mean(1)

    def sample_inputs(self, member_index: int) -> Inputs:
        """Return the training rows from which a member builds its references."""
        start = self._row_offsets[member_index]
        row_count = min(self.row_counts[member_index], MAX_SOURCE_ROW_COUNT)
        return {"features": self.dataset.train_features[start : start + row_count]}

    def run_forward(self, weights: Weights, inputs: Inputs) -> tuple[Float32Array, Backward]:
        parameters = flatten_weights(weights, self.initial_weights)
        logits, backward = self.network.differentiate_logits(parameters, inputs["features"])
        return logits, lambda gradient: unflatten_weights(backward(gradient), self.initial_weights)

    def select_training_rows(
        self, member_indices: IndexArray, quantiles: FloatArray, round_number: int
    ) -> tuple[Float32Array, IndexArray]:
        """Return the features and labels at `quantiles` in [0, 1) of the members' rows."""
        offsets = (quantiles * self.row_counts[member_indices]).astype(np.int64)
        rows = self._row_offsets[member_indices] + offsets
        labels = self.dataset.train_labels[self._get_phases(rows, round_number), rows]
        return self.dataset.train_features[rows], self._corrupt_labels(labels, member_indices)

    def _corrupt_labels(self, labels: IndexArray, member_indices: IndexArray) -> IndexArray:
        is_attacker, class_count = self.is_attacker[member_indices], self.network.class_count
        return self.scenario.attack.corrupt_labels(labels, is_attacker, class_count)

    def _draw_batches(
        self, member_indices: IndexArray, round_number: int
    ) -> Iterator[tuple[slice | NDArray[np.bool_], FloatArray]]:
        """Yield a selection of `member_indices` and its row quantiles: (members, steps, batch)."""
        batch_size = self.scenario.batch_size
        if self.scenario.local_step_count is not None:
            shape = (len(self.member_ids), self.scenario.local_step_count, batch_size)
            # Drawing for all members makes a member's batches independent of who else trains.
            draws = np.random.default_rng((self.seed, 1, round_number)).random(shape)
            yield slice(None), draws[member_indices]
            return
        step_counts = -(-self.row_counts[member_indices] // batch_size)
        for step_count in np.unique(step_counts):
            epochs = []
            for index in member_indices[step_counts == step_count]:
                generator = np.random.default_rng((self.seed, 1, round_number, index))
                order = generator.permutation(self.row_counts[index])
                epochs.append(np.resize((order + 0.5) / len(order), (step_count, batch_size)))
            yield step_counts == step_count, np.stack(epochs)

    def _get_split(self, split: Split) -> tuple[Float32Array, IndexArray]:
        if split == "validation":
            return self.dataset.validation_features, self.dataset.validation_labels
        rows = _TEST_ROWS[split]
        return self.dataset.test_features[:, rows], self.dataset.test_labels[..., rows]

    def _get_phases(self, rows: IndexArray, round_number: int) -> IndexArray:
        """Return the number of shifts that have reached each row."""
        duration = self.scenario.shift_duration
        delays = (rows * _GOLDEN_RATIO % 1 * duration).astype(np.int64) if duration > 1 else 0
        return np.asarray(np.searchsorted(self.scenario.shift_rounds, round_number - delays))

    def _draw_presence(self, round_count: int) -> NDArray[np.bool_]:
        generator = np.random.default_rng((self.seed, 2))
        return self.scenario.attendance.draw_presence(generator, self.dataset.groups, round_count)


def evaluate_binary_predictions(
    loss: float, labels: NDArray[Any], predictions: NDArray[Any]
) -> Evaluation:
    """Return an evaluation with a confusion matrix, as members with a rare class report it."""
    matrix = np.bincount(2 * labels + predictions, minlength=4).reshape(2, 2)
    return Evaluation(loss, matrix.trace() / len(labels), len(labels), matrix.tolist())


def build_federation(scenario: str | Scenario, seed: int = 0) -> ScenarioFederation:
    """Generate the members of `scenario`, given by name or as a `Scenario`."""
    return ScenarioFederation(
        get_scenario(scenario) if isinstance(scenario, str) else scenario, seed
    )
