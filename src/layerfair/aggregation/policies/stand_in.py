"""Stand-in policy: one row, computed on a recent version, represents overdue members.

It counts as history, beside their stored updates, so history's bounds apply to it too.
Measurements: journal/long-absence-designs.md.
"""

from collections.abc import Collection, Iterable
from dataclasses import replace

import numpy as np

from layerfair.aggregation.policies.history import compute_decay_weight
from layerfair.aggregation.policies.norms import MAX_WEIGHTED_NORM_RATIO
from layerfair.aggregation.policies.priorities import limit_influences
from layerfair.aggregation.ranks import compute_outlier_limit, get_lower_median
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
    """Return the members that the next round's stand-in may represent.

    A member is overdue once it has missed over `staleness_half_life` rounds.
    """
    # A reference stays accurate for much longer than a stored update does.
    half_life = settings.max_history_age
    weights, present_ids = {}, []
    for member_id, version in sorted(_get_last_versions(state).items()):
        age = state.version - version
        if age <= settings.staleness_half_life:
            present_ids += [member_id] * (member_id in state.history.updates)
        elif settings.strategy != "average" and compute_decay_weight(settings, age):
            weights[member_id] = 0.5 ** (age / half_life)
    outlier_limit = compute_outlier_limit(len(weights) + len(present_ids))
    return StandInRequest(state.version, weights, tuple(present_ids), outlier_limit)


def _get_last_versions(state: AggregatorState) -> dict[str, int]:
    """Return the latest version when each member's last update arrived, or that of its last loss.

    A restore drops stored updates, and a member that has left cannot send another. An outlier has
    neither a stored update nor a norm.
    """
    versions = {
        member_id: state.losses[member_id].version
        for member_id in state.losses.keys() & state.norms.update_norms.keys()
    }
    # The restore of a backup renumbers `base_version`, but not `applied_version`.
    return versions | {
        member_id: max(stored.base_version, stored.applied_version - 1)
        for member_id, stored in state.history.updates.items()
    }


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
        or not _get_last_versions(state).keys() >= set(summary.member_ids)
    ):
        return None
    overdue_ids = request_stand_in(settings, state).overdue_weights.keys() - live_ids
    member_ids = tuple(sorted(overdue_ids.intersection(summary.member_ids)))
    return replace(summary, member_ids=member_ids) if member_ids else None


def weight_stand_in(
    plan: RoundPlan,
    rows: RowSummary,
    is_live: BoolArray,
    clipped_norms: FloatArray,
    member_priorities: FloatArray,
    priorities: FloatArray,
) -> tuple[float, float, float]:
    """Return the stand-in's clipped norm, priority and decay weight.

    Each of its members adds the part of its `member_priorities` that its stored update has lost to
    staleness, or 1 if a restore has dropped that update. `priorities` are the rows' final ones.
    """
    if plan.stand_in is None:
        return 0.0, 0.0, 0.0
    overdue_weights = request_stand_in(plan.settings, plan.state).overdue_weights
    row_indexes = {row.member_id: index for index, row in enumerate(plan.rows)}
    indexes = [row_indexes.get(member_id, -1) for member_id in plan.stand_in.member_ids]
    weights = np.array([overdue_weights[member_id] for member_id in plan.stand_in.member_ids])
    staleness = 0.5 ** (rows.ages / plan.settings.staleness_half_life)
    shares = weights * (1 - np.append(staleness, 0)[indexes]) * (staleness @ rows.is_stand_in)
    # A longer stand-in can overshoot until units of the model are inactive.
    max_norm = MAX_WEIGHTED_NORM_RATIO * get_lower_median(clipped_norms[is_live])
    norm = min(float(clipped_norms @ rows.is_stand_in), max_norm)
    # A false loss gains a member as little here as with a live update of the same norm.
    norms = np.append(np.full(len(indexes), norm), clipped_norms[is_live])
    limited = limit_influences(
        np.append(shares * np.append(member_priorities, 1)[indexes], priorities[is_live]),
        norms,
        norms,
        compute_outlier_limit(int(is_live.sum())),
    )
    return norm, float(limited[: len(indexes)].sum()), float(weights.sum())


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
