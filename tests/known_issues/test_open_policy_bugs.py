"""Open bugs of the aggregation policy. README.md lists them under "Known issues"."""

import numpy as np
import pytest
from support.aggregation import RoundRunner
from support.known_issues import check_promise, mark_known_issue
from support.late_member import create_aggregator_after_join, measure_late_member_progress
from support.long_absence import measure_release_fall
from support.member_rounds import run_round
from support.tiny_scenario import simulate_tiny_scenario

from layerfair import FairAggregator
from layerfair.protocol.stand_in import StandInRequest
from layerfair.tensors.reference_file import build_reference
from layerfair.tensors.stand_in_selection import select_members


@mark_known_issue("`harmed_round_count` falls only after a step that the member favours")
def test_late_member_regains_its_influence_after_one_rise_of_its_loss():
    expected, actual = (
        measure_late_member_progress(create_aggregator_after_join([5, loss]), loss)
        for loss in (4.95, 5.05)
    )
    assert expected > 1
    check_promise(actual > expected / 2, f"its step is {actual:.2f} instead of {expected:.2f}")


@mark_known_issue("the typical norm is at least the live members' norm, up to the peak")
def test_lone_member_moves_a_converged_model_by_the_typical_norm():
    aggregator, directions = FairAggregator({"w": np.zeros(512)}), np.eye(101, 512)
    for norm in (1, 0.1, 0.01, 0.001, 0.001):
        run_round(aggregator, norm * directions[:100])
    length = max(np.linalg.norm(run_round(aggregator, 1000 * directions[100:])) for _ in range(8))
    typical_norm = (99 * 0.001 + 1) / 100  # The lone member counts with the whole peak.
    check_promise(length < 3 * typical_norm, f"a step is {length / typical_norm:.0f} typical norms")


@mark_known_issue("one member's falling loss makes its version the regression guard's good one")
def test_extreme_steps_of_a_lone_first_member_are_reverted_after_a_falling_loss():
    aggregator, generator = FairAggregator({"w": np.zeros(64)}), np.random.default_rng(0)
    for loss in (1.0, 0.5):
        run_round(aggregator, np.full((1, 64), 1e4), loss)
    for _ in range(10):
        run_round(aggregator, generator.normal(0, 0.01, (9, 64)), 5.0, first_index=1)
    norm = np.linalg.norm(aggregator.weights["w"])
    check_promise(norm < 100, f"updates of norm 0.08 left the weights at norm {norm:.3g}")


@mark_known_issue("history is limited per round, and the momentum accumulates it")
def test_accumulated_history_share_is_bounded_if_live_updates_alternate():
    directions = []
    for runner in (RoundRunner([64]), RoundRunner([64], max_history_age=0)):
        runner.run_round([np.pad([1, 0, 3], (0, 61))] * 7)
        for index in range(60):
            deltas = [np.pad([0, (-1) ** index, -0.6], (0, 61))] * 3
            record = runner.run_round(deltas, members=range(7, 10))
        directions.append(record.direction)
    distance = np.linalg.norm(directions[0] - directions[1])
    share = distance / (distance + np.linalg.norm(directions[1]))
    check_promise(share <= 0.4, f"history causes {share:.0%} of the step")


@mark_known_issue("a dishonest member with a high loss looks like one that joined late")
@pytest.mark.slow
def test_late_member_with_inverted_labels_costs_the_others_at_most_two_points():
    # One seed's cost depends on rounding errors, so check all seeds of the benchmark.
    seeds = range(3000, 3005)
    honest_scores, attacked_scores = (
        [simulate_tiny_scenario(seed, **fields).final.worst_decile for seed in seeds]
        for fields in ({}, {"inverts_labels": True, "first_round": 30})
    )
    cost = np.subtract(honest_scores, attacked_scores).max()
    check_promise(cost <= 0.02, f"the latest version's worst 10% lost {100 * cost:.1f} points")


@mark_known_issue("a direction within the Gram matrix's rounding error cannot be verified")
def test_layer_with_nearly_opposite_updates_takes_their_common_direction():
    def compute_step(cosine):
        deltas = np.zeros((2, 2000))
        deltas[:, :2] = [[1, cosine], [-1, cosine]]
        return run_round(FairAggregator({"w": np.zeros(2000)}), deltas, 1.0)

    assert compute_step(0.05)[1] > 0
    check_promise(compute_step(0.003).any(), "the step is zero, but cosine 0.003 is feasible")


@mark_known_issue("a stand-in preserves only the release at the start of an absence")
@pytest.mark.slow
def test_release_falls_by_at_most_four_points_in_every_run():
    # The first seed's fall depends on the BLAS kernel.
    for seed in (9009, 14018, 14026):
        fall = measure_release_fall(seed)
        check_promise(fall <= 0.04, f"the worst 10% fell by {100 * fall:.1f} points on seed {seed}")


@mark_known_issue("nothing verifies a reference, and two similar members end a stand-in")
def test_two_imitators_of_forty_members_do_not_cancel_a_stand_in():
    rows = np.random.default_rng(0).standard_normal((500, 12))
    city, rural = (build_reference({"x": rows + mean}, "logits") for mean in (0, 1))
    references = {f"city-{index}": city for index in range(39)}
    request = StandInRequest(5, {"rural": 1.0}, tuple(references), max_outlier_count=2)
    references |= {"rural": rural, "city-0": rural}
    assert select_members(request, references) == ["rural"]
    references["city-1"] = rural
    check_promise(select_members(request, references) == ["rural"], "it has no stand-in")
