"""The sums of a layer's first pass, which a server keeps in a sparse file for its later passes."""

import os
from collections.abc import Sequence
from typing import BinaryIO

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_digest

from layerfair.aggregation.passes.increments import SAVED_SUM_COUNT
from layerfair.errors import UnavailableError
from layerfair.storage.layout import CHECKSUM_BYTES
from layerfair.tensors.quantization import get_encoded_size
from layerfair.tensors.tiles import Piece


def _locate_sum(piece: Piece, slot: int) -> tuple[int, int]:
    """Return the offset and the size of the checksum and the values."""
    start = get_encoded_size(piece.tensor.start + piece.start, "float32")
    size = CHECKSUM_BYTES + get_encoded_size(piece.size, "float32")
    return SAVED_SUM_COUNT * (start + piece.index * CHECKSUM_BYTES) + slot * size, size


def save_sums(
    file: BinaryIO, piece: Piece, sums: NDArray[np.float32], saved_indexes: Sequence[int]
) -> None:
    for slot, index in enumerate(saved_indexes):
        if index >= 0:
            offset, _ = _locate_sum(piece, slot)
            file.seek(offset)
            file.write(xxh3_64_digest(sums[index].data, offset) + sums[index].tobytes())


def add_saved_sums(
    file: BinaryIO, piece: Piece, weights: NDArray[np.float32], sums: NDArray[np.float32]
) -> None:
    """Add `weights @ saved sums` to `sums`, with the same operations in every column."""
    for slot in np.flatnonzero(weights.any(axis=0)).tolist():
        offset, size = _locate_sum(piece, slot)
        record = memoryview(os.pread(file.fileno(), size, offset))
        if record[:CHECKSUM_BYTES] != xxh3_64_digest(record[CHECKSUM_BYTES:], offset):
            raise UnavailableError(f"the saved sum at offset {offset} of {file.name} is corrupt")
        values = np.frombuffer(record[CHECKSUM_BYTES:], np.float32)
        for total, weight in zip(sums, weights[:, slot], strict=True):
            if weight:
                total += weight * values
