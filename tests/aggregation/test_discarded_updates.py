"""A restore removes the updates that the discarded rounds applied, and their norms."""

import json
from dataclasses import replace

import numpy as np
import pytest
from pydantic import TypeAdapter
from support.late_member import create_aggregator_after_join, measure_late_member_progress

from layerfair import Evaluation, FairAggregator, MemberUpdate
from layerfair.aggregation import AggregationSettings, AggregatorState, RoundInputs, plan_round
from layerfair.aggregation.records import Suspect
from layerfair.in_process import Release

HONEST_DELTA, FAULTY_DELTA = np.float32([0.1, 0]), np.float32([0, 0.1])


def create_updates(members, delta=HONEST_DELTA, **fields):
    return [MemberUpdate(f"m{member}", {"w": delta}, 0.5, 100, **fields) for member in members]


def create_trained_aggregator(**settings):
    weights = {"w": np.zeros(2, np.float32)}
    aggregator = FairAggregator(weights, settings=AggregationSettings(**settings))
    for _ in range(4):
        aggregator.aggregate(create_updates(range(6)))
    return aggregator


@pytest.mark.parametrize("strategy", ["projected", "min-norm"])
@pytest.mark.parametrize("lateness", [0, 2])
@pytest.mark.parametrize("cause", ["rollback", "release", "guard"])
def test_update_of_a_discarded_round_affects_no_later_version(cause, lateness, strategy, tmp_path):
    aggregator = create_trained_aggregator(strategy=strategy)
    release = Release(1, 4, aggregator.weights)
    faulty = create_updates([4], FAULTY_DELTA, base_version=4 - lateness)
    assert aggregator.aggregate(create_updates(range(4)) + faulty).weights["w"][1] > 0
    aggregator.save(tmp_path / "aggregator")
    aggregator = FairAggregator.load(tmp_path / "aggregator")
    arguments = {
        "rollback": {"restore_version": 4},
        "release": {"restore_release": release},
        "guard": {"evaluations": {f"m{i}": Evaluation(np.nan, None, 100) for i in range(4)}},
    }
    assert aggregator.aggregate([], **arguments[cause]).base_version == 4
    assert aggregator.state.stored_member_ids == ("m5",)
    for _ in range(5):
        weights = aggregator.aggregate(create_updates(range(4))).weights["w"]
        assert weights[1] == 0
    assert weights[0] > release.weights["w"][0]


@pytest.mark.parametrize("max_history_age", [0, 800])
def test_norms_of_discarded_rounds_do_not_loosen_the_bound_on_a_lone_member(max_history_age):
    aggregator = create_trained_aggregator(max_history_age=max_history_age)
    for scale in (10, 100, 1000):
        aggregator.aggregate(create_updates(range(6), scale * HONEST_DELTA))
    base = aggregator.aggregate([], restore_version=4).weights["w"]
    assert aggregator.state.norms.peak_norm == pytest.approx(0.1)
    for _ in range(5):
        weights = aggregator.aggregate(create_updates([0], 1000 * FAULTY_DELTA)).weights["w"]
        assert 0 < np.linalg.norm(weights - base) < 0.3
        base = weights


def test_lone_member_cannot_repeat_a_first_step_that_was_reverted():
    aggregator = FairAggregator({"w": np.zeros(2, np.float32)})
    extreme = create_updates([9], 1e5 * FAULTY_DELTA)
    aggregator.aggregate(extreme)
    aggregator.aggregate(create_updates(range(6)))
    assert aggregator.aggregate([]).base_version == 0
    assert np.linalg.norm(aggregator.aggregate(extreme).weights["w"]) < 1


@pytest.mark.parametrize(("restore_version", "expected_ids"), [(8, ()), (9, ("a",))])
def test_history_of_format_3_survives_only_a_restore_that_cannot_discard_it(
    restore_version, expected_ids
):
    fields = {"format_version": 3, "version": 9, "history": {"a": {"base_version": 6}}}
    state = TypeAdapter(AggregatorState).validate_json(json.dumps(fields))
    inputs = RoundInputs(restore_version=restore_version)
    plan = plan_round(AggregationSettings(), replace(state, version=12), inputs)
    assert plan.state.stored_member_ids == expected_ids


def test_losses_on_discarded_versions_give_no_priority():
    aggregator, rows = FairAggregator({"w": np.zeros(6, np.float32)}), np.eye(6)

    def run_round(losses):
        updates = [MemberUpdate(f"m{i}", {"w": rows[i]}, losses[i], 100) for i in range(6)]
        return aggregator.aggregate(updates).weights["w"]

    for _ in range(4):
        run_round([0.5] * 6)
    run_round([1e6] + [0.5] * 5)
    base = aggregator.aggregate([], restore_version=3).weights["w"]
    step = run_round([0.5] * 6) - base
    assert step[0] == pytest.approx(step[1], rel=1e-3)


def test_rise_of_a_loss_on_a_discarded_version_takes_no_influence_from_a_late_member():
    steps = []
    for discarded_loss in (4.95, 5.05):
        aggregator = create_aggregator_after_join([5, discarded_loss])
        aggregator.aggregate([], restore_version=10)
        steps.append(measure_late_member_progress(aggregator, 5))
    assert steps[0] > 1
    assert steps[1] == pytest.approx(steps[0], rel=0.01)


def test_restore_keeps_the_harm_that_its_discarded_versions_cannot_explain():
    state = AggregatorState(version=30, suspects={"m0": Suspect(harmed_round_count=20)})
    plan = plan_round(AggregationSettings(), state, RoundInputs(restore_version=28))
    assert plan.state.suspects["m0"].harmed_round_count == 16
