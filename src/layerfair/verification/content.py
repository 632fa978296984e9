"""Synthetic updates and evaluations. A history stores an update's seed instead of its values."""

import json
import random
from dataclasses import dataclass
from typing import cast

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray
from xxhash import xxh3_128_digest

from layerfair.client import Model
from layerfair.client.delta_file import create_delta_file
from layerfair.protocol.encodings import (
    ALIASES_METADATA_KEY,
    ENCODING_METADATA_KEY,
    MAX_DELTA_MAGNITUDE,
    Encoding,
)
from layerfair.protocol.evaluation import MAX_LOSS, MAX_SAMPLE_COUNT
from layerfair.protocol.primary_metric import resolve_metric_name
from layerfair.protocol.release_headers import CandidateNotice
from layerfair.tensors import Weights
from layerfair.tensors.model_file import view_weights
from layerfair.tensors.quantization import decode_values
from layerfair.verification.history import Document, ReceivedModel

# Zero, subnormal, with squares that underflow, and up to the largest legal change after rounding.
EXTREME_MAGNITUDES = (0.0, 1e-42, 1e-25, 1e-16, 1e-7, 1e6, 0.99 * MAX_DELTA_MAGNITUDE)
_DELTA_SCALE = np.float32(0.05)
_VERSIONS_PER_DIRECTION = 16
_LOSS_PERIOD = 6
_REGRESSION_PERIOD = 53
_CANDIDATE_PERIOD = 12
_LOSING_CANDIDATES = (3, 6, 7, 8)
_METRIC_NAMES = ("auc", "average_precision", resolve_metric_name("recall_at_alert_rate"))


@dataclass(frozen=True)
class Update:
    """`is_valid=False` puts NaN into the trained weights, and needs the float32 encoding.

    `magnitude` makes the delta extreme, with this largest value in each tensor.
    """

    update_id: str
    base: ReceivedModel
    seed: int
    evaluation: Document
    is_valid: bool = True
    encoding: Encoding = "float32"
    magnitude: float | None = None

    def describe(self) -> Document:
        fields = {name: value for name, value in vars(self).items() if name != "base"}
        return fields | {"base_version": self.base.version}

    def create_trained_weights(self) -> Weights:
        trained = dict(self.base.weights)
        for name, change in _create_changes(self.base, self.seed).items():
            if trained[name].dtype.kind not in "iub":
                trained[name] = np.asarray(trained[name] + change).astype(trained[name].dtype)
            if not self.is_valid:
                trained[name] = np.full(change.shape, np.nan, np.float32)
        return trained

    def encode_delta(self) -> bytes:
        """Return the body of an upload."""
        delta = self._create_delta()
        if self.encoding == "float32":
            return safetensors.numpy.save(delta)
        # A base that is not finite must lead to a violation, not to an exception here.
        delta = {name: np.where(np.isfinite(array), array, 0) for name, array in delta.items()}
        zeros = {name: np.zeros_like(array) for name, array in delta.items()}
        model = Model(
            self.base.version, self.base.digest, zeros, quantized_names=self.base.quantized_names
        )
        return b"".join(create_delta_file(model, delta, self.encoding).iterate_blocks())

    def create_decoded_delta(self) -> Weights:
        """Return the values that the servers must aggregate, with zeros for frozen tensors."""
        return decode_delta(self.encode_delta(), self.base.weights)

    def has_other_values(self, other: "Update") -> bool:
        first, second = self.create_decoded_delta(), other.create_decoded_delta()
        return any(not np.array_equal(first[name], second[name]) for name in first)

    def _create_delta(self) -> Weights:
        if self.magnitude is None:
            trained = self.create_trained_weights()
            unfrozen = {name: trained[name] for name in trained.keys() - self.base.frozen_names}
            return subtract_weights(unfrozen, self.base.weights)
        return {
            name: np.asarray(_normalize_change(change, self.seed) * self.magnitude, np.float32)
            for name, change in _create_changes(self.base, self.seed).items()
        }


