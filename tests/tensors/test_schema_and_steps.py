import ml_dtypes
import numpy as np
import pytest

from layerfair.tensors import TensorSpec, apply_step, build_schema, compute_delta
from layerfair.tensors.schema import DTYPE_BY_CODE, FLOAT_CODES


def create_weights(*names):
    generator = np.random.default_rng(0)
    return {name: generator.standard_normal(3, np.float32) for name in names}


def list_layers(weights, **arguments):
    return [(layer.name, layer.tensor_names) for layer in build_schema(weights, **arguments).layers]


def test_tensors_group_by_module_in_natural_order_with_buffers_last():
    weights = create_weights("b.10.weight", "b.2.weight", "b.2.bias", "a.running_var", "scale")
    assert list_layers(weights | {"a.num_batches_tracked": np.array(1)}) == [
        ("b.2", ("b.2.bias", "b.2.weight")),
        ("b.10", ("b.10.weight",)),
        ("scale", ("scale",)),
        ("(buffer a.num_batches_tracked)", ("a.num_batches_tracked",)),
        ("(statistics of a)", ("a.running_var",)),
    ]


def test_equal_tensors_share_a_layer_unless_they_are_constant():
    weights = create_weights("input.weight", "output.bias") | {
        "x.bias": np.zeros(3, np.float32),
        "y.bias": np.zeros(3, np.float32),
    }
    weights["output.weight"] = weights["input.weight"].copy()
    assert [name for name, _ in list_layers(weights)] == ["input", "x", "y"]
    assert len(list_layers(weights, tied_names=[])) == 4


def test_segments_of_any_range_give_each_coordinate_its_layer():
    weights = create_weights("a.x", "a.y", "b.x", "c.x") | {"b.empty": np.zeros(0, np.float32)}
    schema = build_schema(weights, layers={"outer": ["a.*", "c.*"]})
    expected = [1] * 6 + [0] * 3 + [1] * 3
    for start in range(12):
        for stop in range(start + 1, 13):
            segments = schema.list_segments(start, stop)
            actual = [layer for layer, first, last in segments for _ in range(first, last)]
            assert actual == expected[start:stop]


@pytest.mark.parametrize("code", sorted(FLOAT_CODES))
def test_float_step_saturates_and_keeps_unchanged_bits(code):
    dtype = DTYPE_BY_CODE[code]
    limit = ml_dtypes.finfo(dtype).max
    base = np.array([-0.0, 1, limit, -limit], dtype)
    direction = np.array([0, 0.25, 3e38, -3e38], np.float32)
    result = apply_step(TensorSpec("a", code, (4,), 0, 0), base, direction, 2.0)
    assert result.tobytes() == np.array([-0.0, 1.5, limit, -limit], dtype).tobytes()


@pytest.mark.parametrize("code", sorted(DTYPE_BY_CODE.keys() - FLOAT_CODES - {"BOOL"}))
def test_integer_step_rounds_and_never_wraps(code):
    base = np.full(4, 5, DTYPE_BY_CODE[code])
    direction = np.array([0.4, 1.6, 1e30, -1e30], np.float32)
    result = apply_step(TensorSpec("a", code, (4,), 0, 0), base, direction, 1.0)
    assert result.dtype == base.dtype
    assert result[:2].tolist() == [5, 7]
    assert result[3] <= 0 < 100 < result[2]


@pytest.mark.parametrize(
    ("trained", "base", "expected"),
    [
        (np.array([1], np.uint8), np.array([3], np.uint8), -2),
        (np.array(2**40 + 1), np.array(2**40), 1),
        (np.array([False]), np.array([True]), -1),
        (np.array([6e4], np.float16), np.array([-6e4], np.float16), 1.2e5),
        (np.array([1 + 2**-40]), np.array([1.0]), 2**-40),
    ],
)
def test_delta_is_exact_where_the_tensors_dtype_would_wrap_or_round(trained, base, expected):
    delta = compute_delta("a", trained, base)
    assert (delta.dtype, delta.shape, delta.item()) == (np.float32, base.shape, expected)


@pytest.mark.parametrize("code", sorted(DTYPE_BY_CODE.keys() - {"BOOL"}))
@pytest.mark.filterwarnings("ignore:invalid value")
def test_a_zero_change_keeps_every_bit_pattern(code):
    base = np.frombuffer(np.random.default_rng(0).bytes(1 << 16), DTYPE_BY_CODE[code])
    direction = np.resize(np.array([0, -0.0, 1], np.float32), len(base))
    result = apply_step(TensorSpec("a", code, base.shape, 0, 0), base, direction, 1.0)
    assert result[direction == 0].tobytes() == base[direction == 0].tobytes()


@pytest.mark.parametrize(
    ("mean_name", "variance_name", "variance", "is_buffer"),
    [
        ("batch_stats/BatchNorm_0/mean", "batch_stats/BatchNorm_0/var", 0.3, True),
        ("norm.mean", "norm.var", 0.3, True),
        ("norm._mean", "norm._variance", 0.3, True),
        ("latent.mean", "latent.var", -0.3, False),
        ("latent.mean", "latent.log_var", 0.3, False),
        ("first.mean", "second.var", 0.3, False),
    ],
)
def test_statistics_of_other_frameworks_are_buffers(mean_name, variance_name, variance, is_buffer):
    weights = {mean_name: np.full(4, 0.1), variance_name: np.full(4, variance), "w": np.ones(3)}
    schema = build_schema(weights)
    for name in (mean_name, variance_name):
        assert schema.layers[schema.tensor_by_name[name].layer_index].is_buffer == is_buffer
    assert schema.tensor_by_name[variance_name].is_variance == is_buffer
