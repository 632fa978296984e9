"""Choose between a training's recorded gradients and its weights, and explain the choice once."""

import logging
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64

from layerfair.tensors import Weights, check_delta_layout, compute_delta
from layerfair.tensors.gradients import Delta, split_into_runs
from layerfair.tensors.load_rounding import remove_load_rounding

logger = logging.getLogger("layerfair.client")

Arrays = Mapping[str, NDArray[Any]]

CHECKPOINT_HINT = (
    "A training that restores a checkpoint, as with resume_from_checkpoint=True or Lightning's "
    "ckpt_path, overwrites each published version"
)


class NoGradientError(Exception):
    """The recorded gradients must not or cannot be sent. `template` identifies the cause."""

    def __init__(self, template: str, subject: object = None) -> None:
        super().__init__(template.format(subject))
        self.template = template


class UpdateBuilder:
    """Builds the updates of one member loop."""

    def __init__(self) -> None:
        self._reported_causes: set[str] = set()
        self._previous_checksum: int | None = None

    def warn_once(self, message: str, cause: str | None = None) -> None:
        if (cause := cause or message) not in self._reported_causes:
            self._reported_causes.add(cause)
            logger.warning("%s", message)

    def report_fallback(self, error: NoGradientError) -> None:
        self.warn_once(
            f"sending the weight change instead of the gradient: {error}. "
            'With update_direction="weights", no gradient is recorded',
            error.template,
        )

    def report_zero_update(self) -> None:
        self.warn_once(
            "the training changed no shared tensor, so the update is zero. A reused Lightning "
            "Trainer has already reached max_epochs or max_steps: create one in each round. "
            "Other causes are a learning rate of 0, and an optimizer of another module"
        )

    def build_update(
        self, base: Arrays, trained: Arrays, compute_gradients: Callable[[], Weights] | None
    ) -> Arrays:
        """Return a gradient `Delta` if there is one, and otherwise the trained weights."""
        check_delta_layout(
            {name: array.shape for name, array in base.items()},
            {name: array.shape for name, array in trained.items()},
        )
        gradients, fallback = {}, None
        try:
            gradients = compute_gradients() if compute_gradients else {}
        except NoGradientError as error:
            fallback = error
        weights = {
            name: remove_load_rounding(array, base[name])
            for name, array in trained.items()
            if name not in gradients
        }
        changed = {n: array for n, array in weights.items() if not _are_equal(array, base[n])}
        if gradients:
            zeros = {n: np.broadcast_to(np.float32(0), array.shape) for n, array in weights.items()}
            changes = {n: compute_delta(n, array, base[n]) for n, array in changed.items()}
            return Delta(zeros | changes | gradients, "gradient")
        # The member loop reports a diverged training itself.
        if fallback and all(np.isfinite(array).all() for array in changed.values()):
            self.report_fallback(fallback)
        self._check_progress(weights, bool(changed))
        return weights

    def _check_progress(self, weights: Arrays, has_change: bool) -> None:
        if not has_change:
            self.report_zero_update()
            return
        hasher = xxh3_64()
        for array in weights.values():
            hasher.update(array.ravel().view(np.uint8).data)
        if hasher.intdigest() == self._previous_checksum:
            self.warn_once(f"two trainings in a row ended at the same weights. {CHECKPOINT_HINT}")
        self._previous_checksum = hasher.intdigest()


def _are_equal(first: NDArray[Any], second: NDArray[Any]) -> bool:
    """Compare by runs, which stops early for a trained tensor."""
    return first is second or all(
        np.array_equal(*runs) or np.array_equal(*runs, equal_nan=True)
        for runs in zip(split_into_runs(first), split_into_runs(second), strict=True)
    )
