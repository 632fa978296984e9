"""Linear checksums, with which a small file verifies every coordinate of a model."""

import base64

import numpy as np
from numpy.typing import NDArray

from layerfair.tensors import Weights
from round_support.workload import Workload

CHUNK_SIZE = 4096
# Random signs make a checksum sensitive to the order of the coordinates.
_SIGNS = np.random.default_rng(0).choice((-1.0, 1.0), CHUNK_SIZE)


def compute_checksums(workload: Workload, weights: Weights) -> NDArray[np.float64]:
    """Return a row (signed sum, Euclidean norm) for each chunk of each layer."""
    rows = []
    for name in workload.tensor_names:
        for start in range(0, len(weights[name]), CHUNK_SIZE):
            chunk = weights[name][start : start + CHUNK_SIZE].astype(np.float64)
            rows.append((chunk @ _SIGNS[: len(chunk)], chunk @ chunk))
    checksums = np.array(rows)
    checksums[:, 1] **= 0.5
    return checksums


def list_chunks(workload: Workload) -> list[tuple[str, int]]:
    """Return the description and the layer size of each chunk."""
    return [
        (f"{name}[{start}:{min(size, start + CHUNK_SIZE)}]", size)
        for name, size in zip(workload.tensor_names, workload.sizes, strict=True)
        for start in range(0, size, CHUNK_SIZE)
    ]


def encode_checksums(checksums: NDArray[np.float64]) -> str:
    return base64.b64encode(checksums.astype("<f8").tobytes()).decode()


def decode_checksums(text: str) -> NDArray[np.float64]:
    return np.frombuffer(base64.b64decode(text), "<f8").reshape(-1, 2)
