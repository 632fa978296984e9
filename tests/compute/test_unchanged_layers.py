"""A small layer merges past a large one that no update changes, on servers and in one process."""

import numpy as np
from support.cluster import start_cluster
from support.raw_api import connect_members

from layerfair import FairAggregator, MemberUpdate

SIZES = {"a": 512, "b": 512, "c": 512, "head": 2}
MEMBER_COUNT = 12


def test_small_layer_merges_with_the_nearest_layer_that_changes(tmp_path):
    weights = {name: np.zeros(size, np.float32) for name, size in SIZES.items()}
    aggregator, generator = FairAggregator(weights), np.random.default_rng(0)
    angles = 2 * np.pi * np.arange(MEMBER_COUNT) / MEMBER_COUNT
    head_deltas = 0.01 * np.float32([np.cos(angles), np.sin(angles)]).T
    settings = {"round_seconds": 0.01, "min_updates": MEMBER_COUNT, "step_encoding": "float32"}
    with start_cluster(tmp_path, weights, 3, MEMBER_COUNT, **settings) as cluster:
        members = connect_members(cluster)
        model = members[0].fetch_model()
        for unchanged, neighbour in [("c", "b"), ("c", "b"), ("bc", "a"), ("", "c")]:
            updates = []
            for member, head_delta in zip(members, head_deltas, strict=True):
                delta = {
                    name: np.float32(generator.normal(0.01, 0.01, 512) * (name not in unchanged))
                    for name in "abc"
                } | {"head": head_delta.copy()}
                assert member.put_update(f"u{model.version}", model, delta).status == 200
                updates.append(MemberUpdate(member.member_id, delta, 0.5, 100))
            model, expected = members[0].fetch_model(model.version), aggregator.aggregate(updates)
            assert members[0].put_evaluation(model).status == 204
            layers = members[0].wait_for_report(model.version)["layers"]
            assert [neighbour, "head"] in [layer["layer_names"] for layer in layers]
            assert (neighbour, "head") in [layer.layer_names for layer in expected.layers]
            for name, array in expected.weights.items():
                np.testing.assert_allclose(model.weights[name], array, atol=1e-4)
