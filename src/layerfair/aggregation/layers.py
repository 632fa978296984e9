"""Per-layer solutions: merging of small layers, the bound on history, and buffer averages."""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace
from itertools import islice, pairwise

import numpy as np

from layerfair.aggregation.buffers import average_buffer
from layerfair.aggregation.geometry import (
    clip_norms,
    compute_cosines,
    compute_length,
    compute_norms,
    invert_norms,
)
from layerfair.aggregation.grams import Geometry, PartitionGrams
from layerfair.aggregation.policies.blocking import BLOCKED_PROGRESS, detect_blocking_rows
from layerfair.aggregation.records import (
    AggregatorState,
    Assessment,
    BoolArray,
    FloatArray,
    LayerReport,
    LayerShape,
    LayerSolution,
    NormState,
    RoundPlan,
    SketchedParts,
)
from layerfair.aggregation.solvers.conflict_check import (
    SKETCHED_SHARE_FACTOR,
    estimate_squared_length_error,
)
from layerfair.aggregation.solvers.min_norm import solve_min_norm
from layerfair.aggregation.solvers.problem import LayerProblem
from layerfair.aggregation.solvers.projected import compute_slacks, solve_projected

_STRATEGIES = {"projected": solve_projected, "min-norm": solve_min_norm}
_MIN_NORMAL_FLOAT32 = float(np.finfo(np.float32).smallest_normal)


@dataclass(frozen=True)
class _Group:
    """Indices of the layers that were solved as one."""

    indices: list[int]
    solution: LayerSolution

    @property
    def status(self) -> str | None:
        return self.solution.report.status if self.solution.report else None


def partition_layers(
    layers: Sequence[LayerShape], row_count: int, frozen_indexes: Collection[int] = ()
) -> list[range]:
    """Split `layers` into contiguous ranges that can be solved independently.

    A layer with fewer parameters than rows may have to merge. It shares the range of the previous
    larger trainable layer, or of the first one. No layer can merge with those of `frozen_indexes`,
    in which every live update is zero.
    """
    large_indices = [
        index
        for index, layer in enumerate(layers)
        if not layer.is_buffer and layer.size >= row_count and index not in frozen_indexes
    ]
    boundaries = [0, *large_indices[1:], len(layers)]
    return [range(start, stop) for start, stop in pairwise(boundaries) if stop > start]


def list_frozen_indexes(
    plan: RoundPlan, assessment: Assessment, grams: PartitionGrams
) -> list[int]:
    """Return the layers of `grams` in which every live update is zero."""
    is_live = _select_live_rows(plan, assessment)
    return [index for index in grams.layers if not grams.compute_norms([index])[is_live].any()]


def trim_solve_inputs(plan: RoundPlan, assessment: Assessment) -> tuple[RoundPlan, Assessment]:
    """Drop the members' records, which no solve reads. They are most of the bytes."""
    state = plan.state
    # A buffer's average reads only how many members are known, and whether any has a norm.
    known_ids = max(assessment.update_norms.keys(), state.losses.keys(), key=len)
    trimmed = AggregatorState(
        version=state.version,
        norms=NormState(dict(islice(state.norms.update_norms.items(), 1))),
        buffers=state.buffers,
        buffer_rounds=state.buffer_rounds,
    )
    return (
        replace(plan, state=trimmed, rejections={}),
        replace(assessment, update_norms=dict.fromkeys(known_ids, 0.0), absent_history={}),
    )


def solve_layers(
    plan: RoundPlan, assessment: Assessment, grams: PartitionGrams
) -> dict[int, LayerSolution]:
    """Return the solutions of one range of `partition_layers`, by layer index."""
    layers, is_live = grams.layers, _select_live_rows(plan, assessment)

    def solve_group(indices: list[int]) -> _Group:
        return _Group(indices, solve_trainable(plan, assessment, grams.get_geometry(indices)))

    solutions = {}
    groups = []
    for index, layer in layers.items():
        if layer.is_buffer:
            norms = grams.compute_norms([index])
            is_shared = _select_sharing_rows(plan, index)
            solutions[index] = average_buffer(plan, assessment, is_live & is_shared, layer, norms)
            continue
        group = solve_group([index])
        solutions[index] = group.solution
        # Merging would let history and momentum change a frozen layer.
        if group.status != "frozen":
            groups.append(group)

    group_index = 0
    while len(groups) > 1 and group_index < len(groups):
        group = groups[group_index]
        is_small = any(layers[index].size < is_live.sum() for index in group.indices)
        if group.status == "blocked" and is_small:
            group_index = max(0, group_index - 1)
            left, right = groups[group_index : group_index + 2]
            merged = solve_group(left.indices + right.indices)
            groups[group_index : group_index + 2] = [merged]
            # After a merge that found no direction, the neighbour keeps its own.
            if merged.status != "blocked":
                for index in merged.indices:
                    solutions[index] = merged.solution
        else:
            group_index += 1
    return solutions


