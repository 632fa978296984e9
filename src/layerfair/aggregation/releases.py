"""Decide which candidate becomes the release that members deploy. See docs/releases.md.

A candidate is a moving average of the versions. Members evaluate it and the current release on the
same rows, so a change of their data affects both scores and is not mistaken for a worse model.
All intervals and ages are in rounds.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Literal, NamedTuple

from layerfair.aggregation.fall_counts import has_group_fallen
from layerfair.aggregation.initial_version import is_worse_than_initial
from layerfair.aggregation.member_harm import (
    add_clear_falls,
    count_clear_changes,
    excuse_levelling,
    has_balanced_accuracy_collapsed,
    has_declined,
    is_group_harmed,
    is_rare_class_tradeoff,
    list_clear_falls,
    list_failing_members,
    list_falling_members,
    list_harmed_members,
    list_uncompared_groups,
    record_falls,
)
from layerfair.aggregation.paired_comparison import (
    MAX_MISSED_COUNT,
    SCORE_TOLERANCE,
    MemberFall,
    MemberScore,
    Metric,
    ScorePairs,
    Winner,
    collect_score_pairs,
    compute_clear_change,
    compute_reported_gains,
    convert_absent_members,
    drop_noisy_members,
    estimate_absence_cost,
    estimate_forgetting,
    estimate_gains,
    estimate_unserved_gain,
    has_clipped_loss,
    list_minority_pairs,
    list_score_pairs,
    record_attendance,
    record_release,
    record_scores,
)
from layerfair.aggregation.paired_comparison import PairedEvaluation as PairedEvaluation
from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT
from layerfair.aggregation.policies.regression import MAX_DECLINED_ROUND_COUNT
from layerfair.aggregation.ranks import compute_outlier_limit, get_lower_median
from layerfair.aggregation.records import MemberLoss
from layerfair.protocol.primary_metric import DEFAULT_PRIMARY_METRIC, is_ranking_metric

Outcome = Literal["won", "lost", "undecided"]

_STALLED_INTERVAL_COUNT = 3
# A clipped loss may be a lie, so it delays each release by at most this many candidates.
_MAX_HARM_DELAY_COUNT = 3
# A strong win exceeds this multiple of the noise, and twice the margin for absent members.
_STRONG_NOISE_RATIO = 3
_CLIPPED_LOSS_NOTE = "; the largest losses were clipped"
_ADJUSTMENT = "after clipping and omitting noise"


@dataclass(frozen=True)
class ReleaseState:
    """What one decision passes to the next. The default is the state of a new model."""

    # Consecutive candidates that were clearly worse than the current release. A smaller decline
    # counts as the first of them.
    decline_count: int = 0
    # Whether training has already been restored from the current release.
    has_restored: bool = False
    # The rounds whose candidates had any decline, since the current release or the last return.
    declined_round_count: int = 0
    # The metric of `members` and `absence_cost`.
    metric: Metric | None = None
    members: dict[str, MemberScore] = field(default_factory=dict)
    # The result of `estimate_absence_cost` when the current release won.
    absence_cost: float = 0.0
    # Candidates since then that lost only because members were absent.
    delayed_count: int = 0
    # Candidates since then that lost only because of clear losses that were clipped.
    harm_delay_count: int = 0
    # Members with such a loss from the current release. They cannot delay the next one.
    overruled_member_ids: tuple[str, ...] = ()
    # Members with rows but no score in `metric`. Only their counts of missed candidates are used.
    unscored_members: dict[str, MemberScore] = field(default_factory=dict)
    # The latest winner, unless it has been released.
    winner: Winner | None = None
    # The members that the release serves worse than an earlier one did.
    falls: dict[str, MemberFall] = field(default_factory=dict)
    # The clear falls on lost candidates, by members that have been absent and unlisted since.
    refused_falls: dict[str, MemberFall] = field(default_factory=dict)

    @property
    def is_decline_confirmed(self) -> bool:
        """Whether the regression guard may restore its good version, as it does when unpaired."""
        return self.decline_count > 0 and not self.has_restored


@dataclass(frozen=True)
class ReleaseDecision:
    """`reason` names no member and contains no score."""

    outcome: Outcome
    reason: str
    missing_member_ids: tuple[str, ...] = ()
    # Whether the next round must restore training from the current release.
    should_restore: bool = False
    # Whether it would have been the first release, but is worse than the initial model.
    is_worse_than_initial: bool = False
    # Whether the release's own scores have clearly fallen, which only new data can cause.
    has_data_shifted: bool = False
    # If it won, the members for which it is clearly worse than an earlier release.
    harmed_member_ids: tuple[str, ...] = ()


class _Result(NamedTuple):
    has_won: bool
    reason: str
    # Whether the overall score differs by more than a clear change, beyond its noise.
    is_clear: bool = False
    is_delayed: bool = False
    # Whether it won by so much that the missing members would hardly reverse that.
    is_strong: bool = False
    # Whether it is worse beyond noise, and has a higher loss, as a model that overfits does.
    has_declined: bool = False


def have_releases_stalled(version: int, decided_version: int, interval: int) -> bool:
    """`decided_version` is that of the last candidate that won or lost, or the model's first."""
    return version - decided_version > _STALLED_INTERVAL_COUNT * max(2, interval)


