"""Separate training from the rounding of a model that a member holds in a lower precision."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.tensors.schema import CODE_BY_DTYPE, DTYPE_BY_CODE, FLOAT_CODES


def remove_load_rounding(trained: NDArray[Any], base: NDArray[Any]) -> NDArray[Any]:
    """Return `trained`, with the value of `base` wherever a lower precision only rounded it.

    The precision is taken from the values, because a client may convert them back to float32.
    """
    codes = {CODE_BY_DTYPE.get(trained.dtype), CODE_BY_DTYPE.get(base.dtype)}
    if trained.shape != base.shape or not codes <= FLOAT_CODES:
        return trained
    result = trained
    for dtype in (DTYPE_BY_CODE[code] for code in FLOAT_CODES):
        with np.errstate(over="ignore"):
            # The first values almost always rule a precision out, without a pass over the array.
            if (
                dtype.itemsize <= base.itemsize
                and dtype != base.dtype
                and all((part.astype(dtype) == part).all() for part in (trained.flat[:64], trained))
            ):
                result = np.where(trained == base.astype(dtype).astype(trained.dtype), base, result)
    return result
