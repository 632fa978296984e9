"""Keep the no-conflict guarantee for the direction after it is quantized.

A layer's quantization level is capped in proportion to its direction's root mean square, which
bounds the variance of every cosine. Each constraint gets a margin that covers that variance. The
weighted sum then measures the quantized direction against every live update, and a layer that still
conflicts is summed again with more bits. See journal/step-rounding.md.
"""

import math

import numpy as np

from layerfair.aggregation.geometry import invert_norms
from layerfair.aggregation.grams import Geometry
from layerfair.aggregation.passes.records import Rounding
from layerfair.aggregation.records import (
    BoolArray,
    FloatArray,
    LayerReport,
    LayerSolution,
    RoundPlan,
)
from layerfair.aggregation.solvers.box_qp import BoxProblem, solve_box_qp
from layerfair.aggregation.solvers.conflict_check import MIN_COSINE

_BIT_COUNTS = (4, 5, 6, 7, 8, 12)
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
_RIDGE = 1e-6


def has_guarantee(report: LayerReport) -> bool:
    """Return False for plain averaging, which conflicts before rounding too."""
    return report.min_cosine >= MIN_COSINE


def invert_constraint_norms(plan: RoundPlan, report: LayerReport, norms: FloatArray) -> FloatArray:
    """Return the inverse `norms` of the live rows that are not relaxed, and 0 for other rows."""
    relaxed_ids = set(report.relaxed_member_ids)
    is_live = [row.kind == "live" and row.member_id not in relaxed_ids for row in plan.rows]
    return np.where(is_live, invert_norms(norms), 0.0)


def plan_rounding(
    plan: RoundPlan,
    geometry: Geometry,
    solution: LayerSolution,
    min_bit_count: int,
    min_margin: float = 0.0,
) -> Rounding | None:
    """Choose the fewest bits whose margin is affordable. Return None for an exact direction."""
    if not (report := solution.report) or not solution.length:
        return None
    size, inverse_norms = geometry.size, invert_constraint_norms(plan, report, geometry.norms)
    is_constraint = inverse_norms > 0
    multipliers = np.zeros_like(inverse_norms)
    for bit_count in (count for count in _BIT_COUNTS if count >= min_bit_count):
        # A power of sqrt(2), so that rounding errors in a replay's Gram matrix rarely change it.
        root_mean_square = solution.length / math.sqrt(size)
        max_scale = 2.0 ** (round(2 * math.log2(root_mean_square)) / 2 + 2 - bit_count)
        level = max_scale / root_mean_square
        margin = level * max(_MARGIN_DEVIATIONS / math.sqrt(12 * size), _MIN_MARGIN_PER_LEVEL)
        if margin > _MAX_MARGIN:
            continue
        if _MAX_CAPPED_BIT_COUNT < bit_count <= 8:
            margin = min(_MAX_MARGIN, margin * 2 ** (bit_count - _MAX_CAPPED_BIT_COUNT))
        if has_guarantee(report):
            margin = max(margin, min_margin)
            correction = solve_correction(solution, geometry, is_constraint, margin, multipliers)
        else:
            margin, correction = 0.0, np.zeros_like(inverse_norms)
        if correction is not None:
            return Rounding(
                bit_count, max_scale, margin, correction, inverse_norms, min_bit_count, min_margin
            )
    return None


def solve_correction(
    solution: LayerSolution,
    geometry: Geometry,
    is_constraint: BoolArray,
    margin: float,
    multipliers: FloatArray | None = None,
) -> FloatArray | None:
    """Return the coefficients of the shortest change that gives each constraint cosine `margin`.

    Returns None if that change is too long. `multipliers` is updated in place, and saves most of
    the work of a call with another margin.
    """
    coefficients = np.array(solution.coefficients) * geometry.norms
    # In this unit, the solver's tolerance is negligible.
    unit = margin * solution.length
    problem = BoxProblem(
        hessian=geometry.cosines,
        linear=geometry.cosines @ coefficients / unit - 1,
        upper_bounds=np.where(is_constraint, np.inf, 0.0),
        ridge=_RIDGE,
        objective_floor=-((_MAX_CORRECTION / margin) ** 2) / 2,
    )
    if multipliers is None or not multipliers.any():
        result = solve_box_qp(problem, np.maximum(-problem.linear, 0) * is_constraint)
    elif problem.is_ray_below_floor(multipliers):
        return None
    else:
        result = solve_box_qp(problem, multipliers)
    if multipliers is not None:
        multipliers[:] = result.values * result.is_optimal
    # The ridge makes constraints that admit no margin look feasible, with large multipliers.
    if not result.is_optimal or result.is_below_floor or _RIDGE * result.values.max() > 0.1:
        return None
    return result.values * unit * invert_norms(geometry.norms)
