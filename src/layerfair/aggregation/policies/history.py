"""History policy: an absent member's stored update decays with age, then expires.

Measurements: journal/history.md, journal/absent-members.md and journal/late-learning.md.
"""

from collections.abc import Collection, Mapping
from dataclasses import replace

import numpy as np

from layerfair.aggregation.geometry import NEGLIGIBLE_RATIO, invert_norms
from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT
from layerfair.aggregation.ranks import MEMBERS_PER_OUTLIER
from layerfair.aggregation.records import (
    AggregatorState,
    Assessment,
    BoolArray,
    FloatArray,
    RoundPlan,
    StoredUpdate,
)
from layerfair.aggregation.row_summary import RowSummary
from layerfair.aggregation.settings import AggregationSettings


def compute_decay_weight(settings: AggregationSettings, age: float) -> float:
    """Return the weight in [0, 1] of the constraint from a stored update of `age` versions."""
    weight: float = 0.5 ** (age / settings.history_half_life)
    return weight if age <= settings.max_history_age and weight >= NEGLIGIBLE_RATIO else 0.0


def record_progress(
    plan: RoundPlan, rows: RowSummary, clipped_norms: FloatArray
) -> dict[str, StoredUpdate]:
    """Return the absent members' history in row order, with the last step added to `progress`."""
    # A much shorter unit than the step would amplify the error of a sketched cosine.
    units = np.maximum(clipped_norms, rows.step_length / plan.settings.max_step_ratio)
    changes = rows.step_length * (rows.cosines @ rows.is_direction) * invert_norms(units)
    history = {}
    for row, is_absent, change in zip(plan.rows, rows.is_absent, changes.tolist(), strict=True):
        if is_absent and row.member_id is not None:
            stored = plan.state.history.updates[row.member_id]
            history[row.member_id] = replace(stored, progress=stored.progress + change)
    return history


def compute_staleness_weights(
    plan: RoundPlan, rows: RowSummary, is_live: BoolArray, history: Mapping[str, StoredUpdate]
) -> FloatArray:
    """Return the factors on the rows' priorities in the mean. The freshest live update has 1.

    A stored update keeps only the share that the steps since have not applied. The member's
    gradient has changed with them, so repeating the old one would overshoot.
    """
    ages = np.maximum(rows.ages - rows.ages[is_live].min(), 0)
    progress = np.zeros(len(plan.rows))
    progress[rows.is_absent] = [stored.progress for stored in history.values()]
    remaining_shares = np.clip(1 - progress, 0, 1)
    return np.asarray(remaining_shares * 0.5 ** (ages / plan.settings.staleness_half_life))


def compute_coverage(
    plan: RoundPlan,
    rows: RowSummary,
    is_live: BoolArray,
    priorities: FloatArray,
    decay_weights: FloatArray,
) -> float:
    """Return the live members' share of the priority of the live and the overdue members.

    The live members represent an overdue one, except for its priority above the median member's.
    That counts by the share of the first loss that training has removed, which it can lose again.
    Live members with similar inputs represent it fully. A stand-in does not: longer steps would
    raise its members' loss.
    """
    similar_ids = set(plan.similar_member_ids)
    is_unrepresented = [row.member_id not in similar_ids for row in plan.rows]
    latest, first = np.array([(loss.latest, loss.first) for loss in rows.losses]).T
    gains = np.maximum(1 - latest / np.maximum(first, np.median(first)), 0)
    excess_priorities = np.maximum(priorities - 1, 0) * decay_weights * gains
    overdue_priority = excess_priorities[(rows.ages > RECENT_ROUND_COUNT) & is_unrepresented].sum()
    live_priority = priorities[is_live].sum()
    return float(live_priority / (live_priority + overdue_priority))


def select_stored_members(
    settings: AggregationSettings, state: AggregatorState, live_ids: Collection[str]
) -> list[str]:
    """Return the absent members that have history, then the live members used as probes.

    Probes show the outlier policy whether training is stochastic, after a blocked round only.
    """
    usable_ids = [
        member_id
        for member_id in state.stored_member_ids
        if compute_decay_weight(
            settings, state.version - state.history.updates[member_id].base_version
        )
    ]
    absent_ids = [member_id for member_id in usable_ids if member_id not in live_ids]
    if not state.has_blocking_suspect:
        return absent_ids
    probe_ids = [member_id for member_id in usable_ids if member_id in live_ids]
    # Each probe is one more model-sized read, and the outlier policy compares no more rows.
    return absent_ids + probe_ids[:MEMBERS_PER_OUTLIER]


def advance_history(plan: RoundPlan, assessment: Assessment) -> dict[str, StoredUpdate]:
    """Return the history of the next round. An outlier's update is not kept."""
    history = plan.state.history.updates | assessment.absent_history
    version = plan.state.version + 1
    for update in plan.updates:
        history[update.member_id] = StoredUpdate(update.base_version, applied_version=version)
    return {
        member_id: stored
        for member_id, stored in history.items()
        if member_id not in assessment.outlier_member_ids
        and compute_decay_weight(plan.settings, version - stored.base_version)
    }
