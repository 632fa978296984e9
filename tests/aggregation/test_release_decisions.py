"""The paired comparison of a candidate with the release."""

from itertools import pairwise

import numpy as np
import pytest

from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import EvaluationSummary
from layerfair.aggregation.releases import PairedEvaluation, ReleaseState, decide_candidate


def report_accuracy(score, row_count=100):
    return EvaluationSummary(0.5, float(score), int(row_count))


def report_loss(score, row_count=100):
    return EvaluationSummary(None if np.isnan(score) else 1 - float(score), None, int(row_count))


class Decisions:
    """A sequence of decisions, which starts with a release that has the given scores."""

    def __init__(self, scores, report=report_accuracy, row_counts=100, absent=()):
        self.state, self.report = ReleaseState(), report
        self.member_ids = [f"m{index}" for index in range(len(scores))]
        self.row_counts = np.broadcast_to(row_counts, len(scores))
        assert self.decide_candidate(scores, None, absent).outcome == "won"

    def decide_candidate(self, candidate, release, absent=(), age=9):
        evaluations = {
            member_id: PairedEvaluation(
                self.report(candidate[index], self.row_counts[index]),
                None if release is None else self.report(release[index], self.row_counts[index]),
            )
            for index, member_id in enumerate(self.member_ids)
            if index not in absent
        }
        result = decide_candidate(
            self.state,
            evaluations,
            self.member_ids,
            age=age,
            interval=10,
            has_release=release is not None,
            active_count=len(self.member_ids),
        )
        if result is None:
            return None
        self.state = decode_json(ReleaseState, encode_json(result[1]))
        return result[0]


each_report = pytest.mark.parametrize("report", [report_accuracy, report_loss])


@each_report
@pytest.mark.parametrize("gain", [-0.005, 0.005])
@pytest.mark.parametrize(
    ("member_count", "liar_count"),
    [(1, 0), (2, 0), (3, 1), (5, 1), (40, 1), (600, 12), (3000, 150)],
)
def test_liars_neither_force_nor_block_a_release(member_count, liar_count, gain, report):
    release = np.random.default_rng(0).uniform(0.7, 0.9, member_count)
    is_liar = np.arange(member_count) < liar_count
    decisions = Decisions(release, report, np.where(is_liar, 10**12, 100))
    # A false loss cannot be told from a true one, so it delays one release by three candidates.
    delay_count = 3 * bool(liar_count)
    for index in range(delay_count + 5):
        decision = decisions.decide_candidate(
            np.where(is_liar, gain < 0, release + gain), np.where(is_liar, gain > 0, release)
        )
        is_win_expected = gain > 0 and index >= delay_count
        assert (decision.outcome == "won", decision.should_restore) == (is_win_expected, False)


@each_report
@pytest.mark.parametrize(("member_count", "liar_count"), [(3, 1), (5, 1), (40, 1), (600, 12)])
@pytest.mark.parametrize(("claimed_loss", "gain"), [(0.04, 0.001), (0.5, 0.26)])
def test_liars_delay_no_release_unless_a_clear_loss_outweighs_the_gains(
    member_count, liar_count, claimed_loss, gain, report
):
    release, is_liar = np.full(member_count, 0.6), np.arange(member_count) < liar_count
    decisions = Decisions(release, report, np.where(is_liar, 10**12, 100))
    candidate = release + np.where(is_liar, -claimed_loss, gain)
    for _ in range(3):
        assert decisions.decide_candidate(candidate, release).outcome == "won"


@pytest.mark.parametrize(
    ("worst_gain", "other_gain", "outcome"),
    [(0.05, -0.002, "won"), (-0.05, 0.02, "lost"), (0.05, -0.02, "lost"), (0, 0, "lost")],
)
def test_candidate_must_serve_both_the_worst_off_and_all(worst_gain, other_gain, outcome):
    is_worst = np.arange(100) < 15
    release = np.where(is_worst, 0.7, 0.9)
    candidate = release + np.where(is_worst, worst_gain, other_gain)
    assert Decisions(release).decide_candidate(candidate, release).outcome == outcome


