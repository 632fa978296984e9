import numpy as np
import pytest
from safetensors.numpy import save

from layerfair.errors import InvalidUpdateError
from layerfair.tensors.reference_file import MAX_REFERENCE_BYTES, MAX_ROW_COUNT, build_reference
from layerfair.tensors.stand_in_targets import (
    compute_row_seed,
    compute_targets,
    decode_targets,
    encode_targets,
)

REFERENCE = build_reference({"x": np.random.default_rng(0).standard_normal((100, 5))}, "values")


def test_decoded_targets_are_the_outputs_on_the_rows_of_their_member():
    targets = compute_targets("a", REFERENCE, lambda rows: rows["x"])
    expected = REFERENCE.draw_rows(compute_row_seed("a"), np.arange(MAX_ROW_COUNT))["x"]
    np.testing.assert_array_equal(decode_targets(encode_targets(targets)), expected)
    assert (compute_targets("b", REFERENCE, lambda rows: rows["x"]) != targets).any()


def test_wide_outputs_get_fewer_rows():
    targets = compute_targets("a", REFERENCE, lambda rows: np.ones((128, 1000)))
    assert len(targets) == 256
    assert len(encode_targets(targets)) <= MAX_REFERENCE_BYTES


@pytest.mark.parametrize(
    ("outputs", "message"),
    [
        (np.zeros((128, 5000)), r"received shape \(128, 5000\)"),
        (np.zeros(127), r"must return 128 rows"),
        (np.full(128, 1e300), "must be finite"),
    ],
)
def test_unusable_outputs_give_no_targets(outputs, message):
    with pytest.raises(ValueError, match=message):
        compute_targets("a", REFERENCE, lambda rows: outputs)


@pytest.mark.parametrize(
    ("tensors", "message"),
    [
        ({"outputs": np.zeros(128, np.float32)}, "expected the tensor targets"),
        ({"targets": np.zeros(128)}, "must be float32"),
        ({"targets": np.zeros(127, np.float32)}, "128 to 2048 nonempty rows"),
        ({"targets": np.zeros((), np.float32)}, "128 to 2048 nonempty rows"),
        ({"targets": np.full(128, np.nan, np.float32)}, "must be finite"),
    ],
)
def test_invalid_file_is_refused_with_its_cause(tensors, message):
    with pytest.raises(InvalidUpdateError, match=message):
        decode_targets(save(tensors))
