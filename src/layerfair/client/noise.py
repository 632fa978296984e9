"""Apply a member's `add_noise` function to an update. See docs/privacy.md."""

import re
from collections.abc import Callable, Collection, Mapping
from typing import Any

import numpy as np

from layerfair.client.download import Model
from layerfair.client.random_state import preserve_random_state
from layerfair.client.tied_changes import compute_change
from layerfair.client.update_builder import Arrays
from layerfair.errors import InvalidUpdateError
from layerfair.tensors import Weights, check_delta_layout
from layerfair.tensors.deltas import check_delta_values, convert_to_array
from layerfair.tensors.grouping import STATISTIC_PATTERN, find_statistic_names
from layerfair.tensors.schema import CODE_BY_DTYPE, FLOAT_CODES

# Flax names its statistics `mean` and `var`, as a constant feature scaling does.
_BATCH_NORM_PATTERN = re.compile("batch_?(norm|stats)", re.IGNORECASE)
_COUNTER_SUFFIX = "num_batches_tracked"

NoiseFunction = Callable[[Weights], Mapping[str, Any]]


def list_advanced_counters(base: Model, trained: Arrays) -> set[str]:
    """Return the counters of the BatchNorm layers that the training ran in training mode."""
    names = [name for name in trained if name.endswith(_COUNTER_SUFFIX)]
    return {name for name in names if compute_change(base, trained, name).any()}


def list_withheld_buffers(
    base: Model,
    declared_names: Collection[str],
    advanced_counters: Collection[str] = (),
    training_counters: Collection[str] = (),
) -> set[str]:
    """Return the buffers that get neither a change nor noise: all but BatchNorm's statistics.

    Noise would corrupt a constant for every member. The choice uses only names and dtypes, because
    whether a buffer has changed depends on the rows. The exception is the counter of a layer that
    is frozen or not in `training_counters`: its statistics are constants unless it is in
    `advanced_counters`. A layer whose weight is a buffer has no counter.
    """
    weights = base.published_weights
    names = {n for n, array in weights.items() if CODE_BY_DTYPE[array.dtype] not in FLOAT_CODES}
    names.update(base.buffer_names & weights.keys(), declared_names)
    names |= (statistic_names := find_statistic_names(weights))
    names -= {name for name in statistic_names if _BATCH_NORM_PATTERN.search(name)}
    names -= {name for name in weights if STATISTIC_PATTERN.search(name)}
    for prefix in [n.removesuffix("running_mean") for n in weights if n.endswith("running_mean")]:
        counter, weight = prefix + _COUNTER_SUFFIX, f"{prefix}weight"
        if counter in weights:
            is_constant = weight in base.frozen_names or counter not in training_counters
        else:
            is_constant = weight in base.buffer_names or weight in declared_names
        if is_constant and counter not in advanced_counters:
            names |= {f"{prefix}running_mean", f"{prefix}running_var"} & weights.keys()
    names -= base.frozen_names
    # A tied tensor would otherwise bring its noise.
    return names.union(*(group for group in base.tied_groups if names.intersection(group)))


def compute_noisy_changes(
    add_noise: NoiseFunction, base: Model, trained: Arrays, local_names: Collection[str]
) -> Weights:
    """Return each tensor's change, with no value of `trained` that bypassed `add_noise`.

    `add_noise` receives one tensor of each tied group, because the mean of several noisy copies
    would have less noise than it added.
    """
    changes = {name: compute_change(base, trained, name) for name in trained}
    # A diverged adapter also changes the frozen weight that it merges into.
    for name in sorted(changes, key=base.frozen_names.__contains__):
        check_delta_values(name, changes[name], name in base.frozen_names)
    unsent_names = {*base.frozen_names, *local_names}
    source_by_name = {name: name for name in changes if name not in unsent_names}
    for names in base.tied_groups:
        if sent_names := [name for name in names if name not in unsent_names]:
            source_by_name |= dict.fromkeys(names, sent_names[0])
    shapes = {name: changes[name].shape for name in source_by_name.values()}
    with preserve_random_state(is_secret=True):
        result = add_noise({name: np.array(changes[name]) for name in shapes})
    noisy = _validate_result(result, shapes)
    return {
        name: noisy[source_by_name[name]].reshape(change.shape)
        if name in source_by_name
        else np.broadcast_to(np.float32(0), change.shape)
        for name, change in changes.items()
    }


def _validate_result(result: object, shapes: Mapping[str, tuple[int, ...]]) -> Weights:
    try:
        if not isinstance(result, Mapping):
            raise InvalidUpdateError(f"expected arrays by name, received {type(result).__name__}")
        arrays = {name: convert_to_array(name, value) for name, value in result.items()}
        check_delta_layout(shapes, {name: array.shape for name, array in arrays.items()})
        for name, array in arrays.items():
            check_delta_values(name, array)
    except InvalidUpdateError as error:
        raise InvalidUpdateError(f"add_noise returned an invalid update: {error}") from None
    return arrays
