"""Later passes that use the first pass's saved sums, compared with passes over all rows."""

from copy import deepcopy
from dataclasses import replace

import numpy as np
import pytest
from support.aggregation import compute_cosines, generate_matrix

from layerfair import Encodings, FairAggregator
from layerfair.aggregation import UpdateSummary
from layerfair.aggregation.passes import increments, planning
from layerfair.in_process.row_matrix import RowMatrix
from layerfair.tensors import sketches

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
SIZE, LIVE_COUNT, MEMBER_COUNT = 16_000, 160, 400


@pytest.fixture
def layer_sums(monkeypatch):
    """List the request of every pass."""
    requests, run_pass = [], RowMatrix.run_pass

    def record_pass(matrix, sums, *arguments):
        requests.append(sums[0])
        return run_pass(matrix, sums, *arguments)

    monkeypatch.setattr(RowMatrix, "run_pass", record_pass)
    monkeypatch.setattr(sketches, "_MIN_LAYER_WIDTH", 4000)
    monkeypatch.setattr(sketches, "_MIN_PIECE_WIDTH", 1)
    return requests


def run_round(aggregator, members, deltas):
    updates = [UpdateSummary(f"{i:03}", 1 + i % 7 / 3, 9, aggregator.version) for i in members]
    base = aggregator.weights["a.weight"].astype(np.float64)
    result = aggregator.aggregate_matrix(updates, deltas)
    return result.layers[0], result.weights["a.weight"] - base


@pytest.fixture(scope="module")
def last_round():
    """Return an aggregator with history, and the members and updates of its next round."""
    generator, weights = np.random.default_rng(0), {"a.weight": np.zeros(SIZE, np.float32)}
    aggregator = FairAggregator(weights, encodings=Encodings("float32", "int8"))
    loadings = generator.standard_normal((MEMBER_COUNT, 60), np.float32) + 0.1
    deltas = generate_matrix("random", MEMBER_COUNT, SIZE, generator)
    deltas = deltas / deltas.std() + loadings @ generator.standard_normal((60, SIZE), "f4") / 4
    run_round(aggregator, range(LIVE_COUNT, MEMBER_COUNT), deltas[LIVE_COUNT:])
    return aggregator, range(LIVE_COUNT), deltas[:LIVE_COUNT]


def test_later_passes_read_fewer_rows_for_the_same_step(last_round, layer_sums, monkeypatch):
    aggregator, members, deltas = last_round
    report, step = run_round(deepcopy(aggregator), members, deltas)
    first, *later = layer_sums
    assert len(later) >= 2
    assert max(len(item.increment.row_indexes) for item in later) < 0.7 * MEMBER_COUNT
    assert set(members) <= set(later[-1].increment.row_indexes.tolist())
    saved = first.coefficients[list(first.saved_indexes)].astype(np.float64)
    for item in later:
        coefficients = item.increment.saved_weights @ saved
        coefficients[:, item.increment.row_indexes] += item.increment.coefficients
        tolerance = 1e-6 * np.abs(item.coefficients).max()
        np.testing.assert_allclose(coefficients, item.coefficients, 1e-5, tolerance)

    monkeypatch.setattr(increments, "_MIN_ROW_COUNT", np.inf)
    layer_sums.clear()
    expected_report, expected_step = run_round(deepcopy(aggregator), members, deltas)
    assert [item.increment for item in layer_sums] == [None] * (1 + len(later))
    assert np.linalg.norm(step - expected_step) < 0.01 * np.linalg.norm(expected_step)
    assert report.history_share == pytest.approx(expected_report.history_share, abs=1e-3)
    assert report.min_cosine == pytest.approx(compute_cosines(deltas, step).min(), abs=1e-6)
    assert report.min_cosine >= -1e-6


def test_candidate_is_never_accepted_with_an_unmeasured_constraint(
    last_round, layer_sums, monkeypatch
):
    def omit_constraints(saved, coefficients, norms, slacks, is_required):
        return increments.plan_increment(saved, coefficients, norms, slacks, is_required & False)

    monkeypatch.setattr(planning, "plan_increment", omit_constraints)
    aggregator, members, deltas = last_round
    run_round(deepcopy(aggregator), members, deltas)
    assert any(item.is_candidate and item.increment for item in layer_sums)
    assert set(members) <= set(np.arange(MEMBER_COUNT)[layer_sums[-1].measured_rows].tolist())


def test_wrong_slacks_change_only_the_cost(last_round, layer_sums, monkeypatch):
    """Every row then appears to be far from its constraint."""

    def hide_slacks(saved, coefficients, norms, slacks, is_required):
        slacks = np.ones_like(slacks)
        saved = replace(saved, slacks=slacks)
        return increments.plan_increment(saved, coefficients, norms, slacks, is_required)

    aggregator, members, deltas = last_round
    _, expected_step = run_round(deepcopy(aggregator), members, deltas)
    monkeypatch.setattr(planning, "plan_increment", hide_slacks)
    _, step = run_round(deepcopy(aggregator), members, deltas)
    assert compute_cosines(deltas, step).min() >= -1e-6
    assert np.linalg.norm(step - expected_step) < 0.01 * np.linalg.norm(expected_step)