@each_report
@pytest.mark.parametrize("member_count", [5, 40])
def test_large_gain_of_one_unserved_member_counts_once(member_count, report):
    release, candidate = np.full(member_count, 0.95), np.full(member_count, 0.94)
    release[0], candidate[0] = 0, 0.9
    decisions = Decisions(release, report)
    outcomes = [decisions.decide_candidate(candidate, release).outcome for _ in range(2)]
    assert outcomes == ["won", "lost"]


def test_member_that_a_release_served_cannot_claim_to_be_new():
    release, candidate = np.full(40, 0.9), np.full(40, 0.89)
    decisions = Decisions(release, absent=[0])
    assert decisions.decide_candidate(candidate, release).outcome == "lost"
    release[0] = 0
    assert decisions.decide_candidate(candidate, release).outcome == "lost"


def test_false_loss_forces_no_release_between_equal_accuracies():
    decisions = Decisions([0.2] * 10, lambda loss, _: EvaluationSummary(loss, 0.9, 100))
    assert decisions.decide_candidate([0.25] * 10, [100] + [0.2] * 9).outcome == "lost"


@pytest.mark.parametrize(("member_count", "liar_count"), [(40, 1), (600, 12)])
@pytest.mark.parametrize("claim_count", [1, 3])
@pytest.mark.parametrize("harmed_share", [0.1, 1])
def test_false_new_members_cost_at_most_their_share_of_one_score(
    member_count, liar_count, claim_count, harmed_share
):
    is_liar = np.arange(member_count) < liar_count
    is_harmed = np.arange(member_count)[::-1] < harmed_share * member_count

    def measure_total_loss(decline):
        scores = initial = np.where(is_harmed, 0.85, 0.9)
        decisions = Decisions(scores, absent=range(liar_count))
        for before, after in pairwise(np.linspace(0, 0.9, claim_count + 1)):
            candidate = scores - decline * is_harmed
            pair = np.where(is_liar, after, candidate), np.where(is_liar, before, scores)
            scores = candidate if decisions.decide_candidate(*pair).outcome == "won" else scores
        return (initial - scores).max()

    # The comparison's worst-off are three tenths of the members, so one tenth can lose more.
    limit = 0.9 * liar_count / member_count * max(1, 0.3 / harmed_share)
    assert 0 < max(map(measure_total_loss, np.geomspace(0.002, 0.2, 15))) <= limit


@pytest.mark.parametrize(("gain", "outcome"), [(0.1, "won"), (-0.1, "lost")])
def test_clear_result_of_most_members_is_decided_early(gain, outcome):
    decisions = Decisions(release := np.full(10, 0.8))
    assert decisions.decide_candidate(release + gain, release, range(5), age=3) is None
    assert decisions.decide_candidate(release + gain, release, range(4), age=3).outcome == outcome


def test_gain_within_the_noise_keeps_the_release():
    decision = Decisions([0.8, 0.8]).decide_candidate([0.82, 0.781], [0.8, 0.8])
    assert (decision.outcome, "noise" in decision.reason) == ("lost", True)


@pytest.mark.parametrize(("positive_count", "outcome"), [(1, "won"), (2, "won"), (10, "lost")])
def test_only_members_with_one_or_two_positive_rows_are_omitted_as_noise(positive_count, outcome):
    def report_auc(score, row_count):
        return EvaluationSummary(0.5, 0.9, 1000, 0.5, float(score), int(row_count))

    release = np.full(12, 0.8)
    decisions = Decisions(release, report_auc, [4 * positive_count] * 3 + [4000] * 9)
    candidate = release + ([-0.1] * 3 + [0.01] * 9)
    assert decisions.decide_candidate(candidate, release).outcome == outcome


def test_auc_decides_although_most_members_have_no_positive_rows():
    def report_classifier(quality, row_count):
        auc = quality if row_count else None
        return EvaluationSummary(quality, 1 - quality, 100, auc and 1 - auc, auc, int(row_count))

    decisions = Decisions([0.6] * 10, report_classifier, [40] * 4 + [0] * 6)
    decision = decisions.decide_candidate([0.9] * 10, [0.6] * 10)
    assert (decision.outcome, "auc" in decision.reason) == ("won", True)


