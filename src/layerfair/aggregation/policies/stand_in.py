"""Stand-in policy: one row that was computed on a recent version replaces overdue members' history.

It takes those members' priorities and constraints, so history's bounds apply to it too.
Measurements: journal/long-absence-designs.md.
"""

from collections.abc import Collection, Iterable
from dataclasses import replace

import numpy as np

from layerfair.aggregation.policies.history import compute_decay_weight
from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT
from layerfair.aggregation.policies.norms import MAX_WEIGHTED_NORM_RATIO
from layerfair.aggregation.ranks import get_lower_median
from layerfair.aggregation.records import (
    AggregatorState,
    BoolArray,
    FloatArray,
    LayerSolution,
    RoundPlan,
)
from layerfair.aggregation.row_summary import RowSummary
from layerfair.aggregation.settings import AggregationSettings
from layerfair.protocol.stand_in import StandInReport, StandInRequest, StandInSummary


def request_stand_in(settings: AggregationSettings, state: AggregatorState) -> StandInRequest:
    """Return the members that the next round's stand-in may represent."""
    # A reference stays accurate for much longer than a stored update does.
    half_life = settings.max_history_age
    weights, present_ids = {}, []
    for member_id, stored in sorted(state.history.updates.items()):
        age = state.version - stored.base_version
        if age < RECENT_ROUND_COUNT:
            present_ids.append(member_id)
        elif settings.strategy != "average" and compute_decay_weight(settings, age):
            weights[member_id] = 0.5 ** (age / half_life)
    return StandInRequest(state.version, weights, tuple(present_ids))


def admit_stand_in(
    settings: AggregationSettings,
    state: AggregatorState,
    summary: StandInSummary | None,
    live_ids: Collection[str],
) -> StandInSummary | None:
    """Return `summary` with the members that are still overdue, or None if the row is unusable."""
    if (
        summary is None
        or not live_ids
        or not 0 <= state.version - summary.base_version <= settings.staleness_half_life
        or state.lineage.is_discarded(summary.base_version)
        # The row still holds the influence of a member that has been removed since.
        or not state.history.updates.keys() >= set(summary.member_ids)
    ):
        return None
    overdue_ids = request_stand_in(settings, state).overdue_weights.keys() - live_ids
    member_ids = tuple(sorted(overdue_ids.intersection(summary.member_ids)))
    return replace(summary, member_ids=member_ids) if member_ids else None


def compute_stand_in_weights(plan: RoundPlan) -> FloatArray:
    """Return a weight in (0, 1] for each stored row that the stand-in replaces, and 0 elsewhere."""
    if plan.stand_in is None:
        return np.zeros(len(plan.rows))
    overdue_weights = request_stand_in(plan.settings, plan.state).overdue_weights
    weights: dict[str | None, float] = {
        member_id: overdue_weights[member_id] for member_id in plan.stand_in.member_ids
    }
    return np.array([weights.get(row.member_id, 0.0) for row in plan.rows])


def clip_stand_in_norm(rows: RowSummary, is_live: BoolArray, clipped_norms: FloatArray) -> float:
    """Return the stand-in's norm in the mean. A longer one can make units of the model inactive."""
    limit = MAX_WEIGHTED_NORM_RATIO * get_lower_median(clipped_norms[is_live])
    return min(float(clipped_norms @ rows.is_stand_in), limit)


def move_to_stand_in(rows: RowSummary, is_replaced: BoolArray, weights: FloatArray) -> FloatArray:
    """Return `weights` with the sum over the replaced rows in the stand-in's row."""
    return np.where(rows.is_stand_in, weights @ is_replaced, weights * ~is_replaced)


def report_stand_in(plan: RoundPlan, solutions: Iterable[LayerSolution]) -> StandInReport | None:
    if plan.stand_in is None:
        return None
    shares = [
        solution.report.history_share * solution.stand_in_fraction
        for solution in solutions
        if solution.report
    ]
    member_count = len(plan.stand_in.member_ids)
    return StandInReport(plan.stand_in.base_version, member_count, max(shares, default=0.0))
