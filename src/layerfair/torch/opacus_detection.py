"""Detect that a member trains with Opacus, also on a copy of its module or in another thread."""

import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager

import torch
from torch.optim import Optimizer

from layerfair.torch.recorder import has_any_parameter
from layerfair.torch.step_hooks import watch_optimizers

# The trainings in progress, with the thread and the parameter IDs of each.
_trainings: dict["OpacusDetector", tuple[int, set[int]]] = {}


def _has_private_parameter(parameters: Iterable[torch.Tensor]) -> bool:
    """Return whether an optimizer of Opacus trains one of `parameters`."""
    return any(hasattr(parameter, "summed_grad") for parameter in parameters)


class OpacusDetector:
    """Its result stays true, because a training may remove Opacus before it ends."""

    def __init__(self, list_parameters: Callable[[], Iterable[torch.Tensor]]) -> None:
        self._list_parameters = list_parameters
        self._is_detected = False

    def is_detected(self) -> bool:
        self._is_detected = self._is_detected or _has_private_parameter(self._list_parameters())
        return self._is_detected

    @contextmanager
    def watch_training(self) -> Iterator[None]:
        _trainings[self] = threading.get_ident(), set(map(id, self._list_parameters()))
        try:
            with watch_optimizers(self._inspect_step):
                yield
        finally:
            del _trainings[self]

    def _inspect_step(self, optimizer: Optimizer) -> None:
        """Count every private step, unless its parameters or its thread are another loop's."""
        parameters = (p for group in optimizer.param_groups for p in group["params"])
        if self._is_detected or not _has_private_parameter(parameters):
            return
        trainings, thread_id = _trainings.copy().items(), threading.get_ident()
        owners = [item for item, (_, ids) in trainings if has_any_parameter(optimizer, ids)]
        owners = owners or [item for item, (other_id, _) in trainings if other_id == thread_id]
        self._is_detected |= not owners or self in owners
