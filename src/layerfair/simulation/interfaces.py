"""What the runner requires of a federation and of an aggregation strategy."""

from dataclasses import dataclass
from typing import Literal, Protocol

import numpy as np
from numpy.typing import NDArray

from layerfair.simulation.network import Float32Array, IndexArray
from layerfair.simulation.weights import Weights

# The last two are the test rows with even and with odd indices.
Split = Literal["validation", "test", "test-even", "test-odd"]
FloatArray = NDArray[np.float64]


class Federation(Protocol):
    """Members, addressed by index. Round r trains on version r - 1, starting from round 1.

    Members report only a loss and an accuracy, unless the optional attribute `validation_results`
    has, by index, the whole `Evaluation` from their latest evaluation on validation rows.
    Absent members get a stand-in update if there are the optional methods `sample_inputs` and
    `run_forward`, like those of `ScenarioFederation`.
    """

    member_ids: list[str]
    initial_weights: Weights
    row_counts: IndexArray
    is_minority: NDArray[np.bool_]
    is_attacker: NDArray[np.bool_]

    @property
    def validation_row_counts(self) -> IndexArray:
        """The number of rows behind each member's latest validation loss."""

    def get_present_indices(self, round_number: int) -> IndexArray:
        """Return the members that report in `round_number`."""

    def train_members(
        self, weights: Weights, member_indices: IndexArray, round_number: int
    ) -> Float32Array:
        """Return one flattened update (trained minus base weights) per member."""

    def evaluate_members(
        self, weights: Weights, member_indices: IndexArray, round_number: int, split: Split
    ) -> tuple[FloatArray, FloatArray]:
        """Return each member's loss and accuracy."""


@dataclass(frozen=True)
class RoundUpdates:
    """One row per present member. `losses` are measured on the base weights."""

    round_number: int
    member_indices: IndexArray
    deltas: Float32Array
    losses: FloatArray
    accuracies: FloatArray


class Strategy(Protocol):
    def aggregate(self, updates: RoundUpdates) -> Weights:
        """Return the next model."""
