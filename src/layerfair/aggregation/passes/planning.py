"""Plan each layer's next pass, where its Gram matrix is.

A sketched matrix is corrected to agree with every exact product that the passes have measured, and
the layer is solved again. The error of the new solution is proportional to its distance from the
previous one, so it falls by a factor of about 10 in each pass. See journal/sketched-hessian.md.

A step of None means that the layer needs its exact matrix: a sketch never proves that a layer is
blocked, or that it needs the solver's fallback.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation.geometry import compute_length, compute_norms, invert_norms
from layerfair.aggregation.grams import Geometry, PartitionGrams
from layerfair.aggregation.layers import solve_layers, solve_trainable
from layerfair.aggregation.passes.increments import (
    estimate_products,
    plan_increment,
    plan_saved_sums,
    record_errors,
)
from layerfair.aggregation.passes.records import (
    EXACT_BIT_COUNT,
    LayerStep,
    MeasuredStep,
    Refinement,
    SavedSums,
    Secants,
)
from layerfair.aggregation.passes.rounding import invert_constraint_norms, plan_rounding
from layerfair.aggregation.records import Assessment, FloatArray, LayerSolution, RoundPlan
from layerfair.aggregation.solvers.secant import apply_secants

_MAX_PASS_COUNT = 12
# Bounds the expected error of a candidate's cosines, and so its distance from the exact solution.
_MAX_COSINE_ERROR = 5e-4


def group_layers(solutions: Mapping[int, LayerSolution]) -> list[tuple[int, ...]]:
    """Return the indexes of the trainable layers that were solved as one."""
    indexes_by_report = defaultdict(list)
    for index, solution in solutions.items():
        if solution.report and solution.report.status != "frozen":
            indexes_by_report[solution.report].append(index)
    return list(map(tuple, indexes_by_report.values()))


def plan_steps(
    plan: RoundPlan, assessment: Assessment, grams: PartitionGrams, bit_counts: Sequence[int]
) -> dict[int, LayerStep | None]:
    """Solve a partition and plan its first pass. `bit_counts` is 32 where nothing is quantized."""
    solutions = solve_layers(plan, assessment, grams)
    steps: dict[int, LayerStep | None] = {i: LayerStep(item) for i, item in solutions.items()}
    # A small layer stays blocked only if merging it with its neighbour failed too.
    is_blocked = any(s.report and s.report.status == "blocked" for s in solutions.values())
    for indexes in group_layers(solutions):
        solution, bit_count = solutions[indexes[0]], min(bit_counts[index] for index in indexes)
        is_sketched = not grams.sketched_indexes.isdisjoint(indexes)
        if is_sketched and is_blocked:
            steps |= dict.fromkeys(indexes)
        elif is_sketched or bit_count < EXACT_BIT_COUNT:
            geometry = grams.get_geometry(indexes)
            step = LayerStep(solution, plan_rounding(plan, geometry, solution, bit_count))
            steps |= dict.fromkeys(indexes, _plan_refinement(geometry, step))
        steps |= _plan_measurement(plan, grams, indexes, steps[indexes[0]])
    return steps


def replan_step(
    plan: RoundPlan, assessment: Assessment, grams: PartitionGrams, measured: MeasuredStep
) -> dict[int, LayerStep | None]:
    """Plan the pass that follows `measured`."""
    solution, rounding = measured.step.solution, measured.step.rounding
    assert rounding is not None  # For the type checker: only such steps are measured.
    geometry = grams.compute_geometry(measured.layer_indexes)
    secants = None
    if previous := measured.step.refinement:
        secants = _extend_secants(previous, measured.products, geometry.norms)
        vectors, products = secants.vectors, secants.products
        momentum_error, mean_error = _measure_errors(plan, geometry, vectors[0], products[0])
        if (cosines := apply_secants(geometry.cosines, vectors, products)) is None:
            return dict.fromkeys(measured.layer_indexes)
        geometry = replace(geometry, cosines=cosines)
        solution = solve_trainable(plan, assessment, geometry, solution.sketched_parts)
        solution = replace(
            solution, momentum_product_error=momentum_error, squared_mean_error=mean_error
        )
    rounding = plan_rounding(plan, geometry, solution, rounding.min_bit_count, rounding.min_margin)
    step = _plan_refinement(geometry, LayerStep(solution, rounding), previous, secants)
    return _plan_measurement(plan, grams, measured.layer_indexes, step)


def _extend_secants(refinement: Refinement, products: FloatArray, norms: FloatArray) -> Secants:
    """Add the `products` that the pass of `refinement` has measured."""
    vectors = refinement.coefficients[-len(products) :] * norms
    products = products * invert_norms(norms)
    if not (earlier := refinement.secants):
        return Secants(vectors, products, len(vectors))
    count = earlier.first_count
    first = earlier.vectors[:count], earlier.products[:count]
    products = estimate_products(vectors, products, refinement.expected_products, *first)
    return Secants(
        np.vstack([earlier.vectors, vectors]), np.vstack([earlier.products, products]), count
    )


def _plan_measurement(
    plan: RoundPlan, grams: PartitionGrams, indexes: Sequence[int], step: LayerStep | None
) -> dict[int, LayerStep | None]:
    """Measure an exact direction too: if rows nearly cancel, Gram entries misstate its cosines."""
    if step and not step.rounding and (report := step.solution.report):
        inverse_norms = invert_constraint_norms(plan, report, grams.compute_norms(indexes))
        step = replace(step, exact_inverse_norms=inverse_norms)
    return dict.fromkeys(indexes, step)


def _measure_errors(
    plan: RoundPlan, geometry: Geometry, mean: FloatArray, products: FloatArray
) -> tuple[float, float]:
    """Return `momentum_product_error` and `squared_mean_error`.

    `products` are the exact ones of `mean` with the unit rows.
    """
    # If no punctual update changes the layer, `mean` is that of the late ones.
    is_late = [update.base_version != plan.state.version for update in plan.updates]
    if plan.rows[-1].kind != "direction" or mean[: len(is_late)][is_late].any():
        return 0.0, 0.0
    # The assessment's sketch has the exact diagonal.
    factors = invert_norms(compute_norms(geometry.cosines.diagonal(), 1))
    errors = products - (geometry.cosines @ (mean * factors)) * factors
    return float(errors[-1] * geometry.norms[-1]), float(errors @ mean)


def _plan_refinement(
    geometry: Geometry,
    step: LayerStep,
    previous: Refinement | None = None,
    secants: Secants | None = None,
) -> LayerStep | None:
    if not geometry.is_sketched:
        return step
    solution, rounding, norms = step.solution, step.rounding, geometry.norms
    pass_number = previous.pass_number + 1 if previous else 1
    is_solved = solution.report and solution.report.status == "solved"
    if not (is_solved and rounding) or pass_number > _MAX_PASS_COUNT:
        return None
    rows = [step.coefficients]
    if parts := solution.sketched_parts:
        rows = [*(() if previous else parts.means), parts.history, *rows]
    coefficients = np.array([row for row in rows if row.any()], np.float32)
    expected = np.array([geometry.cosines @ (vector * norms) for vector in coefficients])
    refinement = Refinement(pass_number, False, coefficients, expected, solution.length, secants)
    if not (previous and secants):
        saved = plan_saved_sums(parts, step.coefficients, rounding.correction) if parts else None
        return replace(step, refinement=_save_sums(refinement, saved) if saved else refinement)
    change = compute_length(geometry.cosines, coefficients[-1] * norms - secants.vectors[-1])
    error = np.abs(secants.products[-1] - previous.expected_products[-1]).max() / solution.length
    contraction = change / previous.change if change < previous.change else 1.0
    max_error, is_constraint = _MAX_COSINE_ERROR, rounding.inverse_norms > 0
    if rounding.margin:
        max_error = min(max_error, expected[-1][is_constraint].min() / solution.length)
    # A candidate that fails costs little more than the pass that it replaced.
    is_candidate = bool(error * contraction <= max_error)
    refinement = replace(refinement, is_candidate=is_candidate, change=change)
    if (saved := previous.saved) and parts and parts.slacks is not None:
        saved = replace(saved, error_per_change=max(saved.error_per_change, error))
        saved = record_errors(saved, previous.increment, change / solution.length)
        slacks, is_required = (
            parts.slacks * (rounding.correction == 0),
            is_constraint & is_candidate,
        )
        increment = plan_increment(saved, coefficients, norms, slacks, is_required)
        refinement = replace(refinement, saved=saved, increment=increment)
    return replace(step, refinement=refinement)


def _save_sums(refinement: Refinement, saved: SavedSums) -> Refinement:
    """Add the saved sums that the first pass does not measure, before those that it does."""
    sums = list(refinement.coefficients)

    def find_sum(vector: NDArray[np.float32]) -> int:
        return next((index for index, row in enumerate(sums) if np.array_equal(row, vector)), -1)

    sums[:0] = [vector for vector in saved.coefficients if vector.any() and find_sum(vector) < 0]
    saved_indexes = tuple(map(find_sum, saved.coefficients))
    return replace(
        refinement, coefficients=np.array(sums), saved=saved, saved_indexes=saved_indexes
    )
