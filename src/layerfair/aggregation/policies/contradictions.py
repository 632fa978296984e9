"""Evidence that a member's updates contradict its losses, or each other.

An honest update points downhill, and a loss is nearly convex along one step. So the loss does not
fall unless the update before the step favours it, does not rise if the update after the step still
favours it, and the later update favours the step less. A negated update breaks all three rules.

Only a loss outside the member's earlier range is evidence, while every consistent change counts in
its favour. So noise does not accumulate, however long the run. Measurements: journal/outliers.md.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np

from layerfair.aggregation.geometry import NEGLIGIBLE_RATIO, compare_with_others
from layerfair.aggregation.policies.losses import (
    EVIDENCE_ROUND_COUNT,
    RECENT_ROUND_COUNT,
    SIGNIFICANT_CHANGE,
    compute_loss_ceiling,
)
from layerfair.aggregation.ranks import get_lower_median, get_ranked_value
from layerfair.aggregation.records import (
    BoolArray,
    FloatArray,
    LayerSolution,
    MemberLoss,
    RoundPlan,
    Suspect,
)
from layerfair.aggregation.row_summary import RowSummary

# Below this cosine with the others' mean, an update opposes them. Noise alone rarely reaches it.
OPPOSED_COSINE = -0.3
# Opposite up to noise. Honest updates can be concave too: -0.7 named members with wrong labels.
_NEGATED_COSINE = SIGNIFICANT_CHANGE - 1
_DECAY = 1 / RECENT_ROUND_COUNT
# The most that one step adds to a score.
_MAX_EVIDENCE = 1 / EVIDENCE_ROUND_COUNT
# A loss that contradicts the updates outweighs this many that follow them. Near convergence, noise
# makes half of a negating member's rounds consistent.
_CONTRADICTION_WEIGHT = 2
_MAX_HARMED_ROUND_COUNT = _CONTRADICTION_WEIGHT * RECENT_ROUND_COUNT
# By chance, the loss on n rows with random labels falls by up to 10 / n. Fewer rows than this
# therefore count in proportion.
_FULL_SAMPLE_COUNT = 50
_CLEARED = Suspect()


@dataclass(frozen=True)
class _Step:
    """What all members' observations of the last step have in common."""

    # The step's length relative to the median update's.
    ratio: float
    # How far the median member's log loss has fallen since its first report.
    total_progress: float
    median_first_loss: float


@dataclass(frozen=True)
class _Observation:
    """A member's update and loss after the last step."""

    # Cosines with that step, the others' mean unit update and their priority-weighted mean.
    alignment: float
    similarity: float
    weighted_similarity: float
    # Whether this update and the member's previous one were computed at the ends of that step.
    is_paired: bool
    # The change of the log loss, and its parts below and above the earlier range.
    change: float = 0.0
    fall: float = 0.0
    rise: float = 0.0


