"""Steps from sketched Gram matrices, checked in float64 and against the exact solver."""

from copy import deepcopy
from dataclasses import dataclass, field, replace

import numpy as np
import pytest
from support.aggregation import MATRIX_KINDS, STRATEGIES, compute_cosines, generate_matrix
from support.sketches import FORCED_SKETCHES

from layerfair import Encodings, FairAggregator
from layerfair.aggregation import UpdateSummary
from layerfair.aggregation.passes import planning
from layerfair.aggregation.passes.rounding import plan_rounding
from layerfair.aggregation.solvers.secant import apply_secants
from layerfair.in_process.row_matrix import RowMatrix
from layerfair.tensors import sketches
from layerfair.tensors.tiles import get_tiling
from layerfair.verification.steps import measure_step_error

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
SIZE = 20_000


@dataclass(frozen=True)
class RecordingEncodings(Encodings):
    directions: dict = field(default_factory=dict)

    def round_direction(self, schema, direction, columns, layer_sum):
        self.directions.setdefault("unrounded", np.zeros(len(direction)))[columns] = direction[
            columns
        ]
        super().round_direction(schema, direction, columns, layer_sum)

    def round_momentum(self, schema, direction, reports):
        self.directions["rounded"] = direction.astype(np.float64)
        self.directions.setdefault("unrounded", self.directions["rounded"])
        super().round_momentum(schema, direction, reports)


@pytest.fixture
def recorded_widths(monkeypatch):
    """List the widths of every computation of the Gram matrices."""
    calls, compute_grams = [], RowMatrix.compute_grams

    def record_widths(matrix, widths):
        calls.append(widths)
        return compute_grams(matrix, widths)

    monkeypatch.setattr(RowMatrix, "compute_grams", record_widths)
    return calls


@pytest.fixture
def sketch_widths(recorded_widths, monkeypatch):
    """Like `recorded_widths`, but force sketches that are narrower than the product's."""
    for name, value in FORCED_SKETCHES.items():
        monkeypatch.setattr(f"layerfair.{name}", value)
    return recorded_widths


@pytest.fixture
def roundings(monkeypatch):
    """List every result of `plan_rounding`. None means that the layer cannot be quantized."""
    results = []

    def record_rounding(*arguments):
        results.append(plan_rounding(*arguments))
        return results[-1]

    monkeypatch.setattr("layerfair.aggregation.passes.planning.plan_rounding", record_rounding)
    return results


def create_aggregator(*sizes, **options):
    weights = {f"layer{i}.weight": np.zeros(size, np.float32) for i, size in enumerate(sizes)}
    return FairAggregator(weights, **options)


def run_round(aggregator, deltas, members=None, step_encoding="int4"):
    """Return the layers' reports, and the direction before and after rounding."""
    aggregator.encodings = encodings = RecordingEncodings("float32", step_encoding)
    updates = [
        UpdateSummary(f"{member:03}", 1 + member % 7 / 10, 9, aggregator.version)
        for member in (range(len(deltas)) if members is None else members)
    ]
    layers = aggregator.aggregate_matrix(updates, deltas).layers
    return layers, encodings.directions["unrounded"], encodings.directions["rounded"]


def check_min_cosine(report, deltas, members, direction):
    rows = deltas[[f"{member:03}" not in report.relaxed_member_ids for member in members]]
    min_cosine = compute_cosines(rows[rows.any(axis=1)], direction).min()
    assert min_cosine >= -1e-6
    assert report.min_cosine == pytest.approx(min_cosine, abs=1e-4)


