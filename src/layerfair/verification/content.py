"""Synthetic updates and evaluations. A history stores an update's seed instead of its values."""

import random
from dataclasses import dataclass, field

import numpy as np

from layerfair.client import Model
from layerfair.tensors import Weights
from layerfair.verification.history import Document

_DELTA_SCALE = np.float32(0.05)
_VERSIONS_PER_DIRECTION = 16
_LOSS_PERIOD = 6
_REGRESSION_PERIOD = 53


@dataclass(frozen=True)
class ReceivedModel:
    version: int
    digest: str
    weights: Weights = field(repr=False)
    client_model: Model | None = field(default=None, repr=False)


@dataclass(frozen=True)
class Update:
    """`is_valid=False` puts a NaN into the trained weights."""

    update_id: str
    base: ReceivedModel
    seed: int
    evaluation: Document
    is_valid: bool = True

    def describe(self) -> Document:
        return {
            "update_id": self.update_id,
            "base_version": self.base.version,
            "seed": self.seed,
            "evaluation": self.evaluation,
            "is_valid": self.is_valid,
        }

    def create_trained_weights(self) -> Weights:
        trained = train_weights(self.base.weights, self.base.version, self.seed)
        if not self.is_valid:
            name = max(trained, key=lambda name: trained[name].size)
            trained[name] = np.full(trained[name].shape, np.nan, np.float32)
        return trained


def train_weights(base: Weights, base_version: int, seed: int) -> Weights:
    """Add noise and a shared direction, which a quarter of the seeds oppose to cause conflicts."""
    shared_generator = np.random.default_rng([0, base_version // _VERSIONS_PER_DIRECTION])
    own_generator = np.random.default_rng([1, seed])
    shared_factor = np.float32(-0.5 if seed % 4 == 0 else 0.7)
    trained = {}
    for name, array in sorted(base.items()):
        shared = shared_generator.random(array.shape, np.float32) - np.float32(0.5)
        noise = own_generator.random(array.shape, np.float32) - np.float32(0.5)
        change = _DELTA_SCALE * (shared_factor * shared + noise)
        is_integer = array.dtype.kind in "iub"
        trained[name] = array if is_integer else np.asarray(array + change).astype(array.dtype)
    return trained


def subtract_weights(left: Weights, right: Weights) -> Weights:
    return {
        name: np.asarray(array.astype(np.float64) - right[name].astype(np.float64), np.float32)
        for name, array in left.items()
    }


def create_evaluation(member_id: str, model: ReceivedModel, variant: int = 0) -> Document:
    """Return values that are unique to the member, the digest and `variant`.

    The loss falls and rises periodically, so that the step size adapts in both directions and the
    regression guard restores a version now and then.
    """
    generator = random.Random(f"{member_id} {model.digest} {model.version} {variant}")
    loss = random.Random(member_id).uniform(0.5, 1.0) * generator.uniform(0.99, 1.01)
    loss *= 0.97 ** (model.version % _LOSS_PERIOD)
    if model.version % _REGRESSION_PERIOD == _REGRESSION_PERIOD - 1:
        loss *= 100
    return {
        "digest": model.digest,
        "loss": loss,
        "accuracy": generator.uniform(0.5, 1.0),
        "sample_count": generator.randrange(50, 5000),
    }
