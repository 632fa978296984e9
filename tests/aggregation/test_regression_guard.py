"""The regression guard restores a version that members measured to be good, at any size."""

import numpy as np
import pytest

from layerfair import Evaluation, FairAggregator, MemberUpdate
from layerfair.aggregation import EvaluationSummary, RoundInputs, plan_round


def create_aggregator():
    return FairAggregator({"w": np.zeros(50, np.float32)}, retained_version_count=2)


def run_round(aggregator, members, losses):
    generator = np.random.default_rng(aggregator.version)
    return aggregator.aggregate(
        MemberUpdate(f"m{member}", {"w": 1 + 0.3 * generator.standard_normal(50)}, loss, 100)
        for member, loss in zip(members, np.broadcast_to(losses, len(members)), strict=True)
    )


def plan_evaluations(aggregator, losses):
    evaluations = {f"m{i}": EvaluationSummary(loss, None, 100) for i, loss in enumerate(losses)}
    return plan_round(aggregator.settings, aggregator.state, RoundInputs(evaluations=evaluations))


@pytest.mark.parametrize("growth", [1.01, 1.1, 3.0])
@pytest.mark.parametrize(
    ("member_count", "live_count"), [(1, 1), (2, 2), (3, 3), (10, 1), (40, 40), (600, 30)]
)
def test_decline_restores_the_version_with_the_lowest_losses(member_count, live_count, growth):
    generator = np.random.default_rng(0)
    difficulties = generator.uniform(0.5, 2, member_count)
    aggregator = create_aggregator()
    results = [run_round(aggregator, range(member_count), difficulties)]
    for version in range(1, 60):
        members = generator.choice(member_count, live_count, replace=False)
        level = 0.9 ** min(version, 6) * growth ** max(0, version - 6)
        results.append(run_round(aggregator, members, level * difficulties[members]))
        if results[-1].restore_reason:
            break
    assert results[-1].restore_reason
    # With one report per round, a quorum takes three rounds.
    delay = 2 if live_count == 1 < member_count else 0
    assert level <= 0.9**6 * max(2, growth ** (1 + delay))
    restored_version = results[-1].base_version
    assert 6 - delay <= restored_version <= 6 + np.log(1.03) / np.log(growth)
    assert (results[-1].weights["w"] == results[restored_version - 1].weights["w"]).all()


def test_decline_of_one_third_of_the_members_at_a_time_is_detected():
    aggregator, losses = create_aggregator(), np.ones(30)
    for index in range(20):
        if (result := run_round(aggregator, range(30), losses)).restore_reason:
            break
        losses[index % 3 :: 3] *= 1.2
    assert result.base_version == 0


def test_majority_that_yields_to_a_minority_after_its_data_shifted_causes_no_restore():
    aggregator = create_aggregator()
    for minority, majority in [(0.3, 0.2)] * 3 + [(1.5, 0.2)] + [(0.6, 0.28)] * 20:
        result = run_round(aggregator, range(30), [minority] * 10 + [majority] * 20)
        assert not result.restore_reason
    assert aggregator.state.guard.last_good_version == aggregator.version - 1


def test_lasting_jump_of_every_loss_by_less_than_the_ratio_is_restored():
    aggregator = create_aggregator()
    results = [run_round(aggregator, range(30), loss) for loss in (0.5, 0.4, 0.72, 0.72)]
    assert results[-1].base_version == 1


def test_noisy_losses_without_a_trend_cause_no_restore():
    aggregator, generator = create_aggregator(), np.random.default_rng(1)
    for _ in range(300):
        members = generator.choice(20, 5, replace=False)
        assert not run_round(aggregator, members, generator.lognormal(0, 0.07, 5)).restore_reason


@pytest.mark.parametrize(("member_count", "failed_count"), [(1, 1), (2, 2), (5, 5), (600, 30)])
def test_failed_evaluations_restore_in_a_round_without_updates(member_count, failed_count):
    aggregator = create_aggregator()
    for loss in (0.7, 0.6):
        run_round(aggregator, range(member_count), loss)
    plan = plan_evaluations(aggregator, [None] * failed_count)
    assert plan.base_version == 1
    assert f"{failed_count} failed" in plan.restore_reason


@pytest.mark.parametrize("losses", [[None], [None, None], [None] * 4 + [0.5] * 5])
def test_failed_evaluations_of_a_minority_cause_no_restore(losses):
    aggregator = create_aggregator()
    run_round(aggregator, range(9), 0.5)
    assert plan_evaluations(aggregator, losses).restore_reason is None


def run_classifier_round(aggregator, loss, recall):
    """Run a round of three members whose balanced accuracy is (1 + recall) / 2."""
    matrix = [[900, 0], [100 - round(100 * recall), round(100 * recall)]]
    updates = [MemberUpdate(f"m{index}", {"w": np.ones(50)}, loss, 1000) for index in range(3)]
    evaluations = {update.member_id: Evaluation(loss, 0.9, 1000, matrix) for update in updates}
    return aggregator.aggregate(updates, evaluations)


@pytest.mark.parametrize("first_losses", [[0.68], [0.7, 0.67, 0.66]])
def test_loss_that_settles_above_an_early_minimum_does_not_restore_untrained_weights(first_losses):
    # An unweighted loss does this while members train with class weights.
    aggregator, generator = create_aggregator(), np.random.default_rng(0)
    for loss in [*first_losses, *(0.9 - 0.2 * 0.8 ** np.arange(80))]:
        losses = loss * generator.lognormal(0, 0.02, 3)
        assert not run_round(aggregator, range(3), losses).restore_reason
    assert plan_evaluations(aggregator, [None] * 3).base_version > 20


def test_loss_that_rises_with_balanced_accuracy_causes_no_restore():
    aggregator = create_aggregator()
    for version in range(20):
        result = run_classifier_round(aggregator, 0.08 * 1.2**version, max(0, version - 6) / 20)
        assert not result.restore_reason
    assert run_classifier_round(aggregator, 1000, 0.9).base_version == 19


def test_slow_decline_of_a_pretrained_model_is_restored_if_balanced_accuracy_falls():
    aggregator = create_aggregator()
    run_classifier_round(aggregator, 0.3, 0.8)
    results = [run_classifier_round(aggregator, 0.45, 0.7) for _ in range(3)]
    assert results[-1].base_version == 0


def test_early_minimum_that_training_leaves_again_is_restored_only_once():
    aggregator = create_aggregator()
    losses, restore_count = iter([0.65, 0.48]), 0
    for _ in range(30):
        if run_round(aggregator, range(3), next(losses, 0.8)).restore_reason:
            losses, restore_count = iter([0.48]), restore_count + 1
    assert restore_count == 1


def test_shift_that_reaches_one_member_at_a_time_causes_no_restore():
    aggregator, losses = create_aggregator(), np.full(30, 0.2)
    for level in np.linspace(0.7, 0.2, 15):
        run_round(aggregator, range(30), level)
    for member in range(10):
        losses[member] = 1.5
        run_round(aggregator, range(30), losses)
        losses[member] = 0.6
    losses[10:] = 0.28
    assert not any(run_round(aggregator, range(30), losses).restore_reason for _ in range(20))


def test_good_version_advances_after_the_data_became_slightly_harder():
    aggregator = create_aggregator()
    for loss in [*np.linspace(0.7, 0.3, 15), *[0.306] * 200]:
        run_round(aggregator, range(3), loss)
    assert plan_evaluations(aggregator, [None] * 3).base_version == aggregator.version - 1