def check_round(aggregator, deltas, members):
    exact, without_history = deepcopy(aggregator), deepcopy(aggregator)
    without_history.settings = replace(aggregator.settings, max_history_share=1e-9)
    (exact_report,), expected, _ = run_round(exact, deltas, members, "float32")
    _, live, _ = run_round(without_history, deltas, members, "float32")
    (report,), unrounded, rounded = run_round(aggregator, deltas, members)
    assert report.status == exact_report.status
    assert report.relaxed_member_ids == exact_report.relaxed_member_ids
    assert np.linalg.norm(unrounded - expected) <= 0.02 * np.linalg.norm(expected)
    if report.status != "blocked":
        check_min_cosine(report, deltas, members, rounded)
        distance = np.linalg.norm(unrounded - live)
        # The rounding margin moves the direction by up to 2%, with or without history.
        share = distance / (np.linalg.norm(live) + distance)
        assert report.history_share == pytest.approx(share, abs=0.02 if share < 0.1 else 0.005)
        assert report.history_share <= aggregator.settings.max_history_share
    return report


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("kind", MATRIX_KINDS)
def test_step_keeps_the_guarantees_and_is_near_the_exact_one(
    recorded_widths, roundings, strategy, kind
):
    """The fewest rows and the smallest layer that the product sketches, at the product's width."""
    row_count = sketches._MIN_ROW_COUNT
    size = sketches._MIN_COMPRESSION * sketches._MIN_LAYER_WIDTH
    generator, aggregator = np.random.default_rng(0), create_aggregator(size, strategy=strategy)
    avoidable_fallback_count = 0
    for _ in range(4):
        roundings.clear()
        members = generator.choice(row_count * 3 // 2, row_count, replace=False)
        report = check_round(aggregator, generate_matrix(kind, row_count, size, generator), members)
        is_exact_required = report.status != "solved" or any(item is None for item in roundings)
        assert any(recorded_widths[-1]) != is_exact_required
        is_quantized = report.status == "solved" and report.step_bit_count != 32
        assert is_quantized or is_exact_required
        avoidable_fallback_count += is_quantized and is_exact_required
    assert avoidable_fallback_count <= 1


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("kind", MATRIX_KINDS)
def test_few_columns_per_row_keep_the_guarantees(sketch_widths, monkeypatch, strategy, kind):
    """6.4 columns per row, as the product has with 5,000 rows.

    With 256 columns, the sketch's cosines are 11 times less accurate than the product's. Of members
    that block about equally, it can therefore relax another one than the exact solver.
    """
    monkeypatch.setattr(sketches, "_MIN_LAYER_WIDTH", 256)
    generator, aggregator = np.random.default_rng(0), create_aggregator(SIZE, strategy=strategy)
    for _ in range(4):
        members = generator.choice(60, 40, replace=False)
        deltas = generate_matrix(kind, 40, SIZE, generator)
        (exact_report,), _, _ = run_round(deepcopy(aggregator), deltas, members, "float32")
        sketch_widths.clear()
        (report,), _, rounded = run_round(aggregator, deltas, members)
        assert any(sketch_widths[0])
        assert report.status == exact_report.status
        assert len(report.relaxed_member_ids) <= 3  # 5% of the 60 members.
        if report.status != "blocked":
            check_min_cosine(report, deltas, members, rounded)
            assert report.history_share <= aggregator.settings.max_history_share


def test_opposed_history_is_limited_to_its_share(sketch_widths):
    generator, aggregator = np.random.default_rng(0), create_aggregator(SIZE)
    aggregator.settings = replace(aggregator.settings, momentum=0, max_history_share=0.2)
    signal = generator.standard_normal(SIZE, np.float32)
    for sign, members in ((1, range(40)), (-1, range(40, 50))):
        deltas = sign * signal + generator.standard_normal((len(members), SIZE), np.float32)
        report = check_round(aggregator, deltas, members)
    assert any(sketch_widths[-1])
    assert report.history_share > 0.199


def test_blocked_small_layer_merges_with_a_sketched_one(sketch_widths):
    deltas = generate_matrix("random", 40, SIZE + 3, np.random.default_rng(0))
    (report,), _, rounded = run_round(create_aggregator(SIZE, 3), deltas)
    assert [bool(width) for widths in sketch_widths for width in widths] == [True, False]
    assert report.layer_names == ("layer0", "layer1")
    assert rounded[SIZE:].all()
    assert compute_cosines(deltas, rounded).min() >= -1e-6


def test_plain_average_reports_its_measured_conflict(sketch_widths):
    deltas = generate_matrix("clustered", 40, SIZE, np.random.default_rng(0))
    (report,), unrounded, rounded = run_round(create_aggregator(SIZE, strategy="average"), deltas)
    assert any(sketch_widths[-1])
    np.testing.assert_allclose(unrounded, deltas.mean(axis=0), atol=1e-5)
    assert report.min_cosine == pytest.approx(compute_cosines(deltas, rounded).min(), abs=1e-6)


@pytest.mark.parametrize("scale", [1, 1000])
def test_update_that_cancels_the_others_is_an_outlier(sketch_widths, scale):
    deltas = 1 + generate_matrix("random", 40, SIZE, np.random.default_rng(0))
    deltas[0] = -scale * deltas[1:].mean(axis=0)
    report = check_round(create_aggregator(SIZE), deltas, range(40))
    assert any(sketch_widths[-1])
    assert (report.status, report.relaxed_member_ids) == ("solved", ("000",))


@pytest.mark.parametrize("hidden_scale", [3, 1e4])
def test_conflicts_that_the_sketch_maps_to_zero_are_still_removed(sketch_widths, hidden_scale):
    generator, aggregator = np.random.default_rng(0), create_aggregator(SIZE)
    deltas = generate_matrix("random", 40, SIZE, generator)
    run_round(deepcopy(aggregator), deltas)
    ((width,),), hidden = sketch_widths, generate_matrix("clustered", 40, SIZE, generator)
    for piece in get_tiling(aggregator.schema).pieces[:-1]:
        values = hidden_scale * hidden[:, piece.start :][:, :width]
        cancelling = np.hstack([values, -values]) * sketches.get_signs(piece)[: 2 * width]
        deltas[:, piece.start :][:, : 2 * width] += cancelling
    assert check_round(aggregator, deltas, range(40)).conflict_count >= 5


def test_layer_that_exceeds_the_pass_limit_uses_its_exact_matrix(sketch_widths, monkeypatch):
    monkeypatch.setattr("layerfair.aggregation.passes.planning._MAX_PASS_COUNT", 1)
    deltas = generate_matrix("clustered", 40, SIZE, np.random.default_rng(0))
    assert check_round(create_aggregator(SIZE), deltas, range(40)).status == "solved"
    assert list(map(any, sketch_widths[-2:])) == [True, False]


def test_secants_give_a_positive_semidefinite_matrix_the_exact_products():
    generator = np.random.default_rng(0)
    rows, vectors = generator.standard_normal((30, 200)), generator.standard_normal((4, 30))
    vectors[0] = vectors[3]
    gram, products = rows[:, :20] @ rows[:, :20].T, vectors @ rows @ rows.T
    gram = apply_secants(gram, vectors, products)
    np.testing.assert_allclose(vectors @ gram, products, atol=1e-9)
    assert np.linalg.eigvalsh(gram).min() > -1e-9


def test_one_more_pass_stays_within_the_tolerance_of_a_replay(sketch_widths, monkeypatch):
    """Float32 errors can decide whether a candidate is accepted, on the servers or in a replay."""
    deltas, directions = generate_matrix("clustered", 60, 400_000, np.random.default_rng(0)), []
    for max_error in (planning._MAX_COSINE_ERROR, 1e-5):
        monkeypatch.setattr(planning, "_MAX_COSINE_ERROR", max_error)
        (report,), _, direction = run_round(create_aggregator(deltas.shape[1]), deltas)
        directions.append(direction)
    assert 0 < measure_step_error(*directions, np.zeros(1), report.step_bit_count, deltas) < 1
