"""Determine from a model's operations whether an output of one sign holds logits or probabilities.

Each tensor of one forward pass gets the range that its values have for any weights. Logits are
unbounded, and probabilities span [0, 1].
"""

import math
from collections.abc import Callable, Iterable
from contextlib import nullcontext
from functools import reduce
from typing import Any, Literal, NamedTuple

import torch
from torch.multiprocessing.reductions import StorageWeakRef
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

# "sigmoid" is one independent probability per class, and "softmax" a distribution over them.
# "transformed" has one sign for any input, like a multiple or the logarithm of a probability.
OutputKind = Literal["logits", "sigmoid", "softmax", "transformed", "unknown"]


class _Range(NamedTuple):
    low: float
    high: float
    is_distribution: bool = False


_UNBOUNDED = _Range(-math.inf, math.inf)
# A probability times a parameter. A trained bias makes it a logit, and other operations unknown.
_SCALED = _Range(-math.inf, math.inf, True)
_LOG_SOFTMAX = _Range(-math.inf, 0, True)
_RANGE_BY_ACTIVATION = {
    "hardsigmoid": _Range(0, 1),
    "log_sigmoid": _Range(-math.inf, 0),
    "log_sigmoid_forward": _Range(-math.inf, 0),
    "log_softmax": _LOG_SOFTMAX,
    "safe_softmax": _Range(0, 1, True),
    "sigmoid": _Range(0, 1),
    "softmax": _Range(0, 1, True),
    "tanh": _Range(-1, 1),
}
# These return some of their first argument's values, or averages of them.
_SELECTIONS = {
    "adaptive_avg_pool2d", "adaptive_max_pool2d", "amax", "amin", "avg_pool2d", "cat", "clone",
    "contiguous", "flip", "gather", "index", "index_select", "max", "max_pool2d_with_indices",
    "mean", "min", "nan_to_num", "repeat", "reshape", "stack", "to", "to_copy",
    "upsample_bilinear2d", "upsample_nearest2d",
}  # fmt: skip
# These turn logits into logits.
_UNBOUNDED_FUNCTIONS = {
    "batch_norm", "elu", "gelu", "layer_norm", "leaky_relu", "logsumexp", "masked_fill",
    "native_batch_norm", "native_batch_norm_legit_no_training", "native_layer_norm", "neg", "relu",
    "silu",
}  # fmt: skip
_ARITHMETIC = {"add", "div", "mul", "rsub", "sub"}
_PRODUCTS = {"addmm", "bmm", "conv1d", "conv2d", "convolution", "linear", "matmul", "mm", "mv"}
# Parts of the names of other operations that are linear in their parameters, whatever their input.
_LINEAR_NAME_PARTS = (
    "batch_norm", "bmm", "conv", "dot", "einsum", "embedding", "group_norm", "instance_norm",
    "layer_norm", "linear", "mv", "rms_norm",
)  # fmt: skip
# How far a guard such as `clamp(0.01, 0.99)` may narrow [0, 1].
_MAX_MARGIN = 0.1
ROUNDING_TOLERANCE = 1e-2


def _combine_ranges(name: str, first: _Range, second: _Range) -> _Range | None:
    if name == "rsub":
        return _combine_ranges("sub", second, first)
    if name == "div":
        if second.low <= 0 <= second.high:
            return None
        name, second = "mul", _Range(1 / second.high, 1 / second.low)
    if _UNBOUNDED in (first, second):
        return _UNBOUNDED
    is_distribution = first.is_distribution or second.is_distribution
    if name == "add":
        return _Range(first.low + second.low, first.high + second.high, is_distribution)
    if name == "sub":  # As in `cat([1 - p, p])`.
        return _Range(first.low - second.high, first.high - second.low, True)
    products = [a * b for a in first[:2] for b in second[:2]]
    return _Range(min(products), max(products), is_distribution)


def _has_one_sign(bounds: _Range) -> bool:
    """Return True for the range of a multiple or the logarithm of a probability."""
    return bounds.high <= 0 or (bounds.low >= 0 and bounds.high < math.inf)


def _is_logit_range(bounds: _Range) -> bool:
    """A lower bound may be too low, as for `tanh(relu(x))`, so logits must be able to exceed 1."""
    return bounds.low < -_MAX_MARGIN and bounds.high > 1 + ROUNDING_TOLERANCE


def _scale_range(bounds: _Range | None) -> _Range | None:
    """Multiply by a parameter. That changes the sign of all rows or none, so it gives no logits."""
    if bounds and _has_one_sign(bounds):
        return _SCALED
    return _UNBOUNDED if bounds and _is_logit_range(bounds) else None


