"""Join a federation with a PyTorch module. See docs/members.md."""

import json
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from os import PathLike
from pathlib import Path
from typing import Any, TypeVar, Unpack

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from layerfair.client import Client, Model
from layerfair.client.member import MemberOptions, iterate_versions
from layerfair.errors import InvalidModelError, InvalidUpdateError
from layerfair.protocol.evaluation import MAX_CLASS_COUNT, Evaluation
from layerfair.tensors import Weights, check_delta_layout
from layerfair.tensors.model_file import BUFFERS_METADATA_KEY, TIED_METADATA_KEY, write_model
from layerfair.tensors.schema import DTYPE_BY_CODE

__all__ = [
    "evaluate_classifier",
    "iterate_rounds",
    "load_latest_model",
    "run_member",
    "save_initial_model",
]

Module = TypeVar("Module", bound=nn.Module)


def run_member(
    kit_directory: str | PathLike[str],
    model: Module,
    train: Callable[[Module], object],
    evaluate: Callable[[Module], Evaluation],
    **options: Unpack[MemberOptions],
) -> None:
    """Load each published version into `model`, evaluate it, train it and upload the change.

    Runs until interrupted, unless `round_count` or `once` is given, and retries through outages.
    """
    for _ in iterate_rounds(kit_directory, model, evaluate, **options):
        train(model)


def iterate_rounds(
    kit_directory: str | PathLike[str],
    model: Module,
    evaluate: Callable[[Module], Evaluation],
    **options: Unpack[MemberOptions],
) -> Iterator[int]:
    """Like `run_member`, with the loop body as `train`. Yields the version that `model` holds.

    The change is uploaded when the body ends. A `break` or an exception discards it.
    """
    local_model = _TorchModel(model, lambda: evaluate(model))
    return iterate_versions(kit_directory, local_model, **options)


def load_latest_model(
    kit_directory: str | PathLike[str], model: nn.Module, timeout: float | None = None
) -> int:
    """Load the latest published weights into `model`, and return their version."""
    with Client(kit_directory) as client:
        return _load_weights(model, client.fetch_model(timeout=timeout)).version


def save_initial_model(model: nn.Module, path: str | PathLike[str]) -> None:
    """Write the file for `layerfair init --model`, with its tied weights and buffers marked."""
    tensors = _get_tensors(model)
    parameter_names = dict(_unwrap_module(model).named_parameters(remove_duplicate=False))
    metadata = {
        TIED_METADATA_KEY: json.dumps(_find_tied_names(tensors)),
        BUFFERS_METADATA_KEY: json.dumps([name for name in tensors if name not in parameter_names]),
    }
    weights = {name: _convert_to_array(tensor) for name, tensor in tensors.items()}
    write_model(weights, Path(path), metadata)


def evaluate_classifier(model: nn.Module, batches: Iterable[Sequence[torch.Tensor]]) -> Evaluation:
    """Return the cross-entropy, accuracy and confusion matrix over (features, labels) batches.

    `model` returns one logit per class, or a single logit for class 1 of two.
    """
    device = next(model.parameters()).device
    loss_sum, class_count = 0.0, 0
    labels_by_batch, predictions_by_batch = [], []
    with _use_evaluation_mode(model):
        for features, batch_labels in batches:
            labels = batch_labels.reshape(-1).long().cpu()
            logits = model(features.to(device)).reshape(len(labels), -1).float().cpu()
            if logits.shape[1] == 1:
                logits = torch.cat([torch.zeros_like(logits), logits], dim=1)
            class_count = logits.shape[1]
            loss_sum += nn.functional.cross_entropy(logits, labels, reduction="sum").item()
            labels_by_batch.append(labels)
            predictions_by_batch.append(logits.argmax(dim=1))
    if not labels_by_batch:
        raise ValueError("batches is empty; pass a DataLoader or a list, not a used iterator")
    labels, predictions = torch.cat(labels_by_batch), torch.cat(predictions_by_batch)
    matrix = None
    if class_count <= MAX_CLASS_COUNT:
        counts = torch.bincount(labels * class_count + predictions, minlength=class_count**2)
        matrix = counts.reshape(class_count, class_count).tolist()
    row_count, correct_count = len(labels), int((labels == predictions).sum())
    return Evaluation(loss_sum / row_count, correct_count / row_count, row_count, matrix)


