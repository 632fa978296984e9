"""A checksum of a whole safetensors file, kept in that file's own metadata."""

import re
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128

from layerfair.tensors.header import LENGTH_PREFIX_BYTES

CHECKSUM_KEY = "file_checksum"
CHECKSUM_PLACEHOLDER = {CHECKSUM_KEY: "0" * 32}
_FIELD = re.compile(rb'"%b": ?"(.{32})"' % CHECKSUM_KEY.encode(), re.DOTALL)


def _find_field(content: NDArray[np.uint8]) -> slice | None:
    size = LENGTH_PREFIX_BYTES + int.from_bytes(content[:LENGTH_PREFIX_BYTES].tobytes(), "little")
    match = _FIELD.search(content[:size].tobytes())
    return slice(*match.span(1)) if match else None


def _compute_checksum(content: NDArray[np.uint8], field: slice) -> bytes:
    hasher = xxh3_128(content[: field.start].data)
    hasher.update(content[field.stop :].data)
    return hasher.hexdigest().encode()


def write_checksum(path: Path) -> None:
    """Complete a file whose metadata includes `CHECKSUM_PLACEHOLDER`."""
    content = np.memmap(path, np.uint8, mode="r")
    if (field := _find_field(content)) is None:
        raise ValueError(f"{path} has no metadata {CHECKSUM_KEY!r}")
    checksum = _compute_checksum(content, field)
    del content  # Windows cannot rename a file that is mapped.
    with path.open("r+b") as file:
        file.seek(field.start)
        file.write(checksum)


def verify_checksum(content: NDArray[np.uint8]) -> None:
    """Raise ValueError if the file is damaged. Files of layerfair 0.3 and earlier have none."""
    field = _find_field(content)
    if field and content[field].tobytes() != _compute_checksum(content, field):
        raise ValueError("its content does not match its checksum")
