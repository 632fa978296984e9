"""Give tensors that the published model ties one change, as the servers require."""

import numpy as np

from layerfair.client.download import Model
from layerfair.client.update_builder import Arrays
from layerfair.tensors import Weights, compute_delta
from layerfair.tensors.gradients import Delta


def compute_change(base: Model, trained: Arrays, name: str) -> np.ndarray:
    """Return one tensor's change. `trained` holds weights, or changes if it is a `Delta`."""
    if isinstance(trained, Delta):
        return trained[name]
    is_frozen = name in base.frozen_names
    return compute_delta(name, trained[name], base.published_weights[name], is_frozen)


def join_tied_changes(base: Model, trained: Arrays) -> Arrays:
    """Where a group's changes differ, send the mean of those that are not zero.

    They differ if one name is a local tensor, or if noise was added to each array.
    """
    joined: Weights = {}
    for names in base.tied_groups:
        changes = [compute_change(base, trained, name).ravel() for name in names]
        if not all(np.array_equal(changes[0], change) for change in changes[1:]):
            mean = np.mean([change for change in changes if change.any()], axis=0)
            joined |= {name: mean.reshape(trained[name].shape) for name in names}
    if not joined:
        return trained
    direction = trained.direction if isinstance(trained, Delta) else "weights"
    return Delta({n: compute_change(base, trained, n) for n in trained} | joined, direction)
