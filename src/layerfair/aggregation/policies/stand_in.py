"""Stand-in policy: one row, computed on a recent version, represents overdue members.

It counts as history, beside their stored updates, so history's bounds apply to it too.
Measurements: journal/long-absence-designs.md.
"""

from collections.abc import Collection, Iterable, Mapping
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
    RoundInputs,
    RoundPlan,
)
from layerfair.aggregation.row_summary import RowSummary
from layerfair.aggregation.settings import AggregationSettings
from layerfair.protocol.lineage import Lineage
from layerfair.protocol.stand_in import StandInReport, StandInRequest, StandInSummary


def request_stand_in(
    settings: AggregationSettings,
    state: AggregatorState,
    earlier_versions: Mapping[str, int] | None = None,
) -> StandInRequest:
    """Return the overdue members that the next round's stand-in may represent.

    `earlier_versions` is as in `compute_overdue_ages`.
    """
    ages = compute_overdue_ages(settings, state, earlier_versions)
    # A reference stays accurate for much longer than a stored update does.
    half_life = settings.max_history_age
    weights = {
        member_id: 0.5 ** (age / half_life)
        for member_id, age in ages.items()
        if settings.strategy != "average" and compute_decay_weight(settings, age)
    }
    present_ids = tuple(sorted(state.history.updates.keys() - ages.keys()))
    outlier_limit = compute_outlier_limit(len(weights) + len(present_ids))
    return StandInRequest(state.version, weights, present_ids, outlier_limit)


def compute_overdue_ages(
    settings: AggregationSettings,
    state: AggregatorState,
    earlier_versions: Mapping[str, int] | None = None,
) -> dict[str, int]:
    """Return the ages of the members that have missed over `staleness_half_life` rounds.

    `earlier_versions` has the last versions of members that `state` lacks after a replacement.
    """
    versions = {**(earlier_versions or {}), **_get_last_versions(state)}
    return {
        member_id: state.version - version
        for member_id, version in sorted(versions.items())
        if state.version - version > settings.staleness_half_life
    }


def _get_last_versions(state: AggregatorState) -> dict[str, int]:
    """Return the latest version when each member's last update arrived, or that of its last loss.

    A restore drops stored updates, and a member that has left cannot send another.
    """
    # The restore of a backup renumbers `base_version`, but not `applied_version`.
    return {member_id: loss.version for member_id, loss in state.losses.items()} | {
        member_id: max(stored.base_version, stored.applied_version - 1)
        for member_id, stored in state.history.updates.items()
    }


def are_targets_valid(
    targets_version: int, release_version: int, lineage: Lineage, latest_version: int
) -> bool:
    """Return whether a stand-in may preserve the outputs of a release of `targets_version`.

    It must not bring back weights that a restore has discarded, or that an administrator has
    withdrawn by releasing an earlier version. `release_version` is that of the current release.
    A replacement's first version counts as a release, since the administrator has chosen it.
    """
    is_withdrawn = targets_version > max(release_version, lineage.schema_version)
    return not is_withdrawn and lineage.is_ancestor(targets_version, latest_version)


def admit_stand_in(
    settings: AggregationSettings,
    state: AggregatorState,
    inputs: RoundInputs,
    live_ids: Collection[str],
) -> StandInSummary | None:
    """Return the stand-in with the members that are still overdue, or None if it is unusable."""
    revoked_ids = set(inputs.removed_member_ids).difference(inputs.dropped_member_ids)
    if (
        (summary := inputs.stand_in) is None
        or not live_ids
        or not 0 <= state.version - summary.base_version <= settings.staleness_half_life
        or state.lineage.is_discarded(summary.base_version)
        # The row still holds the influence of a member that has been removed since.
        or not revoked_ids.isdisjoint(summary.member_ids)
    ):
        return None
    overdue_ids = _compute_overdue_weights(settings, state, summary).keys() - live_ids
    member_ids = tuple(sorted(overdue_ids.intersection(summary.member_ids)))
    return replace(summary, member_ids=member_ids) if member_ids else None


def _compute_overdue_weights(
    settings: AggregationSettings, state: AggregatorState, summary: StandInSummary
) -> dict[str, float]:
    """A member that `state` lacks counts as newly overdue, since a replay knows no earlier age."""
    version = state.version - int(settings.staleness_half_life) - 1
    earlier_versions = dict.fromkeys(summary.member_ids, version)
    return request_stand_in(settings, state, earlier_versions).overdue_weights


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
    staleness, or 1 if it has no stored update. `priorities` are the rows' final ones.
    """
    if plan.stand_in is None:
        return 0.0, 0.0, 0.0
    overdue_weights = _compute_overdue_weights(plan.settings, plan.state, plan.stand_in)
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
