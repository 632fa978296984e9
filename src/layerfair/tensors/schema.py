"""The fixed description of a model: its tensors, their coordinates and their layers.

An update is one float32 vector: the tensors, sorted by name, flattened and concatenated. That is
also the order in which the safetensors library writes tensors of one dtype, so an ordinary update
file streams in coordinate order.
"""

import bisect
import json
import math
from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Literal

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from layerfair.tensors.quantization import MIN_QUANTIZED_SIZE

Weights = dict[str, NDArray[Any]]

# In the order in which the safetensors library lays tensors out, which keeps each one aligned.
DTYPE_BY_CODE: dict[str, np.dtype[Any]] = {
    "U64": np.dtype("<u8"),
    "I64": np.dtype("<i8"),
    "F64": np.dtype("<f8"),
    "F32": np.dtype("<f4"),
    "U32": np.dtype("<u4"),
    "I32": np.dtype("<i4"),
    "BF16": np.dtype(ml_dtypes.bfloat16),
    "F16": np.dtype("<f2"),
    "U16": np.dtype("<u2"),
    "I16": np.dtype("<i2"),
    "I8": np.dtype("i1"),
    "U8": np.dtype("u1"),
    "BOOL": np.dtype("?"),
}
CODE_BY_DTYPE = {dtype: code for code, dtype in DTYPE_BY_CODE.items()}
FLOAT_CODES = frozenset({"F64", "F32", "BF16", "F16"})
# Safetensors metadata: a JSON list of groups of tensor names.
TIED_METADATA_KEY = "layerfair.tied"
# Marks groups that `TieDetector` derived from the weights.
ASSUMED_TIES_KEY = "layerfair.assumed_ties"


@dataclass(frozen=True)
class TensorSpec:
    name: str
    dtype_code: str
    shape: tuple[int, ...]
    start: int
    layer_index: int
    is_variance: bool = False
    is_frozen: bool = False
    """Every version holds the initial bytes, and an update that changes them is refused."""

    @cached_property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def stop(self) -> int:
        return self.start + self.size

    @property
    def dtype(self) -> np.dtype[Any]:
        return DTYPE_BY_CODE[self.dtype_code]


@dataclass(frozen=True)
class Layer:
    name: str
    tensor_names: tuple[str, ...]
    size: int
    is_buffer: bool


@dataclass(frozen=True)
class ModelSchema:
    """`tensors` is in coordinate order. Buffer layers follow all trainable layers."""

    tensors: tuple[TensorSpec, ...]
    layers: tuple[Layer, ...]
    format_version: Literal[1] = 1
    header_metadata: dict[str, str] = field(default_factory=dict, compare=False)
    """In every version's header. It lists the tied tensors, and the layers and buffers if the
    tensors imply others."""

    @property
    def coordinate_count(self) -> int:
        return self.tensors[-1].stop

    @cached_property
    def tensor_by_name(self) -> dict[str, TensorSpec]:
        return {tensor.name: tensor for tensor in self.tensors}

    @cached_property
    def tied_names(self) -> list[list[str]]:
        """The groups that were declared tied, so that every update must change them alike."""
        return list(json.loads(self.header_metadata.get(TIED_METADATA_KEY, "[]")))

    @cached_property
    def tied_pairs(self) -> list[tuple[str, str]]:
        return [(first, name) for first, *others in self.tied_names for name in others]

    def find_local_buffers(self, local_names: Container[str]) -> tuple[int, ...]:
        """Return the indexes of the buffer layers that have only tensors in `local_names`."""
        return tuple(
            index
            for index, layer in enumerate(self.layers)
            if layer.is_buffer and all(name in local_names for name in layer.tensor_names)
        )

    def is_quantized(self, tensor: TensorSpec, min_size: int = MIN_QUANTIZED_SIZE) -> bool:
        """Return whether compact encodings round `tensor`. Buffers and small ones stay exact."""
        return tensor.size >= min_size and not self.layers[tensor.layer_index].is_buffer

    def list_bit_counts(self, bit_count: int, min_size: int = MIN_QUANTIZED_SIZE) -> list[int]:
        """Return `bit_count` for each layer that has a quantized tensor, and 32 for the others."""
        indexes = {t.layer_index for t in self.tensors if self.is_quantized(t, min_size)}
        return [bit_count if index in indexes else 32 for index in range(len(self.layers))]

    def iterate_tensors(self, start: int, stop: int) -> Iterator[tuple[TensorSpec, int, int]]:
        """Yield each tensor that overlaps coordinates [start, stop), with the overlap's bounds."""
        first_index = bisect.bisect_right(self.tensors, start, key=lambda tensor: tensor.stop)
        for tensor in self.tensors[first_index:]:
            if tensor.start >= stop:
                break
            if tensor.size:
                yield tensor, max(start, tensor.start), min(stop, tensor.stop)

    def list_segments(self, start: int, stop: int) -> list[tuple[int, int, int]]:
        """Split coordinates [start, stop) into maximal (layer_index, start, stop) runs."""
        segments: list[tuple[int, int, int]] = []
        for tensor, segment_start, segment_stop in self.iterate_tensors(start, stop):
            if segments and segments[-1][0] == tensor.layer_index:
                segment_start = segments.pop()[1]
            segments.append((tensor.layer_index, segment_start, segment_stop))
        return segments