def decode_delta(content: bytes, base: Weights) -> Weights:
    """Return the values of an update file, with zeros for the tensors of `base` that it omits."""
    sent, header = view_weights(np.frombuffer(content, np.uint8))
    aliases = json.loads(header.metadata.get(ALIASES_METADATA_KEY, "{}"))
    delta = {}
    for name, array in base.items():
        values = sent.get(aliases.get(name, name), np.zeros(array.shape, np.float32))
        if values.dtype == np.uint8:
            encoding = cast(Encoding, header.metadata[ENCODING_METADATA_KEY])
            values = decode_values(values.ravel(), encoding, array.size)
        delta[name] = values.reshape(array.shape)
    return delta


def _create_changes(base: ReceivedModel, seed: int) -> Weights:
    """Return noise plus a shared direction, which a quarter of the seeds oppose.

    Equal tensors get the same change, because they may be tied.
    """
    shared_generator = np.random.default_rng([0, base.version // _VERSIONS_PER_DIRECTION])
    own_generator = np.random.default_rng([1, seed])
    shared_factor = np.float32(-0.5 if seed % 4 == 0 else 0.7)
    changes = {}
    changes_by_content: dict[tuple[int, bytes], NDArray[np.float32]] = {}
    for name in sorted(base.weights.keys() - base.frozen_names):
        shared = shared_generator.random(base.weights[name].shape, np.float32) - np.float32(0.5)
        noise = own_generator.random(base.weights[name].shape, np.float32) - np.float32(0.5)
        content = noise.size, xxh3_128_digest(base.weights[name].tobytes())
        change = _DELTA_SCALE * (shared_factor * shared + noise)
        changes[name] = changes_by_content.setdefault(content, change).reshape(noise.shape)
    return changes


def _normalize_change(change: NDArray[np.float32], seed: int) -> NDArray[np.float64]:
    """Scale to a largest magnitude of 1. `seed` selects signs, heavy tails or a single value."""
    magnitudes = np.abs(change, dtype=np.float64)
    exponent = (0, 1, 20, np.inf)[seed // 4 % 4]
    return np.asarray(np.sign(change) * (magnitudes / magnitudes.max(initial=1e-30)) ** exponent)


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
        "metrics": {name: generator.uniform(0.5, 1.0) for name in _METRIC_NAMES},
    }


def create_pair(member_id: str, notice: CandidateNotice, variant: int = 0) -> Document:
    """Return evaluations of a candidate and its release, unique to the member and `variant`.

    Most candidates win. Some lose, also consecutively, which restores training from the release.
    """
    is_better = notice.number % _CANDIDATE_PERIOD not in _LOSING_CANDIDATES
    generator, pair = random.Random(f"{member_id} {notice} {variant}"), {}
    sample_count = generator.randrange(50, 5000)
    for name, digest in (("candidate", notice.digest), ("release", notice.release_digest)):
        accuracy = generator.uniform(0.5, 0.6) + 0.3 * (is_better == (name == "candidate"))
        if digest:
            values = {"loss": 1 - accuracy, "accuracy": accuracy, "sample_count": sample_count}
            metrics = {key: accuracy + 0.02 * index for index, key in enumerate(_METRIC_NAMES, 1)}
            pair[name] = {"digest": digest, **values, "metrics": metrics}
    return pair


def draw_extreme_values(generator: random.Random) -> Document:
    """Return legal but extreme replacements for some fields of an evaluation."""
    choices: dict[str, list[float | None]] = {
        "loss": [None, -MAX_LOSS, -1.0, 0.0, 1e-300, MAX_LOSS],
        "accuracy": [None, 0.0, 1e-300, 1.0],
        "sample_count": [0, 1, MAX_SAMPLE_COUNT],
    }
    values: Document = {
        n: generator.choice(choices[n]) for n in choices if generator.random() < 0.5
    }
    if "accuracy" in values:
        accuracy = values["accuracy"]
        values["metrics"] = None if accuracy is None else dict.fromkeys(_METRIC_NAMES, accuracy)
    return values
