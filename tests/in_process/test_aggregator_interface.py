"""`FairAggregator` takes the deltas that servers take, and keeps what its caller relies on."""

import re
from pathlib import Path

import numpy as np
import pytest

from layerfair import FairAggregator, MemberUpdate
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


def replay_reports(*changes):
    """Run the documented replay on one report per item of `changes`, and return the versions."""
    text = (Path(__file__).parents[2] / "docs/reports.md").read_text(encoding="utf-8")
    namespace = {}
    exec(re.search(r"```python\n([^`]*def replay_rounds[^`]*)```", text)[1], namespace)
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
            **dict.fromkeys(["has_paired_evaluations", "is_replacement"], False),
            "restore_version": None,
        }
        | change
        for index, change in enumerate(changes)
    ]
    return [w["a"][0] for w in namespace["replay_rounds"](WEIGHTS, reports, lambda *_: DELTA)]


def test_documented_replay_follows_late_updates_and_old_rollbacks_and_stops_at_a_replacement():
    assert replay_reports(*[{}] * 10, {"base_version": 0})[-1] == 11
    assert replay_reports(*[{}] * 150, {"restore_version": 2})[-1] == 2
    with pytest.raises(ValueError, match="version 2 replaced the model"):
        replay_reports({}, {"is_replacement": True})
