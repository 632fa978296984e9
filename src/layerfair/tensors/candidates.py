"""The arithmetic of a release candidate: the release plus its rounded difference to an average."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.protocol.encodings import STEP_BIT_COUNTS, StepEncoding
from layerfair.tensors.quantization import MIN_QUANTIZED_SIZE
from layerfair.tensors.schema import CODE_BY_DTYPE, FLOAT_CODES, ModelSchema, TensorSpec

# (layer size below which it applies, bit count). Rounding errors average out in a larger layer.
_BIT_COUNTS = ((1 << 15, 12), (1 << 18, 8), (np.inf, 5))


def get_candidate_bit_count(
    schema: ModelSchema,
    tensor: TensorSpec,
    encoding: StepEncoding,
    min_quantized_size: int = MIN_QUANTIZED_SIZE,
) -> int:
    if not schema.is_quantized(tensor, min_quantized_size):
        return STEP_BIT_COUNTS["float32"]
    layer_size = schema.layers[tensor.layer_index].size
    bit_count = next(count for size, count in _BIT_COUNTS if layer_size < size)
    return max(bit_count, STEP_BIT_COUNTS[encoding])


def update_average(
    average: NDArray[np.float32] | None, values: NDArray[Any], weight: float
) -> NDArray[np.float32]:
    """Return `average` moved toward `values` by `weight`. Integer `values` replace it."""
    result = values.astype(np.float32)
    if average is not None and weight < 1 and CODE_BY_DTYPE[values.dtype] in FLOAT_CODES:
        with np.errstate(invalid="ignore", over="ignore"):
            result -= average
            result *= np.float32(weight)
            result += average
    return result


def compute_candidate_change(
    average: NDArray[np.float32], release: NDArray[Any]
) -> NDArray[np.float32]:
    """Return `average - release`, with 0 where that is not finite, as for a mask's -inf."""
    with np.errstate(invalid="ignore", over="ignore"):
        change = average - release.astype(np.float32, copy=False)
    change[~np.isfinite(change)] = 0
    return change
