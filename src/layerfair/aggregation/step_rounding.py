"""Keep the no-conflict guarantee for the direction after it is quantized.

The weighted sum measures the quantized direction against every live update. A layer that then
conflicts is summed again, with a cosine margin that covers the measured rounding error, and with
more bits if that margin would change the direction too much. See journal/step-rounding.md.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation.geometry import (
    compute_cosines,
    compute_length,
    compute_norms,
    invert_norms,
)
from layerfair.aggregation.records import (
    BoolArray,
    FloatArray,
    LayerReport,
    LayerShape,
    LayerSolution,
    Row,
)
from layerfair.aggregation.solvers.box_qp import BoxProblem, solve_box_qp
from layerfair.aggregation.solvers.rounding import MIN_COSINE

EXACT_BIT_COUNT = 32
_FALLBACK_BIT_COUNTS = (6, 8, 12)
# The other half of the tolerance covers the float32 error of the measurement.
_MIN_MEASURED_COSINE = MIN_COSINE / 2
# The margin is this multiple of the largest cosine shift near a constraint's boundary.
_MARGIN_FACTOR = 1.5
# A margin may move the direction by this fraction of its length, about one 8-bit level.
_MAX_CORRECTION = 0.02
# A layer that has failed this often is sent exactly, which bounds the number of passes.
_MAX_FAILURE_COUNT = 4
_RIDGE = 1e-6


@dataclass(frozen=True)
class LayerStep:
    """How one layer's direction is summed and quantized."""

    solution: LayerSolution
    bit_count: int
    is_verified: bool
    correction: tuple[float, ...] = ()
    """Added to the solution's coefficients, to give every constraint the cosine `margin`."""
    margin: float = 0.0
    failure_count: int = 0

    @property
    def coefficients(self) -> FloatArray:
        return np.asarray(np.add(self.solution.coefficients, self.correction or 0.0))


class StepRounding:
    """The attempts of one round. Sum `pending`, then pass `verify_steps`'s result to `advance`.

    `bit_counts` has one entry per layer, which is 32 for a layer without quantized tensors.
    """

    def __init__(self, solutions: Sequence[LayerSolution], bit_counts: Sequence[int]) -> None:
        self.steps = {i: LayerStep(s, EXACT_BIT_COUNT, True) for i, s in enumerate(solutions)}
        self.pending = {i: s for i, s in self.steps.items() if any(s.solution.coefficients)}
        for indexes in _group_by_report(self.pending).values():
            if (bit_count := min(bit_counts[index] for index in indexes)) < EXACT_BIT_COUNT:
                self.pending |= {i: LayerStep(solutions[i], bit_count, False) for i in indexes}
        self.steps |= self.pending

    @property
    def unverified(self) -> dict[int, LayerStep]:
        return {index: step for index, step in self.pending.items() if not step.is_verified}

    @property
    def solutions(self) -> list[LayerSolution]:
        return [step.solution for step in self.steps.values()]

    def advance(self, results: Mapping[int, LayerStep]) -> None:
        self.pending = {
            index: step
            for index, step in results.items()
            if step.failure_count > self.steps[index].failure_count
        }
        self.steps |= results


def accumulate_products(
    products: FloatArray, block: NDArray[np.float32], direction: NDArray[np.float32]
) -> None:
    """Add the inner products of `direction` with every row of `block`, then with itself."""
    products[:-1] += block @ direction
    products[-1] += np.square(direction, dtype=np.float64).sum()


