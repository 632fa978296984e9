"""Simulated members that send false updates and losses."""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from layerfair.simulation.interfaces import FloatArray
from layerfair.simulation.network import Float32Array, IndexArray


@dataclass(frozen=True)
class Attack:
    """Consecutive members that attend from `first_round` on. Accuracy summaries exclude them."""

    member_count: int = 12
    source: Literal["own", "mean"] = "mean"
    """Whether an attacker scales its own update or the mean of the round's honest updates."""
    scale: float = -10.0
    loss_scale: float = 100.0
    loss_source: Literal["own", "mean"] = "own"
    first_index: int = 5
    first_round: int = 1
    inverts_labels: bool = False
    """Whether an attacker trains and evaluates with the order of the classes reversed."""
    inflated_round_count: int = 0
    """The number of first rounds in which an attacker multiplies its update by `inflation`."""
    inflation: float = 1e4

    def select_attackers(self, member_count: int) -> NDArray[np.bool_]:
        offsets = np.arange(member_count) - self.first_index
        return (offsets >= 0) & (offsets < self.member_count)

    def corrupt_labels(
        self, labels: IndexArray, is_attacker: NDArray[np.bool_], class_count: int
    ) -> IndexArray:
        """Return the labels that the members use. `is_attacker` broadcasts to `labels`."""
        if not self.inverts_labels:
            return labels
        return np.where(is_attacker, class_count - 1 - labels, labels)

    def corrupt_presence(
        self, is_present: NDArray[np.bool_], is_attacker: NDArray[np.bool_], round_number: int
    ) -> NDArray[np.bool_]:
        return np.where(is_attacker, round_number >= self.first_round, is_present)

    def corrupt_deltas(
        self, deltas: Float32Array, is_attacker: NDArray[np.bool_], round_number: int
    ) -> None:
        inflation = self.inflation if round_number <= self.inflated_round_count else 1.0
        _replace_rows(deltas, is_attacker, self.source, self.scale * inflation)

    def corrupt_losses(self, losses: FloatArray, is_attacker: NDArray[np.bool_]) -> None:
        _replace_rows(losses, is_attacker, self.loss_source, self.loss_scale)


NO_ATTACK = Attack(member_count=0)


def _replace_rows(
    rows: Float32Array | FloatArray, is_attacker: NDArray[np.bool_], source: str, scale: float
) -> None:
    if is_attacker.any():
        uses_mean = source == "mean" and not is_attacker.all()
        rows[is_attacker] = scale * (rows[~is_attacker].mean(0) if uses_mean else rows[is_attacker])
