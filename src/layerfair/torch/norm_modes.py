"""Find the BatchNorm layers that run in training mode, whose statistics are no constants."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import nn
from torch.optim import Optimizer

from layerfair.torch.call_hooks import watch_calls
from layerfair.torch.recorder import has_any_parameter
from layerfair.torch.state_dict import normalize_name, unwrap_module
from layerfair.torch.step_hooks import watch_optimizers


class NormModeTracker:
    """Reads the modes when the whole module is called or, without such calls, at optimizer steps.

    Unlike a layer's counter, they do not show whether any row has reached that layer.
    """

    def __init__(self, module: nn.Module) -> None:
        self._module = unwrap_module(module)
        self._has_calls = False
        self._training_counters: set[str] = set()

    @contextmanager
    def watch_training(self) -> Iterator[None]:
        layers = {
            normalize_name(f"{name}.num_batches_tracked".lstrip(".")): layer
            for name, layer in self._module.named_modules(remove_duplicate=False)
            if isinstance(layer, nn.modules.batchnorm._NormBase)  # Includes InstanceNorm.
        }
        if not layers:
            yield
            return
        parameter_ids = set(map(id, self._module.parameters()))

        def record_modes() -> None:
            self._training_counters.update(name for name in layers if layers[name].training)

        def observe_call(*_: Any) -> None:
            if torch.is_grad_enabled():
                self._has_calls = True
                record_modes()

        def observe_step(optimizer: Optimizer) -> None:
            if not self._has_calls and has_any_parameter(optimizer, parameter_ids):
                record_modes()

        with watch_calls(self._module, observe_call), watch_optimizers(observe_step):
            yield

    def list_training_counters(self) -> set[str]:
        return self._training_counters