@pytest.mark.parametrize(("loss", "outcome"), [(-3, "won"), (-1, "lost")])
def test_loss_decides_between_equal_accuracies(loss, outcome):
    decisions = Decisions([-2] * 3, lambda value, _: EvaluationSummary(value, 1.0, 10))
    assert decisions.decide_candidate([loss] * 3, [-2] * 3).outcome == outcome


@pytest.mark.parametrize(("failed_count", "outcome"), [(1, "won"), (3, "lost"), (10, "lost")])
def test_candidate_that_several_members_cannot_evaluate_loses(failed_count, outcome):
    candidate, release = np.where(np.arange(10) < failed_count, np.nan, 0.9), np.full(10, 0.8)
    decisions = Decisions(release, report_loss)
    outcomes = [decisions.decide_candidate(candidate, release).outcome for _ in range(4)]
    assert outcomes == ["lost"] * 3 + [outcome]


def test_release_that_members_can_no_longer_evaluate_is_replaced():
    decisions = Decisions([0.8] * 3, report_loss)
    assert decisions.decide_candidate([0.1] * 3, [np.nan] * 3).outcome == "won"


def test_decision_waits_for_missing_members_and_a_quorum_for_bounded_times():
    candidate, release = np.full(10, 0.84), np.full(10, 0.8)
    decisions = Decisions(release)
    assert decisions.decide_candidate(candidate, release, age=0).outcome == "won"
    assert decisions.decide_candidate(candidate, release, [3], age=5) is None
    assert decisions.decide_candidate(candidate, release, [3], age=6).missing_member_ids == ("m3",)
    close = release + np.resize([0.03, -0.015], 10)
    assert decisions.decide_candidate(close, release, [3], age=8) is None
    assert decisions.decide_candidate(close, release, [3], age=9).outcome == "lost"
    assert decisions.decide_candidate(candidate, release, range(8), age=10) is None
    assert decisions.decide_candidate(candidate, release, range(8), age=11).outcome == "undecided"


@pytest.mark.parametrize("absent_groups", [[range(10)], [range(10), range(10, 20)]])
def test_absence_of_worst_off_members_delays_a_small_gain_for_a_bounded_time(absent_groups):
    release = np.where(np.arange(100) < 20, 0.7, 0.9)
    decisions = Decisions(release)
    outcomes = [
        decisions.decide_candidate(release + 0.002, release, absent).outcome
        for absent in absent_groups * 81
    ]
    assert outcomes.index("won") == 80
    decisions = Decisions(release)
    assert decisions.decide_candidate(release + 0.002, release, range(50, 90)).outcome == "won"
    assert decisions.decide_candidate(release + 0.02, release, range(10)).outcome == "won"


@each_report
@pytest.mark.parametrize("absent_score", [0.88, 0.92])
def test_slow_progress_is_not_released_while_a_well_served_group_is_absent(absent_score, report):
    release = np.where(np.arange(100) < 15, absent_score, 0.9)
    decisions, outcomes = Decisions(release, report), []
    for candidate in release + 0.0003 * np.arange(1, 61)[:, None]:
        outcomes.append(decisions.decide_candidate(candidate, release, range(15)).outcome)
        release = candidate if outcomes[-1] == "won" else release
    assert "won" not in outcomes[2:]
    assert decisions.decide_candidate(candidate, release).outcome == "won"


@pytest.mark.parametrize(("absent_count", "gain"), [(15, 0.051), (60, 0.051), (5, 0.001)])
def test_long_absence_delays_no_clear_gain_and_needs_more_than_the_outliers(absent_count, gain):
    decisions = Decisions(release := np.full(100, 0.9))
    for _ in range(70):
        decisions.decide_candidate(release, release, range(absent_count))
    assert decisions.decide_candidate(release + gain, release, range(absent_count)).outcome == "won"


