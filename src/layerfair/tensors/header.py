"""Read and write safetensors headers, so that tensor data can be streamed.

The safetensors library only handles whole files. `encode_header` produces the same bytes as it.
"""

import json
import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np

from layerfair.tensors.schema import DTYPE_BY_CODE

LENGTH_PREFIX_BYTES = 8
_MAX_DIMENSIONS = 64


class SafetensorsError(ValueError):
    """The bytes are not a well-formed safetensors file."""


@dataclass(frozen=True)
class TensorLocation:
    """`start` and `stop` are byte offsets from the beginning of the file."""

    dtype_code: str
    shape: tuple[int, ...]
    start: int
    stop: int

    @property
    def dtype(self) -> np.dtype[Any]:
        return DTYPE_BY_CODE[self.dtype_code]


@dataclass(frozen=True)
class Header:
    """`locations` is in file order."""

    encoded: bytes
    locations: dict[str, TensorLocation]
    metadata: dict[str, str]
    file_size: int


def encode_header(
    tensors: Iterable[tuple[str, str, tuple[int, ...]]], metadata: dict[str, str] | None = None
) -> Header:
    """Lay out (name, dtype code, shape) triples in the library's order: by dtype, then name."""
    rank_by_code = {code: rank for rank, code in enumerate(DTYPE_BY_CODE)}
    document: dict[str, Any] = {"__metadata__": metadata} if metadata else {}
    offset = 0
    for name, code, shape in sorted(tensors, key=lambda item: (rank_by_code[item[1]], item[0])):
        stop = offset + math.prod(shape) * DTYPE_BY_CODE[code].itemsize
        document[name] = {"dtype": code, "shape": shape, "data_offsets": (offset, stop)}
        offset = stop
    text = json.dumps(document, separators=(",", ":"), ensure_ascii=False).encode()
    text += b" " * (-len(text) % 8)
    return parse_header(len(text).to_bytes(LENGTH_PREFIX_BYTES, "little") + text)


def get_header_size(prefix: bytes, max_size: int) -> int:
    """Return the header's size in bytes, length prefix included, from the file's first 8 bytes."""
    size = LENGTH_PREFIX_BYTES + int.from_bytes(prefix[:LENGTH_PREFIX_BYTES], "little")
    if len(prefix) < LENGTH_PREFIX_BYTES or size > max_size:
        raise SafetensorsError(
            f"not a safetensors file: its first bytes {prefix[:LENGTH_PREFIX_BYTES]!r} do not give "
            f"a header size of at most {max_size} bytes (pickle, .pt and .npz are not accepted)"
        )
    return size


def parse_header(encoded: bytes) -> Header:
    """Parse the length prefix and JSON, and check that the tensors tile the data exactly."""
    try:
        document = json.loads(encoded[LENGTH_PREFIX_BYTES:].decode())
    except (ValueError, RecursionError) as error:
        raise SafetensorsError(f"the safetensors header is not valid JSON: {error}") from error
    if not isinstance(document, dict):
        raise SafetensorsError("the safetensors header is not a JSON object")
    metadata = document.pop("__metadata__", None) or {}
    if not isinstance(metadata, dict):
        raise SafetensorsError("__metadata__ in the safetensors header is not a JSON object")
    parsed = {name: _parse_location(name, entry, len(encoded)) for name, entry in document.items()}
    locations = dict(sorted(parsed.items(), key=lambda item: (item[1].start, item[1].stop)))
    offset = len(encoded)
    for name, location in locations.items():
        if location.start != offset:
            raise SafetensorsError(
                f"tensor {name!r:.200}: expected data offset {offset - len(encoded)}, "
                f"received {location.start - len(encoded)}"
            )
        offset = location.stop
    return Header(encoded, locations, metadata, offset)


def _is_size_list(value: Any) -> bool:
    return (
        isinstance(value, list)
        and len(value) <= _MAX_DIMENSIONS
        and all(type(item) is int and 0 <= item < 2**63 for item in value)
    )


def _parse_location(name: str, entry: Any, data_start: int) -> TensorLocation:
    fields = entry if isinstance(entry, dict) else {}
    code, shape, offsets = (
        fields.get("dtype"),
        fields.get("shape", 0),
        fields.get("data_offsets", 0),
    )
    if not isinstance(code, str) or code not in DTYPE_BY_CODE:
        raise SafetensorsError(f"tensor {name!r:.200} has unsupported dtype {code!r:.80}")
    if not _is_size_list(shape) or not _is_size_list(offsets) or len(offsets) != 2:
        raise SafetensorsError(f"tensor {name!r:.200} has an invalid header entry {entry!r:.200}")
    expected_size = math.prod(shape) * DTYPE_BY_CODE[code].itemsize
    if offsets[1] - offsets[0] != expected_size:
        raise SafetensorsError(
            f"tensor {name!r:.200}: shape {tuple(shape)} of {code} needs {expected_size} bytes, "
            f"but data_offsets {offsets} span {offsets[1] - offsets[0]}"
        )
    return TensorLocation(code, tuple(shape), data_start + offsets[0], data_start + offsets[1])
