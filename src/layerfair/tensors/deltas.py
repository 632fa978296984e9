"""Compute, validate and apply the difference between two sets of weights."""

from collections.abc import Callable, Mapping
from typing import Any

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from layerfair._support.text import format_count
from layerfair.errors import InvalidUpdateError
from layerfair.protocol.encodings import MAX_DELTA_MAGNITUDE
from layerfair.tensors.dither import DITHERED_CODES, round_with_dither
from layerfair.tensors.schema import (
    ASSUMED_TIES_KEY,
    CODE_BY_DTYPE,
    FLOAT_CODES,
    ModelSchema,
    TensorSpec,
)

_ASSUMED_TIE_HINT = (
    ". They count as tied because training has kept them equal, and the model declares no ties. If "
    "they are separate copies, the operator must replace the model with one that declares its "
    "ties, as layerfair.torch.save_initial_model and tied_names do"
)


class DivergedUpdateError(InvalidUpdateError):
    """A change is NaN, infinite or larger than MAX_DELTA_MAGNITUDE."""


def check_delta_layout(
    expected_shapes: ModelSchema | Mapping[str, tuple[int, ...]],
    received_shapes: Mapping[str, tuple[int, ...]],
) -> None:
    """Raise InvalidUpdateError unless the tensor names and shapes match exactly."""
    if isinstance(expected_shapes, ModelSchema):
        expected_shapes = {tensor.name: tensor.shape for tensor in expected_shapes.tensors}
    if expected_shapes == received_shapes:
        return
    missing = [name for name in expected_shapes if name not in received_shapes]
    unexpected = [name for name in received_shapes if name not in expected_shapes]
    if missing or unexpected:
        problems = [
            format_count(len(names), f"{kind} tensor")
            + f": {', '.join(f'{name!r:.200}' for name in names[:8])}"
            for kind, names in (("missing", missing), ("unexpected", unexpected))
            if names
        ]
        raise InvalidUpdateError(
            f"expected the model's {len(expected_shapes)} tensors, "
            f"received {len(received_shapes)} with {' and '.join(problems)}"
        )
    name = next(name for name, shape in expected_shapes.items() if received_shapes[name] != shape)
    raise InvalidUpdateError(
        f"tensor {name!r}: expected shape {expected_shapes[name]}, "
        f"received {received_shapes[name]!s:.200}"
    )


def check_delta_values(name: str, values: NDArray[Any], is_frozen: bool = False) -> None:
    """Raise InvalidUpdateError for NaN, infinity, an extreme value or a frozen tensor's change."""
    if not values.size:
        return
    if is_frozen and values.any():
        raise InvalidUpdateError(
            f"tensor {name!r} is declared frozen in this model, but the update changes it; "
            "exclude it from training"
        )
    for extreme in (float(values.min()), float(values.max())):
        if not abs(extreme) <= MAX_DELTA_MAGNITUDE:
            raise DivergedUpdateError(
                f"tensor {name!r} changes by {extreme:g}; every change must be finite "
                f"and at most {MAX_DELTA_MAGNITUDE:g} in magnitude"
            )


def check_tied_changes(schema: ModelSchema, are_equal: Callable[[str, str], bool]) -> None:
    """Raise InvalidUpdateError unless `are_equal` holds for the names of each tied pair."""
    for first, second in schema.tied_pairs:
        if not are_equal(first, second):
            hint = _ASSUMED_TIE_HINT if ASSUMED_TIES_KEY in schema.header_metadata else ""
            raise InvalidUpdateError(
                f"tensors {first!r} and {second!r} are tied in this model, but the update changes "
                f"them differently; make them one parameter in the member's model{hint}"
            )


def convert_to_array(name: str, value: Any) -> NDArray[Any]:
    """Return `value` as an array of a supported dtype, or raise InvalidUpdateError."""
    try:
        array = np.asarray(value)
    except (TypeError, ValueError, RuntimeError) as error:
        raise InvalidUpdateError(f"tensor {name!r} is not an array: {error}") from error
    if array.dtype.newbyteorder("<") not in CODE_BY_DTYPE and array.dtype not in CODE_BY_DTYPE:
        raise InvalidUpdateError(f"tensor {name!r} has unsupported dtype {array.dtype}")
    return array


