"""One layer's problem, as both strategies see it. Coefficients here multiply unit rows."""

from dataclasses import dataclass

import numpy as np

from layerfair.aggregation.packed_matrix import SymmetricMatrix
from layerfair.aggregation.records import BoolArray, FloatArray
from layerfair.aggregation.settings import AggregationSettings
from layerfair.aggregation.solvers.conflict_check import verify_direction


@dataclass(frozen=True)
class LayerProblem:
    """Each vector has one entry per row. See `Assessment` for the weights."""

    settings: AggregationSettings
    size: int
    cosines: SymmetricMatrix
    clipped_norms: FloatArray
    loss_ratios: FloatArray
    priorities: FloatArray
    decay_weights: FloatArray
    # Live rows that are not outliers, and the subset that is nonzero in this layer.
    is_live: BoolArray
    is_constraint: BoolArray
    is_direction: BoolArray
    # From an earlier solve of nearly the same problem: without history, then with it.
    previous_multipliers: tuple[FloatArray, ...] = ()

    def get_initial_multipliers(self, use_history: bool, default: FloatArray) -> FloatArray:
        previous = self.previous_multipliers
        return previous[use_history] if len(previous) > use_history else default

    def verify_direction(
        self, coefficients: FloatArray, is_orthogonal: BoolArray | None = None
    ) -> bool:
        return verify_direction(
            self.cosines, self.size, self.is_constraint, coefficients, is_orthogonal
        )

    def compute_plain_mean(self) -> FloatArray:
        """Return the coefficients of the mean of the clipped live updates."""
        return np.asarray(self.clipped_norms * self.is_live / self.is_live.sum())

    def compute_fair_mean(self, use_history: bool) -> FloatArray:
        """Return the coefficients of the priority-weighted mean of the clipped updates."""
        weights = self.priorities * self.is_live
        if use_history:
            history_weights = self.priorities * (self.decay_weights > 0)
            share = self.settings.max_history_share
            limit = weights.sum() * share / (1 - share)
            weights = weights + history_weights * (limit / max(limit, history_weights.sum()))
        return np.asarray(weights / weights.sum() * self.clipped_norms)

    def compute_multiplier_bounds(self, history_budget: float) -> FloatArray:
        """Return upper bounds: none for live rows, and for absent members equal shares of
        `history_budget`, which decay with age."""
        # The stand-in's weight is a sum over members, which can exceed 1.
        absent_count = max(1.0, np.ceil(self.decay_weights).sum())
        history_bounds = history_budget * self.decay_weights / absent_count
        return np.where(self.is_constraint, np.inf, history_bounds * (self.clipped_norms > 0))


@dataclass(frozen=True)
class Direction:
    """A verified direction. `multipliers` warm-start the solve with history."""

    coefficients: FloatArray
    multipliers: FloatArray
    is_fallback: bool
