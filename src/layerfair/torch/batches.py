"""Run a classifier on one batch, and align its logits with the labels."""

import inspect
import math
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache, partial
from typing import Any

import torch
from torch import nn

from layerfair.torch.output_ranges import ROUNDING_TOLERANCE, OutputKind, classify_output
from layerfair.torch.state_dict import unwrap_module

LABEL_KEYS = ("labels", "label", "targets", "target", "y")
_IGNORED_LABEL = -100  # The default ignore_index of PyTorch and Hugging Face.
_PREDICT_HINT = "pass predict=lambda model, batch: (logits, labels)"
# Inspection takes longer than a small model's batch.
_get_cached_signature = lru_cache(maxsize=4)(inspect.getfullargspec)


Predict = Callable[[Any, Any], tuple[torch.Tensor, Any]]


@dataclass
class _LaterItem:
    """An item after a batch's labels, over all batches. In `(x, flag, y)` it is the real labels."""

    is_candidate: bool = True
    has_other_values: bool = False
    minimum: float = math.inf
    maximum: float = -math.inf

    def add_batch(self, item: Any, labels: Any) -> None:
        if not self.is_candidate or not (count := _count_values(labels)):
            return
        if _count_values(item) != count:
            self.is_candidate = False
            return
        values, labels = (torch.as_tensor(part).cpu().double().flatten() for part in (item, labels))
        self.is_candidate = bool((values == values.floor()).all())
        self.has_other_values |= not torch.equal(values, labels)
        self.minimum = min(self.minimum, values.min().item())
        self.maximum = max(self.maximum, values.max().item())

    def could_be_labels(self, class_count: int) -> bool:
        """Without a 0, the values are taken for the rows' weights."""
        is_in_range = self.minimum == 0 and self.maximum < class_count
        return self.is_candidate and self.has_other_values and is_in_range


