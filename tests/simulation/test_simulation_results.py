"""Strategies on built-in scenarios and on a user's own model."""

from dataclasses import replace

import numpy as np
import pytest

from layerfair import Evaluation, InvalidUpdateError
from layerfair.errors import ConfigurationError
from layerfair.simulation import (
    SCENARIOS,
    STRATEGY_NAMES,
    CustomFederation,
    SimulatedMember,
    build_federation,
    run_simulation,
)
from layerfair.simulation.scenarios import Attack

SIZE = 60


def create_member(optimum, learning_rate, attendance=1.0):
    """Return a member with the loss |w - optimum|^2 / SIZE and the accuracy 1 / (1 + loss)."""

    def train(weights):
        weights["linear.weight"] += learning_rate * (optimum - weights["linear.weight"])
        return weights

    def evaluate(weights):
        loss = float(np.mean((weights["linear.weight"] - optimum) ** 2))
        return Evaluation(loss, 1 / (1 + loss), 1)

    return SimulatedMember(train, evaluate, row_count=100, attendance=attendance)


def create_quadratic_federation(learning_rate, member_count=10, minority_count=2, attendance=1.0):
    generator = np.random.default_rng(0)
    optima = 3 * generator.normal(size=SIZE) + 0.3 * generator.normal(size=(member_count, SIZE))
    optima[:minority_count] += 2 * generator.normal(size=SIZE)
    members = {
        f"m{index}": create_member(optimum, learning_rate, attendance)
        for index, optimum in enumerate(optima)
    }
    return CustomFederation({"linear.weight": np.zeros(SIZE, np.float32)}, members)


@pytest.mark.parametrize("send_evaluations", [True, False])
@pytest.mark.slow
def test_defaults_lift_the_worst_members_of_the_demo(send_evaluations):
    federation = build_federation("demo")
    fair = run_simulation(federation, options={"send_evaluations": send_evaluations})
    plain = run_simulation(federation, "fedavg")
    assert fair.final.worst_decile > plain.final.worst_decile + 0.15
    assert fair.outlier_member_ids == ()


@pytest.mark.parametrize(
    "options", [{"whole_model": True}, {"upload_dtype": "int4"}, {"step_encoding": "int4"}]
)
def test_aggregator_option_changes_the_steps(options):
    federation = build_federation("demo")
    default = run_simulation(federation, round_count=5)
    assert run_simulation(federation, round_count=5) == default
    assert run_simulation(federation, round_count=5, options=options) != default


@pytest.mark.slow
def test_two_attackers_are_named_and_cost_little():
    clean = run_simulation(build_federation("demo"))
    attacked = run_simulation(build_federation(replace(SCENARIOS["demo"], attack=Attack(2))))
    assert attacked.outlier_member_ids == ("member-006", "member-007")
    assert attacked.final.mean > clean.final.mean - 0.02


@pytest.mark.parametrize("strategy", STRATEGY_NAMES)
def test_every_strategy_learns(strategy):
    result = run_simulation(build_federation("demo"), strategy, round_count=20)
    assert [point.round_number for point in result.checkpoints] == list(range(1, 21))
    assert result.final.mean > 0.75


def test_diverging_baseline_finishes():
    result = run_simulation(build_federation("demo"), "fedavg", 12, options={"step_size": 1e5})
    assert result.final.mean < 0.7


@pytest.mark.parametrize("learning_rate", [0.02, 0.1, 1.0, 1.8])
@pytest.mark.parametrize(("member_count", "minority_count"), [(10, 2), (5, 1)])
def test_defaults_transfer_across_local_learning_rates(learning_rate, member_count, minority_count):
    federation = create_quadratic_federation(learning_rate, member_count, minority_count)
    fair = run_simulation(federation, round_count=50)
    converged = run_simulation(federation, "uniform", 5, options={"step_size": 1 / learning_rate})
    assert fair.final.worst_decile > converged.final.worst_decile
    assert fair.outlier_member_ids == ()


def test_momentum_does_not_overshoot_a_minimum_that_members_reach_in_one_round():
    result = run_simulation(create_quadratic_federation(0.95, 2, 0), round_count=12)
    assert min(point.worst_decile for point in result.checkpoints[1:]) > 0.9


def test_rounds_without_members_keep_the_model():
    federation = create_quadratic_federation(0.5, attendance=lambda number: number == 2)
    means = [point.mean for point in run_simulation(federation, round_count=4).checkpoints]
    assert means[0] < means[1] == means[2] == means[3]


@pytest.mark.parametrize("trained", [None, {}, {"linear.weight": np.zeros(1)}])
def test_wrong_result_of_train_names_the_member(trained):
    member = replace(create_member(np.ones(SIZE), 0.1), train=lambda _: trained)
    federation = CustomFederation({"linear.weight": np.zeros(SIZE)}, {"north": member})
    with pytest.raises(InvalidUpdateError, match=r"'north'.*\(60,\)"):
        run_simulation(federation, round_count=1)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [({}, "round_count"), ({"strategy": "pooled", "round_count": 1}, "built-in scenario")],
)
def test_custom_federation_refuses_what_needs_a_scenario(arguments, message):
    with pytest.raises(ConfigurationError, match=message):
        run_simulation(create_quadratic_federation(0.1), **arguments)
