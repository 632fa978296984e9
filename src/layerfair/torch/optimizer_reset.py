"""Reset optimizers after a diverged training, whose NaN would otherwise stay in their moments."""

import gc
import inspect
import math
from collections.abc import Collection, Mapping
from typing import Any

import torch
from torch import nn
from torch.optim import Optimizer

from layerfair.client.random_state import preserve_random_state
from layerfair.errors import InvalidUpdateError

_Copies = dict[torch.Tensor, torch.Tensor]


def reset_optimizers(stepped_optimizers: Collection[Optimizer]) -> None:
    """Reset these optimizers and their wrappers, once the parameters are finite again."""
    parameters = {p for optimizer in stepped_optimizers for p in _list_parameters(optimizer)}
    for parameter in parameters:
        parameter.grad = None
    # A wrapper such as Lookahead calls no step hook, so only the garbage collector knows of it.
    found = {value for value in gc.get_objects() if Optimizer in type(value).__mro__}
    optimizers = [
        o for o in found.union(stepped_optimizers) if parameters.intersection(_list_parameters(o))
    ]
    for optimizer in optimizers:
        optimizer.state.clear()
    with preserve_random_state():
        for optimizer in optimizers:
            _restore_initial_state(optimizer)


def _list_parameters(optimizer: Optimizer) -> list[torch.Tensor]:
    return [p for group in getattr(optimizer, "param_groups", ()) for p in group["params"]]


def _create_new_optimizer(optimizer: Optimizer, copies: _Copies) -> Optimizer:
    """Call the constructor again, on `copies` of the parameters, so that it has no side effect."""
    settings = {**optimizer.defaults, **vars(optimizer)}
    first_name, *names = inspect.signature(type(optimizer)).parameters
    first_argument: Any = [
        {**group, "params": [copies[p] for p in group["params"]]}
        for group in map(_remove_progress, optimizer.param_groups)
    ]
    if isinstance(inner := settings.get(first_name), Optimizer):
        first_argument = _create_new_optimizer(inner, copies)
    return type(optimizer)(first_argument, **{n: settings[n] for n in names if n in settings})


def _remove_progress(group: Mapping[str, Any]) -> dict[str, Any]:
    """Return the group without its step counters and diverged values."""
    return {
        key: value
        for key, value in group.items()
        if key == "params" or not (key in ("k", "step") or _has_diverged(value))
    }


def _has_diverged(value: object) -> bool:
    if isinstance(value, Mapping):
        return any(map(_has_diverged, value.values()))
    if isinstance(value, list | tuple):
        return any(map(_has_diverged, value))
    if isinstance(value, torch.Tensor) and not isinstance(value, nn.Parameter):
        return value.layout == torch.strided and not value.isfinite().all()
    return isinstance(value, float) and math.isnan(value)  # An infinite limit is a valid setting.


def _restore_initial_state(optimizer: Optimizer) -> None:
    """Give `optimizer` the state of a new one, and keep its settings, hooks and schedulers."""
    if type(optimizer).__module__.startswith("torch.distributed."):
        return  # Its constructor waits for the other ranks. Its inner optimizer is reset itself.
    copies: _Copies = {
        p: nn.Parameter(p.detach().clone(), p.requires_grad) for p in _list_parameters(optimizer)
    }
    try:
        new_optimizer = _create_new_optimizer(optimizer, copies)
        new_state, new_groups = new_optimizer.state, new_optimizer.param_groups
    except Exception as error:  # Most optimizers create their state in the first step.
        if _has_diverged([vars(optimizer), optimizer.param_groups]):
            raise InvalidUpdateError(
                f"training diverged, and {type(optimizer).__name__} cannot be reset; create a new "
                "optimizer and start the loop again"
            ) from error
        return
    originals = {copy: parameter for parameter, copy in copies.items()}
    optimizer.state.update({originals.get(k, k): v for k, v in new_state.items()})
    for group, new_group in zip(optimizer.param_groups, new_groups, strict=False):
        for key in group.keys() - _remove_progress(group).keys():
            del group[key]
            group.update({key: new_group[key]} if key in new_group else {})
    for name, value in vars(new_optimizer).items():
        if name not in ("param_groups", "state") and _has_diverged(vars(optimizer).get(name)):
            setattr(optimizer, name, value)