def _merge_ranges(ranges: list[_Range | None]) -> _Range | None:
    def merge_pair(first: _Range | None, second: _Range | None) -> _Range | None:
        if first is None or second is None:
            return None
        low, high = min(first.low, second.low), max(first.high, second.high)
        if (low, high) == _UNBOUNDED[:2]:
            return _UNBOUNDED
        return _Range(low, high, first.is_distribution or second.is_distribution)

    return reduce(merge_pair, ranges)


def _get_key(tensor: torch.Tensor) -> StorageWeakRef:
    """Views share a key, and no later storage can get it."""
    return StorageWeakRef(tensor.untyped_storage())  # type: ignore[no-untyped-call]


def _has_storage(value: object) -> bool:
    return isinstance(value, torch.Tensor) and value.layout == torch.strided


class _RangeTracer(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Sees every operation, in TorchScript too. A range of None is unknown."""

    def __init__(self, parameters: Iterable[torch.Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._parameter_keys = {_get_key(p) for p in parameters if _has_storage(p)}
        self._ranges: dict[object, _Range | None] = dict.fromkeys(self._parameter_keys, _UNBOUNDED)
        self._coefficient_keys = set(self._parameter_keys)  # Computed from parameters alone.
        self._activation_keys: set[StorageWeakRef] = set()  # From parameters and other tensors.
        self._term_keys: set[StorageWeakRef] = set()  # `weight * x`, whose sum is a linear layer.

    def _track_origin(self, key: StorageWeakRef, input_keys: set[StorageWeakRef]) -> None:
        if input_keys and input_keys <= self._coefficient_keys:
            self._coefficient_keys.add(key)
        elif input_keys & self._coefficient_keys or input_keys & self._activation_keys:
            self._coefficient_keys.discard(key)
            self._activation_keys.add(key)

    def _is_independent_divisor(self, value: Any) -> bool:
        """Return True for a temperature or a row count, but not for the sum in `x / x.sum()`."""
        return _has_storage(value) and _get_key(value) not in self._activation_keys

    def _is_trained_scale(self, scale: Any, value: Any) -> bool:
        """Return True for `parameter * output`, but not for `weight * mask` or `weight * 2`."""
        return (
            _has_storage(scale)
            and _has_storage(value)
            and self.get_range(scale) == _UNBOUNDED
            and _get_key(scale) in self._coefficient_keys
            and _get_key(value) not in self._coefficient_keys
            and (
                _get_key(value) in self._activation_keys
                or (scale.numel(), scale.ndim) < (value.numel(), value.ndim)
            )
        )

    def _get_operand_range(self, value: Any) -> _Range | None:
        return None if (bounds := self.get_range(value)) is _SCALED else bounds

    def get_range(self, value: Any) -> _Range | None:
        if isinstance(value, int | float):
            return _Range(value, value)
        if not _has_storage(value):
            return None
        if (key := _get_key(value)) not in self._ranges and value.numel() == 1:
            return self.get_range(value.item())  # A constant.
        return self._ranges.get(key)

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result, name = func(*args, **(kwargs or {})), func.__name__.partition(".")[0]
        input_keys = set(map(_get_key, filter(_has_storage, tree_leaves(args))))
        for output in filter(_has_storage, tree_leaves(result)):
            if (key := _get_key(output)) not in input_keys or func._schema.is_mutable:
                self._term_keys.discard(key)
                bounds = self._infer_range(name.strip("_"), args, kwargs or {}, output)
                if key in input_keys and output.nbytes < output.untyped_storage().nbytes():
                    bounds = _merge_ranges([bounds, self._ranges.get(key)])  # A partial write.
                self._ranges[key] = bounds
                self._track_origin(key, input_keys)
        return result

    def _infer_range(self, name: str, args: Any, kwargs: Any, output: Any) -> _Range | None:
        if name in _RANGE_BY_ACTIVATION or name in _PRODUCTS:
            return _RANGE_BY_ACTIVATION.get(name) or self._infer_product_range(args)
        if name == "scalar_tensor":
            return self.get_range(args[0])
        if not args or not output.numel():
            return None
        if (
            name in ("mean", "sum")
            and _has_storage(args[0])
            and _get_key(args[0]) in self._term_keys
        ):
            return _UNBOUNDED
        first = _merge_ranges(
            [self._get_operand_range(value) for value in tree_leaves(args[0])] or [None]
        )
        if name in _SELECTIONS and self.get_range(args[0]) is _SCALED:
            return _SCALED
        if name == "log" and first and 0 <= first.low < first.high <= 1 + ROUNDING_TOLERANCE:
            return _Range(-math.inf, 0, first.is_distribution)
        if name in _SELECTIONS or (name in _UNBOUNDED_FUNCTIONS and first == _UNBOUNDED):
            return first
        if name == "copy" and output.nbytes == output.untyped_storage().nbytes():
            return self._get_operand_range(args[1])
        if name == "index_add" and self._get_operand_range(args[3]) == _UNBOUNDED:
            return _UNBOUNDED
        if name in ("lerp", "maximum", "minimum"):
            return first if first == self._get_operand_range(args[1]) else None
        if name == "where" and len(args) == 3:
            return _merge_ranges([self._get_operand_range(value) for value in args[1:]])
        if name in _ARITHMETIC and len(args) == 2 and not kwargs:
            second = self._get_operand_range(args[1])
            if name == "div" and first == _UNBOUNDED and self._is_independent_divisor(args[1]):
                return _UNBOUNDED
            if name == "mul" and first != second:
                for scale, value, bounds in zip(args, args[::-1], (second, first), strict=True):
                    if self._is_trained_scale(scale, value):
                        if (scaled := _scale_range(bounds)) is None and scale.numel() > 1:
                            self._term_keys.add(_get_key(output))
                        return scaled
            if first and second:
                if name == "mul" and {first[:2], second[:2]} == {(0, 1), _UNBOUNDED[:2]}:
                    factor = args[0] if first == _UNBOUNDED else args[1]
                    is_coefficient = _get_key(factor) in self._coefficient_keys
                    is_scale = is_coefficient or factor.numel() < output.numel()
                    return _SCALED if is_scale else _UNBOUNDED
                return _combine_ranges(name, first, second)
            return _UNBOUNDED if name != "div" and _UNBOUNDED in (first, second) else None
        if name == "sum" and first:
            return _combine_ranges("mul", first, _Range(*[args[0].numel() / output.numel()] * 2))
        if name == "exp" and first == _LOG_SOFTMAX:
            return _RANGE_BY_ACTIVATION["softmax"]
        if name in ("clamp", "clamp_max", "clamp_min", "clip", "hardtanh") and first:
            limits: list[Any] = [None, args[1]] if name == "clamp_max" else [*args[1:], None, None]
            low, high = limits[:2]
            if not any(map(torch.is_tensor, (low, high))):
                low = first.low if low is None else max(first.low, low)
                high = first.high if high is None else min(first.high, high)
                return _Range(low, high, first.is_distribution)
        return self._infer_layer_range(name, list(filter(_has_storage, tree_leaves(args))))

    def _infer_layer_range(self, name: str, tensors: list[torch.Tensor]) -> _Range | None:
        """A parameter alone does not make a result unbounded, as in `probability ** parameter`."""
        if self._parameter_keys.isdisjoint(map(_get_key, tensors)):
            return None
        is_linear = any(part in name for part in _LINEAR_NAME_PARTS)
        ranges = {self.get_range(tensor) for tensor in tensors if tensor.is_floating_point()}
        return _UNBOUNDED if is_linear or ranges == {_UNBOUNDED} else None

    def _infer_product_range(self, args: Any) -> _Range | None:
        ranges = map(self.get_range, filter(_has_storage, args))
        return _UNBOUNDED if _UNBOUNDED in ranges else None


def classify_output(
    compute_output: Callable[[], torch.Tensor], parameters: Iterable[torch.Tensor]
) -> OutputKind:
    """Call `compute_output` once, and return the kind of its result."""
    # A compiled module cannot run under a dispatch mode. Before PyTorch 2.6, it skips its graph.
    set_stance: Any = getattr(torch.compiler, "set_stance", nullcontext)
    with set_stance("force_eager"), _RangeTracer(parameters) as tracer:
        output = compute_output()
    if (bounds := tracer.get_range(output)) is None:
        return "unknown"
    low, high = bounds[:2]
    if -ROUNDING_TOLERANCE <= low <= _MAX_MARGIN and -_MAX_MARGIN <= high - 1 <= ROUNDING_TOLERANCE:
        return "softmax" if bounds.is_distribution else "sigmoid"
    if bounds is _SCALED or _has_one_sign(bounds):
        return "transformed"
    return "logits" if _is_logit_range(bounds) else "unknown"
