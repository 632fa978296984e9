"""Priorities, history, step size, outliers, the regression guard and the round's records."""

from dataclasses import replace

import numpy as np
import pytest
from pydantic import TypeAdapter
from support.aggregation import STRATEGIES, RoundRunner, compute_cosines

from layerfair._support.serialization import decode_json
from layerfair.aggregation import AggregationSettings, AggregatorState
from layerfair.aggregation.policies.step_size import choose_step
from layerfair.aggregation.records import Assessment, StepState
from layerfair.errors import ConfigurationError

SIZE = 400


def generate_aligned_deltas(member_count, seed=0):
    signal = np.random.default_rng(99).standard_normal(SIZE)
    return signal + 0.5 * np.random.default_rng(seed).standard_normal((member_count, SIZE))


def run_rounds_with_losses(losses_by_round, member_count=40):
    runner = RoundRunner([SIZE])
    records = [
        runner.run_round(generate_aligned_deltas(member_count, seed), losses)
        for seed, losses in enumerate(losses_by_round)
    ]
    return runner, records


@pytest.mark.parametrize("offset", [0, -0.3, -5])
def test_member_with_a_loss_above_the_median_gets_more_weight(offset):
    direction = RoundRunner([3]).run_round(np.eye(3), np.add([0.2, 0.4, 0.8], offset)).direction
    assert 0 < direction[0] == direction[1] < direction[2]


def test_late_update_is_a_constraint_with_faded_priority():
    runner = RoundRunner([3])
    for _ in range(3):
        runner.run_round([[0, 0, 1]] * 2)
    direction = runner.run_round([[1, 0, 0], [0, 1, 0]], staleness=[0, 3]).direction
    assert 0 < direction[1] < direction[0]
    deltas = [[1, 0, 0], [-1, 0.1, 0]]
    assert compute_cosines(deltas, runner.run_round(deltas, staleness=[0, 3]).direction).min() >= 0


def test_history_fades_with_age_and_expires():
    runner = RoundRunner([2], max_history_age=6, history_half_life=3, momentum=0)
    runner.run_round([[1, 0]] * 9 + [[0, 1]])
    pulls = np.array([runner.run_round([[1, 0]] * 9).direction[1] for _ in range(8)])
    assert (np.diff(pulls[:7]) < 0).all()
    assert not pulls[6:].any()
    assert "0009" not in runner.state.stored_member_ids


@pytest.mark.parametrize(("step_size", "expected"), [(0.2, 0.9), (1, 0.5), (1.4, 0.3)])
def test_stored_update_loses_its_weight_as_the_model_moves_along_it(step_size, expected):
    runner = RoundRunner([2], initial_step_size=step_size, staleness_half_life=1e6)
    runner.run_round(np.eye(2))
    record = runner.run_round([[1, 0]])
    assert record.assessment.priorities[1] == pytest.approx(expected, abs=1e-4)


def test_stored_update_constrains_without_weight_and_regains_it_after_an_opposed_step():
    runner = RoundRunner([2])
    runner.run_round([[0, 1]] * 2)
    slightly_opposed, opposed, last = (runner.run_round([[1, y]]) for y in (-0.1, -3, 0))
    assert slightly_opposed.direction[1] == pytest.approx(0, abs=1e-4)
    assert opposed.assessment.priorities[1] == pytest.approx(0, abs=1e-4)
    lost_progress = -opposed.outcome.step_size * opposed.direction[1]
    assert lost_progress > 0.4
    assert last.assessment.priorities[1] == pytest.approx(lost_progress / 2, abs=1e-4)


def test_step_size_grows_while_updates_agree_and_shrinks_after_overshoots():
    step_sizes = {}
    for sign in (1, -1):
        runner = RoundRunner([SIZE], max_step_ratio=1000)
        step_sizes[sign] = [
            runner.run_round(sign**seed * generate_aligned_deltas(40, seed)).outcome.step_size
            for seed in range(6)
        ]
    assert step_sizes[1][0] == 1
    assert min(step_sizes[1][2:]) > 5
    assert max(step_sizes[-1][1:]) < 0.5


def test_noisy_losses_after_an_overshoot_do_not_shorten_the_step():
    noise = np.random.default_rng(0).lognormal(0, 0.03, 60)
    losses = np.r_[np.linspace(0.8, 0.5, 12), 0.6, 0.5 * noise]
    noisy, constant = (run_rounds_with_losses(item)[1] for item in (losses, [0.5] * len(losses)))
    assert noisy[-1].outcome.step_size == pytest.approx(constant[-1].outcome.step_size)
    assert min(record.outcome.step_size for record in noisy) >= 1