def copy_delta_values(tensor: TensorSpec, values: NDArray[Any], out: NDArray[np.float32]) -> None:
    """Convert `values` into the float32 array `out` of the same shape, and validate them."""
    if values.dtype == np.float64:
        # Before the conversion, which would report 1e300 as inf.
        check_delta_values(tensor.name, values, tensor.is_frozen)
    np.copyto(out, values, casting="unsafe")
    check_delta_values(tensor.name, out, tensor.is_frozen)


def flatten_delta(
    schema: ModelSchema, delta: Mapping[str, Any], out: NDArray[np.float32] | None = None
) -> NDArray[np.float32]:
    """Validate `delta` and return it as one float32 vector in coordinate order."""
    arrays = {name: convert_to_array(name, value) for name, value in delta.items()}
    check_delta_layout(schema, {name: array.shape for name, array in arrays.items()})
    vector = np.empty(schema.coordinate_count, np.float32) if out is None else out
    for tensor in schema.tensors:
        destination = vector[tensor.start : tensor.stop].reshape(tensor.shape)
        copy_delta_values(tensor, arrays[tensor.name], destination)
    return vector


def compute_delta(
    name: str, trained: NDArray[Any], base: NDArray[Any], is_frozen: bool = False
) -> NDArray[np.float32]:
    """Return the validated float32 difference `trained - base` of two arrays of equal shape."""
    is_narrow = all(a.dtype.itemsize <= 4 and a.dtype.kind not in "iu" for a in (trained, base))
    with np.errstate(over="ignore", invalid="ignore"):
        difference = np.asarray(
            np.subtract(
                trained, base, dtype=np.float32 if is_narrow else np.float64, casting="unsafe"
            )
        )
    try:
        check_delta_values(name, difference, is_frozen)
    except InvalidUpdateError:
        # Subtracting an unchanged non-finite value from itself gives NaN.
        difference[(trained == base) | (np.isnan(trained) & np.isnan(base))] = 0
        check_delta_values(name, difference, is_frozen)
    return difference.astype(np.float32, copy=False)


def apply_step(
    tensor: TensorSpec,
    base: NDArray[Any],
    direction: NDArray[np.float32],
    step: float | NDArray[np.float64],
    dither: int | None = None,
) -> NDArray[Any]:
    """Return `base + step * direction` in the tensor's dtype, for vectors of equal length.

    The result is finite, is bit-identical to `base` where the change is zero, and uses only
    correctly rounded operations, so that every server computes the same bytes. With the first
    value's `dither`, 16-bit floats are rounded without bias instead of to nearest.
    """
    if tensor.is_frozen:
        return base
    if tensor.dtype_code in FLOAT_CODES:
        working_dtype = np.float64 if tensor.dtype_code == "F64" else np.float32
        with np.errstate(over="ignore"):
            # The negated change. Its zeros are positive, and subtracting those preserves -0.0.
            change = np.multiply(direction, -step, dtype=working_dtype)
            change += 0.0
            values: NDArray[Any] = base.astype(working_dtype, copy=False) - change
        if values.dtype == tensor.dtype and not tensor.is_variance and np.isfinite(values).all():
            return values  # Nothing needs to be clipped, rounded or restored.
        limit = float(ml_dtypes.finfo(tensor.dtype).max)
        np.clip(values, -limit, limit, out=values)
        if dither is not None and tensor.dtype_code in DITHERED_CODES:
            values = round_with_dither(values, tensor.dtype, dither)
    else:
        change = np.rint(np.multiply(direction, step, dtype=np.float64))
        bounds = ml_dtypes.iinfo(np.uint8 if tensor.dtype_code == "BOOL" else tensor.dtype)
        maximum = 1 if tensor.dtype_code == "BOOL" else min(bounds.max, 2**62)
        values = np.clip(base.astype(np.float64) + change, bounds.min, maximum)
    is_changed = change != 0
    if tensor.is_variance:
        is_changed &= ~(values < 0)
    result: NDArray[Any] = values.astype(tensor.dtype, copy=False)
    _restore_unchanged(result, base.astype(tensor.dtype, copy=False), is_changed)
    return result


def _restore_unchanged(
    values: NDArray[Any], base: NDArray[Any], is_changed: NDArray[np.bool_]
) -> None:
    """Copy the bits of `base` into `values` where `is_changed` is false.

    A masked copy takes several times as long, because a quantized step's zeros are scattered.
    """
    bits, base_bits = values.view(f"u{values.itemsize}"), base.view(f"u{base.itemsize}")
    bits ^= base_bits
    bits *= is_changed.view(np.uint8)
    bits ^= base_bits
