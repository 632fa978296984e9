"""Which losses of members that lack the deciding score prevent or delay a release."""

import pytest

from layerfair.aggregation import EvaluationSummary
from layerfair.aggregation.releases import PairedEvaluation, ReleaseState, decide_candidate


def list_decisions(*groups):
    """Return the decisions on five equal candidates. A group is (count, candidate, release)."""
    pairs = [PairedEvaluation(new, old) for count, new, old in groups for _ in range(count)]
    evaluations = {f"m{index}": pair for index, pair in enumerate(pairs)}
    state, decisions = ReleaseState(), []
    for _ in range(5):
        decision, state = decide_candidate(
            state,
            evaluations,
            list(evaluations),
            age=9,
            interval=10,
            has_release=True,
            active_count=len(evaluations),
        )
        decisions.append(decision)
    return decisions


def list_outcomes(*groups):
    return [decision.outcome for decision in list_decisions(*groups)]


def create_summary(loss=0.5, accuracy=None, auc=None):
    return EvaluationSummary(loss, accuracy, 2000, None, auc)


@pytest.mark.parametrize(
    ("release_auc", "one_class_accuracy", "expected_outcome"),
    [
        (0.52, 0.9, "won"),
        (0.52, 0.8, "won"),  # Their negative rows are harder than the others'.
        (0.985, 0.9, "won"),  # Only the threshold has moved.
        (0.985, 0.8, "lost"),
        (0.9, 0.6, "lost"),
    ],
)
def test_false_positives_are_excused_without_confusion_matrices(
    release_auc, one_class_accuracy, expected_outcome
):
    # 6% of the others' rows are positive. The candidate finds all, and flags 10% of the negatives.
    outcomes = list_outcomes(
        (7, create_summary(0.3, 0.906, 0.99), create_summary(0.5, 0.94, release_auc)),
        (3, create_summary(0.3, one_class_accuracy), create_summary(0.06, 1.0)),
    )
    assert outcomes == [expected_outcome] * 5


@pytest.mark.parametrize(
    ("release_auc", "one_class_loss", "expected_outcomes"),
    [
        (0.985, 0.25, ["won"] * 5),
        (0.52, 0.35, ["lost"] * 3 + ["won"] * 2),
        (0.985, 2.0, ["lost"] * 5),
    ],
)
def test_loss_on_rows_of_one_class_does_not_block_a_far_better_model(
    release_auc, one_class_loss, expected_outcomes
):
    outcomes = list_outcomes(
        (7, create_summary(0.3, auc=0.99), create_summary(1.4, auc=release_auc)),
        (3, create_summary(one_class_loss), create_summary(0.06)),
    )
    assert outcomes == expected_outcomes


@pytest.mark.parametrize("other_count", [2, 4, 39])
def test_failed_evaluation_of_one_member_delays_a_release(other_count):
    release, failed = create_summary(accuracy=0.9), create_summary(loss=None)
    others = (other_count, create_summary(accuracy=0.902), release)
    assert list_outcomes((1, failed, release), others) == ["lost"] * 3 + ["won"] * 2
    assert list_outcomes((1, failed, failed), others) == ["won"] * 5


@pytest.mark.parametrize("one_class", ["accuracy", "loss"])
@pytest.mark.parametrize(("release_auc", "delay_count"), [(0.8, 0), (0.985, 3)])
def test_member_without_the_deciding_metric_delays_only_a_smaller_gain(
    one_class, release_auc, delay_count
):
    pairs = {
        "accuracy": (create_summary(accuracy=0.7), create_summary(accuracy=1.0)),
        "loss": (create_summary(0.5), create_summary(0.06)),
    }
    others = (19, create_summary(0.3, 0.94, 0.99), create_summary(0.3, 0.94, release_auc))
    outcomes = list_outcomes(others, (1, *pairs[one_class]))
    assert outcomes == ["lost"] * delay_count + ["won"] * (5 - delay_count)


def create_classifier(balanced_accuracy, auc):
    return EvaluationSummary(0.5, 0.9, 2000, balanced_accuracy, auc, 400)