def reset_comparisons(state: ReleaseState) -> ReleaseState:
    """Return the state after a release or a rollback."""
    return replace(
        state,
        decline_count=0,
        declined_round_count=0,
        has_restored=False,
        delayed_count=0,
        harm_delay_count=0,
    )


def release_winner(state: ReleaseState) -> ReleaseState:
    """Return the state in which the latest winner is the release."""
    if (winner := state.winner) is None:
        return state
    return replace(
        state,
        members=record_release(state.members, winner),
        unscored_members=record_release(state.unscored_members, winner),
        absence_cost=winner.absence_cost,
        falls=winner.falls,
        winner=None,
    )


def restart_absence_margin(state: ReleaseState) -> ReleaseState:
    """Return the state in which the release is no older than any candidate that `state` counts."""
    known = state.members | state.unscored_members
    counts = {key: member.missed_count for key, member in known.items()}
    outlier_limit = compute_outlier_limit(len(state.members))
    absence_cost = estimate_absence_cost(state.members, outlier_limit) if state.members else 0.0
    return release_winner(replace(state, winner=Winner({}, counts, absence_cost, state.falls)))


def _count_missed_candidate(
    state: ReleaseState, member_ids: Collection[str], present_ids: Collection[str]
) -> ReleaseState:
    if winner := state.winner:
        absent_ids = set(member_ids).difference(present_ids)
        counts = {key: count for key, count in winner.missed_counts.items() if key in absent_ids}
        winner = replace(winner, missed_counts=counts)
    return replace(
        state,
        members=record_attendance(state.members, member_ids, present_ids),
        unscored_members=record_attendance(state.unscored_members, member_ids, present_ids),
        winner=winner,
        falls={key: fall for key, fall in state.falls.items() if key in member_ids},
        refused_falls={key: fall for key, fall in state.refused_falls.items() if key in member_ids},
    )


