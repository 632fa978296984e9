"""The gradient update: the negated sum of gradients, at the norm of the change in the weights."""

import math
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from layerfair.protocol.update_direction import UpdateDirection
from layerfair.tensors.overshoot import compute_output_change, compute_update_factors


class Delta(dict[str, NDArray[Any]]):
    """An update by tensor name, with the `direction` that reports give for it.

    It omits the tensors in `local_names`. Those that the published model has are sent as zeros.
    """

    def __init__(
        self,
        arrays: Mapping[str, NDArray[Any]],
        direction: UpdateDirection = "weights",
        local_names: Collection[str] = (),
    ) -> None:
        super().__init__(arrays)
        self.direction, self.local_names = direction, local_names


def scale_gradient_sums(gradient_sums: Collection[NDArray[Any]], change_norm: float) -> bool:
    """Negate `gradient_sums` in place, and scale them by one factor to `change_norm`.

    If a norm is zero or not finite, returns False and modifies nothing.
    """
    gradient_norm = compute_norm(gradient_sums)
    if not (0 < gradient_norm < math.inf and 0 < change_norm < math.inf):
        return False
    for gradient_sum in gradient_sums:
        gradient_sum *= -change_norm / gradient_norm
    return True


def limit_overshoot(
    updates: Collection[NDArray[Any]],
    iterate_changes: Callable[[], Iterator[NDArray[Any]]],
    change_norm: float,
    step_norms: ArrayLike,
) -> None:
    """Apply `compute_update_factors` in place to the result of `scale_gradient_sums`.

    `iterate_changes` yields the weight change for each of the runs of `updates`.
    """
    matrices = (update.reshape(len(update), -1) for update in updates if update.ndim > 1)
    output_change = max((float(compute_output_change(matrix)) for matrix in matrices), default=0.0)
    runs = [run for update in updates for run in split_into_runs(update)]
    product = math.fsum(map(np.dot, runs, iterate_changes()))
    factors = compute_update_factors(product / change_norm**2, output_change, step_norms)
    gradient_factor, change_factor = map(float, factors)
    if gradient_factor < 1:
        changes = iterate_changes()
        for run in runs:
            change = next(changes)
            run *= gradient_factor
            run += np.multiply(change, change_factor, out=change)
            del change  # The next one would double the memory.


def compute_norm(arrays: Iterable[NDArray[Any]]) -> float:
    # A float32 dot product of a whole tensor would lose digits.
    runs = (run for array in arrays for run in split_into_runs(array))
    with np.errstate(over="ignore", invalid="ignore"):
        return math.sqrt(sum(float(run @ run) for run in runs))


def split_into_runs(array: NDArray[Any], run_length: int = 64 * 1024) -> list[NDArray[Any]]:
    """Return consecutive vectors of `array` that fit in the CPU cache."""
    values = array.reshape(-1)
    return [values[start : start + run_length] for start in range(0, values.size, run_length)]