class BatchReader:
    """Reads the batches of one evaluation, and resolves what a single batch leaves ambiguous."""

    def __init__(self, model: nn.Module, predict: Predict | None) -> None:
        self._model, self._predict = model, predict
        self._kind: OutputKind | None = "logits" if predict else None
        self._has_checked_labels = False
        self._class_count = 0
        self._ambiguous_shapes: str | None = None
        self._has_row_labels = False
        self._later_items: dict[int, _LaterItem] = {}
        self._has_negative_output = self._has_positive_output = False
        self._classify_output: Callable[[], OutputKind] | None = None

    def read_rows(self, batch: Any) -> tuple[torch.Tensor, torch.Tensor]:
        """Return logits of shape (rows, classes), at least in float32, and the class indexes."""
        output, labels = (
            self._predict(self._model, batch) if self._predict else self._run_batch(batch)
        )
        output = output.cpu().to(torch.promote_types(output.dtype, torch.float32))
        labels = torch.as_tensor(labels).cpu().double()
        if _may_be_one_hot(output, labels):
            if labels.shape[-1] == self._class_count:  # `squeeze` on a batch of one row.
                output = output.reshape(labels.shape)
            else:
                self._ambiguous_shapes = _describe_shapes(output, labels)
        elif labels.numel():
            self._has_row_labels = True
        output, labels = _select_rows(*_flatten_rows(output, labels))
        logits = self._convert_to_logits(output)
        if len(labels):
            self._class_count = output.shape[1]
        return logits, labels

    def check_unambiguous(self) -> None:
        """Call this after the last batch, in evaluation mode."""
        if self._kind == "unknown":
            raise ValueError(
                "every output of the model lies in [0, 1], and its operations do not show whether "
                f"these are logits or probabilities; {_PREDICT_HINT}"
            )
        if self._kind == "logits" and self._has_transformed_probabilities():
            raise ValueError(
                "the model's outputs have one sign for any input, so they may be multiples or "
                f"logarithms of probabilities instead of logits; {_PREDICT_HINT}"
            )
        for index, item in self._later_items.items():
            if item.could_be_labels(max(2, self._class_count)):
                raise ValueError(
                    f"a batch's item {index} has class indexes, like the item that follows the "
                    f"inputs, so either could be the labels; {_PREDICT_HINT}"
                )
        if self._ambiguous_shapes and not self._has_row_labels:
            raise ValueError(
                f"{self._ambiguous_shapes} may be one-hot rows, or one logit for each label; "
                f"{_PREDICT_HINT} with the shapes (rows, classes) and (rows,)"
            )

    def _has_transformed_probabilities(self) -> bool:
        # The logarithms of several classes' probabilities are valid logits.
        if self._has_negative_output and (self._has_positive_output or self._class_count > 1):
            return False
        with suppress(Exception):  # Some operators cannot run under a dispatch mode.
            return self._classify_output is not None and self._classify_output() == "transformed"
        return False

    def _convert_to_logits(self, output: torch.Tensor) -> torch.Tensor:
        limits, has_one_column = torch.finfo(output.dtype), output.shape[1] == 1
        if self._kind == "unknown" and len(output) and not (has_one_column or self._class_count):
            is_distribution = (output.sum(dim=1) - 1).abs().max() < 1e-4
            self._kind = "softmax" if is_distribution else "unknown"
        if self._kind == "softmax" and not has_one_column:
            return output.clamp(min=limits.tiny).log()
        if self._kind in ("sigmoid", "softmax"):
            # Near 0, a float resolves far smaller differences than near 1.
            output = output.clamp(limits.tiny, 1 - limits.eps).logit()
        return torch.cat([torch.zeros_like(output), output], dim=1) if has_one_column else output

    def _run_batch(self, batch: Any) -> tuple[torch.Tensor, Any]:
        """Return the output and labels of a batch that is a mapping or a sequence."""
        module = unwrap_module(self._model)
        if getattr(module, "can_generate", bool)():
            raise ValueError(
                f"a generative model's logits may be shifted against its labels; {_PREDICT_HINT}"
            )
        # DistributedDataParallel waits for the other ranks, and Opacus requires cleared gradients.
        model = self._model if isinstance(self._model, nn.DataParallel) else module
        signature = _get_signature(module.forward)
        if isinstance(batch, Mapping):
            arguments, keywords, labels = _split_mapping(batch, signature)
            output = _compute_output(model, arguments, keywords)
        else:
            indexes = _list_label_indexes(batch, signature)
            arguments, keywords, labels = batch[: indexes[-1]], {}, batch[indexes[-1]]
            for index in range(indexes[-1] + 1, len(batch)):
                self._later_items.setdefault(index, _LaterItem()).add_batch(batch[index], labels)
            if len(indexes) == 1 or self._has_checked_labels:
                output = _compute_output(model, arguments, keywords)
            else:
                output = _compute_unambiguous_output(model, batch, indexes)
                self._has_checked_labels = output.numel() > 0
        has_both_signs = self._has_negative_output and self._has_positive_output
        if (self._kind == "logits" and has_both_signs) or not output.numel():
            return output, labels
        self._has_negative_output |= bool((output < 0).any())
        self._has_positive_output |= bool((output > ROUNDING_TOLERANCE).any())
        compute_again = partial(_compute_output, module, arguments, keywords)
        self._classify_output = lambda: classify_output(compute_again, module.parameters())
        if ((output < -ROUNDING_TOLERANCE) | (output > 1 + ROUNDING_TOLERANCE)).any():
            if self._kind in ("sigmoid", "softmax"):
                raise ValueError(
                    "the model returned probabilities, and then values outside [0, 1]; "
                    + _PREDICT_HINT
                )
            self._kind = "logits"
        elif self._kind is None:
            self._kind = "unknown" if (kind := self._classify_output()) == "transformed" else kind
        if self._kind == "unknown" and (output < 0).any():
            self._kind = "logits"
        return output, labels


