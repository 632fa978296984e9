"""A model of every dtype, and a member that compares its downloads with whole ones."""

import hashlib
from collections import Counter

import ml_dtypes
import numpy as np
from support.members import EVALUATION
from support.raw_api import RawApi

from layerfair import Client


def create_weights():
    generator = np.random.default_rng(0)
    dtypes = (np.float64, np.float32, np.float16, ml_dtypes.bfloat16)
    weights = {
        f"{np.dtype(dtype).name}.weight": generator.standard_normal((101, 199)).astype(dtype)
        for dtype in dtypes
    }
    for dtype in ("int8", "uint8", "int16", "int32"):
        weights[f"counts.{dtype}"] = np.full(70, np.iinfo(dtype).max - 3, dtype)
    return weights | {
        "tied.weight": weights["float32.weight"].copy(),
        "float32.bias": np.zeros(7, np.float32),
        "norm.running_var": np.ones(2000, np.float32),
        "norm.count": np.array(3, np.int64),
        "norm.mask": np.ones(5, np.bool_),
    }


def train_weights(model, seed):
    trained = {}
    for name, array in model.published_weights.items():
        noise = np.random.default_rng([seed, array.size]).standard_t(4, array.shape)
        change = 0 if name in model.frozen_names else 2 if array.dtype.kind == "i" else 0.01 * noise
        trained[name] = np.asarray(array.astype(np.float64) + change)
    return trained


class Member:
    """A client that counts the bytes of its completed transfers."""

    def __init__(self, cluster, number, upload_dtype="int4"):
        kit = cluster.member_kits[f"member-{number:03}"]
        self.byte_counts, self.raw = Counter(), RawApi(kit)
        self.client = Client(kit, on_progress=self.count_bytes, upload_dtype=upload_dtype)

    def count_bytes(self, progress):
        if progress.transferred_bytes == progress.total_bytes:
            self.byte_counts[progress.direction] += progress.total_bytes

    def fetch_model(self, after_version=None):
        """Return the model, and the downloaded fraction of the size of a whole download."""
        self.byte_counts["download"] = 0
        model = self.client.fetch_model(after_version, timeout=60)
        whole = self.raw.fetch_model()
        assert hashlib.sha256(whole.content).hexdigest() == model.digest
        for name, array in whole.weights.items():
            assert model.published_weights[name].tobytes() == array.tobytes()
        self.client.submit_evaluation(model, EVALUATION)
        return model, self.byte_counts["download"] / len(whole.content)

    def complete_round(self):
        model = self.client.fetch_model()
        self.client.submit_update(model, train_weights(model, model.version), EVALUATION)
        return self.fetch_model(model.version)