def update_suspects(plan: RoundPlan, rows: RowSummary, mean: FloatArray) -> dict[str, Suspect]:
    """Return the suspects after this round. `mean` has the unit rows' weights in the fair mean."""
    version, suspects, step = (
        plan.state.version,
        dict(plan.state.suspects),
        _describe_step(plan, rows),
    )
    similarities = [compare_with_others(rows.cosines, item) for item in (rows.is_update, mean)]
    cosines = np.column_stack([rows.cosines @ rows.is_direction, *similarities]).tolist()
    is_lone_opponent = _detect_lone_opponents(rows, np.max(similarities, axis=0))
    is_influential = mean > get_ranked_value(mean, rows.outlier_limit)
    for index, update in enumerate(plan.updates):
        suspect, loss = suspects.pop(update.member_id, _CLEARED), rows.losses[index]
        opposed_count = suspect.opposed_round_count + (1 if is_lone_opponent[index] else -1)
        alignment, similarity, weighted_similarity = cosines[index]
        is_fresh = update.base_version == version
        is_paired = is_fresh and suspect.version == version - 1 and step.ratio > 0
        observation = _Observation(alignment, similarity, weighted_similarity, is_paired)
        ceiling = compute_loss_ceiling(loss, step.median_first_loss)
        if update.sample_count and update.loss is not None:
            observation = _observe_loss(observation, loss, ceiling, update.sample_count)
        harmed_count = suspect.harmed_round_count + _measure_harm(suspect, observation)
        if suspect.outlier_score:
            suspect = _score_outlier(suspect, observation)
        else:
            suspect = _score_suspect(suspect, observation, step)
        suspect = replace(
            suspect,
            opposed_round_count=min(RECENT_ROUND_COUNT, max(0, opposed_count)),
            harmed_round_count=min(_MAX_HARMED_ROUND_COUNT, max(0, harmed_count)),
        )
        is_rising = weighted_similarity < 0 and loss.latest > ceiling
        if similarity < OPPOSED_COSINE or is_rising or is_influential[index] or suspect != _CLEARED:
            suspects[update.member_id] = replace(
                suspect,
                version=version if is_fresh else None,
                norm=float(rows.norms[index]),
            )
    return suspects


def _detect_lone_opponents(rows: RowSummary, similarities: FloatArray) -> BoolArray:
    """Flag the opposed updates that stand out from every group that is too large to relax."""
    group_similarity = np.sort(similarities[rows.is_update])[rows.max_relaxed_count]
    return np.asarray(similarities < min(OPPOSED_COSINE, group_similarity - SIGNIFICANT_CHANGE))


def _describe_step(plan: RoundPlan, rows: RowSummary) -> _Step:
    median_norm = get_lower_median(rows.norms[rows.is_update])
    falls = np.log([loss.first / loss.latest for loss in rows.losses[: len(plan.updates)]])
    first_loss = get_lower_median(np.array([loss.first for loss in rows.losses]))
    ratio = median_norm and rows.step_length / median_norm
    return _Step(ratio, get_lower_median(falls), first_loss)


def _observe_loss(
    observation: _Observation, loss: MemberLoss, ceiling: float, sample_count: int
) -> _Observation:
    """Add the latest change of `loss` to `observation`. A rise counts only above `ceiling`."""
    weight = min(1.0, sample_count / _FULL_SAMPLE_COUNT)
    return replace(
        observation,
        change=math.log(loss.latest / loss.previous),
        fall=weight * max(0.0, math.log(loss.lowest / loss.latest)),
        rise=weight * max(0.0, math.log(loss.latest / max(loss.highest, ceiling))),
    )


def _measure_harm(suspect: Suspect, observation: _Observation) -> int:
    """Return the change of `harmed_round_count`. It drifts upward if the loss changes at random."""
    if not observation.is_paired or suspect.alignment <= NEGLIGIBLE_RATIO:
        return 0
    if observation.change > 0 and observation.alignment > 0:
        return _CONTRADICTION_WEIGHT
    return -1 if observation.change < 0 else 0


def discard_harm_counts(suspects: Mapping[str, Suspect], version_count: int) -> dict[str, Suspect]:
    """Return `suspects` without the most harm that `version_count` discarded versions can record.

    A step that is too long raises even the losses of the members that favour it.
    """
    max_count = _CONTRADICTION_WEIGHT * version_count
    return {
        member_id: replace(item, harmed_round_count=max(0, item.harmed_round_count - max_count))
        for member_id, item in suspects.items()
    }


def _score_suspect(suspect: Suspect, observation: _Observation, step: _Step) -> Suspect:
    """Add one round's evidence. A score decays while the member cannot gain that kind."""
    fall = _add_evidence(suspect.fall_score, _measure_fall(suspect, observation), _MAX_EVIDENCE)
    rise = _add_evidence(suspect.rise_score, _measure_rise(observation, step), _MAX_EVIDENCE)
    concavity = _add_evidence(
        suspect.concavity_score, _measure_concavity(suspect, observation, step), _DECAY
    )
    # Wrong labels can cause both a rise and concavity, so those two do not add up.
    if max(fall + concavity, rise) >= 1:
        return Suspect(outlier_score=1.0)
    return Suspect(fall_score=fall, rise_score=rise, concavity_score=concavity)