def _compute_output(
    model: nn.Module, arguments: Sequence[Any], keywords: Mapping[str, Any]
) -> torch.Tensor:
    first_parameter = next(model.parameters())
    device = first_parameter.device
    input_dtype: torch.dtype | None = None

    def move_to_device(value: Any) -> Any:
        if isinstance(value, Mapping):
            return {key: move_to_device(item) for key, item in value.items()}
        if input_dtype and torch.is_tensor(value) and value.is_floating_point():
            return value.to(device, input_dtype)
        return value.to(device) if hasattr(value, "to") else value

    def call_model() -> torch.Tensor:
        output = model(*map(move_to_device, arguments), **move_to_device(keywords))
        logits = output.get("logits") if isinstance(output, Mapping) else output
        if not isinstance(logits, torch.Tensor):
            raise ValueError(
                f"the model returned {type(output).__name__}, expected a tensor or a mapping with "
                f"'logits'; {_PREDICT_HINT}"
            )
        return logits

    try:
        return call_model()
    except RuntimeError:
        if first_parameter.dtype not in (torch.bfloat16, torch.float16, torch.float64):
            raise
    # Lightning's "bf16-true" leaves the module converted, and converts only its own batches. Inputs
    # are not converted at first, because a module may normalize them in their own precision.
    input_dtype = first_parameter.dtype
    return call_model()


def _get_signature(forward: Any) -> inspect.FullArgSpec:
    if schema := getattr(forward, "schema", None):  # A TorchScript method.
        names = [argument.name for argument in schema.arguments]
        defaults = tuple(a.default_value for a in schema.arguments if a.has_default_value())
        return inspect.FullArgSpec(names, None, None, defaults, [], None, {})
    if inspect.ismethod(forward):  # Its function, unlike the method, keeps no module alive.
        return _get_cached_signature(inspect.unwrap(forward.__func__))
    signature = inspect.getfullargspec(inspect.unwrap(forward))
    is_bound = signature.args[:1] == ["self"]
    return signature if is_bound else signature._replace(args=["self", *signature.args])


def _split_mapping(
    batch: Mapping[str, Any], signature: inspect.FullArgSpec
) -> tuple[Sequence[Any], Mapping[str, Any], Any]:
    """Return the positional arguments of `forward`, its keyword arguments, and the labels."""
    label_keys = [key for key in LABEL_KEYS if key in batch]
    inputs = {key: value for key, value in batch.items() if key not in label_keys}
    names = signature.args + signature.kwonlyargs
    keywords = {key: value for key, value in inputs.items() if signature.varkw or key in names}
    if len(label_keys) != 1 or not (keywords or len(inputs) == 1):
        raise ValueError(
            f"a batch has the keys {list(batch)}, expected one of {LABEL_KEYS} and the "
            f"parameters of forward; {_PREDICT_HINT}"
        )
    return () if keywords else list(inputs.values()), keywords, batch[label_keys[0]]


def _list_label_indexes(batch: Any, signature: inspect.FullArgSpec) -> range:
    """Return the indexes of the items that may follow the arguments of `forward`."""
    if not isinstance(batch, Sequence) or len(batch) < 2:
        raise ValueError(
            f"a batch must be (inputs..., labels) or a mapping, received {batch!r:.80}; "
            f"{_PREDICT_HINT}"
        )
    last_index = (len(batch) if signature.varargs else min(len(batch), len(signature.args))) - 1
    first_index = max(1, len(signature.args) - 1 - len(signature.defaults or ()))
    return range(min(first_index, last_index), last_index + 1)


def _compute_unambiguous_output(model: nn.Module, batch: Any, indexes: range) -> torch.Tensor:
    """Take the last of `indexes` for the labels, and raise if another has the size of labels.

    Values are not compared, because a mask has valid ones, and real labels may have invalid ones.
    """
    label_index = indexes[-1]
    try:
        output = _compute_output(model, batch[:label_index], {})
        logits, labels = _flatten_rows(output, torch.as_tensor(batch[label_index]))
    except Exception as error:  # `forward` may raise anything for the wrong arguments.
        error.add_note(
            f"A batch's first {label_index} items were passed to forward, and the next was taken "
            f"for the labels. If that is wrong, {_PREDICT_HINT}"
        )
        raise
    label_sizes = {len(labels), logits.numel()} - {0}
    if others := [index for index in indexes[:-1] if _count_values(batch[index]) in label_sizes]:
        raise ValueError(
            f"forward has optional parameters, so a batch's items {[*others, label_index]} could "
            f"each be the labels; {_PREDICT_HINT}"
        )
    return output


