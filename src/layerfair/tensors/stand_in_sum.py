"""The norm and the weighted sum of float32 gradients, without copies in float64."""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

# By tensor name. A tensor that is left out has a gradient of zero.
Gradients = dict[str, NDArray[np.float32]]

# This many values stay in the CPU cache, and their float32 sum has a relative error near 1e-6.
_RUN_LENGTH = 64 * 1024
# Below it, the squares that underflow in float32 may be a significant part of a run's sum.
_MIN_FLOAT32_SQUARE = 1e-25
_SCALE_GROWTH = 4.0


def _iterate_runs(values: NDArray[np.float32]) -> Iterator[NDArray[np.float32]]:
    values = values.reshape(-1)
    return (values[start : start + _RUN_LENGTH] for start in range(0, values.size, _RUN_LENGTH))


def _sum_squares(run: NDArray[np.float32]) -> float:
    if _MIN_FLOAT32_SQUARE < (total := float(np.vdot(run, run))) < math.inf:
        return total
    return float(np.square(run, dtype=np.float64).sum()) if run.any() else 0.0


def compute_norm(gradients: Mapping[str, NDArray[np.float32]]) -> float:
    runs = (run for values in gradients.values() for run in _iterate_runs(values))
    return math.sqrt(sum(map(_sum_squares, runs)))


@dataclass
class GradientSum:
    """The sum is `scale` times `values`, so weights beyond the range of float32 cannot overflow."""

    values: Gradients = field(default_factory=dict)
    scale: float = 0.0
    _total_weight: float = 0.0

    def clear_values(self) -> None:
        self.scale = self._total_weight = 0.0
        for values in self.values.values():
            values.fill(0)

    def add_gradients(self, gradients: Gradients, weight: float) -> None:
        self._total_weight += abs(weight)
        if self._total_weight > self.scale:
            previous_scale, self.scale = self.scale, _SCALE_GROWTH * self._total_weight
            for values in self.values.values():
                values *= np.float32(previous_scale / self.scale)
        factor = np.float32(weight / self.scale if weight else 0)
        for name, gradient in gradients.items():
            if name not in self.values:
                self.values[name] = np.zeros(gradient.shape, np.float32)
            runs = zip(_iterate_runs(self.values[name]), _iterate_runs(gradient), strict=True)
            for total, run in runs:
                total += factor * run
