"""The stand-in row keeps the bounds of history."""

import copy
from dataclasses import replace

import numpy as np
import pytest
from support.aggregation import STRATEGIES, RoundRunner, compute_cosines

from layerfair.aggregation import Row, request_stand_in
from layerfair.aggregation.records import EvaluationSummary
from layerfair.protocol.stand_in import StandInSummary

SIZE = 400
LIVE_COUNT = 6
ROUNDS_PER_DAY = 144


def create_runner(absent_count=3, absent_round_count=20, **settings):
    """Return a runner whose members from 1000 on are absent, their IDs, and live updates."""
    generator = np.random.default_rng(0)
    signal = generator.standard_normal(SIZE)
    deltas = signal + generator.standard_normal((LIVE_COUNT + absent_count, SIZE))
    runner = RoundRunner([SIZE], momentum=0, **settings)
    absent_members = range(1000, 1000 + absent_count)
    runner.run_round(deltas, members=[*range(LIVE_COUNT), *absent_members])
    runner.state = replace(runner.state, version=absent_round_count - 1)
    runner.run_round(deltas[:LIVE_COUNT])
    return runner, tuple(map(str, absent_members)), deltas[:LIVE_COUNT]


def run_copy(runner, live, member_ids, delta, age=0, **inputs):
    summary = StandInSummary(runner.state.version - age, member_ids)
    return copy.deepcopy(runner).run_round(live, stand_in=summary, stand_in_delta=delta, **inputs)


def draw_row(seed=1):
    return np.random.default_rng(seed).standard_normal(SIZE)


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("absent_count", [1, 300])
@pytest.mark.parametrize("alignment", [-1, 0, 1])
@pytest.mark.parametrize("scale", [1, 1e12])
def test_stand_in_conflicts_with_no_live_update_and_stays_within_the_history_share(
    strategy, absent_count, alignment, scale
):
    runner, member_ids, live = create_runner(absent_count, strategy=strategy)
    delta = scale * (alignment * 3 * live.mean(axis=0) + draw_row())
    record = run_copy(runner, live, member_ids, delta)
    runner.settings = replace(runner.settings, max_history_share=0)
    live_direction = runner.run_round(live).direction
    distance = np.linalg.norm(record.direction - live_direction)
    share = distance / (np.linalg.norm(live_direction) + distance)
    assert compute_cosines(live, record.direction).min() >= -1e-6
    assert share <= 0.4
    report = record.outcome.stand_in
    assert report.member_count == absent_count
    assert record.outcome.layers[0].history_share == pytest.approx(share, abs=1e-4)
    # In `min-norm`, a constraint that the live updates satisfy has no part in the step.
    assert (
        share / 2 * (alignment < 1) <= report.step_share <= record.outcome.layers[0].history_share
    )


def test_step_follows_the_stand_in():
    runner, member_ids, live = create_runner()
    record = run_copy(runner, live, member_ids, draw_row())
    plain = runner.run_round(live)
    assert compute_cosines([draw_row()], record.direction - plain.direction)[0] > 0.5
    assert plain.outcome.stand_in is None


def test_influence_stops_growing_with_the_norm_of_the_stand_in():
    runner, member_ids, live = create_runner(absent_count=1)
    short, long, extreme = (
        run_copy(runner, live, member_ids, scale * draw_row()) for scale in (0.1, 10, 1e12)
    )
    np.testing.assert_allclose(extreme.direction, long.direction, atol=1e-4)
    assert short.outcome.stand_in.step_share < long.outcome.stand_in.step_share < 0.3
    assert extreme.outcome.state.norms.update_norms == short.outcome.state.norms.update_norms


def test_false_loss_gains_a_member_with_a_small_last_update_no_weight_in_the_stand_in():
    runner, member_ids, live = create_runner(absent_count=1)
    runner.stored_rows["1000"] = runner.stored_rows["1000"] * 1e-3
    loss = replace(runner.state.losses["1000"], latest=100.0, smoothed=100.0, first=100.0)
    runner.state = replace(runner.state, losses=runner.state.losses | {"1000": loss})
    record = run_copy(runner, live, member_ids, 1e6 * draw_row())
    index = record.plan.rows.index(Row("stand_in"))
    assert record.assessment.loss_ratios[index - 1] == 5
    assert record.assessment.priorities[index] <= 1


def test_stand_in_fades_with_the_absence_and_expires_after_more_than_nine_days():
    shares = []
    for day_count in (1, 5, 9, 10):
        runner, member_ids, live = create_runner(absent_round_count=day_count * ROUNDS_PER_DAY)
        report = run_copy(runner, live, member_ids, draw_row()).outcome.stand_in
        shares.append(report.step_share if report else 0)
        assert set(member_ids).issubset(runner.state.stored_member_ids) == (day_count < 10)
    assert shares[0] > shares[1] > shares[2] > shares[3] == 0


