"""Training continues when a member joins late, all data shifts, or a large member lies."""

from dataclasses import replace

import pytest

from layerfair.simulation import SCENARIOS, build_federation, run_simulation
from layerfair.simulation.attacks import Attack
from layerfair.simulation.attendance import Attendance
from layerfair.simulation.datasets import DigitsData

DEMO = SCENARIOS["demo"]


def get_last_checkpoint(scenario, strategy="fair"):
    federation, interval = build_federation(scenario), scenario.round_count
    return run_simulation(federation, strategy, checkpoint_interval=interval).checkpoints[-1]


def create_late_member_scenario(member_count, join_round):
    return replace(
        SCENARIOS["digits"],
        data=DigitsData(member_count, exclusive_classes=(8, 9)),
        attendance=Attendance(always_present_count=member_count, join_round=join_round),
        local_step_count=10,
        round_count=join_round + 40,
    )


@pytest.mark.parametrize("member_count", [5, 40])
@pytest.mark.slow
def test_member_that_joins_a_converged_model_gains_as_much_as_from_a_plain_mean(member_count):
    scenario = create_late_member_scenario(member_count, join_round=100)
    fair, uniform = (get_last_checkpoint(scenario, name) for name in ("fair", "uniform"))
    assert fair.minority_mean >= max(0.8, uniform.minority_mean)


@pytest.mark.slow
def test_negating_member_does_not_keep_a_converged_model_from_serving_a_late_member():
    scenario = replace(create_late_member_scenario(40, join_round=200), learning_rate=0.05)
    honest, attacked = (
        get_last_checkpoint(replace(scenario, attack=Attack(1, "own", scale, loss_scale=1)))
        for scale in (1, -1)
    )
    assert attacked.minority_mean >= 0.8
    assert attacked.mean > honest.mean - 0.02


def test_no_score_is_behind_uniform_averaging_five_rounds_after_all_labels_shift():
    data = replace(DEMO.data, shifts_majority=True)
    scenario = replace(DEMO, data=data, shift_rounds=(60,), round_count=65)
    fair, uniform = (get_last_checkpoint(scenario, name) for name in ("fair", "uniform"))
    for name in ("worst_decile", "mean", "largest_mean"):
        assert getattr(fair, name) > getattr(uniform, name) - 0.02


@pytest.mark.slow
def test_negating_member_with_16_times_the_rows_does_not_block_a_small_network():
    data = replace(
        DEMO.data,
        majority_count=32,
        group_sizes=(8,),
        feature_count=6,
        class_count=3,
        largest_row_share=0.13,
        validation_row_count=200,
        row_scales=(16,),
    )
    scenario = replace(
        DEMO,
        data=data,
        attendance=Attendance(always_present_count=40),
        width=4,
        block_count=0,
        local_step_count=None,
        learning_rate=0.05,
    )
    honest, attacked = (
        get_last_checkpoint(replace(scenario, attack=Attack(1, "own", scale, loss_scale=1)))
        for scale in (1, -1)
    )
    assert attacked.mean > honest.mean - 0.02
