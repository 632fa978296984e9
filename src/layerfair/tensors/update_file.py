"""Read any coordinate range of an uploaded update, while the rest of its file is still arriving."""

import os
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from layerfair.tensors.deltas import check_delta_layout, check_delta_values, copy_delta_values
from layerfair.tensors.header import Header
from layerfair.tensors.schema import ModelSchema

_HEADER_BYTES_PER_TENSOR = 512
_METADATA_BYTES = 64 * 1024
_MAX_ITEM_BYTES = 8


def get_max_header_size(schema: ModelSchema) -> int:
    # An escaped character takes up to 12 bytes in JSON.
    return _METADATA_BYTES + sum(
        _HEADER_BYTES_PER_TENSOR + 12 * len(t.name) for t in schema.tensors
    )


def get_max_file_size(schema: ModelSchema) -> int:
    return get_max_header_size(schema) + _MAX_ITEM_BYTES * schema.coordinate_count


@dataclass(frozen=True)
class UpdateFile:
    schema: ModelSchema
    header: Header
    descriptor: int

    def __post_init__(self) -> None:
        shapes = {name: location.shape for name, location in self.header.locations.items()}
        check_delta_layout(self.schema, shapes)

    def get_required_size(self, start: int, stop: int) -> int:
        """Return how much of the file must exist before coordinates [start, stop) can be read."""
        return max(byte_stop for *_, byte_stop in self._locate(start, stop))

    def read_coordinates(self, start: int, stop: int) -> NDArray[np.float32]:
        """Return validated float32 values, or raise InvalidUpdateError."""
        values = np.empty(stop - start, np.float32)
        for name, columns, byte_start, byte_stop in self._locate(start, stop):
            dtype, destination = self.header.locations[name].dtype, values[columns]
            raw = destination if dtype == np.float32 else np.empty(len(destination), dtype)
            count = os.preadv(self.descriptor, [raw.view(np.uint8).data], byte_start)
            if count != byte_stop - byte_start:
                raise OSError(f"read {count} bytes of tensor {name!r}, expected {raw.nbytes}")
            tensor = self.schema.tensor_by_name[name]
            if raw is destination:
                check_delta_values(name, destination, tensor.is_frozen)
            else:
                copy_delta_values(tensor, raw, destination)
        return values

    def _locate(self, start: int, stop: int) -> Iterator[tuple[str, slice, int, int]]:
        for tensor, first, last in self.schema.iterate_tensors(start, stop):
            location = self.header.locations[tensor.name]
            byte_start = location.start + (first - tensor.start) * location.dtype.itemsize
            byte_stop = byte_start + (last - first) * location.dtype.itemsize
            yield tensor.name, slice(first - start, last - start), byte_start, byte_stop