def decide_candidate(
    state: ReleaseState,
    evaluations: Mapping[str, PairedEvaluation],
    member_ids: Collection[str],
    *,
    age: int,
    interval: int,
    has_release: bool,
    active_count: int,
    is_automatic: bool = True,
    primary_metric: Metric = DEFAULT_PRIMARY_METRIC,
    earlier_losses: Mapping[str, MemberLoss] | None = None,
    is_following_shift: bool = False,
) -> tuple[ReleaseDecision, ReleaseState] | None:
    """Return the decision on the open candidate and the next state, or None to keep waiting.

    `member_ids` are the enrolled members, of which `active_count` have recently trained. `age` is
    the number of versions published since members could first download the candidate. Unless
    `is_automatic`, the caller must call `release_winner` when it releases a winner. Without a
    release, the candidate is compared with `earlier_losses`, which are `AggregatorState.losses`.
    `is_following_shift` is that of the `CandidateSchedule`.
    """
    missing_ids = tuple(sorted(set(member_ids) - evaluations.keys()))
    age -= 1  # Members may learn of a candidate only with the next version.
    if missing_ids and age < 2:
        return None
    measured = {
        member_id: pair
        for member_id in sorted(evaluations.keys() & set(member_ids))
        if (pair := evaluations[member_id]).candidate.sample_count
        and (not has_release or (pair.release and pair.release.sample_count))
    }
    outlier_limit = compute_outlier_limit(max(len(state.members), len(measured), active_count))
    quorum = min(2 * outlier_limit, active_count // 2) + 1
    if len(measured) < quorum:
        if missing_ids and age < max(interval, min(2 * quorum, RECENT_ROUND_COUNT)):
            return None
        return ReleaseDecision("undecided", "too few members evaluated it", missing_ids), state
    if not has_release and is_worse_than_initial(measured, earlier_losses or {}, outlier_limit):
        reason = "its loss is higher than the initial model's"
        return ReleaseDecision("lost", reason, missing_ids, is_worse_than_initial=True), state
    can_follow_shift = has_release and is_automatic
    has_shifted = can_follow_shift and _has_data_shifted(state, measured, outlier_limit)
    if not is_following_shift:  # Otherwise a missed candidate is no absence of a whole interval.
        state = _count_missed_candidate(state, member_ids, evaluations)
    result, state = _compare_models(
        state, measured, has_release, outlier_limit, quorum, primary_metric
    )
    # A close result waits for returning members, until just before the next candidate is due.
    min_age = interval / 2 if result.is_clear or result.is_strong else interval - 2
    is_certain = result.is_clear and 2 * len(measured) > active_count
    if missing_ids and age < min_age and not (is_certain or has_shifted or is_following_shift):
        return None
    outcome: Outcome = "won" if result.has_won else "lost"
    decision = ReleaseDecision(outcome, result.reason, missing_ids, has_data_shifted=has_shifted)
    if result.has_won:
        falls = state.winner.falls if state.winner else state.falls
        decision = replace(decision, harmed_member_ids=list_clear_falls(falls))
        state = replace(release_winner(state), refused_falls={}) if is_automatic else state
        return decision, reset_comparisons(state)
    if is_following_shift:  # The first steps on new data can be worse than the outdated release.
        return decision, replace(state, refused_falls={})
    decline_count = state.decline_count + 1 if result.is_clear else int(result.has_declined)
    should_restore = has_release and decline_count > 1 and not state.has_restored
    round_count = state.declined_round_count + interval * (has_release and decline_count > 0)
    if round_count >= MAX_DECLINED_ROUND_COUNT:
        should_restore, round_count = True, 0
    return replace(decision, should_restore=should_restore), replace(
        state,
        declined_round_count=round_count,
        decline_count=decline_count,
        has_restored=state.has_restored or should_restore,
        delayed_count=state.delayed_count + result.is_delayed,
    )


def _has_data_shifted(
    state: ReleaseState, measured: Mapping[str, PairedEvaluation], outlier_limit: int
) -> bool:
    """Return whether most members' scores of the release are clearly below their earlier ones."""
    if state.metric is None:
        return False
    pairs = collect_score_pairs(
        {key: measured[key] for key in measured if key in state.members}, state.metric
    )
    if len(pairs.member_ids) <= 2 * outlier_limit:
        return False
    falls = [state.members[key].smoothed for key in pairs.member_ids] - pairs.release
    return get_lower_median(falls) > compute_clear_change(pairs)


def _record_pairs(
    state: ReleaseState, pairs: ScorePairs, measured_ids: Collection[str]
) -> ReleaseState:
    if pairs.metric != state.metric:
        members = convert_absent_members(state.members, state.metric, pairs)
        winner = state.winner and replace(state.winner, scores={}, absence_cost=0.0)
        state = replace(
            state, metric=pairs.metric, members=members, absence_cost=0.0, winner=winner
        )
    members = record_scores(state.members, pairs)
    unscored = dict.fromkeys(measured_ids, MemberScore(0.0, 0.0)) | state.unscored_members
    unscored = {key: member for key, member in unscored.items() if key not in members}
    return replace(state, members=members, unscored_members=unscored)


def _compare_models(
    state: ReleaseState,
    measured: Mapping[str, PairedEvaluation],
    has_release: bool,
    outlier_limit: int,
    quorum: int,
    primary_metric: Metric,
) -> tuple[_Result, ReleaseState]:
    """Return the result, and `state` with the members' scores. A tie goes to the next metric."""
    result = _compare_failures(measured, outlier_limit)
    if not has_release:
        result = result or _Result(True, "it is the first release of this model", is_strong=True)
    if all_pairs := list_score_pairs(measured, quorum, primary_metric):
        pairs = all_pairs[0]
        state = _record_pairs(state, pairs, measured)
        absent_falls = {key: f for key, f in state.refused_falls.items() if key not in measured}
        state = replace(state, refused_falls=absent_falls)
        known = state.members | state.unscored_members
        clear_change = compute_clear_change(pairs)
        absence_cost = estimate_absence_cost(state.members, outlier_limit)
        margin = max(0.0, absence_cost - state.absence_cost)
        # Present members without a score must not dilute the margin for the others.
        margin += clear_change * max(
            estimate_forgetting(group, outlier_limit) for group in (state.members, known)
        )
        # Absent members do not delay a gain that is clear both overall and for the worst-off.
        margin = min(margin, 2 * clear_change)
        margin *= state.delayed_count < MAX_MISSED_COUNT
        counted = drop_noisy_members(pairs, outlier_limit)
        credit = estimate_unserved_gain(counted, state.members, outlier_limit, margin)
        compared = [*list_minority_pairs(measured, pairs, primary_metric), pairs]
        if result is None:
            result = _compare_scores(pairs, state.members, outlier_limit, margin, credit)
            for other in all_pairs[1:]:
                if result is None:
                    compared.append(other)
                    other_margin = margin / clear_change * compute_clear_change(other)
                    members = record_scores({}, other)
                    result = _compare_scores(other, members, outlier_limit, other_margin)
            if result and result.has_won:
                result, state = _check_harm(
                    result, state, measured, compared, outlier_limit, primary_metric
                )
            elif result:
                result = result._replace(
                    has_declined=has_declined(measured, compared[-1], outlier_limit)
                )
        if result and result.has_won:
            scores = dict(zip(pairs.member_ids, pairs.candidate.tolist(), strict=True))
            counts = {key: m.missed_count for key, m in known.items() if m.missed_count}
            falls = record_falls(state.falls, measured, compared, outlier_limit, primary_metric)
            falls = add_clear_falls(falls, absent_falls)
            state = replace(state, winner=Winner(scores, counts, absence_cost, falls))
        # If most members clearly fall too, the present ones show whether a later one has recovered.
        elif get_lower_median(compared[-1].gains) >= -compute_clear_change(compared[-1]):
            falls = record_falls({}, measured, compared, outlier_limit, primary_metric)
            clear_falls = {key: falls[key] for key in list_clear_falls(falls)}
            state = replace(state, refused_falls=absent_falls | clear_falls)
    elif result and result.has_won:
        state = replace(state, winner=None)
    return result or _Result(False, "its scores equal the release's"), state


def describe_harm(
    evaluations: Mapping[str, PairedEvaluation],
    pairs: ScorePairs,
    outlier_limit: int,
    primary_metric: Metric,
) -> str | None:
    """Return why a candidate that won by `pairs` would lose for harming members, if it would."""
    members = record_scores({}, pairs)
    result = _compare_scores(pairs, members, outlier_limit)
    win = _Result(True, "", is_clear=bool(result and result.has_won and result.is_clear))
    compared = [*list_minority_pairs(evaluations, pairs, primary_metric), pairs]
    result, _ = _check_harm(
        win, ReleaseState(), evaluations, compared, outlier_limit, primary_metric
    )
    return None if result.has_won else result.reason


def _check_harm(
    win: _Result,
    state: ReleaseState,
    measured: Mapping[str, PairedEvaluation],
    compared: Sequence[ScorePairs],
    outlier_limit: int,
    primary_metric: Metric,
) -> tuple[_Result, ReleaseState]:
    """Return a loss if `win` harms members that its gains omit or clip, and otherwise `win`.

    The last of `compared` is the deciding metric. Those before it tie, but only after clipping, or
    too few members report them.
    """
    deciding = compared[-1]
    counted = [drop_noisy_members(pairs, outlier_limit) for pairs in compared]
    levelled = [(pairs, excuse_levelling(pairs, outlier_limit)) for pairs in counted]
    falling_ids = {member_id for group in levelled for member_id in list_falling_members(*group)}
    harmed_ids = set(list_failing_members(measured)).union(*map(list_harmed_members, counted))
    other_gain = max(0.0, count_clear_changes(counted[-1]))
    groups = list_uncompared_groups(measured, deciding, outlier_limit, primary_metric)
    for pairs, excused_loss in groups:
        harmed_ids.update(list_harmed_members(pairs, excused_loss, other_gain))
        # A gain in `deciding` has no equivalent in loss, so a clear one is only delayed.
        is_delayed = (
            win.is_clear and pairs.metric == "loss" and is_rare_class_tradeoff(pairs, deciding)
        )
        group_falling_ids = list_falling_members(pairs, excused_loss)
        if not is_delayed:
            falling_ids.update(group_falling_ids)
        # The spread between members counts as chance in `is_group_harmed`, which can hide falls.
        if len(group_falling_ids) <= outlier_limit and not is_group_harmed(
            pairs, excused_loss, outlier_limit
        ):
            continue
        if not is_delayed:
            reason = f"is worse for the members that report no {_name_metric(deciding)}"
            return _Result(False, f"its {_name_metric(pairs)} {reason}"), state
        harmed_ids.update(pairs.member_ids)
    if len(falling_ids) > outlier_limit or any(
        has_group_fallen(*group, outlier_limit) for group in levelled
    ):
        return _Result(False, "it is clearly worse for too many members"), state
    if harmed_ids and _CLIPPED_LOSS_NOTE not in win.reason:
        win = win._replace(reason=win.reason + _CLIPPED_LOSS_NOTE)
    if any(pairs.gains.min() < -SCORE_TOLERANCE for pairs, _ in groups):
        note = f"losses of members that report no {_name_metric(deciding)} were excused or clipped"
        win = win._replace(reason=f"{win.reason}; {note}")
    if is_ranking_metric(deciding.metric) and has_balanced_accuracy_collapsed(
        measured, outlier_limit
    ):
        reason = "its balanced accuracy is clearly worse"
        if not win.is_clear:  # With a clearly better ranking, another threshold can restore it.
            return _Result(False, reason), state
        win = win._replace(reason=f"{win.reason}; {reason}")
    is_new_harm = not harmed_ids.issubset(state.overruled_member_ids)
    is_unconfirmed = len(falling_ids | state.refused_falls.keys()) > outlier_limit
    if (is_new_harm or is_unconfirmed) and state.harm_delay_count < _MAX_HARM_DELAY_COUNT:
        state = replace(state, harm_delay_count=state.harm_delay_count + 1)
        reason = "an earlier candidate was clearly worse for members that are absent"
        return _Result(
            False, "it is clearly worse for a few members" if is_new_harm else reason
        ), state
    if any(pair.candidate.loss is None for pair in measured.values()):
        win = win._replace(reason=f"where its evaluation did not fail, {win.reason}")
    return win, replace(state, overruled_member_ids=tuple(sorted(harmed_ids)))


def _name_metric(pairs: ScorePairs) -> str:
    return pairs.metric.replace("_", " ")


def _compare_failures(
    evaluations: Mapping[str, PairedEvaluation], outlier_limit: int
) -> _Result | None:
    """Return None unless failed evaluations decide the comparison."""
    pairs = evaluations.values()
    failed_count = sum(pair.candidate.loss is None for pair in pairs)
    excess = failed_count - sum(bool(pair.release and pair.release.loss is None) for pair in pairs)
    tolerated_count = min(outlier_limit, (len(pairs) - 1) // 2)
    if 2 * failed_count > len(pairs):
        return _Result(False, "most of its evaluations failed", 2 * excess > len(pairs))
    if excess > tolerated_count:
        return _Result(False, "too many of its evaluations failed")
    if -excess > tolerated_count:
        return _Result(True, "members can evaluate it, but no longer the release")
    return None


def _compare_scores(
    pairs: ScorePairs,
    members: Mapping[str, MemberScore],
    outlier_limit: int,
    margin: float = 0.0,
    credit: float = 0.0,
) -> _Result | None:
    """Return None for a tie.

    The sum of the two gains must exceed its noise by `margin`, unless `credit`, which is the result
    of `estimate_unserved_gain`, offsets each of them.
    """
    overall, worst_off = estimate_gains(
        drop_noisy_members(pairs, outlier_limit), members, outlier_limit
    )
    total, lower_gain = overall.mean + worst_off.mean, min(overall.mean, worst_off.mean)
    noise = (overall.standard_error + worst_off.standard_error) / 2
    is_clear = abs(overall.mean) - 2 * overall.standard_error > compute_clear_change(pairs)
    subject = f"its {_name_metric(pairs)}"
    reported_overall, reported_worst = compute_reported_gains(pairs)
    note = _CLIPPED_LOSS_NOTE * has_clipped_loss(pairs, members, outlier_limit)
    if lower_gain >= 0 and total > noise + margin:
        is_strong = total > _STRONG_NOISE_RATIO * noise + 2 * margin
        reason = f"{subject} {_describe_win(reported_overall, reported_worst)}{note}"
        return _Result(True, reason, is_clear, is_strong=is_strong)
    if credit and credit + lower_gain > 0:
        reason = "improves greatly for members that no release has served"
        if reported_overall >= 0 and reported_worst > 0:
            reason = "improves more for the worst-off than it falls for others"
        return _Result(True, f"{subject} {reason}{note}")
    if overall.mean < 0:
        reason = f"{subject} is {'clearly ' * is_clear}worse overall"
        return _Result(False, reason + f" {_ADJUSTMENT}" * (reported_overall >= 0), is_clear)
    if worst_off.mean < 0:
        reason = f"{subject} is worse for the worst-off"
        return _Result(False, reason + f" {_ADJUSTMENT}" * (reported_worst >= 0))
    if total > noise:
        reason = f"{subject} is only slightly better, and members are absent"
        return _Result(False, reason, is_delayed=True)
    return _Result(False, f"{subject} is no better beyond noise") if total else None


def _describe_win(overall_gain: float, worst_gain: float) -> str:
    """Describe a win by the result of `compute_reported_gains`, which its report shows."""
    gains = {"on average": overall_gain, "for the worst 10%": worst_gain}
    if worse_for := " and ".join(name for name, gain in gains.items() if gain < -SCORE_TOLERANCE):
        return f"is better {_ADJUSTMENT}, but worse {worse_for}"
    if worst_gain > SCORE_TOLERANCE:
        return "is better for the worst-off, and no worse overall"
    if overall_gain > SCORE_TOLERANCE:
        return "is better overall, and no worse for the worst-off"
    return f"is better {_ADJUSTMENT}"
