"""Record the gradients and the optimizers of a Flower client that trains a PyTorch module."""

import sys
import threading
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import TYPE_CHECKING, Any
from weakref import WeakSet

from layerfair.client.update_builder import NoGradientError
from layerfair.tensors import Weights

if TYPE_CHECKING:
    from layerfair.torch.opacus_detection import OpacusDetector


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

    def __init__(self, list_parameters: Callable[[], Iterable[Any]]) -> None:
        self.optimizers: WeakSet[Any] = WeakSet()
        self._list_parameters = list_parameters
        self._opacus: OpacusDetector | None = None
        self._has_unobserved_opacus = False

    def _get_detector(self) -> "OpacusDetector | None":
        if self._opacus is None and sys.modules.get("torch") is not None:
            from layerfair.torch.opacus_detection import OpacusDetector

            self._opacus = OpacusDetector(self._list_parameters)
        return self._opacus

    def has_privacy_budget(self) -> bool:
        detector = self._get_detector()
        return self._has_unobserved_opacus or bool(detector and detector.is_detected())

    @contextmanager
    def track_steps(self) -> Iterator[None]:
        if (detector := self._get_detector()) is None:
            yield
            # A `fit` that first imports PyTorch has taken its steps without any hook.
            self._has_unobserved_opacus = "opacus" in sys.modules
            return
        from layerfair.torch.step_hooks import watch_optimizers

        def add_optimizer(optimizer: Any) -> None:
            if threading.get_ident() == thread_id:
                self.optimizers.add(optimizer)

        thread_id = threading.get_ident()
        with detector.watch_training(), watch_optimizers(add_optimizer):
            yield

    def reset_optimizers(self) -> None:
        from layerfair.torch.optimizer_reset import reset_optimizers

        reset_optimizers(self.optimizers)


def _refuse_gradients() -> Weights:
    raise NoGradientError("only PyTorch optimizers are recorded")
