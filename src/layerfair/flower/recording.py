"""Record the gradients and the optimizers of a Flower client that trains a PyTorch module."""

import sys
import threading
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any
from weakref import WeakSet

from layerfair.client.update_builder import NoGradientError
from layerfair.tensors import Weights


def record_fit(
    fit: Callable[[], Weights], base: Weights, parameter_names: Collection[str]
) -> tuple[Weights, Callable[[], Weights]]:
    """Call `fit`, and return its weights and the function that computes their gradients.

    `fit` includes a ClientApp's mods, so the steps are compared with what the client releases.
    """
    if sys.modules.get("torch") is None:  # PyTorch is optional, and slow to import.
        return fit(), _refuse_gradients
    from layerfair.torch.recorder import GradientRecorder

    recorder = GradientRecorder(None, [array.shape for array in base.values()])
    with recorder.record_steps():
        trained = fit()
    return trained, partial(recorder.compute_gradients, base, trained, parameter_names)


class OptimizerTracker:
    """The PyTorch optimizers that a client has stepped, and still holds."""

    def __init__(self) -> None:
        self.optimizers: WeakSet[Any] = WeakSet()
        self.has_privacy_budget = False

    @contextmanager
    def track_steps(self) -> Iterator[None]:
        if sys.modules.get("torch") is None:
            yield
            return
        from layerfair.torch.recorder import has_private_parameter
        from layerfair.torch.step_hooks import watch_optimizers

        def add_optimizer(optimizer: Any) -> None:
            if threading.get_ident() == thread_id and optimizer not in self.optimizers:
                self.optimizers.add(optimizer)
                parameters = (p for group in optimizer.param_groups for p in group["params"])
                self.has_privacy_budget |= has_private_parameter(parameters)

        thread_id = threading.get_ident()
        with watch_optimizers(add_optimizer):
            yield

    def reset_optimizers(self) -> None:
        from layerfair.torch.optimizer_reset import reset_optimizers

        reset_optimizers(self.optimizers)


def _refuse_gradients() -> Weights:
    raise NoGradientError("only PyTorch optimizers are recorded")
