"""Accept a layer's direction only on the exact products of the pass that quantized it."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field, replace

import numpy as np

from layerfair.aggregation.passes.planning import group_layers
from layerfair.aggregation.passes.records import (
    LayerStep,
    LayerSum,
    MeasuredStep,
    Rounding,
    compute_constraint_cosines,
)
from layerfair.aggregation.passes.rounding import has_guarantee
from layerfair.aggregation.records import FloatArray, LayerReport, LayerSolution
from layerfair.aggregation.solvers.conflict_check import MIN_COSINE

# The other half of the tolerance covers the float32 error of the measurement.
_MIN_MEASURED_COSINE = MIN_COSINE / 2
# If rounding took less of the margin, a more accurate solution removes the conflict.
_MAX_ROUNDING_SHARE = 0.8
# After a failure, the margin is this multiple of the measured error.
_RETRY_MARGIN_FACTOR = 1.5


@dataclass
class RoundPasses:
    """Add the planned steps, sum `pending`, verify it, and add the replanned steps."""

    max_history_share: float
    pending: dict[int, LayerSum] = field(default_factory=dict)
    unsolved_indexes: set[int] = field(default_factory=set)
    """The layers that need their exact Gram matrices. If there is one, the round starts over."""
    steps: dict[int, LayerStep] = field(default_factory=dict)

    @property
    def solutions(self) -> list[LayerSolution]:
        return [self.steps[index].solution for index in sorted(self.steps)]

    def add_steps(self, steps: Mapping[int, LayerStep | None]) -> None:
        for index, step in steps.items():
            if step is None:
                self.unsolved_indexes.add(index)
                continue
            self.steps[index] = step
            if any(step.solution.coefficients):
                self.pending[index] = step.plan_sum()

    def verify_steps(self, products: Mapping[int, FloatArray]) -> list[MeasuredStep]:
        """Clear `pending`, and return its steps that need another pass.

        By layer, `products` has a row for each vector of `LayerSum.select_measured`, with the
        columns of `create_products` for `LayerSum.measured_rows`.
        """
        unfinished = []
        for indexes in group_layers({i: self.steps[i].solution for i in sorted(self.pending)}):
            step, layer_sum = self.steps[indexes[0]], self.pending[indexes[0]]
            totals = np.sum([products[index] for index in indexes if index in products], axis=0)
            if layer_sum.increment:
                totals = _expand_products(totals, layer_sum)
            if not (step.rounding and step.solution.report):
                self.steps |= dict.fromkeys(indexes, _record_exact_cosine(step, totals))
                continue
            if layer_sum.is_candidate:
                report = _measure_report(step.solution.report, step.rounding, layer_sum, totals)
                is_conflict_free = report.min_cosine >= _MIN_MEASURED_COSINE
                if not is_conflict_free and has_guarantee(step.solution.report):
                    step = replace(step, rounding=_raise_precision(step.rounding, totals))
                elif report.history_share <= self.max_history_share:
                    step = replace(step, solution=replace(step.solution, report=report))
                    self.steps |= dict.fromkeys(indexes, step)
                    continue
            unquantized = totals[: layer_sum.measured_count - layer_sum.is_candidate, :-2]
            unfinished.append(MeasuredStep(indexes, step, unquantized))
        self.pending = {}
        return unfinished


def _expand_products(products: FloatArray, layer_sum: LayerSum) -> FloatArray:
    """Insert NaN for the rows that were not measured. No candidate passes with such a cosine."""
    expanded = np.full((len(products), layer_sum.coefficients.shape[1] + 2), np.nan)
    expanded[:, layer_sum.measured_rows], expanded[:, -2:] = products[:, :-2], products[:, -2:]
    return expanded


def _record_exact_cosine(step: LayerStep, products: FloatArray) -> LayerStep:
    if step.exact_inverse_norms is None or step.solution.report is None:
        return step
    cosines = compute_constraint_cosines(products[-1], step.exact_inverse_norms)
    report = replace(step.solution.report, min_cosine=float(cosines.min(initial=1.0)))
    return replace(step, solution=replace(step.solution, report=report))


def _measure_report(
    report: LayerReport, rounding: Rounding, layer_sum: LayerSum, products: FloatArray
) -> LayerReport:
    if report.history_share and len(layer_sum.coefficients) > 1:
        history, direction, _ = products[-3:]
        distance = math.sqrt(history[-1])
        live_length = math.sqrt(max(0.0, direction[-1] - 2 * history[-2] + history[-1]))
        report = replace(report, history_share=distance and distance / (live_length + distance))
    return replace(
        report,
        min_cosine=float(rounding.compute_cosines(products[-1]).min(initial=1.0)),
        step_bit_count=rounding.bit_count,
        rounding_margin=rounding.margin,
    )


def _raise_precision(rounding: Rounding, products: FloatArray) -> Rounding:
    """Require more bits and a larger margin, unless the conflict was the sketch's error."""
    unrounded = rounding.compute_cosines(products[-2]) if len(products) > 1 else rounding.margin
    error = float((unrounded - rounding.compute_cosines(products[-1])).max())
    if len(products) > 1 and error <= _MAX_ROUNDING_SHARE * rounding.margin:
        return rounding
    # The errors were not independent, or blocks were too large for the capped level.
    return replace(
        rounding, min_bit_count=rounding.bit_count + 1, min_margin=_RETRY_MARGIN_FACTOR * error
    )
