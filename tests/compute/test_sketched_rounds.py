"""Rounds with compiled kernels and sketched Gram matrices, on rows of mixed encodings."""

import numpy as np
import pytest
from support.aggregation import compute_cosines, generate_matrix
from support.cluster import start_cluster
from support.members import EVALUATION
from support.sketches import force_sketches

from layerfair import Client, Encodings, FairAggregator, MemberUpdate
from layerfair.protocol.encodings import BIT_COUNTS
from layerfair.tensors.quantization import round_values
from layerfair.verification.steps import bound_rounding_errors, measure_step_error

SIZES = {"a.weight": 530_001, "b.weight": 20_000, "c.weight": 300}
LIVE_COUNT = 8
# What rounds with thousands of rows use.
MANY_ROWS = {
    "aggregation.packed_matrix._MAX_DENSE_ROW_COUNT": 0,
    "compute.growing_gram._MIN_SHARED_BYTES": 1,
    "compute.gram_plan._MAX_BLOCK_BYTES": 100_000,
    "compute.gram_plan._MIN_BATCH_ENTRY_COUNT": 1,
    "compute.gram_sketch_task._MIN_BATCH_ROWS": 1,
    "compute.gram_sketch_task._MAX_BATCH_ROWS": 3,
    "compute.gram_driver._MAX_PASS_LAYER_ENTRIES": 20,
    "compute.pass_task._MAX_BLOCK_BYTES": 200_000,
}
# What rounds with 64 to 255 rows use.
NO_INCREMENTS = {"aggregation.passes.increments._MIN_ROW_COUNT": 256}
ONE_PASS = {"aggregation.passes.planning._MAX_PASS_COUNT": 1}


@pytest.mark.parametrize(
    ("server_count", "constants"),
    [(1, {}), (3, {}), (3, ONE_PASS), (3, MANY_ROWS), (3, NO_INCREMENTS)],
)
def test_steps_match_a_replay(tmp_path, monkeypatch, server_count, constants):
    """The second round has history, and one of three servers is down."""
    force_sketches(tmp_path, monkeypatch, constants)
    weights = {name: np.zeros(size, np.float32) for name, size in SIZES.items()}
    generator, aggregator = np.random.default_rng(0), FairAggregator(weights, encodings=Encodings())
    settings = {"round_seconds": 0.01, "evaluation_timeout": 0, "min_updates": LIVE_COUNT}
    with start_cluster(tmp_path, weights, server_count, 12, **settings) as cluster:
        members = [
            (Client(kit, upload_dtype=encoding), encoding)
            for kit, encoding in zip(cluster.member_kits.values(), [*BIT_COUNTS] * 4, strict=True)
        ]
        for live in (members[:LIVE_COUNT], members[-LIVE_COUNT:]):
            base, updates, replayed_base = members[0][0].fetch_model(), [], aggregator.weights
            if base.version and server_count > 1:
                cluster.servers[1].kill()
            deltas = {
                name: generate_matrix("clustered", LIVE_COUNT, size, generator)
                for name, size in SIZES.items()
            }
            for index, (client, encoding) in enumerate(live):
                delta = {name: rows[index] for name, rows in deltas.items()}
                client.submit_delta(client.fetch_model(), delta, EVALUATION, timeout=120)
                updates.append(
                    MemberUpdate(client.member_id, delta, EVALUATION.loss, 1, encoding=encoding)
                )
            model = client.fetch_model(after_version=base.version, timeout=120)
            result = aggregator.aggregate(updates)
            for name, layer in zip(SIZES, result.layers, strict=True):
                step = model.weights[name].astype(np.float64) - base.weights[name]
                expected = result.weights[name].astype(np.float64) - replayed_base[name]
                rows = [
                    round_values(row, BIT_COUNTS[encoding]) if len(row) >= 1024 else row
                    for row, (_, encoding) in zip(deltas[name], live, strict=True)
                ]
                errors = bound_rounding_errors(model.weights, [name])
                assert measure_step_error(step, expected, errors, layer.step_bit_count, rows) < 0.1
                assert compute_cosines(rows, step).min() >= -1e-6
        logs = "".join(server.log_path.read_text() for server in cluster.servers)
    assert "'replan'" in logs
    assert ("using exact Gram matrices" in logs) == (constants == ONE_PASS)
