"""The invariants of fair aggregation, checked against the true vectors in float64."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.aggregation import (
    MATRIX_KINDS,
    STRATEGIES,
    RoundRunner,
    compute_cosines,
    generate_matrix,
)

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
each_strategy = pytest.mark.parametrize("strategy", STRATEGIES)
each_kind = pytest.mark.parametrize("kind", MATRIX_KINDS)
seeds = st.integers(0, 2**32)


def apply_quick_settings(max_examples):
    return settings(max_examples=max_examples, deadline=None, derandomize=True, database=None)


def check_round(runner, record, deltas, members):
    assert np.isfinite(record.direction).all()
    if reason := record.plan.restore_reason:
        # The round reverts a lone first step and rejects every update, so none is live.
        assert "one member took alone" in reason
        assert len(record.plan.rejections) == len(members)
        assert not record.direction.any()
        return
    for report in record.outcome.layers:
        columns = runner.get_columns(report)
        is_constraint = [f"{member:04}" not in report.relaxed_member_ids for member in members]
        rows = deltas[is_constraint][:, columns]
        rows = rows[rows.any(axis=1)]
        direction = record.direction[columns]
        assert direction.any() == (report.status in ("solved", "fallback"))
        assert 0 <= report.history_share <= runner.settings.max_history_share
        if len(rows):
            min_cosine = compute_cosines(rows, direction).min()
            assert min_cosine >= -1e-6
            assert report.min_cosine == pytest.approx(min_cosine, abs=2e-3)
    relaxed_ids = {key for report in record.outcome.layers for key in report.relaxed_member_ids}
    assert len(relaxed_ids) <= max(1, 0.05 * len(runner.state.losses))
    assert 3 * len(relaxed_ids) < len(members)


def run_checked_rounds(runner, kind, live_count, member_count, round_count, generator):
    for _ in range(round_count):
        members = generator.choice(member_count, live_count, replace=False)
        deltas = np.hstack(
            [generate_matrix(kind, live_count, layer.size, generator) for layer in runner.layers]
        )
        staleness = generator.integers(0, min(2, runner.state.version) + 1, live_count)
        losses = generator.uniform(0.6, 1, live_count)
        record = runner.run_round(deltas, losses, members, staleness)
        check_round(runner, record, deltas, members)
    return record


@each_strategy
@each_kind
def test_direction_conflicts_with_no_live_update(strategy, kind):
    # Hypothesis would draw other examples whenever a constant in an imported module changes.
    draws, examples = np.random.default_rng(0), [(127, 1, [2])]
    for live_count in [1, 2, 3, 5, 12, 40] * 3:
        sizes = draws.choice([1, 2, 7, 60, 700, 16384], draws.integers(1, 4)).tolist()
        examples.append((draws.integers(2**32), live_count, sizes))
    for seed, live_count, sizes in examples:
        runner, generator = RoundRunner(sizes, strategy=strategy), np.random.default_rng(seed)
        run_checked_rounds(runner, kind, live_count, 2 * live_count, 3, generator)


@each_strategy
@each_kind
def test_direction_conflicts_with_no_live_update_at_600_rows(strategy, kind):
    runner = RoundRunner([1000, 30], strategy=strategy)
    record = run_checked_rounds(runner, kind, 400, 640, 3, np.random.default_rng(1))
    assert len(record.plan.rows) >= 600
    if kind in ("random", "clustered", "badly_scaled", "duplicates", "zero_rows", "sparse"):
        assert record.direction[:1000].any()


@each_strategy
def test_sign_compressed_updates_keep_the_cosine_bound(strategy):
    generator = np.random.default_rng(2)
    for _ in range(40):
        signs = np.sign(generator.standard_normal((4, 16384)) + np.array([[2], [2], [2], [-1]]))
        deltas = (signs * generator.uniform(0.1, 1, (4, 1))).astype(np.float32)
        runner = RoundRunner([16384], strategy=strategy)
        record = runner.run_round(deltas)
        check_round(runner, record, deltas, range(4))
        assert record.direction.any()


def test_tiny_update_is_a_constraint():
    deltas = 1 + 0.5 * np.random.default_rng(0).standard_normal((3, 64))
    deltas[0] *= -1e-17
    cosine = compute_cosines(deltas, RoundRunner([64]).run_round(deltas).direction).min()
    assert cosine >= -1e-6


def test_exactly_opposed_pair_does_not_block_the_other_members():
    generator = np.random.default_rng(3)
    deltas = generator.standard_normal((40, 2000)) + 0.4 * generator.standard_normal(2000)
    deltas[1] = -1.7 * deltas[0]
    deltas = deltas.astype(np.float32)
    runner = RoundRunner([2000])
    record = runner.run_round(deltas)
    check_round(runner, record, deltas, range(40))
    assert compute_cosines(deltas[2:], record.direction).min() > 0.1


@each_strategy
@pytest.mark.parametrize(
    ("sizes", "expected_groups"),
    [
        ([200, 2, 200], [("0", "1"), ("2",)]),
        ([2, 200, 200], [("0", "1"), ("2",)]),
        ([200, 2, 3, 200], [("0", "1", "2"), ("3",)]),
    ],
)
def test_small_layer_without_a_direction_merges(strategy, sizes, expected_groups):
    deltas = np.random.default_rng(4).standard_normal((40, sum(sizes)))
    record = RoundRunner(sizes, strategy=strategy).run_round(deltas)
    assert [report.layer_names for report in record.outcome.layers] == expected_groups
    assert record.direction.all()


@each_strategy
def test_small_layer_with_a_direction_does_not_merge(strategy):
    deltas = np.random.default_rng(5).uniform(0.1, 1, (40, 202))
    record = RoundRunner([200, 2], strategy=strategy).run_round(deltas)
    assert [report.layer_names for report in record.outcome.layers] == [("0",), ("1",)]


@each_strategy
def test_large_layer_without_a_direction_does_not_merge(strategy):
    deltas = np.random.default_rng(6).standard_normal((2, 40))
    deltas[1, 20:] = -deltas[0, 20:]
    record = RoundRunner([20, 20], strategy=strategy).run_round(deltas)
    assert [report.layer_names for report in record.outcome.layers] == [("0",), ("1",)]
    assert record.direction[:20].any()
    assert not record.direction[20:].any()


def test_neighbour_keeps_its_direction_when_merging_finds_none():
    deltas = np.random.default_rng(6).standard_normal((40, 102))
    deltas[20:, :100] = 0
    record = RoundRunner([100, 2], strategy="min-norm").run_round(deltas)
    assert [report.status == "blocked" for report in record.outcome.layers] == [False, True]


@each_strategy
def test_frozen_layer_ignores_history_momentum_and_merging(strategy):
    generator = np.random.default_rng(7)
    runner = RoundRunner([100, 2], strategy=strategy)
    runner.run_round(generator.standard_normal((40, 102)))
    deltas = generator.standard_normal((30, 102))
    deltas[:, :100] = 0
    record = runner.run_round(deltas)
    assert record.outcome.layers[0].status == "frozen"
    assert record.outcome.layers[0].min_cosine == 1
    assert not record.direction[:100].any()


@each_strategy
@apply_quick_settings(12)
@given(
    seed=seeds,
    counts=st.sampled_from([(1, 50), (10, 200), (180, 420)]),
    alignment=st.sampled_from([-1.0, 0.0, 1.0]),
    scale=st.sampled_from([1e-6, 1.0, 1e6]),
)
def test_history_never_outweighs_live_updates(strategy, seed, counts, alignment, scale):
    generator = np.random.default_rng(seed)
    live_count, absent_count = counts
    signal = generator.standard_normal(800)
    stale = scale * (alignment * signal + generator.standard_normal((absent_count, 800)))
    live = signal + generator.standard_normal((live_count, 800))
    records = []
    for history_settings in ({}, {"max_history_share": 0}):
        runner = RoundRunner([800], strategy=strategy, **history_settings)
        runner.run_round(stale, members=range(1000, 1000 + absent_count))
        records.append(runner.run_round(live))
    direction, live_direction = (record.direction.astype(np.float64) for record in records)
    distance = np.linalg.norm(direction - live_direction)
    share = distance / (np.linalg.norm(live_direction) + distance)
    assert 0 < share <= records[0].plan.settings.max_history_share < 0.5
    assert records[0].outcome.layers[0].history_share == pytest.approx(share, abs=1e-4)


@each_strategy
@pytest.mark.parametrize("member_count", [2, 5, 60])
def test_influence_stops_growing_with_the_claimed_norm_and_loss(strategy, member_count):
    generator = np.random.default_rng(8)
    deltas = generator.standard_normal((member_count, 300)) + generator.standard_normal(300)
    directions = []
    for factor in (1e6, 1e13):
        scales = np.array([factor] + [1.0] * (member_count - 1))
        runner = RoundRunner([300], strategy=strategy)
        directions.append(runner.run_round(deltas * scales[:, None], losses=scales).direction)
    max_norm = runner.settings.max_norm_ratio * np.linalg.norm(deltas, axis=1).max()
    assert 0 < np.linalg.norm(directions[1]) <= max_norm
    np.testing.assert_allclose(directions[0], directions[1], atol=1e-3)


@each_strategy
def test_sample_counts_buy_no_weight(strategy):
    deltas = np.random.default_rng(9).standard_normal((6, 50))
    directions = [
        RoundRunner([50], strategy=strategy).run_round(deltas, sample_counts=counts).direction
        for counts in (10, [10**12, 10, 10, 10, 10, 10])
    ]
    np.testing.assert_array_equal(*directions)


@each_strategy
@apply_quick_settings(10)
@given(seed=seeds, kind=st.sampled_from(MATRIX_KINDS))
def test_arrival_order_does_not_change_the_result(strategy, seed, kind):
    generator = np.random.default_rng(seed)
    ordered, shuffled = (RoundRunner([80, 3], strategy=strategy) for _ in range(2))
    for _ in range(3):
        members = np.sort(generator.choice(30, 15, replace=False))
        deltas, losses = generate_matrix(kind, 15, 83, generator), generator.uniform(0.6, 1, 15)
        order = generator.permutation(15)
        expected = ordered.run_round(deltas, losses, members)
        actual = shuffled.run_round(deltas[order], losses[order], members[order])
        np.testing.assert_array_equal(actual.direction, expected.direction)
        assert actual.outcome == expected.outcome


@each_strategy
def test_unconverged_solver_never_yields_a_conflict(strategy, monkeypatch):
    monkeypatch.setattr("layerfair.aggregation.solvers.box_qp._MAX_PIVOT_ITERATIONS", 1)
    monkeypatch.setattr("layerfair.aggregation.solvers.box_qp._MAX_WORKING_SETS", 1)
    runner = RoundRunner([300], strategy=strategy)
    record = run_checked_rounds(runner, "clustered", 200, 200, 1, np.random.default_rng(10))
    assert record.outcome.layers[0].status != "solved"
