"""Find the BatchNorm layers that stay in evaluation mode, whose statistics are constants."""

from contextlib import AbstractContextManager, nullcontext
from typing import Any

import torch
from torch import nn

from layerfair.torch.call_hooks import watch_calls
from layerfair.torch.state_dict import normalize_name, unwrap_module


class NormModeTracker:
    """Reads the modes when the whole module is called.

    Unlike a layer's counter, they do not show whether any row has reached that layer.
    """

    def __init__(self, module: nn.Module) -> None:
        self._module = unwrap_module(module)
        self._has_trained: dict[str, bool] = {}

    def watch_training(self) -> AbstractContextManager[None]:
        layers = {
            normalize_name(f"{name}.num_batches_tracked".lstrip(".")): layer
            for name, layer in self._module.named_modules(remove_duplicate=False)
            if isinstance(layer, nn.modules.batchnorm._BatchNorm)
        }

        def record_modes(*_: Any) -> None:
            for name, layer in layers.items() if torch.is_grad_enabled() else ():
                self._has_trained[name] = layer.training or self._has_trained.get(name, False)

        return watch_calls(self._module, record_modes) if layers else nullcontext()

    def list_constant_counters(self) -> set[str]:
        return {name for name, has_trained in self._has_trained.items() if not has_trained}
