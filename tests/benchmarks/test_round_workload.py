import numpy as np
import pytest
from round_support.errors import BenchmarkError
from round_support.workload import Workload


def flatten_weights(weights):
    return np.concatenate(list(weights.values()))


def test_default_model_has_40_uneven_layers():
    sizes = Workload().sizes
    assert (len(sizes), sum(sizes), max(sizes)) == (40, 25_000_000, 10_000_000)


@pytest.mark.parametrize(
    ("layer_sizes", "layer_count", "expected"),
    [("even", 4, [25] * 4), ("8,1,1", 40, [80, 10, 10]), ("uneven", 1, [100])],
)
def test_layer_sizes(layer_sizes, layer_count, expected):
    workload = Workload(parameter_count=100, layer_count=layer_count, layer_sizes=layer_sizes)
    assert workload.sizes == expected


def test_more_live_updates_than_members_is_refused():
    with pytest.raises(BenchmarkError, match="live_count is 6"):
        Workload(member_count=5, live_count=6)


def test_updates_have_full_rank_conflicts_and_uneven_norms():
    workload = Workload(parameter_count=40_000, layer_count=3)
    keys = [(index, round_number) for index in range(30) for round_number in (1, 2)]
    rows = np.array([flatten_weights(workload.generate_delta(*key)) for key in keys])
    norms = np.linalg.norm(rows, axis=1)
    cosines = rows @ rows.T / np.outer(norms, norms)
    assert np.linalg.eigvalsh(cosines).min() > 0.3
    assert cosines.min() < -0.1
    assert norms.max() > 3 * norms.min()


def test_two_rounds_fill_the_reference_history():
    workload = Workload(member_count=600, live_count=400)
    first, second = (set(workload.list_live_indices(number)) for number in (1, 2))
    assert (len(first), len(second), len(first - second)) == (400, 400, 200)


def test_spread_arrival_puts_half_in_the_last_minute():
    workload = Workload(arrival_seconds=(600,))
    delays = [delay for _, delay in workload.draw_arrival_delays(1)]
    assert (sum(delay > 540 for delay in delays), max(delays)) == (25, 600)