@pytest.mark.parametrize(("noise", "expected"), [(0, 0), (100, 0.8)])
def test_momentum_is_used_only_for_noisy_updates(noise, expected):
    runner, generator = RoundRunner([SIZE]), np.random.default_rng(0)
    for _ in range(40):
        record = runner.run_round(1 + noise * generator.standard_normal((10, SIZE)))
    assert record.plan.settings.momentum == pytest.approx(expected, abs=0.03)


@pytest.mark.parametrize(("member_count", "expected"), [(1, 1), (4, 2), (16, 3)])
def test_few_members_get_a_lower_step_limit(member_count, expected):
    runner = RoundRunner([SIZE])
    for index in range(5):
        record = runner.run_round(np.ones((member_count, SIZE)), 0.9**index)
    assert record.outcome.step_size == pytest.approx(expected, rel=1e-3)


def test_long_local_training_buys_at_most_twice_the_median_weight():
    direction = RoundRunner([5]).run_round(np.diag([1, 1, 1, 1, 100])).direction
    assert direction[4] == pytest.approx(2 * direction[0])


def test_member_keeps_its_priority_after_one_good_round():
    records = run_rounds_with_losses([[0.9] + [0.3] * 9, 0.3], member_count=10)[1]
    assert records[-1].assessment.priorities[0] > 5 * records[-1].assessment.priorities[1]


@pytest.mark.parametrize(
    ("embedding", "expected"),
    [(np.eye(4), 4), (np.eye(40), 10), (np.ones((4, 4)), 1), (1000 * np.eye(4), 1)],
)
def test_slow_layer_gets_a_longer_step_as_far_as_averaging_shortened_it(embedding, expected):
    deltas = np.hstack([0.01 * embedding, np.ones((len(embedding), SIZE))])
    runner = RoundRunner([len(embedding), SIZE])
    assert runner.run_round(deltas).outcome.steps == (1, 1)
    record = runner.run_round(deltas)
    assert record.outcome.steps[0] / record.outcome.steps[1] == pytest.approx(expected, rel=1e-4)
    step = record.direction * np.repeat(record.outcome.steps, [len(embedding), SIZE])
    length = record.outcome.step_size * np.linalg.norm(record.direction)
    assert np.linalg.norm(step) == pytest.approx(length, rel=1e-4)


def test_average_strategy_is_the_plain_mean():
    runner = RoundRunner([SIZE], strategy="average")
    for member_count in (6, 4, 3):
        deltas = generate_aligned_deltas(member_count, member_count)
        deltas[0] *= -30
        record = runner.run_round(deltas, np.arange(1, member_count + 1))
        step = record.outcome.step_size * record.direction
        np.testing.assert_allclose(step, deltas.mean(axis=0), atol=1e-5)
        assert record.outcome.layers[0].min_cosine < 0


def test_loss_on_zero_rows_has_no_effect():
    counts = [0, 10, 10]
    direction = RoundRunner([3]).run_round(np.eye(3), [9, 0.5, 0.5], sample_counts=counts).direction
    assert direction[0] == direction[1] > 0


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_any_finite_losses_give_a_finite_step_and_state(strategy):
    generator, adapter = np.random.default_rng(0), TypeAdapter(AggregatorState)
    for member_count in [1, 2, 3, 7] * 10:
        runner = RoundRunner([SIZE], strategy=strategy)
        for seed in range(8):
            losses = generator.choice([-1e30, -0.05, 0, 1e-300, 0.5, 1e30], member_count)
            record = runner.run_round(generate_aligned_deltas(member_count, seed), losses)
            step = record.outcome.step_size * record.direction
            assert np.isfinite(step).all()
            assert step.any() or record.plan.restore_reason
            assert adapter.validate_json(adapter.dump_json(runner.state)) == runner.state


def test_late_updates_do_not_change_the_step_size():
    runner = RoundRunner([SIZE])
    runner.run_round(generate_aligned_deltas(10))
    assert runner.run_round(generate_aligned_deltas(10, 1), staleness=1).outcome.step_size == 1


