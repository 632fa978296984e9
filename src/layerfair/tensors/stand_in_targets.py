"""A member's targets: a release's outputs on rows drawn from its reference.

A worker computes them, so no member can choose them. Measurements: journal/stand-in-targets.md.
"""

import zlib
from collections.abc import Callable
from typing import Any

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from layerfair.errors import InvalidUpdateError
from layerfair.tensors.reference_file import (
    MAX_REFERENCE_BYTES,
    MAX_ROW_COUNT,
    MIN_ROW_COUNT,
    Inputs,
    Reference,
    view_arrays,
)

# `targets[i]` is the output on `reference.draw_rows(compute_row_seed(member_id), [i])`.
Targets = NDArray[np.float32]

_TENSOR_NAME = "targets"
_MAX_OUTPUT_BYTES = MAX_REFERENCE_BYTES - 2**10


def compute_row_seed(member_id: str) -> int:
    """Similar members then cover different rows."""
    return zlib.crc32(member_id.encode())


def compute_targets(
    member_id: str, reference: Reference, compute_outputs: Callable[[Inputs], NDArray[Any]]
) -> Targets:
    """Return the outputs on as many rows as fit in a file. `compute_outputs` runs the release."""
    batches: list[Targets] = []
    for row_indexes in np.arange(MAX_ROW_COUNT).reshape(-1, MIN_ROW_COUNT):
        rows = reference.draw_rows(compute_row_seed(member_id), row_indexes)
        with np.errstate(all="ignore"):
            batch = np.array(compute_outputs(rows), np.float32)
        if batch.shape[:1] != row_indexes.shape or batch.nbytes > _MAX_OUTPUT_BYTES:
            raise ValueError(
                f"the model must return {MIN_ROW_COUNT} rows in at most {_MAX_OUTPUT_BYTES} bytes, "
                f"received shape {batch.shape}"
            )
        batches.append(batch)
        if (len(batches) + 1) * batch.nbytes > _MAX_OUTPUT_BYTES:
            break
    return _validate_targets(np.concatenate(batches))


def encode_targets(targets: Targets) -> bytes:
    return safetensors.numpy.save({_TENSOR_NAME: targets})


def decode_targets(data: bytes) -> Targets:
    """Return a read-only view of `data`. Raise `InvalidUpdateError` if it holds no targets."""
    try:
        arrays, _ = view_arrays(data)
        if list(arrays) != [_TENSOR_NAME]:
            raise ValueError(f"expected the tensor {_TENSOR_NAME}, received {list(arrays)!r:.200}")
        return _validate_targets(arrays[_TENSOR_NAME])
    except ValueError as error:
        raise InvalidUpdateError(f"invalid targets: {error}") from error


def _validate_targets(targets: NDArray[Any]) -> Targets:
    has_rows = targets.size and targets.ndim and MIN_ROW_COUNT <= len(targets) <= MAX_ROW_COUNT
    if targets.dtype != np.float32 or not has_rows:
        raise ValueError(
            f"the outputs must be float32 with {MIN_ROW_COUNT} to {MAX_ROW_COUNT} nonempty rows, "
            f"received {targets.dtype} of shape {targets.shape}"
        )
    if not np.isfinite(targets).all():
        raise ValueError("the outputs must be finite")
    return targets
