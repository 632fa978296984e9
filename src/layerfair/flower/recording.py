"""Record the gradients of a Flower client that trains a PyTorch module."""

import sys
from collections.abc import Callable, Collection
from functools import partial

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


def _refuse_gradients() -> Weights:
    raise NoGradientError("only PyTorch optimizers are recorded")