def test_weight_of_an_absent_member_has_halved_when_it_expires():
    runner, member_ids, _ = create_runner(absent_round_count=1400)
    request = request_stand_in(runner.settings, runner.state)
    assert request.overdue_weights == dict.fromkeys(member_ids, 0.5)
    assert len(request.present_member_ids) == LIVE_COUNT


def test_late_stand_in_has_less_weight_and_is_then_ignored():
    runner, member_ids, live = create_runner()
    fresh, late, expired, future = (
        run_copy(runner, live, member_ids, draw_row(), age) for age in (0, 3, 4, -1)
    )
    assert 0 < late.outcome.stand_in.step_share < 0.7 * fresh.outcome.stand_in.step_share
    plain = runner.run_round(live)
    assert expired.plan == future.plan == plain.plan


def test_stand_in_represents_only_members_that_are_still_overdue():
    runner, member_ids, live = create_runner()
    members = [*range(LIVE_COUNT - 1), 1000]
    record = run_copy(runner, live, (*member_ids, "0005"), draw_row(), members=members)
    assert record.plan.stand_in.member_ids == member_ids[1:]


def test_stand_in_is_ignored_if_one_of_its_members_was_removed():
    runner, member_ids, live = create_runner()
    record = run_copy(runner, live, member_ids, draw_row(), removed_member_ids=member_ids[:1])
    assert record.plan.stand_in is None


def test_stand_in_of_a_discarded_version_is_ignored():
    runner, member_ids, live = create_runner()
    runner.run_round(live)
    runner.run_round(live, restore_version=runner.state.version - 1)
    assert run_copy(runner, live, member_ids, draw_row(), age=1).plan.stand_in is None
    assert run_copy(runner, live, member_ids, draw_row(), age=0).plan.stand_in is not None


def test_member_whose_last_update_was_discarded_gets_a_stand_in():
    runner, member_ids, live = create_runner(absent_count=1)
    version = runner.state.version
    runner.run_round([*live, live[0]], members=[*range(LIVE_COUNT), 1000])
    runner.run_round(live, restore_version=version)
    for _ in range(4):
        runner.run_round(live)
    assert "1000" not in runner.state.stored_member_ids
    assert tuple(request_stand_in(runner.settings, runner.state).overdue_weights) == member_ids
    record = run_copy(runner, live, member_ids, draw_row())
    assert record.outcome.stand_in.step_share > 0.05
    assert (
        run_copy(runner, live, member_ids, draw_row(), removed_member_ids=member_ids).plan.stand_in
        is None
    )


def test_stand_in_alone_makes_no_step():
    runner, member_ids, _ = create_runner()
    assert run_copy(runner, np.zeros((0, SIZE)), member_ids, draw_row()).plan.rows == ()


@pytest.mark.parametrize("settings", [{"strategy": "average"}, {"max_history_age": 0}])
def test_no_stand_in_is_requested_without_history(settings):
    runner, _, _ = create_runner(**settings)
    assert request_stand_in(runner.settings, runner.state).overdue_weights == {}


def test_absence_of_a_slow_member_counts_from_the_arrival_of_its_update():
    runner, member_ids, live = create_runner(absent_count=1)
    members = [*range(LIVE_COUNT), 1000]
    runner.run_round([*live, live[0]], members=members, staleness=[0] * LIVE_COUNT + [2])
    for _ in range(3):
        assert member_ids[0] in request_stand_in(runner.settings, runner.state).present_member_ids
        runner.run_round(live)
    assert tuple(request_stand_in(runner.settings, runner.state).overdue_weights) == member_ids


def test_member_from_before_a_model_replacement_is_overdue_until_it_attends():
    runner, _, live = create_runner(absent_count=0)
    earlier_versions = {"0000": 0, "1000": 0, "1001": runner.state.version - 3}
    request = request_stand_in(runner.settings, runner.state, earlier_versions)
    assert list(request.overdue_weights) == ["1000"]
    assert run_copy(runner, live, ("1000",), draw_row()).outcome.stand_in.step_share > 0.05
    members = [*range(LIVE_COUNT - 1), 1000]
    assert run_copy(runner, live, ("1000",), draw_row(), members=members).plan.stand_in is None


def test_member_that_only_evaluated_before_its_absence_is_overdue():
    runner, _, live = create_runner(absent_count=0)
    runner.run_round(live, evaluations={"1000": EvaluationSummary(1.0, 0.5, 10)})
    for _ in range(3):
        runner.run_round(live)
    assert list(request_stand_in(runner.settings, runner.state).overdue_weights) == ["1000"]