def _measure_fall(suspect: Suspect, observation: _Observation) -> float:
    """Return the evidence that a member gains from the steps that it opposes."""
    if observation.similarity >= 0:
        return -_DECAY
    # A binding constraint's cosine is a negligible rounding margin.
    is_favoured = suspect.alignment > max(NEGLIGIBLE_RATIO, -observation.alignment)
    if is_favoured or not observation.is_paired:
        return 0.0
    # Noise hides a negating member's opposition just when its loss falls fastest.
    weight = max(observation.similarity**2, -OPPOSED_COSINE)
    expected_rise = max(0.0, observation.change) * (observation.alignment < 0)
    return weight * (observation.fall - expected_rise) / SIGNIFICANT_CHANGE


def _measure_rise(observation: _Observation, step: _Step) -> float:
    """Return the evidence that a member loses by the steps that it favours.

    A member with wrong or shifting labels can lose like that too. But it opposes the majority,
    whereas a negating member with unusual data opposes those whose losses it has raised.
    """
    if observation.weighted_similarity >= 0:
        return -_DECAY
    if not observation.is_paired or observation.alignment <= 0:
        return 0.0
    weight = -observation.weighted_similarity * (observation.similarity >= OPPOSED_COSINE)
    # Unless the other members' losses have fallen, the model may be overfitting.
    weight *= min(1.0, max(0.0, step.total_progress / SIGNIFICANT_CHANGE))
    # A step as long as an update changes a log loss by less than 1. Any more is due to the data.
    rise = min(observation.rise, observation.alignment * step.ratio)
    return (weight * rise + min(0.0, observation.change)) / SIGNIFICANT_CHANGE


def _measure_concavity(suspect: Suspect, observation: _Observation, step: _Step) -> float:
    """Return the evidence that a member favours steps more afterward. It needs no true loss."""
    if observation.similarity >= _NEGATED_COSINE:
        return -_DECAY
    # After a short step, the change of the alignment is mostly noise.
    increase = (observation.alignment - suspect.alignment) * min(1.0, step.ratio)
    return observation.is_paired * increase / SIGNIFICANT_CHANGE


def _score_outlier(suspect: Suspect, observation: _Observation) -> Suspect:
    """Keep a member named until its loss follows its updates in most rounds."""
    alignment = observation.is_paired * (suspect.alignment + observation.alignment)
    contradiction = alignment * observation.change
    if observation.similarity >= 0:
        evidence = _DECAY if contradiction > 0 else -_DECAY
    elif contradiction < 0:
        evidence = -_DECAY
    else:
        evidence = _CONTRADICTION_WEIGHT * _DECAY * observation.is_paired
    return Suspect(outlier_score=_add_evidence(suspect.outlier_score, evidence, limit=1))


def _add_evidence(score: float, evidence: float, limit: float) -> float:
    return min(1.0, max(0.0, score + min(limit, max(-limit, evidence))))


def record_alignments(
    suspects: Mapping[str, Suspect], solutions: Sequence[LayerSolution]
) -> dict[str, Suspect]:
    """Return `suspects` with the cosine between each one's update and the round's direction."""
    distinct = {solution.report: solution for solution in solutions if solution.report}.values()
    length = math.hypot(*(solution.length for solution in distinct))
    recorded = {}
    for member_id, suspect in suspects.items():
        product = math.fsum(item.suspect_products.get(member_id, 0.0) for item in distinct)
        scale = suspect.norm * length
        recorded[member_id] = replace(suspect, alignment=product / scale if scale else 0.0)
    return recorded
