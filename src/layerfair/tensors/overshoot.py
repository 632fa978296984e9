"""Keep a gradient update from overshooting where the loss is much sharper in a few directions.

Features with a large common mean, such as a pretrained encoder's, have such directions. The
gradient sum lies mostly in them, while most of the norm of Adam's weight change lies in other ones.
Measurements: journal/sharp-directions.md.
"""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

# Later gradients say little about the base version, and noise would eventually cause a rebound.
MEASURED_STEP_COUNT = 8
# A logit that changes by a few units saturates.
_OUTPUT_CHANGES = (2.5, 5.0)
# Without any curvature, Adam's change has a cosine of about 0.5 with the gradient.
_BLEND_COSINES = (0.35, 0.5)
_BLEND_REBOUNDS = (2.0, 8 / 3)
_SHORTENING_COSINES = (0.05, 0.4)


def compute_output_change(updates: NDArray[Any]) -> NDArray[Any]:
    """Return the most that an output can change, for inputs with a root mean square of 1.

    The last two axes of `updates` are a matrix's outputs and inputs.
    """
    squared_norms = np.einsum("...i,...i", updates, updates)
    return np.asarray(np.sqrt(squared_norms.max(axis=-1) * updates.shape[-1]))


def compute_update_factors(
    cosine: ArrayLike, output_change: ArrayLike, step_norms: ArrayLike
) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return the factors of the gradient update and of the weight change. Their sum is at most 1.

    `cosine` is between those two, `output_change` is the largest `compute_output_change` of the
    update's matrices, and the last axis of `step_norms` has the first steps' gradient norms.
    An update that can saturate a unit is shortened if the optimizer moved in another direction.

    If the gradient's norm also rebounds from its minimum, single steps of the optimizer already
    cross the sharp directions, and the weight change replaces the update. In any other case, that
    would hide the members' conflicts from the aggregator.
    """
    cosines, norms = np.asarray(cosine, np.float64), np.asarray(step_norms, np.float64)
    risk = np.interp(np.asarray(output_change, np.float64), _OUTPUT_CHANGES, (0, 1))
    length = (np.clip(cosines, *_SHORTENING_COSINES) / _SHORTENING_COSINES[1]) ** 2
    minima = np.minimum.accumulate(np.where(norms > 0, norms, np.inf), axis=-1)
    rebound = np.max(norms / minima, axis=-1, initial=1.0)
    share = np.interp(cosines, _BLEND_COSINES, (1, 0)) * np.interp(rebound, _BLEND_REBOUNDS, (0, 1))
    return np.asarray(1 - risk + risk * (1 - share) * length), np.asarray(risk * share)
