"""Keep the no-conflict guarantee for the direction after it is quantized.

A layer's quantization level is capped in proportion to its direction's root mean square, which
bounds the variance of every cosine. Each constraint gets a margin that covers that variance. The
weighted sum then measures the quantized direction against every live update, and a layer that still
conflicts is summed again with more bits. See journal/step-rounding.md.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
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
from layerfair.aggregation.solvers.conflict_check import MIN_COSINE

EXACT_BIT_COUNT = 32
_BIT_COUNTS = (4, 5, 6, 7, 8, 12)
# The other half of the tolerance covers the float32 error of the measurement.
_MIN_MEASURED_COSINE = MIN_COSINE / 2
# The margin in standard deviations of a cosine. With 4.5, up to a quarter of the layers failed.
_MARGIN_DEVIATIONS = 6.5
# Rounding also has a bias, which does not shrink with the layer's size.
_MIN_MARGIN_PER_LEVEL = 1.5e-3
# A layer that would need more gets more bits. Only small layers do, whose bytes matter little.
_MAX_MARGIN = 7e-4
# With more bits, one-byte codes cannot reach a large block's values at the capped level. Such
# blocks get coarser levels, whose mean square is still at most that of this bit count.
_MAX_CAPPED_BIT_COUNT = 6
# A margin may move the direction by at most this fraction of its length.
_MAX_CORRECTION = 0.02
# After a failure, the margin is this multiple of the measured error.
_RETRY_MARGIN_FACTOR = 1.5
_RIDGE = 1e-6


@dataclass(frozen=True)
class LayerStep:
    """How one layer's direction is summed and quantized."""

    solution: LayerSolution
    bit_count: int
    is_verified: bool
    max_scale: float = 0.0
    correction: tuple[float, ...] = ()
    """Added to the solution's coefficients, to give every constraint the cosine `margin`."""
    margin: float = 0.0
    inverse_norms: tuple[float, ...] = ()
    """By row, for verification. Zero for the rows that are not constraints."""

    @property
    def coefficients(self) -> FloatArray:
        return np.asarray(np.add(self.solution.coefficients, self.correction or 0.0))


class StepRounding:
    """The attempts of one round. Sum `pending`, verify it, and retry the steps that fail."""

    def __init__(self, steps: Mapping[int, LayerStep]) -> None:
        self.steps = dict(sorted(steps.items()))
        self.pending = {
            i: step for i, step in self.steps.items() if any(step.solution.coefficients)
        }

    @property
    def unverified(self) -> dict[int, LayerStep]:
        return {index: step for index, step in self.pending.items() if not step.is_verified}

    @property
    def solutions(self) -> list[LayerSolution]:
        return [step.solution for step in self.steps.values()]

    def verify_steps(self, products: Mapping[int, FloatArray]) -> dict[int, LayerStep]:
        """Clear `pending`. Return its steps that conflict, each with the margin that it needs.

        `products` is the result of `accumulate_products` for the quantized direction.
        """
        failed: dict[int, LayerStep] = {}
        solutions = {index: step.solution for index, step in self.unverified.items()}
        for report, indexes in _group_by_report(solutions).items():
            step = self.steps[indexes[0]]
            totals = np.sum([products[index] for index in indexes if index in products], axis=0)
            inverse_norms = np.array(step.inverse_norms)
            cosines = totals[:-1] * inverse_norms / (math.sqrt(totals[-1]) or 1.0)
            min_cosine = float(cosines[inverse_norms > 0].min(initial=1.0))
            if min_cosine >= _MIN_MEASURED_COSINE or not _has_guarantee(report):
                measured = replace(
                    report,
                    min_cosine=min_cosine,
                    step_bit_count=step.bit_count,
                    rounding_margin=step.margin,
                )
                solution = replace(step.solution, report=measured)
                step = replace(step, solution=solution, is_verified=True)
                self.steps |= dict.fromkeys(indexes, step)
            else:
                # The errors were not independent, or blocks were too large for the capped level.
                margin = _RETRY_MARGIN_FACTOR * (step.margin - min_cosine)
                failed |= dict.fromkeys(indexes, replace(step, margin=margin))
        self.pending = {}
        return failed

    def retry_steps(self, steps: Mapping[int, LayerStep]) -> None:
        """Add a result of `replan_steps` to `pending`."""
        self.pending |= steps
        self.steps |= steps


def accumulate_products(
    products: FloatArray, block: NDArray[np.float32], direction: NDArray[np.float32]
) -> None:
    """Add the inner products of `direction` with every row of `block`, then with itself."""
    products[:-1] += block @ direction
    products[-1] += np.square(direction, dtype=np.float64).sum()