def _select_live_rows(plan: RoundPlan, assessment: Assessment) -> BoolArray:
    outlier_ids = set(assessment.outlier_member_ids)
    return np.array([r.kind == "live" and r.member_id not in outlier_ids for r in plan.rows], bool)


def _select_sharing_rows(plan: RoundPlan, layer_index: int) -> BoolArray:
    is_shared = np.ones(len(plan.rows), bool)
    is_shared[: len(plan.updates)] = [
        layer_index not in u.local_buffer_indexes for u in plan.updates
    ]
    return is_shared


def solve_trainable(
    plan: RoundPlan,
    assessment: Assessment,
    geometry: Geometry,
    previous: SketchedParts | None = None,
) -> LayerSolution:
    """Solve the layers of `geometry` as one. `previous` only saves iterations."""
    settings, is_live = plan.settings, _select_live_rows(plan, assessment)
    layers, size, norms, cosines = geometry.layers, geometry.size, geometry.norms, geometry.cosines
    report = LayerReport(
        layer_names=tuple(layer.name for layer in layers),
        status="frozen",
        relaxed_member_ids=assessment.outlier_member_ids,
    )
    is_nonzero = is_live & (norms > 0)
    if not is_nonzero.any():
        return LayerSolution((0.0,) * len(plan.rows), replace(report, min_cosine=1.0))

    relaxed_ids = {
        member_id
        for member_id, names in assessment.relaxed_layers.items()
        if names is None or set(names).intersection(report.layer_names)
    }
    is_constraint = is_nonzero & [row.member_id not in relaxed_ids for row in plan.rows]
    if not is_constraint.any():
        is_constraint, relaxed_ids = is_nonzero, set()
    report = replace(
        report, relaxed_member_ids=tuple(sorted(relaxed_ids.union(report.relaxed_member_ids)))
    )
    problem = LayerProblem(
        settings=settings,
        size=size,
        cosines=cosines,
        clipped_norms=clip_norms(
            norms * assessment.norm_scales,
            is_live,
            settings.max_norm_ratio * assessment.norm_headroom,
        ),
        loss_ratios=np.array(assessment.loss_ratios),
        priorities=np.array(assessment.priorities),
        decay_weights=np.array(assessment.decay_weights),
        is_live=is_live,
        is_constraint=is_constraint,
        is_direction=np.array([row.kind == "direction" for row in plan.rows]),
        previous_multipliers=previous.multipliers if previous else (),
    )
    live_mean = problem.compute_fair_mean(use_history=False)
    solution = _solve_problem(problem, geometry, live_mean, report)
    if parts := solution.sketched_parts:
        solution = replace(solution, sketched_parts=_add_punctual_mean(plan, parts))
    coefficients = np.array(solution.coefficients) * norms
    products = norms * (cosines @ coefficients)
    suspect_products = {
        update.member_id: float(products[index])
        for index, update in enumerate(plan.updates)
        if update.member_id in assessment.suspects
    }
    is_short = solution.length < BLOCKED_PROGRESS * compute_length(cosines, live_mean)
    # A smaller layer is blocked by chance, and merges with a neighbour instead.
    if (is_short or relaxed_ids) and size >= is_live.sum():
        if geometry.is_sketched:  # Duplicates and opposite pairs need a diagonal of exactly 1.
            cosines = compute_cosines(cosines, compute_norms(cosines.diagonal(), 1))
        is_blocking, _ = detect_blocking_rows(cosines, is_nonzero, assessment.max_blocking_count)
        member_ids = tuple(plan.updates[index].member_id for index in np.flatnonzero(is_blocking))
        solution = replace(solution, blocking_member_ids=member_ids)
    history_lengths = np.abs(coefficients) * (problem.decay_weights > 0)
    stand_in_length = float(history_lengths @ [row.kind == "stand_in" for row in plan.rows])
    return replace(
        solution,
        suspect_products=suspect_products,
        stand_in_fraction=stand_in_length and stand_in_length / float(history_lengths.sum()),
    )


def _add_punctual_mean(plan: RoundPlan, parts: SketchedParts) -> SketchedParts:
    """Put the part of the live mean first whose exact products correct the alignment."""
    mean = parts.means[0].copy()
    mean[: len(plan.updates)] *= [u.base_version == plan.state.version for u in plan.updates]
    if np.array_equal(mean, parts.means[0]):
        return parts
    return replace(parts, means=np.vstack([mean, parts.means]))


