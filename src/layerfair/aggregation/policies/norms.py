"""The typical update norm, which bounds each row and the step.

It is taken over the latest update of every known member, so members that are alone in a round
are not their own reference, however many rounds they are alone for. Norms shrink as a model
converges, so one member's norm may also reach the peak: the largest typical norm so far.
"""

from dataclasses import replace
from statistics import median_high

import numpy as np

from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT
from layerfair.aggregation.ranks import compute_outlier_limit, get_lower_median, get_ranked_value
from layerfair.aggregation.records import (
    AggregatorState,
    Assessment,
    FloatArray,
    NormState,
    RoundPlan,
    VersionNorms,
)
from layerfair.aggregation.settings import AggregationSettings
from layerfair.protocol.policy import DEFAULT_RETAINED_VERSIONS

# A norm grows with the number of local steps, so larger ones would let row counts add weight. Up to
# this multiple of the median, it mostly shows how much the member has left to learn.
MAX_WEIGHTED_NORM_RATIO = 2.0
# A limit on input that has no other update to be compared with. Training moves weights far less.
MAX_UNCONFIRMED_NORM = 1e6


def record_norms(plan: RoundPlan, norms: FloatArray) -> dict[str, float]:
    """Return each member's latest nonzero update norm, given the whole-model `norms` of the rows.

    New norms are clipped by the earlier ones, so the median grows by at most `max_norm_ratio`
    unless most members are new. A member's first norm above `MAX_UNCONFIRMED_NORM` is left out
    unless most live updates, and at least two, are as large. Without any norm, there is no step.
    """
    live: dict[str, float] = {}
    stored: dict[str, float] = {}
    for row, norm in zip(plan.rows, norms.tolist(), strict=True):
        if row.member_id is not None and norm:
            (live if row.kind == "live" else stored)[row.member_id] = norm
    # State of format 1 has stored updates but no norms.
    stored = {key: norm for key, norm in stored.items() if norm <= MAX_UNCONFIRMED_NORM}
    earlier = stored | plan.state.norms.update_norms
    extreme_ids = {key for key, norm in live.items() if norm > MAX_UNCONFIRMED_NORM}
    if len(extreme_ids) <= max(1, len(plan.updates) // 2):
        live = {key: norm for key, norm in live.items() if key in earlier or key not in extreme_ids}
    limit = plan.settings.max_norm_ratio * _compute_reference_norm(plan, live | earlier)
    recorded = earlier | {member_id: min(norm, limit) for member_id, norm in live.items()}
    # Members that have left must not keep the other half clipped. Fewer than half cannot raise
    # their norms, or each round would raise the limit of the next.
    floor = median_high(recorded.values()) if len(live) > 1 else 0.0
    if floor > MAX_WEIGHTED_NORM_RATIO * _get_median_norm(recorded):
        recent_ids = live.keys() | {
            member_id
            for member_id, loss in plan.state.losses.items()
            if loss.version > plan.state.version - RECENT_ROUND_COUNT
        }
        recorded |= {key: max(recorded[key], floor) for key in recorded.keys() - recent_ids}
    return recorded


def confirm_steps(
    settings: AggregationSettings, state: AggregatorState
) -> tuple[AggregatorState, str | None]:
    """Compare the steps that one member took alone with the other members' norms, once known.

    Return the next state, and the reason to discard `state.version` or None.
    """
    step_norm = state.norms.unconfirmed_step_norm
    if not step_norm or len(state.norms.update_norms) < 2:
        return state, None
    state = replace(state, norms=replace(state.norms, unconfirmed_step_norm=0.0))
    ratio = step_norm / get_ranked_value(np.array(list(state.norms.update_norms.values())), 1)
    if settings.strategy == "average" or ratio <= settings.max_step_ratio * settings.max_norm_ratio:
        return state, None
    return state, (
        f"a step that one member took alone was {ratio:.3g} times as long as the other members' "
        f"updates; the weights of version {state.guard.last_good_version} were restored"
    )


def compute_norm_headroom(plan: RoundPlan, update_norms: dict[str, float]) -> float:
    """Return the factor on every bound that is a multiple of a median norm.

    It is 1 until the model has converged so far that `max_norm_ratio` medians are below the peak.
    """
    limit = plan.settings.max_norm_ratio * _get_median_norm(update_norms)
    return max(1.0, get_peak_norm(plan.state) / limit) if limit else 1.0


def clip_row_norms(
    plan: RoundPlan, norms: FloatArray, update_norms: dict[str, float], untrusted_ids: set[str]
) -> FloatArray:
    """Return the rows' norms in the mean update. `untrusted_ids` get at most the median norm."""
    ratio = min(MAX_WEIGHTED_NORM_RATIO, plan.settings.max_norm_ratio)
    limit = ratio * _compute_reference_norm(plan, update_norms)
    is_untrusted = [row.member_id in untrusted_ids for row in plan.rows]
    return np.minimum(norms, np.where(is_untrusted, _get_median_norm(update_norms), limit))


def compute_typical_norm(
    plan: RoundPlan, update_norms: dict[str, float], untrusted_ids: set[str]
) -> float:
    """Return the mean of `update_norms`, each clipped to `max_norm_ratio` times the reference.

    Those of `untrusted_ids` are clipped to the median. They do not shrink as the model converges,
    so they would keep its steps long for ever.
    """
    limit = plan.settings.max_norm_ratio * _compute_reference_norm(plan, update_norms)
    limits = dict.fromkeys(untrusted_ids, _get_median_norm(update_norms))
    norms = sorted(min(norm, limits.get(key, limit)) for key, norm in update_norms.items())
    return float(np.mean(norms)) if limit else 0.0


def get_peak_norm(state: AggregatorState) -> float:
    """Return the peak, or 0 if dishonest members could have been most of those that gave it."""
    is_trusted = state.norms.peak_member_count >= 2 * compute_outlier_limit(len(state.losses))
    return state.norms.peak_norm if is_trusted else 0.0


def record_peak_norm(plan: RoundPlan, assessment: Assessment) -> NormState:
    """Raise the peak to this round's typical norm, unless the model may be diverging."""
    state, peak_norm = plan.state, get_peak_norm(plan.state)
    is_good = state.guard.last_good_version == state.version or not peak_norm
    if not is_good or assessment.typical_norm <= peak_norm:
        return state.norms
    member_count = len(assessment.update_norms)
    return replace(state.norms, peak_norm=assessment.typical_norm, peak_member_count=member_count)


def record_version_norms(state: AggregatorState) -> tuple[VersionNorms, ...]:
    """Return `state.norms.version_norms` with those of `state.version`."""
    median_norm = _get_median_norm(state.norms.update_norms)
    latest = VersionNorms(
        state.version, median_norm, state.norms.peak_norm, state.norms.peak_member_count
    )
    min_version = state.version - DEFAULT_RETAINED_VERSIONS
    return tuple(
        norms
        for norms in (*state.norms.version_norms, latest)
        if norms.version > min_version or norms.version == state.guard.last_good_version
    )


def restore_norms(state: AggregatorState, restore_version: int) -> AggregatorState:
    """Undo the norms of the rounds after `restore_version`, whose history `state` no longer has.

    Members get the median of that version, or of the next recorded one. Without any norm, a member
    that is alone in the next round would be its own reference.
    """
    norms = next(
        (item for item in state.norms.version_norms if item.version >= restore_version), None
    )
    if norms is None:
        return state
    update_norms = {
        member_id: norm if member_id in state.history.updates else norms.median_norm
        for member_id, norm in state.norms.update_norms.items()
    }
    restored = replace(
        state.norms,
        update_norms={member_id: norm for member_id, norm in update_norms.items() if norm},
        peak_norm=norms.peak_norm,
        peak_member_count=norms.peak_member_count,
    )
    return replace(state, norms=restored)


def _compute_reference_norm(plan: RoundPlan, update_norms: dict[str, float]) -> float:
    return _get_median_norm(update_norms) * compute_norm_headroom(plan, update_norms)


def _get_median_norm(update_norms: dict[str, float]) -> float:
    return get_lower_median(np.array(list(update_norms.values())))
