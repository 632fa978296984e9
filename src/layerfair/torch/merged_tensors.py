"""Tensors that an override of `train` changes in evaluation mode, as by merging an adapter."""

from collections.abc import Collection, Mapping
from typing import Any

import torch
from numpy.typing import NDArray
from torch import nn

from layerfair.client.update_builder import Arrays, UpdateBuilder
from layerfair.torch.checksums import compute_checksum
from layerfair.torch.modes import (
    iterate_mergeable_parameters,
    use_evaluating_overrides,
    use_training_mode,
)
from layerfair.torch.state_dict import get_tensors, has_values, normalize_name, view_as_tensor

# Each merge and unmerge of an adapter adds an error of about one epsilon of the largest weight.
_MAX_MERGE_EPSILONS = 32
_MIN_RELATIVE_TOLERANCE = 1e-4  # Allows a merge after every step in float32.
_DRIFT_TEMPLATE = (
    "eval() merges into {!r}, which differs from the version by more than a few rounding errors. "
    "Unless the training changes it, switch modes less often, or keep it in float32"
)


def find_merged_names(module: nn.Module, names: Collection[str]) -> set[str]:
    """Return those of `names` that evaluation mode changes. This may add rounding errors."""

    def compute_checksums() -> set[tuple[str, int]]:
        tensors = get_tensors(module)
        return {
            (name, int(compute_checksum(tensor, tensor.device)))
            for name in names
            if (tensor := tensors.get(normalize_name(name))) is not None and tensor.numel()
        }

    if not names:
        return set()
    with use_training_mode(module):
        checksums = compute_checksums()
        with use_evaluating_overrides(module):
            return {name for name, _ in checksums - compute_checksums()}


def find_rounded_names(
    module: nn.Module, parameters: Mapping[str, torch.Tensor], base: Arrays, builder: UpdateBuilder
) -> set[str]:
    """Return the untrained `parameters` that differ from `base` only by the rounding of merges.

    Call this inside `use_training_mode`, before reading any tensor.
    """
    mergeable_ids = set(map(id, iterate_mergeable_parameters(module)))
    names = [name for name, parameter in parameters.items() if id(parameter) in mergeable_ids]
    if all(has_values(parameters[name], base[name]) for name in names):
        return set()
    merged_names = find_merged_names(module, names)
    rounded_names = {name for name in merged_names if _is_close(parameters[name], base[name])}
    if drifted_names := merged_names - rounded_names:
        builder.warn_once(_DRIFT_TEMPLATE.format(min(drifted_names)), _DRIFT_TEMPLATE)
    return rounded_names


def _is_close(parameter: torch.Tensor, base: NDArray[Any]) -> bool:
    expected = view_as_tensor(base)
    if not parameter.is_floating_point() or parameter.shape != expected.shape:
        return False
    tolerance = max(_MAX_MERGE_EPSILONS * torch.finfo(parameter.dtype).eps, _MIN_RELATIVE_TOLERANCE)
    return bool((parameter.cpu() - expected).abs().max() <= tolerance * expected.abs().max())
