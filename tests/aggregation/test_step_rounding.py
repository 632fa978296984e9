import numpy as np
import pytest

from layerfair import Encodings, FairAggregator, MemberUpdate
from layerfair.tensors.quantization import round_values


def run_round(deltas, step_encoding):
    """Return the layer's report, and the applied step's cosine with each decoded update."""
    weights = {"layer.weight": np.zeros(deltas.shape[1], np.float32)}
    aggregator = FairAggregator(weights, encodings=Encodings("int4", step_encoding, 0))
    result = aggregator.aggregate(
        MemberUpdate(member_id=f"m{index}", delta={"layer.weight": delta}, loss=1, sample_count=9)
        for index, delta in enumerate(deltas)
    )
    (layer,) = result.layers
    kept = [d for index, d in enumerate(deltas) if f"m{index}" not in layer.relaxed_member_ids]
    decoded = np.array([round_values(delta, 4) for delta in kept], np.float64)
    step = result.weights["layer.weight"].astype(np.float64)
    return layer, decoded @ step / np.linalg.norm(decoded, axis=1) / np.linalg.norm(step)


def create_conflicting_deltas(member_count, size, seed):
    generator = np.random.default_rng(seed)
    shared, scales = generator.standard_normal(size), generator.lognormal(0, 1, size)
    signs = np.where(np.arange(member_count) % 3, 1, -1)[:, None]
    return (scales * (signs * shared + generator.standard_t(3, (member_count, size)))).astype("f4")


@pytest.mark.parametrize("step_encoding", ["int4", "int5", "int8"])
@pytest.mark.parametrize(("member_count", "size"), [(3, 70), (30, 200), (30, 20_000)])
def test_quantized_step_conflicts_with_no_decoded_update(step_encoding, member_count, size):
    layers = []
    for seed in range(32):
        layer, cosines = run_round(
            create_conflicting_deltas(member_count, size, seed), step_encoding
        )
        assert cosines.min() >= -1e-6
        assert layer.min_cosine == pytest.approx(cosines.min(), abs=1e-6)
        layers.append(layer)
    assert any(layer.conflict_count and layer.step_bit_count < 32 for layer in layers)


def test_first_attempt_suffices_where_codes_cannot_reach_the_largest_values():
    for seed in range(8):
        layer, _ = run_round(create_conflicting_deltas(30, 100_000, seed), "int8")
        assert layer.step_bit_count == 8


def test_layer_that_admits_no_margin_is_sent_exactly():
    deltas = np.random.default_rng(0).choice(np.float32([-7, -2, 3, 7]), (3, 2000))
    deltas[1] = -deltas[0]
    layer, cosines = run_round(deltas, "int4")
    assert layer.step_bit_count == 32
    assert cosines.min() >= -1e-6


def test_layer_whose_rounding_errors_exceed_the_margin_is_summed_again(monkeypatch):
    monkeypatch.setattr("layerfair.aggregation.passes.rounding._MARGIN_DEVIATIONS", 1e-3)
    rounds = [run_round(create_conflicting_deltas(30, 20_000, seed), "int4") for seed in range(8)]
    # Without a margin, each active constraint is violated with probability 1/2.
    assert sum(4 < layer.step_bit_count < 32 for layer, _ in rounds) >= 3
    assert min(cosines.min() for _, cosines in rounds) >= -1e-6