def test_members_that_attend_in_turn_delay_no_gain_above_their_presumed_loss():
    decisions, outcomes = Decisions(release := np.full(140, 0.8)), []
    for index in range(30):
        absent = [i for i in range(70) if i % 14 != index % 14]
        gain = 0.06 if index < 14 else 0.0013
        outcomes.append(decisions.decide_candidate(release + gain, release, absent).outcome)
    assert set(outcomes) == {"won"}


@pytest.mark.parametrize(("loss", "expected_outcome"), [(0.499, "lost"), (0.4, "won")])
def test_margin_for_absent_members_also_applies_after_a_tie(loss, expected_outcome):
    decisions = Decisions(release := [0.5] * 10, lambda x, _: EvaluationSummary(x, 0.9, 100))
    for _ in range(5):
        decisions.decide_candidate(release, release, range(3))
    assert decisions.decide_candidate([loss] * 10, release, range(3)).outcome == expected_outcome


@each_report
def test_absent_members_keep_their_margin_if_the_metric_changes(report):
    release = np.where(np.arange(12) < 4, 0.7, 0.9)
    decisions = Decisions(release, lambda x, _: EvaluationSummary(0.5, 0.9, 100, None, x, 100))
    decisions.report = report
    outcomes = [decisions.decide_candidate(release + 1e-4, release, range(4)) for _ in range(5)]
    assert all(decision.reason.endswith("members are absent") for decision in outcomes)
    assert decisions.decide_candidate(release + 1e-4, release).outcome == "won"


@pytest.mark.parametrize("absence_end", ["revocation", "return", "expiry"])
def test_earlier_absence_of_another_group_does_not_cancel_the_margin(absence_end):
    decisions = Decisions(release := np.full(12, 0.8))
    for _ in range(69):
        decisions.decide_candidate(release, release, range(9, 12))
    assert decisions.decide_candidate(release + 0.1, release, range(9, 12)).outcome == "won"
    for _ in range(10 if absence_end == "expiry" else 5):
        decisions.decide_candidate(release, release, range(6, 12))
    if absence_end == "revocation":
        del decisions.member_ids[9:]
    absent = range(6, 9 if absence_end == "return" else 12)
    assert decisions.decide_candidate(release + 0.001, release, absent).outcome == "lost"


@pytest.mark.parametrize(("decline", "expected_indices"), [(0.02, []), (0.2, [1])])
def test_only_a_lasting_clear_decline_restores_training_and_only_once(decline, expected_indices):
    decisions = Decisions(release := np.linspace(0.7, 0.9, 10))
    results = [decisions.decide_candidate(release - decline, release) for _ in range(6)]
    assert (
        np.flatnonzero([result.should_restore for result in results]).tolist() == expected_indices
    )


@each_report
@pytest.mark.parametrize("member_count", [3, 5, 40])
def test_clear_loss_of_one_member_delays_a_release_whose_reason_states_it(member_count, report):
    release, candidate = np.full(member_count, 0.9), np.full(member_count, 0.902)
    candidate[0] = 0.2
    decisions = Decisions(release, report, 1000)
    results = [decisions.decide_candidate(candidate, release) for _ in range(4)]
    assert [result.outcome for result in results] == ["lost"] * 3 + ["won"]
    assert results[-1].reason.endswith(
        "but worse on average and for the worst 10%; the largest losses were clipped"
    )


def test_liars_that_take_turns_delay_each_release_by_at_most_three_candidates():
    decisions, outcomes = Decisions(release := np.full(60, 0.9)), []
    for index in range(12):
        candidate = np.where(np.arange(60) == index % 3, 0, release + 0.002)
        outcomes.append(decisions.decide_candidate(candidate, release).outcome)
    assert "lost" * 4 not in "".join(outcomes)


def test_reason_agrees_with_the_unclipped_scores():
    generator, reasons = np.random.default_rng(0), set()
    for _ in range(300):
        release = generator.uniform(0.6, 0.8, 10)
        candidate = release + 0.005 + 0.005 * generator.standard_t(2, 10).clip(-30, 30)
        decisions = Decisions(release, row_counts=generator.integers(10, 1000, 10))
        decision = decisions.decide_candidate(candidate, release)
        gains, worst_gain = np.sort(candidate - release), candidate.min() - release.min()
        reasons.add(reason := decision.reason)
        if "no worse" in reason:
            assert min(gains.mean(), worst_gain) >= 0
        if reason.endswith("is worse for the worst-off"):
            assert worst_gain < 0
        if decision.outcome == "won" and gains[0] < 0:
            assert "losses were clipped" in reason
    assert len(reasons) > 5