@pytest.mark.parametrize(
    ("fallen_count", "balanced_accuracy", "auc", "expected_outcome"),
    [
        (20, 0.5, 0.91, "lost"),
        (8, 0.5, 0.91, "lost"),
        (20, 0.5, 0.99, "won"),  # Another threshold can restore the balance.
        (20, 0.83, 0.91, "won"),
        (1, 0.5, 0.91, "won"),  # One member may be lying.
    ],
)
def test_higher_auc_does_not_hide_a_collapse_of_the_balanced_accuracy(
    fallen_count, balanced_accuracy, auc, expected_outcome
):
    release = create_classifier(0.85, 0.9)
    decisions = list_decisions(
        (fallen_count, create_classifier(balanced_accuracy, auc), release),
        (20 - fallen_count, create_classifier(0.85, auc), release),
    )
    assert [decision.outcome for decision in decisions] == [expected_outcome] * 5
    is_stated = ["balanced accuracy is clearly worse" in decision.reason for decision in decisions]
    assert is_stated == [fallen_count > 1 and balanced_accuracy == 0.5] * 5


@pytest.mark.parametrize(
    ("declining_count", "loss", "auc", "is_confirmed"),
    [(20, 0.6, 0.89, True), (20, 0.52, 0.89, False), (20, 0.6, 0.91, False), (1, 9, 0.1, False)],
)
def test_only_a_worse_score_with_a_higher_loss_confirms_a_decline(
    declining_count, loss, auc, is_confirmed
):
    release, candidate = create_summary(0.5, auc=0.9), create_summary(loss, auc=auc)
    evaluations = {
        f"m{index}": PairedEvaluation(candidate if index < declining_count else release, release)
        for index in range(20)
    }
    state = ReleaseState()
    for _ in range(3):
        decision, state = decide_candidate(
            state, evaluations, evaluations, age=9, interval=10, has_release=True, active_count=20
        )
        assert (state.is_decline_confirmed, decision.should_restore) == (is_confirmed, False)


def test_tie_after_clipping_does_not_skip_the_protection_of_one_member():
    def create_ranker(auc, accuracy):
        return create_summary(0.5, accuracy, auc)

    outcomes = list_outcomes(
        (9, create_ranker(0.9, 0.91), create_ranker(0.9, 0.9)),
        (1, create_ranker(0.3, 0.91), create_ranker(0.9, 0.9)),
    )
    assert outcomes == ["lost"] * 3 + ["won"] * 2


@pytest.mark.parametrize("harmed_count", [2, 3])
def test_unharmed_members_without_the_metric_do_not_hide_the_harmed_ones(harmed_count):
    outcomes = list_outcomes(
        (12, create_summary(0.3, 0.99, 0.92), create_summary(0.3, 0.99, 0.9)),
        (harmed_count, create_summary(0.3, 0.5), create_summary(0.3, 1.0)),
        (10 - harmed_count, create_summary(0.3, 1.0), create_summary(0.3, 1.0)),
    )
    assert outcomes == ["lost"] * 5


def create_counted_summary(auc):
    return EvaluationSummary(0.3, 0.99, 2000, None, auc, 2000)


def test_falls_of_the_auc_on_unknown_fraud_counts_do_not_block_a_release():
    outcomes = list_outcomes(
        (18, create_summary(auc=0.83), create_summary(auc=0.8)),
        (2, create_summary(auc=0.85), create_summary(auc=0.99)),
    )
    assert outcomes == ["won"] * 5


def test_falls_with_and_without_the_deciding_metric_count_together():
    outcomes = list_outcomes(
        (18, create_summary(0.3, 0.99, 0.92), create_summary(0.3, 0.99, 0.9)),
        (1, create_counted_summary(0.75), create_counted_summary(0.9)),
        (1, create_summary(0.3, 0.85), create_summary(0.3, 1.0)),
    )
    assert outcomes == ["lost"] * 5


@pytest.mark.parametrize(
    ("auc", "worst_gain", "outcome"), [(0.85, 0.2, "won"), (0.85, 0.04, "lost"), (0.5, 0.4, "lost")]
)
def test_best_served_members_may_lose_only_what_the_worst_off_gain(auc, worst_gain, outcome):
    outcomes = list_outcomes(
        (18, create_summary(auc=0.55 + worst_gain), create_summary(auc=0.55)),
        (2, create_counted_summary(auc), create_counted_summary(0.99)),
    )
    assert outcomes == [outcome] * 5
