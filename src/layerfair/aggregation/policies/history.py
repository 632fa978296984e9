"""History policy: stored updates fade with age and with evidence of drift, then expire.

Measurements: journal/history.md.
"""

from collections.abc import Collection

import numpy as np

from layerfair.aggregation.records import (
    AggregatorState,
    Assessment,
    FloatArray,
    RoundPlan,
    StoredUpdate,
)
from layerfair.aggregation.settings import AggregationSettings

# Each probe costs one more model-sized read.
MAX_PROBE_COUNT = 32
_MIN_PROBE_COUNT = 4
_MIN_FADE = 1e-3
_AGREEMENT_SMOOTHING = 0.9
# Below this typical cosine, stored updates predict too little for a decrease to be measurable.
_MIN_TYPICAL_AGREEMENT = 0.1
_DRIFT_AGREEMENT_RATIO = 0.5
_MIN_RETENTION = 0.25


def compute_fade(settings: AggregationSettings, stored: StoredUpdate, version: int) -> float:
    """Return the weight in [0, 1] of `stored` in the round that starts from `version`."""
    age = version - stored.base_version
    fade: float = stored.retention * 0.5 ** (age / settings.history_half_life)
    return fade if age <= settings.max_history_age and fade >= _MIN_FADE else 0.0


def select_stored_members(
    settings: AggregationSettings, state: AggregatorState, live_ids: Collection[str]
) -> list[str]:
    """Return the absent members that have history, then the live members used as drift probes."""
    usable_ids = [
        member_id
        for member_id in state.stored_member_ids
        if compute_fade(settings, state.history[member_id], state.version)
    ]
    absent_ids = [member_id for member_id in usable_ids if member_id not in live_ids]
    if not absent_ids and not state.has_suspected_veto:
        return []
    # The oldest stored updates are the most similar to those of the absent members.
    probe_ids = sorted(
        (member_id for member_id in usable_ids if member_id in live_ids),
        key=lambda member_id: state.history[member_id].base_version,
    )
    return absent_ids + probe_ids[:MAX_PROBE_COUNT]


def estimate_drift(state: AggregatorState, agreements: FloatArray) -> tuple[float, float | None]:
    """Return (retention factor, next typical agreement) from the probes' live-stored cosines."""
    typical = state.typical_agreement
    if len(agreements) < _MIN_PROBE_COUNT:
        return 1.0, typical
    agreement = float(np.median(agreements))
    if typical is None:
        return 1.0, agreement
    retention = 1.0
    if typical >= _MIN_TYPICAL_AGREEMENT:
        retention = min(1.0, max(_MIN_RETENTION, agreement / (_DRIFT_AGREEMENT_RATIO * typical)))
    return retention, _AGREEMENT_SMOOTHING * typical + (1 - _AGREEMENT_SMOOTHING) * agreement


def advance_history(plan: RoundPlan, assessment: Assessment) -> dict[str, StoredUpdate]:
    """Return the history of the next round. An outlier's update is not kept."""
    history = dict(plan.state.history)
    if assessment.history_retention < 1:
        history = {
            member_id: StoredUpdate(
                stored.base_version, stored.retention * assessment.history_retention
            )
            for member_id, stored in history.items()
        }
    history.update({update.member_id: StoredUpdate(update.base_version) for update in plan.updates})
    return {
        member_id: stored
        for member_id, stored in history.items()
        if member_id not in assessment.outlier_member_ids
        and compute_fade(plan.settings, stored, plan.state.version + 1)
    }