def test_step_size_recovers_after_opposed_groups_have_alternated():
    runner = RoundRunner([SIZE], max_history_age=0)
    for index in range(100):
        runner.run_round((-1) ** index * generate_aligned_deltas(4))
    sizes = [runner.run_round(generate_aligned_deltas(4)).outcome.step_size for _ in range(7)]
    assert sizes[0] < 0.1 < 1 < sizes[-1]


@pytest.mark.parametrize(
    ("first_loss", "group_loss", "expected"), [(3, 1, 1), (3, 2, 21 / 41), (2, 2, 1)]
)
def test_step_is_shorter_while_a_worse_off_group_whose_loss_fell_is_overdue(
    first_loss, group_loss, expected
):
    runner = RoundRunner([SIZE], max_step_ratio=1000, history_half_life=1e6)
    for seed, losses in enumerate([first_loss] + [[1] * 21 + [group_loss] * 20] * 70):
        runner.run_round(generate_aligned_deltas(41, seed), losses)
    for seed in range(20):
        runner.run_round(generate_aligned_deltas(21, seed))
    step = runner.state.step
    assert step.applied_size == pytest.approx(expected * step.base_size, rel=0.03)
    runner.run_round(generate_aligned_deltas(41, seed=20))
    assert runner.state.step.applied_size == runner.state.step.base_size


@pytest.mark.parametrize(
    ("initial_size", "coverage", "expected"), [(8, 1.0, 8), (8, 0.7, 1), (0.5, 0.7, 0.5)]
)
def test_step_size_without_alignment_decays_to_1_only_while_members_are_overdue(
    initial_size, coverage, expected
):
    assessment = Assessment(typical_norm=100.0, alignment=0.0, coverage=coverage, live_count=20)
    step = StepState(initial_size, initial_size)
    for _ in range(200):
        step = choose_step(AggregationSettings(), step, assessment, length=1.0)
    assert step.applied_size == pytest.approx(expected, rel=0.1)


def test_blocking_update_by_a_known_member_is_relaxed_once_it_repeats():
    runner = RoundRunner([SIZE])
    runner.run_round(generate_aligned_deltas(40))
    outlier_ids = []
    for seed in range(1, 4):
        honest = generate_aligned_deltas(39, seed)
        record = runner.run_round(np.vstack([honest, -honest.mean(axis=0)]))
        outlier_ids.append(record.outcome.outlier_member_ids)
    assert outlier_ids == [(), ("0039",), ("0039",)]


def test_member_whose_loss_stays_above_its_first_value_loses_priority_once_progress_ends():
    # Members 0-3 rise to 0.9 and members 4-7 fall to it, while the others improve.
    first, later = [0.7] * 4 + [1.5] * 4 + [0.7] * 32, [0.9] * 8 + [0.3] * 32
    records = run_rounds_with_losses([first] + [later] * 120)[1]
    early, late = (records[index].assessment.priorities for index in (20, -1))
    assert early[4] > early[0] > 5 * early[8]
    assert late[8] <= late[0] < late[4] / 3


def test_few_members_cannot_dominate_with_scaled_updates_and_inflated_losses():
    deltas = generate_aligned_deltas(100)
    deltas[:3] *= 100
    assessment = RoundRunner([SIZE]).run_round(deltas, [1.2] * 3 + [0.3] * 97).assessment
    influences = np.linalg.norm(deltas, axis=1) * assessment.norm_scales * assessment.priorities
    assert influences[:3].sum() < influences.sum() / 3


@pytest.mark.parametrize("is_colluding", [False, True])
def test_blocking_update_with_plausible_norms_and_losses_is_relaxed(is_colluding):
    honest = generate_aligned_deltas(98)
    offset = is_colluding * np.random.default_rng(5).standard_normal(SIZE)
    blocking_update = -(0.1 if is_colluding else 1) * honest.mean(axis=0)
    runner = RoundRunner([SIZE])
    for _ in range(3):
        record = runner.run_round(
            np.vstack([honest, blocking_update + offset, blocking_update - offset])
        )
        assert set() < set(record.outcome.outlier_member_ids) <= {"0098", "0099"}
        assert compute_cosines(honest, record.direction).min() > 0.3


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_few_members_cannot_block_training_with_a_negated_mean(strategy):
    honest = generate_aligned_deltas(97)
    deltas = np.vstack([honest, np.tile(-10 * honest.mean(axis=0), (3, 1))])
    record = RoundRunner([SIZE], strategy=strategy).run_round(deltas, [0.3] * 97 + [1e6] * 3)
    assert record.outcome.layers[0].relaxed_member_ids == ("0097", "0098", "0099")
    assert compute_cosines(honest, record.direction).min() > 0.5


