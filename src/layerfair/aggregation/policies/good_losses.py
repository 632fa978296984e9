"""Each member's loss on the regression guard's good version, and how later losses compare."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from layerfair.aggregation.policies.losses import (
    RECENT_ROUND_COUNT,
    LossScale,
    Reports,
    record_losses,
)
from layerfair.aggregation.ranks import (
    compute_quorum,
    compute_winsorized_mean,
    get_lower_median,
    get_ranked_value,
)
from layerfair.aggregation.records import AggregatorState, EvaluationSummary, FloatArray, MemberLoss


@dataclass(frozen=True)
class LossComparison:
    """A rise is the log ratio of one of `losses` to the same member's good loss."""

    scale: LossScale
    losses: list[MemberLoss]
    outlier_limit: int = 0

    def list_rises(self) -> FloatArray:
        """Return the rises, with infinity for each failed evaluation."""
        latest, good = self._pairs
        return np.append(np.log(latest / good), [math.inf] * (len(self.losses) - len(good)))

    def compute_median_rise(self) -> float:
        return get_lower_median(self.list_rises())

    def compute_mean_rise(self) -> float:
        """Return the rise of the mean loss, or infinity if most evaluations failed."""
        if self.compute_median_rise() == math.inf:
            return math.inf
        mean, good = (compute_winsorized_mean(row, self.outlier_limit) for row in self._pairs)
        return math.log(mean / good)

    def compute_score_gain(self) -> float:
        """Return the mean gain of AUC or balanced accuracy, or 0 unless a quorum reports one.

        A classifier that is still no better than chance counts as a gain: a restore gains nothing.
        """
        gains = [
            1.0 if 2 * loss.score == 2 * good == 1 else loss.score - good
            for loss in self.losses
            if loss.score is not None and (good := loss.good_score) is not None
        ]
        is_measured = len(gains) >= compute_quorum(len(self.losses))
        return compute_winsorized_mean(np.array(gains), self.outlier_limit) if is_measured else 0.0

    def compute_gains(self, max_ratio: float) -> list[float]:
        """Return each loss's fall in units of the largest loss that counts, or 0 if it failed.

        That is `max_ratio` times the median, or twice the median first loss. A member can gain one
        unit in total until the mean loss falls, so a loss that falls for ever excuses little.
        """
        first_losses = np.array([self.scale.to_positive(loss.first) for loss in self.losses])
        median = get_lower_median(self._pairs[1])
        max_loss = max(max_ratio * median, 2 * get_lower_median(first_losses))

        def compute_gain(loss: MemberLoss) -> float:
            if loss.has_failed or loss.good_loss is None:
                return 0.0
            latest, good = map(self.scale.to_positive, (loss.latest, loss.good_loss))
            return min(max((good - latest) / max(good, max_loss), -1), 1 - loss.credited_gain)

        return [compute_gain(loss) for loss in self.losses]

    def update_references(self, state: AggregatorState) -> dict[str, MemberLoss]:
        """Make the latest version's losses the good ones. The rises estimate absent members'.

        Only a fall that three quarters reach counts. Accepted versions are often low by chance,
        and the median would add that error to the absent members' references again and again.
        """
        rises, scale = self.list_rises(), self.scale
        rise = max(get_lower_median(rises), min(0.0, get_ranked_value(rises, len(rises) // 4)))

        def update_reference(loss: MemberLoss) -> MemberLoss:
            good_loss = loss.good_loss
            if loss.version == state.version or loss.has_failed:
                good_loss = None if loss.has_failed else loss.latest
            elif good_loss is not None:
                good_loss = scale.from_log(scale.to_log(good_loss) + rise)
            return replace(loss, good_loss=good_loss, good_score=loss.score, is_comparable=False)

        return {member_id: update_reference(loss) for member_id, loss in state.losses.items()}

    @cached_property
    def _pairs(self) -> FloatArray:
        """Positive (latest losses, good losses), without failed evaluations."""
        pairs = [
            (self.scale.to_positive(loss.latest), self.scale.to_positive(loss.good_loss))
            for loss in self.losses
            if not loss.has_failed and loss.good_loss is not None
        ]
        return np.reshape(pairs, (-1, 2)).T


def record_reports(
    state: AggregatorState, reports: Reports, evaluations: Mapping[str, EvaluationSummary]
) -> dict[str, MemberLoss]:
    """Return `state.losses` with `reports`. The first loss after a restore is a new reference."""
    recorded = record_losses(state.losses, reports)
    discarded = state.lineage.last_discarded_versions
    for member_id, (version, loss) in reports.items():
        previous = state.losses.get(member_id)
        if member_id not in recorded or (previous and version <= previous.version):
            continue
        is_comparable = (
            previous is not None
            and previous.good_loss is not None
            and previous.version >= discarded.stop
            and version != state.guard.last_good_version
        )
        score = None
        if evaluation := evaluations.get(member_id):
            score = evaluation.balanced_accuracy if evaluation.auc is None else evaluation.auc
        record = recorded[member_id]
        if previous and loss is not None and discarded.start <= previous.version < discarded.stop:
            record = replace(record, smoothed=loss)  # Discarded weights give no priority.
        recorded[member_id] = replace(
            record,
            version=version,
            has_failed=loss is None,
            is_comparable=is_comparable,
            good_loss=record.good_loss if is_comparable else loss,
            score=score,
            good_score=record.good_score if is_comparable else score,
            first_score=record.first_score if previous else score,
        )
    return recorded


def select_comparable_members(state: AggregatorState) -> dict[str, MemberLoss]:
    """Return the members that reported on the latest version, and earlier ones up to a quorum.

    The result is empty without a quorum. Only members that reported recently count toward it, so
    the guard keeps working when only one or two members remain.
    """
    active = {
        member_id: loss
        for member_id, loss in sorted(state.losses.items())
        if loss.version > state.version - RECENT_ROUND_COUNT and loss.good_loss is not None
    }
    quorum = compute_quorum(len(active))
    comparable = {key: loss for key, loss in active.items() if loss.is_comparable}
    versions = sorted((loss.version for loss in comparable.values()), reverse=True)
    if len(versions) < quorum or not state.guard.last_good_version < versions[0] == state.version:
        return {}
    return {key: loss for key, loss in comparable.items() if loss.version >= versions[quorum - 1]}