def _count_values(item: Any) -> int:
    try:
        return torch.as_tensor(item).numel()
    except (TypeError, ValueError, RuntimeError):
        return 0


def _select_rows(output: torch.Tensor, labels: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    """Return the rows that have a label, and their class indexes."""
    if (is_ignored := labels == _IGNORED_LABEL).any():
        output, labels = output[~is_ignored], labels[~is_ignored]
    class_count = max(2, output.shape[1])
    is_valid = (labels >= 0) & (labels < class_count) & (labels == labels.floor())
    if not is_valid.all():
        raise ValueError(
            f"labels must be class indexes from 0 to {class_count - 1}, "
            f"received {labels[~is_valid][0]:g}"
        )
    return output, labels.long()


def _describe_shapes(logits: torch.Tensor, labels: torch.Tensor) -> str:
    return f"logits of shape {tuple(logits.shape)} and labels of shape {tuple(labels.shape)}"


def _is_one_hot(labels: torch.Tensor) -> bool:
    return bool(((labels == 0) | (labels == 1)).all() and (labels.sum(dim=-1) == 1).all())


def _has_pooled_classes(logits: torch.Tensor, labels: torch.Tensor) -> bool:
    """Return whether the shapes are (N, C, 1, 1) and (N, C)."""
    return labels.ndim == 2 and labels.shape[1] > 1 and logits.shape == (*labels.shape, 1, 1)


def _may_be_one_hot(logits: torch.Tensor, labels: torch.Tensor) -> bool:
    """Return whether `_flatten_rows` finds one logit for each label, although they are one-hot."""
    return (
        logits.shape != labels.shape
        and logits.squeeze().shape == labels.squeeze().shape
        and not _has_pooled_classes(logits, labels)
        and labels.numel() > 0
        and labels.ndim > 1
        and labels.shape[-1] > 1
        and _is_one_hot(labels)
    )


def _has_several_classes(shape: torch.Size) -> bool:
    """One logit per row has the shape (N,), (N, 1), (N, T, 1) or, for images, (N, 1, H, W)."""
    return len(shape) > 1 and shape[1 if len(shape) > 3 else -1] > 1


def _flatten_rows(logits: torch.Tensor, labels: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    shapes = _describe_shapes(logits, labels)
    if not labels.numel():
        return logits.reshape(0, 1), labels.flatten()
    if _has_pooled_classes(logits, labels):
        logits = logits.reshape(labels.shape)
    if logits.shape == labels.shape and _has_several_classes(logits.shape):
        if not _is_one_hot(labels):
            raise ValueError(
                f"{shapes} need labels that are one-hot in the last dimension; for multi-label or "
                "soft targets, return your own layerfair.Evaluation"
            )
        return logits.flatten(end_dim=-2), labels.argmax(dim=-1).flatten()
    # The class dimension is the second or the last one, and the others are those of the labels.
    row_shape = labels.squeeze().shape
    if logits.squeeze().shape == row_shape:
        return logits.reshape(-1, 1), labels.flatten()
    if logits.ndim < 2:
        logits = logits.reshape(1, -1)
    if logits.ndim == 2 and len(logits) == labels.numel():
        return logits, labels.flatten()
    layouts = [logits.movedim(dimension, -1) for dimension in {1, logits.ndim - 1}]
    layouts = [layout for layout in layouts if layout[..., 0].squeeze().shape == row_shape]
    if len(layouts) != 1:
        raise ValueError(
            f"{shapes} do not determine the class dimension; {_PREDICT_HINT} with the shapes "
            "(rows, classes) and (rows,)"
        )
    return layouts[0].flatten(end_dim=-2), labels.flatten()
