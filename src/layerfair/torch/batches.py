"""Run a classifier on one batch, and align its logits with the labels."""

import inspect
from collections.abc import Callable, Mapping, Sequence
from functools import lru_cache
from typing import Any

import torch
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode

from layerfair.torch.state_dict import unwrap_module

_LABEL_KEYS = ("labels", "label", "targets", "target", "y")
_IGNORED_LABEL = -100  # The default ignore_index of PyTorch and Hugging Face.
_PREDICT_HINT = "pass predict=lambda model, batch: (logits, labels)"
# Inspection takes longer than a small model's batch.
_get_cached_signature = lru_cache(maxsize=4)(inspect.getfullargspec)


def predict_batch(model: nn.Module, batch: Any) -> tuple[torch.Tensor, Any]:
    """Return the logits and labels of a batch that is a mapping or a sequence."""
    if getattr(unwrap_module(model), "can_generate", bool)():
        raise ValueError(
            f"a generative model's logits may be shifted against its labels; {_PREDICT_HINT}"
        )
    first_parameter = next(model.parameters())
    device = first_parameter.device
    input_dtype: torch.dtype | None = None
    signature = _get_signature(unwrap_module(model).forward)
    arguments, keywords, labels = _split_batch(batch, signature)
    if not isinstance(model, nn.DataParallel):
        # DistributedDataParallel waits for the other ranks, and Opacus requires cleared gradients.
        model = unwrap_module(model)

    def move_to_device(value: Any) -> Any:
        if isinstance(value, Mapping):
            return {key: move_to_device(item) for key, item in value.items()}
        if input_dtype and torch.is_tensor(value) and value.is_floating_point():
            return value.to(device, input_dtype)
        return value.to(device) if hasattr(value, "to") else value

    def compute_output() -> torch.Tensor:
        output = model(*map(move_to_device, arguments), **move_to_device(keywords))
        logits = output.get("logits") if isinstance(output, Mapping) else output
        if not isinstance(logits, torch.Tensor):
            raise ValueError(
                f"the model returned {type(output).__name__}, expected a tensor or a mapping with "
                f"'logits'; {_PREDICT_HINT}"
            )
        return logits

    try:
        return _compute_logits(compute_output), labels
    except RuntimeError:
        if first_parameter.dtype not in (torch.bfloat16, torch.float16, torch.float64):
            raise
    # Lightning's "bf16-true" leaves the module converted, and converts only its own batches. Inputs
    # are not converted at first, because a module may normalize them in their own precision.
    input_dtype = first_parameter.dtype
    return _compute_logits(compute_output), labels


def _get_signature(forward: Any) -> inspect.FullArgSpec:
    if schema := getattr(forward, "schema", None):  # A TorchScript method.
        names = [argument.name for argument in schema.arguments]
        return inspect.FullArgSpec(names, None, None, None, [], None, {})
    if inspect.ismethod(forward):  # Its function, unlike the method, keeps no module alive.
        return _get_cached_signature(inspect.unwrap(forward.__func__))
    return inspect.getfullargspec(inspect.unwrap(forward))


class _ActivationRecorder(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Records the name and the result of the last sigmoid or softmax, in TorchScript too."""

    name = ""
    result = torch.empty(0)

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        if (name := func.__name__.partition(".")[0].strip("_")) in ("sigmoid", "softmax"):
            self.name, self.result = name, result
        return result


def _compute_logits(compute_output: Callable[[], torch.Tensor]) -> torch.Tensor:
    """Return the model's output, with a final sigmoid or softmax inverted.

    Logits can also lie in [0, 1], so such an output is computed again to find its last operation.
    """
    output = compute_output()
    if not ((output >= 0) & (output <= 1)).all():
        return output
    with _ActivationRecorder() as activation:  # type: ignore[no-untyped-call]
        output = compute_output()
    if output.untyped_storage().data_ptr() != activation.result.untyped_storage().data_ptr():
        return output
    limits = torch.finfo(torch.float32)
    if activation.name == "sigmoid" or output.numel() < activation.result.numel():
        return output.float().logit(limits.eps)
    return output.float().clamp(min=limits.tiny).log()


def _split_batch(
    batch: Any, signature: inspect.FullArgSpec
) -> tuple[Sequence[Any], Mapping[str, Any], Any]:
    """Return the positional arguments of `forward`, its keyword arguments, and the labels."""
    if isinstance(batch, Mapping):
        label_keys = [key for key in _LABEL_KEYS if key in batch]
        inputs = {key: value for key, value in batch.items() if key not in label_keys}
        names = signature.args + signature.kwonlyargs
        keywords = {key: value for key, value in inputs.items() if signature.varkw or key in names}
        if len(label_keys) != 1 or not (keywords or len(inputs) == 1):
            raise ValueError(
                f"a batch has the keys {list(batch)}, expected one of {_LABEL_KEYS} and the "
                f"parameters of forward; {_PREDICT_HINT}"
            )
        return () if keywords else list(inputs.values()), keywords, batch[label_keys[0]]
    if not isinstance(batch, Sequence) or len(batch) < 2:
        raise ValueError(
            f"a batch must be (inputs..., labels) or a mapping, received {batch!r:.80}; "
            f"{_PREDICT_HINT}"
        )
    label_index = (len(batch) if signature.varargs else min(len(batch), len(signature.args))) - 1
    return batch[:label_index], {}, batch[label_index]


def align_rows(logits: torch.Tensor, labels: Any) -> tuple[torch.Tensor, torch.Tensor]:
    """Return float32 logits of shape (rows, classes) and each row's class index, on the CPU."""
    logits, labels = _flatten_rows(logits.float().cpu(), torch.as_tensor(labels).cpu().double())
    if logits.shape[1] == 1:
        logits = torch.cat([torch.zeros_like(logits), logits], dim=1)
    if (is_ignored := labels == _IGNORED_LABEL).any():
        logits, labels = logits[~is_ignored], labels[~is_ignored]
    is_valid = (labels >= 0) & (labels < logits.shape[1]) & (labels == labels.floor())
    if not is_valid.all():
        raise ValueError(
            f"labels must be class indexes from 0 to {logits.shape[1] - 1}, "
            f"received {labels[~is_valid][0]:g}"
        )
    return logits, labels.long()


def _has_several_classes(shape: torch.Size) -> bool:
    """One logit per row has the shape (N,), (N, 1), (N, T, 1) or, for images, (N, 1, H, W)."""
    return len(shape) > 1 and shape[1 if len(shape) > 3 else -1] > 1


def _flatten_rows(logits: torch.Tensor, labels: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    shapes = f"logits of shape {tuple(logits.shape)} and labels of shape {tuple(labels.shape)}"
    if not labels.numel():
        return logits.reshape(0, 1), labels.flatten()
    if logits.shape == labels.shape and _has_several_classes(logits.shape):
        is_one_hot = ((labels == 0) | (labels == 1)).all() and (labels.sum(dim=-1) == 1).all()
        if not is_one_hot:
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