@pytest.mark.parametrize(("member_count", "suspect_count"), [(100, 6), (3, 1), (10, 2)])
def test_relaxed_members_stay_within_the_limits(member_count, suspect_count):
    scales = np.array([-10.0] * suspect_count + [1.0] * (member_count - suspect_count))
    deltas = generate_aligned_deltas(member_count) * scales[:, None]
    record = RoundRunner([SIZE]).run_round(deltas, np.where(scales < 0, 1e6, 0.3))
    relaxed_count = len(record.outcome.outlier_member_ids)
    assert relaxed_count <= max(1, 0.05 * member_count)
    assert 3 * relaxed_count < member_count


@pytest.mark.parametrize("minority_count", [1, 4, 30])
def test_honest_opposing_minority_is_protected(minority_count):
    deltas = generate_aligned_deltas(100)
    deltas[:minority_count] *= -2
    record = RoundRunner([SIZE]).run_round(
        deltas, np.where(np.arange(100) < minority_count, 0.9, 0.2)
    )
    assert record.outcome.outlier_member_ids == ()
    assert compute_cosines(deltas, record.direction).min() > 0


def test_sharply_worse_version_is_replaced_by_the_last_good_one():
    runner, records = run_rounds_with_losses([0.5, 0.45, 0.4, 5.0])
    guarded = records[-1]
    assert (guarded.plan.base_version, runner.state.version) == (2, 4)
    assert "version 3" in guarded.plan.restore_reason
    assert len(guarded.plan.rejections) == 40
    assert not guarded.direction.any()
    record = runner.run_round(generate_aligned_deltas(2), 0.4, staleness=[0, 1])
    assert list(record.plan.rejections) == ["0001"]
    assert record.direction.any()
    assert record.outcome.step_size < records[-2].outcome.step_size / 2


def test_lasting_loss_increase_does_not_stop_training():
    _, records = run_rounds_with_losses([0.1, 0.1, 5.0, 5.0, 5.0, 5.0])
    assert [bool(record.plan.restore_reason) for record in records].count(True) == 1


def test_minority_cannot_force_a_restore():
    runner, records = run_rounds_with_losses([0.5, 0.5, [50.0] * 19 + [0.5] * 21])
    assert records[-1].plan.restore_reason is None
    assert runner.run_round(generate_aligned_deltas(2), 1e6).plan.restore_reason is None


def test_removed_member_leaves_no_state():
    runner, _ = run_rounds_with_losses([0.5], member_count=4)
    record = runner.run_round(generate_aligned_deltas(2), 0.5, removed_member_ids=("0001", "0003"))
    assert list(record.plan.rejections) == ["0001"]
    assert runner.state.stored_member_ids == ("0000", "0002")
    serialized_state = TypeAdapter(AggregatorState).dump_json(runner.state)
    assert b'"0001"' not in serialized_state
    assert b'"0003"' not in serialized_state


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_records_round_trip_through_json(strategy):
    runner = RoundRunner([SIZE - 2, 2], strategy=strategy)
    runner.run_round(generate_aligned_deltas(20), [0.0, 1e30] * 10)
    record = runner.run_round(generate_aligned_deltas(10, seed=1), [0.0, 1e30] * 5)
    for value in (record.plan, record.assessment, *record.solutions, record.outcome):
        adapter = TypeAdapter(type(value))
        assert adapter.validate_json(adapter.dump_json(value)) == value


def test_state_of_policy_version_2_is_readable():
    encoded = b'{"format_version":2,"step":{"base_size":3,"applied_size":2,"progress":0.1}}'
    assert decode_json(AggregatorState, encoded).step.base_size == 3


def test_unknown_state_format_is_refused():
    with pytest.raises(ConfigurationError, match="format_version=99"):
        replace(AggregatorState(), format_version=99)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("strategy", "median"),
        ("max_history_share", 0.5),
        ("momentum", float("nan")),
        ("momentum", "0.5"),
        ("max_history_age", 1.5),
        ("min_step_size", 9999),
    ],
)
def test_invalid_setting_is_named_with_its_value(name, value):
    with pytest.raises(ConfigurationError, match=f"{name}.*{value}"):
        AggregationSettings(**{name: value})
