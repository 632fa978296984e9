"""Round 16-bit weights with a dither, so that steps below half an ulp accumulate over versions.

A value's threshold advances by the golden ratio with each version, so a constant step moves it at
nearly regular intervals. See docs/encodings.md and journal/half-precision-steps.md.
"""

from typing import Any

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

DITHERED_CODES = frozenset({"F16", "BF16"})
_VERSION_INCREMENT = 0x9E3779B9
_INDEX_INCREMENT = 0xC13FA9A9
_EXPONENT_MASK = 0x7F800000


def compute_dither(version: int, value_index: int = 0) -> int:
    """Return the dither of a tensor's value in `version`. Tied tensors get the same one."""
    return (version * _VERSION_INCREMENT + value_index * _INDEX_INCREMENT) % 2**32


def round_with_dither(
    values: NDArray[np.float32], dtype: np.dtype[Any], first_dither: int
) -> NDArray[np.float32]:
    """Round each of a tensor's consecutive `values` to one of its two neighbours in `dtype`."""
    dithers = np.arange(len(values), dtype=np.uint32) * np.uint32(_INDEX_INCREMENT)
    dithers += np.uint32(first_dither)
    thresholds = (dithers >> 8).view(np.int32).astype(np.float32) * np.float32(2**-24)
    limits = ml_dtypes.finfo(dtype)
    powers = (values.view(np.uint32) & _EXPONENT_MASK).view(np.float32)
    spacings = np.maximum(powers, np.float32(limits.smallest_normal)) * np.float32(limits.eps)
    quotients = values / spacings
    floors = np.floor(quotients)
    return np.asarray((floors + (quotients - floors > thresholds)) * spacings)