@dataclass
class _TorchModel:
    module: nn.Module
    evaluate: Callable[[], Evaluation]
    shared_names: tuple[str, ...] = ()

    def load_weights(self, model: Model) -> Model:
        self.shared_names = tuple(model.published_weights)
        return _load_weights(self.module, model)

    def evaluate_weights(self) -> Evaluation:
        with _use_evaluation_mode(self.module):
            return self.evaluate()

    def get_weights(self) -> Weights:
        tensors = _get_tensors(self.module)
        return {name: _convert_to_array(tensors[name]) for name in self.shared_names}


@contextmanager
def _use_evaluation_mode(module: nn.Module) -> Iterator[None]:
    """Keep held-out rows out of BatchNorm statistics, and restore each submodule's own mode."""
    modes = [(submodule, submodule.training) for submodule in module.modules()]
    module.eval()
    try:
        with torch.no_grad():
            yield
    finally:
        for submodule, is_training in modes:
            submodule.training = is_training


def _load_weights(module: nn.Module, model: Model) -> Model:
    """Load `model`, and return it with the values that `module` holds afterwards.

    They differ in a module of lower precision, and that rounding must not be sent as a change.
    """
    published, tensors = model.published_weights, _get_tensors(module)
    # safetensors.torch.save_model stores one name of each tied group.
    tied_names = {
        name for group in _find_tied_names(tensors) if published.keys() & group for name in group
    }
    try:
        check_delta_layout(
            {name: array.shape for name, array in published.items()},
            {
                n: tuple(t.shape)
                for n, t in tensors.items()
                if n in published or n not in tied_names
            },
        )
    except InvalidUpdateError as error:
        raise InvalidModelError(
            f"the module's state_dict does not match the published model: {error}"
        ) from None
    state = {name: _convert_to_tensor(array) for name, array in published.items()}
    _unwrap_module(module).load_state_dict(state, strict=False)
    loaded = {
        name: _convert_to_array(tensor).copy()
        for name, tensor in _get_tensors(module).items()
        if name in published and (name in tied_names or tensor.dtype != state[name].dtype)
    }
    return replace(model, published_weights={**published, **loaded})


def _unwrap_module(module: nn.Module) -> nn.Module:
    """Remove the wrappers that prefix every name: torch.compile and data parallelism."""
    if isinstance(module, nn.DataParallel | nn.parallel.DistributedDataParallel):
        return _unwrap_module(module.module)
    original = getattr(module, "_orig_mod", None)
    return module if original is None else _unwrap_module(original)


def _get_tensors(module: nn.Module) -> dict[str, torch.Tensor]:
    state = _unwrap_module(module).state_dict()
    return {name: value for name, value in state.items() if isinstance(value, torch.Tensor)}


def _find_tied_names(tensors: dict[str, torch.Tensor]) -> list[list[str]]:
    names_by_address = defaultdict(list)
    for name, tensor in tensors.items():
        if tensor.numel():
            names_by_address[tensor.device, tensor.data_ptr(), tensor.numel()].append(name)
    return [names for names in names_by_address.values() if len(names) > 1]


def _convert_to_array(tensor: torch.Tensor) -> NDArray[Any]:
    """The result shares memory with a CPU tensor."""
    if tensor.dtype == torch.bfloat16:
        bits = tensor.detach().view(torch.int16).numpy(force=True)
        return bits.view(DTYPE_BY_CODE["BF16"])
    return tensor.numpy(force=True)


def _convert_to_tensor(array: NDArray[Any]) -> torch.Tensor:
    """Copy, because PyTorch ignores the array's read-only flag."""
    if array.dtype == DTYPE_BY_CODE["BF16"]:
        return torch.from_numpy(array.view(np.int16).copy()).view(torch.bfloat16)
    return torch.from_numpy(array.copy())