def report_one_class(scores, row_count):
    """`scores` is the accuracy, the balanced accuracy and the AUC. 0 rows means one class."""
    accuracy, *others = scores
    return EvaluationSummary(0.5, accuracy, 1000, *(others if row_count else [None] * 2), row_count)


@pytest.mark.parametrize(
    ("one_class_count", "accuracy", "balanced_accuracy", "expected_outcome"),
    [
        (14, 0.6, 0.5, "lost"),
        (2, 0.9, 0.5, "lost"),
        (14, 0.99, 0.5, "won"),
        (14, 0.9, 0.8, "won"),  # The release never predicts the rare class.
        (1, 0.6, 0.5, "won"),  # One member may be lying.
    ],
)
def test_members_without_the_deciding_metric_are_compared_on_their_own(
    one_class_count, accuracy, balanced_accuracy, expected_outcome
):
    def list_scores(of_one_class, of_others):
        return [of_one_class] * one_class_count + [of_others] * (20 - one_class_count)

    release = list_scores([0.99], [0.97, 0.5, 0.9])
    candidate = list_scores([accuracy], [0.97, balanced_accuracy, 0.92])
    decisions = Decisions(
        release, lambda scores, count: report_one_class(scores, int(count)), list_scores(0, 200)
    )
    outcomes = [decisions.decide_candidate(candidate, release).outcome for _ in range(4)]
    assert outcomes[-1] == expected_outcome


def test_liar_offsets_no_more_among_members_with_skewed_row_counts():
    release, candidate = np.full(40, 0.95), np.full(40, 0.924)
    release[25], candidate[25] = 0, 0.95
    decisions = Decisions(release, row_counts=np.geomspace(30, 30_000, 40))
    assert decisions.decide_candidate(candidate, release).outcome == "lost"


@pytest.mark.parametrize("fallen_score", [-0.4, np.nan])
def test_winner_names_a_harmed_member_until_its_score_is_regained(fallen_score):
    decisions = Decisions(release := np.full(40, 0.6), report_loss, 1000)
    harmed_ids = []
    for own_score in (fallen_score, fallen_score, 0.6):
        candidate = np.append(own_score, release[1:] + 0.05)
        attempts = (decisions.decide_candidate(candidate, release) for _ in range(4))
        decision = next(attempt for attempt in attempts if attempt.outcome == "won")
        harmed_ids.append(decision.harmed_member_ids)
        release = candidate
    assert harmed_ids == [("m0",), ("m0",), ()]


@pytest.mark.parametrize("fallen_score", [-0.4, np.nan])
def test_fall_that_was_repaired_during_an_absence_ends(fallen_score):
    decisions = Decisions(release := np.full(40, 0.6), report_loss, 1000)
    for own_score, absent in ((fallen_score, ()), (0.6, [0]), (0.6, ())):
        candidate = np.append(own_score, release[1:] + 0.05)
        attempts = (decisions.decide_candidate(candidate, release, absent) for _ in range(4))
        decision = next(attempt for attempt in attempts if attempt.outcome == "won")
        release = candidate
    assert decision.harmed_member_ids == ()


@pytest.mark.parametrize(("is_paired", "expected_ids"), [(True, ("m0",)), (False, ())])
def test_small_falls_add_up_unless_new_data_causes_them(is_paired, expected_ids):
    decisions = Decisions(release := np.append(0.95, np.full(39, 0.6)), row_counts=1000)
    for _ in range(5):
        candidate = release + np.append(-0.04, np.full(39, 0.03))
        release[0] = release[0] if is_paired else candidate[0]
        decision, release = decisions.decide_candidate(candidate, release), candidate
    assert (decision.outcome, decision.harmed_member_ids) == ("won", expected_ids)
