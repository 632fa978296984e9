"""`layerfair cluster set` changes the aggregation of a running cluster."""

import numpy as np
import pytest
from support.commands import run_command
from support.raw_api import RawApi, connect_members

from layerfair.aggregation import AggregationSettings
from layerfair.aggregation.settings import POLICY_VERSION


def flatten_tensors(tensors):
    return np.concatenate([tensors[name].ravel() for name in sorted(tensors)])


def run_first_round(cluster, *assignments):
    """Return the step, two updates whose second has twice the loss, and a member's report."""
    run_command(cluster.admin_kit, "cluster", "set", "min_updates=2", *assignments)
    members = connect_members(cluster)[:2]
    model = members[0].fetch_model()
    deltas = [model.create_delta(seed) for seed in range(2)]
    for member, delta, loss in zip(members, deltas, (1.0, 2.0), strict=True):
        assert member.put_update("first", model, delta, loss=loss).status == 200
    published = members[0].fetch_model(0)
    members[0].put_evaluation(published)
    step = flatten_tensors(published.weights) - flatten_tensors(model.weights)
    return step, np.array(list(map(flatten_tensors, deltas))), members[0].wait_for_report(1)


def test_average_strategy_publishes_the_plain_mean(cluster):
    step, deltas, report = run_first_round(cluster, "strategy=average")
    np.testing.assert_allclose(step, deltas.mean(axis=0), atol=1e-6)
    assert (report["strategy"], report["policy_version"]) == ("average", POLICY_VERSION)
    assert AggregationSettings(**report["policy_settings"]) == AggregationSettings()


@pytest.mark.parametrize("exponent", [0, 4])
def test_priority_exponent_sets_the_weight_of_the_worse_off_member(cluster, exponent):
    step, deltas, report = run_first_round(cluster, f"priority_exponent={exponent}")
    weights = np.linalg.lstsq(deltas.T, step)[0]
    # The losses are 1 and 2. Only a loss above their median raises the priority.
    assert weights[1] / weights[0] == pytest.approx((2 / 1.5) ** exponent, rel=0.15)
    assert report["policy_settings"]["priority_exponent"] == exponent


def test_step_limit_applies_and_earlier_reports_keep_their_settings(cluster):
    step, deltas, report = run_first_round(cluster, "max_step_ratio=0.05")
    assert 0 < np.linalg.norm(step) <= 0.0501 * np.linalg.norm(deltas, axis=1).max()
    run_command(cluster.admin_kit, "cluster", "set", "max_step_ratio=default")
    assert report["policy_settings"]["max_step_ratio"] == 0.05
    latest_report = RawApi(cluster.admin_kit).wait_for_report(1)
    assert latest_report["policy_settings"] == report["policy_settings"]


def test_values_that_the_aggregator_refuses_are_not_stored(cluster):
    api = RawApi(cluster.admin_kit)
    for name in ("priority_exponent", "max_step_ratio", "history_half_life"):
        for value in ("-1", "1e9", '"nan"', "true"):
            response = api.request("PATCH", "/v1/admin/settings", f'{{"{name}":{value}}}'.encode())
            assert response.status == 400
            assert name in response.json["detail"]