@dataclass(frozen=True)
class _Group:
    """Trainable layers that were solved as one."""

    indexes: list[int]
    report: LayerReport
    size: int
    gram: FloatArray
    norms: FloatArray
    is_constraint: BoolArray


def _has_guarantee(report: LayerReport) -> bool:
    """Return False for plain averaging, which conflicts before rounding too."""
    return report.min_cosine >= MIN_COSINE


def _group_by_report(solutions: Mapping[int, LayerSolution]) -> dict[LayerReport, list[int]]:
    indexes_by_report = defaultdict(list)
    for index, solution in solutions.items():
        if solution.report and solution.length:
            indexes_by_report[solution.report].append(index)
    return indexes_by_report


def _iterate_groups(
    rows: Sequence[Row],
    solutions: Mapping[int, LayerSolution],
    layers: Mapping[int, LayerShape],
    grams: Mapping[int, FloatArray],
) -> Iterator[_Group]:
    for report, indexes in _group_by_report(solutions).items():
        size = sum(layers[index].size for index in indexes)
        gram = sum((grams[index] for index in indexes[1:]), start=grams[indexes[0]])
        norms = compute_norms(gram, size)
        is_live = [r.kind == "live" and r.member_id not in report.relaxed_member_ids for r in rows]
        yield _Group(indexes, report, size, gram, norms, np.array(is_live) & (norms > 0))


def plan_steps(
    rows: Sequence[Row],
    solutions: Mapping[int, LayerSolution],
    layers: Mapping[int, LayerShape],
    grams: Mapping[int, FloatArray],
    bit_counts: Sequence[int],
) -> dict[int, LayerStep]:
    """Return the first attempt by layer. `bit_counts` is 32 where no tensor is quantized."""
    steps = {index: LayerStep(solutions[index], EXACT_BIT_COUNT, True) for index in solutions}
    for group in _iterate_groups(rows, solutions, layers, grams):
        min_bit_count = min(bit_counts[index] for index in group.indexes)
        step = _plan_attempt(group, solutions[group.indexes[0]], min_bit_count)
        steps |= dict.fromkeys(group.indexes, step)
    return steps


def replan_steps(
    rows: Sequence[Row],
    failed: Mapping[int, LayerStep],
    layers: Mapping[int, LayerShape],
    grams: Mapping[int, FloatArray],
) -> dict[int, LayerStep]:
    """Return the next attempt, with more bits, for each step that failed verification."""
    steps: dict[int, LayerStep] = {}
    solutions = {index: step.solution for index, step in failed.items()}
    for group in _iterate_groups(rows, solutions, layers, grams):
        step = failed[group.indexes[0]]
        step = _plan_attempt(group, step.solution, step.bit_count + 1, step.margin)
        steps |= dict.fromkeys(group.indexes, step)
    return steps


def _plan_attempt(
    group: _Group, solution: LayerSolution, min_bit_count: int, min_margin: float = 0.0
) -> LayerStep:
    """Choose the fewest bits whose margin is affordable."""
    inverse_norms = tuple((invert_norms(group.norms) * group.is_constraint).tolist())
    for bit_count in (count for count in _BIT_COUNTS if count >= min_bit_count):
        # A power of sqrt(2), so that rounding errors in a replay's Gram matrix rarely change it.
        root_mean_square = solution.length / math.sqrt(group.size)
        max_scale = 2.0 ** (round(2 * math.log2(root_mean_square)) / 2 + 2 - bit_count)
        level = max_scale / root_mean_square
        margin = level * max(_MARGIN_DEVIATIONS / math.sqrt(12 * group.size), _MIN_MARGIN_PER_LEVEL)
        if margin > _MAX_MARGIN:
            continue
        if _MAX_CAPPED_BIT_COUNT < bit_count <= 8:
            margin = min(_MAX_MARGIN, margin * 2 ** (bit_count - _MAX_CAPPED_BIT_COUNT))
        step = LayerStep(solution, bit_count, False, max_scale, inverse_norms=inverse_norms)
        if not _has_guarantee(group.report):
            return step
        cosines, margin = compute_cosines(group.gram, group.norms), max(margin, min_margin)
        correction = solve_correction(solution, cosines, group.norms, group.is_constraint, margin)
        if correction is not None:
            return replace(step, correction=correction, margin=margin)
    return LayerStep(solution, EXACT_BIT_COUNT, True)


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
