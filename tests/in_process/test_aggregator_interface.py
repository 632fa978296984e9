"""`FairAggregator` takes the deltas that servers take, and keeps what its caller relies on."""

import re
from pathlib import Path

import numpy as np
import pytest

from layerfair import Evaluation, FairAggregator, MemberUpdate
from layerfair.errors import InvalidModelError
from layerfair.tensors.gradients import Delta

WEIGHTS = {name: np.zeros(2, np.float32) for name in ("z", "a", "m")}
DELTA = {name: np.ones(2, np.float32) for name in WEIGHTS}


def test_loaded_aggregator_keeps_the_order_of_tensors_and_its_pinned_versions(tmp_path):
    FairAggregator(WEIGHTS, retained_version_count=1, pinned_versions=[1]).save(tmp_path / "saved")
    aggregator = FairAggregator.load(tmp_path / "saved")
    results = [aggregator.aggregate([MemberUpdate("m", DELTA, 1 / n, 9)]) for n in range(1, 6)]
    assert list(aggregator.weights) == list(WEIGHTS)
    restored = aggregator.aggregate([], restore_version=1)
    np.testing.assert_array_equal(restored.weights["a"], results[0].weights["a"])


def test_delta_may_omit_local_and_frozen_tensors_only():
    delta = {"a": DELTA["a"]}
    updates = [MemberUpdate("local", Delta(delta, local_names=["z"]), 1, 9)]
    result = FairAggregator(WEIGHTS, frozen=["m"]).aggregate(
        [*updates, MemberUpdate("incomplete", delta, 1, 9)]
    )
    assert result.rejections.keys() == {"incomplete"}
    assert [name for name, array in result.weights.items() if array.any()] == ["a"]


def load_documented_replay():
    text = (Path(__file__).parents[2] / "docs/reports.md").read_text(encoding="utf-8")
    namespace = {}
    exec(re.search(r"```python\n([^`]*def replay_rounds[^`]*)```", text)[1], namespace)
    return namespace["replay_rounds"]


def replay_reports(*changes, **options):
    """Run the documented replay on one report per item of `changes`, and return the versions."""
    update = {"member_id": "m", "update_id": "u", "sample_count": 9, "encoding": "float32"}
    reports = [
        {
            "version": index + 1,
            "strategy": "average",
            "step_encoding": "float32",
            "updates": [update | {"loss": 0.5, "base_version": change.get("base_version", index)}],
            "policy_settings": {},
            "evaluations": {},
            "rejected_updates": [],
            "removed_member_ids": [],
            "dropped_member_ids": [],
            "local_buffers": [],
            **dict.fromkeys(["has_paired_evaluations", "is_replacement"], False),
            "is_direction_dropped": False,
            "restore_version": None,
            "restore_release": None,
        }
        | change
        for index, change in enumerate(changes)
    ]
    replayed = load_documented_replay()(WEIGHTS, reports, lambda *_: DELTA, **options)
    return [weights["a"][0] for weights in replayed]


def test_documented_replay_restores_a_release_or_raises_without_its_weights():
    changes = [{}, {}, {"restore_release": {"number": 4, "version": 1}}]
    with pytest.raises(KeyError, match="4"):
        replay_reports(*changes)
    weights = {name: array + 0.5 for name, array in WEIGHTS.items()}
    assert replay_reports(*changes, release_weights={4: weights}) == [1, 2, 0.5]


def test_documented_replay_follows_late_updates_and_old_rollbacks_and_stops_at_a_replacement():
    assert replay_reports(*[{}] * 10, {"base_version": 0})[-1] == 11
    assert replay_reports(*[{}] * 150, {"restore_version": 2})[-1] == 2
    with pytest.raises(ValueError, match="version 2 replaced the model"):
        replay_reports({}, {"is_replacement": True})


def test_documented_replay_takes_the_ties_of_a_model_with_equal_layers():
    weights = {"n.0.weight": np.arange(2.0), "n.1.weight": np.arange(2.0)}
    weights |= {"n.0.bias": np.zeros(2), "n.1.bias": np.zeros(2)}
    with pytest.raises(InvalidModelError, match="tied_names"):
        list(load_documented_replay()(weights, [], None))
    assert list(load_documented_replay()(weights, [], None, tied_names=[])) == []


def test_loaded_aggregator_keeps_the_order_of_tensors_in_releases_and_candidates(tmp_path):
    aggregator = FairAggregator(WEIGHTS, release_interval=1)
    while not (aggregator.releases.current and aggregator.releases.candidate):
        evaluations = {"m": Evaluation(0.9**aggregator.version, 0.8, 100)}
        if aggregator.releases.candidate:
            aggregator.releases.submit_evaluations(evaluations)
        aggregator.aggregate([MemberUpdate("m", DELTA, evaluations["m"].loss, 100)], evaluations)
        assert aggregator.version < 20
    aggregator.save(tmp_path / "saved")
    releases = FairAggregator.load(tmp_path / "saved").releases
    assert list(releases.current.weights) == list(releases.candidate.weights) == list(WEIGHTS)