def _solve_problem(
    problem: LayerProblem, geometry: Geometry, live_mean: FloatArray, report: LayerReport
) -> LayerSolution:
    settings, norms = problem.settings, geometry.norms
    mean_products = problem.cosines @ live_mean
    report = replace(report, conflict_count=int((mean_products[problem.is_constraint] < 0).sum()))

    if settings.strategy == "average":
        mean = norms * problem.is_live / problem.is_live.sum()
        return _build_solution(problem, norms, mean, replace(report, status="solved"))

    solve_strategy = _STRATEGIES[settings.strategy]
    live_direction = solve_strategy(problem, None)
    if live_direction is None:
        return LayerSolution((0.0,) * len(norms), replace(report, status="blocked"))
    coefficients, history_share = live_direction.coefficients, 0.0
    is_fallback, multipliers = live_direction.is_fallback, [live_direction.multipliers]
    full_direction = None
    if settings.max_history_share > 0 and problem.decay_weights.any():
        full_direction = solve_strategy(problem, live_direction)
        if full_direction is None:
            is_fallback = True
        else:
            multipliers.append(full_direction.multipliers)
            max_share = settings.max_history_share
            coefficients, history_share = _limit_history(
                problem,
                live_direction.coefficients,
                full_direction.coefficients,
                max_share * SKETCHED_SHARE_FACTOR if geometry.is_sketched else max_share,
            )
    # The weighted sum takes float32 coefficients, whose underflow would turn so short a direction.
    min_length = _MIN_NORMAL_FLOAT32 * norms[coefficients != 0].sum()
    if compute_length(problem.cosines, coefficients) < min_length:
        return LayerSolution((0.0,) * len(norms), replace(report, status="blocked"))
    report = replace(
        report, status="fallback" if is_fallback else "solved", history_share=history_share
    )
    parts = None
    if geometry.is_sketched:
        means, inverse_norms = [live_mean], invert_norms(norms)
        if settings.strategy == "min-norm":
            means.append(problem.compute_plain_mean())
        history = (coefficients - live_direction.coefficients) * inverse_norms
        parts = SketchedParts(history, np.array(means) * inverse_norms, tuple(multipliers))
        if settings.strategy == "projected":
            history_mean = problem.compute_fair_mean(use_history=True) * ~problem.is_live
            slacks = compute_slacks(problem, live_direction, full_direction)
            parts = replace(parts, history_mean=history_mean * inverse_norms, slacks=slacks)
    update_norm, squared_length = float(live_mean.sum()), float(live_mean @ mean_products)
    return replace(
        _build_solution(problem, norms, coefficients, report),
        size=problem.size,
        sketched_parts=parts,
        update_norm=update_norm,
        cancellation=update_norm**2 / squared_length if squared_length > 0 else 1.0,
    )


def _build_solution(
    problem: LayerProblem, norms: FloatArray, coefficients: FloatArray, report: LayerReport
) -> LayerSolution:
    """Convert `coefficients` of unit rows to those of rows with `norms`, and measure the result."""
    length = compute_length(problem.cosines, coefficients)
    lowest_product = float((problem.cosines @ coefficients)[problem.is_constraint].min())
    min_cosine = min(1.0, max(-1.0, lowest_product / length)) if length else 0.0
    return LayerSolution(
        tuple((coefficients * invert_norms(norms)).tolist()),
        replace(report, min_cosine=min_cosine),
        length,
    )


def _limit_history(
    problem: LayerProblem, live: FloatArray, full: FloatArray, max_share: float
) -> tuple[FloatArray, float]:
    """Interpolate from `full` toward `live` until the history share is within its limit."""
    live_length = compute_length(problem.cosines, live)
    distance = compute_length(problem.cosines, full - live)
    # The limit must hold for the true vectors, so both lengths take their worst rounding error.
    live_error = estimate_squared_length_error(live, problem.size)
    min_live_length = math.sqrt(max(0.0, live_length**2 - live_error))
    max_distance = math.sqrt(distance**2 + estimate_squared_length_error(full - live, problem.size))
    if problem.settings.strategy == "projected" and problem.clipped_norms @ problem.is_direction:
        # The momentum already holds earlier history, so only the new live part earns a share.
        mean_length = compute_length(problem.cosines, problem.compute_fair_mean(use_history=False))
        min_live_length = min(min_live_length, (1 - problem.settings.momentum) * mean_length)
    allowed_distance = min_live_length * max_share / (1 - max_share)
    fraction = allowed_distance / max_distance if max_distance > allowed_distance else 1.0
    coefficients = live + fraction * (full - live)
    if not problem.verify_direction(coefficients):
        return live, 0.0
    return coefficients, fraction * distance / (live_length + fraction * distance)
