"""History policy: an absent member's stored update decays with age, then expires.

Measurements: journal/history.md and journal/policy-redesign.md.
"""

from collections.abc import Collection

from layerfair.aggregation.geometry import NEGLIGIBLE_RATIO
from layerfair.aggregation.ranks import MEMBERS_PER_OUTLIER
from layerfair.aggregation.records import AggregatorState, Assessment, RoundPlan, StoredUpdate
from layerfair.aggregation.settings import AggregationSettings


def compute_decay_weight(settings: AggregationSettings, age: float) -> float:
    """Return the weight in [0, 1] of the constraint from a stored update of `age` versions."""
    weight: float = 0.5 ** (age / settings.history_half_life)
    return weight if age <= settings.max_history_age and weight >= NEGLIGIBLE_RATIO else 0.0


def select_stored_members(
    settings: AggregationSettings, state: AggregatorState, live_ids: Collection[str]
) -> list[str]:
    """Return the absent members that have history, then the live members used as probes.

    Probes show the outlier policy whether training is stochastic, after a blocked round only.
    """
    usable_ids = [
        member_id
        for member_id in state.stored_member_ids
        if compute_decay_weight(settings, state.version - state.history[member_id].base_version)
    ]
    absent_ids = [member_id for member_id in usable_ids if member_id not in live_ids]
    if not state.has_blocking_suspect:
        return absent_ids
    probe_ids = [member_id for member_id in usable_ids if member_id in live_ids]
    # Each probe is one more model-sized read, and the outlier policy compares no more rows.
    return absent_ids + probe_ids[:MEMBERS_PER_OUTLIER]


def advance_history(plan: RoundPlan, assessment: Assessment) -> dict[str, StoredUpdate]:
    """Return the history of the next round. An outlier's update is not kept."""
    history = plan.state.history | {
        update.member_id: StoredUpdate(update.base_version) for update in plan.updates
    }
    return {
        member_id: stored
        for member_id, stored in history.items()
        if member_id not in assessment.outlier_member_ids
        and compute_decay_weight(plan.settings, plan.state.version + 1 - stored.base_version)
    }