def verify_steps(
    rows: Sequence[Row],
    steps: Mapping[int, LayerStep],
    layers: Mapping[int, LayerShape],
    grams: Mapping[int, FloatArray],
    products: Mapping[int, FloatArray],
) -> dict[int, LayerStep]:
    """Return each of the unverified `steps` as verified, or its next attempt. Keys are layers.

    `products` is the result of `accumulate_products` for the quantized direction.
    """
    results: dict[int, LayerStep] = {}
    for report, indexes in _group_by_report(steps).items():
        gram = sum((grams[index] for index in indexes[1:]), start=grams[indexes[0]])
        norms = compute_norms(gram, sum(layers[index].size for index in indexes))
        is_live = [r.kind == "live" and r.member_id not in report.relaxed_member_ids for r in rows]
        totals = np.sum([products[index] for index in indexes], axis=0)
        cosines = totals[:-1] * invert_norms(norms) / (math.sqrt(totals[-1]) or 1.0)
        step, is_constraint = steps[indexes[0]], np.array(is_live) & (norms > 0)
        min_cosine = float(cosines[is_constraint].min(initial=1.0))
        # Plain averaging conflicts before rounding too, and promises nothing.
        if min_cosine >= _MIN_MEASURED_COSINE or report.min_cosine < MIN_COSINE:
            report = replace(
                report,
                min_cosine=min_cosine,
                step_bit_count=step.bit_count,
                rounding_margin=step.margin,
            )
            step = replace(step, solution=replace(step.solution, report=report), is_verified=True)
        else:
            step = _plan_retry(step, compute_cosines(gram, norms), norms, is_constraint, cosines)
        results |= dict.fromkeys(indexes, step)
    return results


def _group_by_report(steps: Mapping[int, LayerStep]) -> dict[LayerReport, list[int]]:
    """Return the indexes of the trainable layers. Merged layers share a report."""
    groups = defaultdict(list)
    for index, step in steps.items():
        if step.solution.report:
            groups[step.solution.report].append(index)
    return groups


def _plan_retry(
    step: LayerStep,
    cosines: FloatArray,
    norms: FloatArray,
    is_constraint: BoolArray,
    measured_cosines: FloatArray,
) -> LayerStep:
    """Choose the fewest bits whose margin is affordable."""
    attempted = step.coefficients * norms
    exact_cosines = cosines @ attempted / compute_length(cosines, attempted)
    shifts = np.abs(measured_cosines - exact_cosines) * is_constraint
    is_near_boundary = exact_cosines <= step.margin + 2 * shifts.max()
    margin = _MARGIN_FACTOR * max(step.margin, float(shifts[is_near_boundary].max(initial=0.0)))
    failure_count = step.failure_count + 1
    bit_counts = [step.bit_count, *(n for n in _FALLBACK_BIT_COUNTS if n > step.bit_count)]
    for bit_count in bit_counts if failure_count < _MAX_FAILURE_COUNT else ():
        scaled_margin = margin * 2.0 ** (step.bit_count - bit_count)
        correction = solve_correction(step.solution, cosines, norms, is_constraint, scaled_margin)
        if correction is not None:
            return LayerStep(
                step.solution, bit_count, False, correction, scaled_margin, failure_count
            )
    return LayerStep(step.solution, EXACT_BIT_COUNT, True, failure_count=failure_count)


def solve_correction(
    solution: LayerSolution,
    cosines: FloatArray,
    norms: FloatArray,
    is_constraint: BoolArray,
    margin: float,
) -> tuple[float, ...] | None:
    """Return the coefficients of the shortest change that gives each constraint cosine `margin`.

    Returns None if that change is too long.
    """
    coefficients = np.array(solution.coefficients) * norms
    length = compute_length(cosines, coefficients)
    # In units of `margin * length`, in which the solver's tolerance is negligible.
    max_correction = _MAX_CORRECTION / margin
    problem = BoxProblem(
        hessian=cosines,
        linear=cosines @ coefficients / (margin * length) - 1,
        upper_bounds=np.where(is_constraint, np.inf, 0.0),
        ridge=_RIDGE,
        objective_floor=-(max_correction**2) / 2,
    )
    result = solve_box_qp(problem, np.zeros_like(coefficients))
    # The ridge makes constraints that admit no margin look feasible, with large multipliers.
    if not result.is_optimal or result.is_below_floor or _RIDGE * result.values.max() > 0.1:
        return None
    return tuple((result.values * margin * length * invert_norms(norms)).tolist())
