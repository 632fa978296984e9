"""The safetensors file of an update: `trained - base`, exact or quantized."""

import json
from collections.abc import Collection, Iterator, Mapping
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_digest

from layerfair.client.buffers import allocate_buffer
from layerfair.client.connection import Buffer
from layerfair.client.download import Model
from layerfair.errors import InvalidUpdateError
from layerfair.protocol.encodings import (
    ALIASES_METADATA_KEY,
    ENCODING_METADATA_KEY,
    LOCAL_METADATA_KEY,
    Encoding,
)
from layerfair.protocol.update_direction import DIRECTION_METADATA_KEY
from layerfair.tensors import check_delta_layout, compute_delta
from layerfair.tensors.deltas import convert_to_array
from layerfair.tensors.gradients import Delta
from layerfair.tensors.header import encode_header
from layerfair.tensors.quantization import count_blocks, encode_values, get_encoded_size

UploadDtype = Literal["int4", "int8", "bfloat16", "float32"]

# This many values stay in the CPU cache between subtraction, validation and encoding.
_RUN_LENGTH = 128 * 1024
_MIN_SEND_BYTES = 64 * 1024
_MAX_SEND_BYTES = 256 * 1024


def _iterate_deltas(
    name: str, trained: NDArray[Any], base: NDArray[Any], start: int = 0, is_frozen: bool = False
) -> Iterator[NDArray[np.float32]]:
    trained, base = trained.reshape(-1), base.reshape(-1)
    for index in range(start, base.size, _RUN_LENGTH):
        run = slice(index, index + _RUN_LENGTH)
        yield compute_delta(name, trained[run], base[run], is_frozen)


def _check_deltas(
    trained: Mapping[str, NDArray[Any]], base: Mapping[str, NDArray[Any]], is_frozen: bool = False
) -> None:
    for name, array in trained.items():
        if array is not base[name]:
            for _ in _iterate_deltas(name, array, base[name], is_frozen=is_frozen):
                pass


class DeltaFile:
    """Holds the `encoded` tensors, and computes those of `trained - base` while they are sent.

    Every value is validated before it is yielded, so a file with a bad value is never complete.
    """

    def __init__(
        self,
        trained: Mapping[str, NDArray[Any]],
        base: Mapping[str, NDArray[Any]],
        encoded: Mapping[str, NDArray[np.uint8]],
        metadata: dict[str, str],
        upload_dtype: UploadDtype,
    ) -> None:
        self._trained, self._base, self._encoded = trained, base, encoded
        dtype_code = "BF16" if upload_dtype == "bfloat16" else "F32"
        tensors = [(name, dtype_code, array.shape) for name, array in trained.items()]
        tensors += [(name, "U8", array.shape) for name, array in encoded.items()]
        self.header = encode_header(tensors, metadata)

    def iterate_blocks(self, offset: int = 0) -> Iterator[Buffer]:
        """Yield the file from byte `offset`, with small tensors joined into one block."""
        pieces: list[Buffer] = []
        size = 0
        for piece in self._iterate_pieces(offset):
            pieces.append(piece)
            size += len(piece)
            if size >= _MIN_SEND_BYTES:
                yield piece if len(pieces) == 1 else b"".join(pieces)
                pieces, size = [], 0
        if size:
            yield b"".join(pieces)

    def _iterate_pieces(self, offset: int) -> Iterator[Buffer]:
        yield self.header.encoded[offset:]
        for name, location in self.header.locations.items():
            if location.stop <= offset:
                continue
            start, skipped_bytes = divmod(max(0, offset - location.start), location.dtype.itemsize)
            if name in self._encoded:
                content = self._encoded[name].reshape(-1).data
                for index in range(start, len(content), _MAX_SEND_BYTES):
                    yield content[index : index + _MAX_SEND_BYTES]
                continue
            for delta in _iterate_deltas(name, self._trained[name], self._base[name], start):
                yield delta.astype(location.dtype, copy=False).view(np.uint8).data[skipped_bytes:]
                skipped_bytes = 0

    def validate(self) -> None:
        for _ in self._iterate_pieces(0):
            pass


def create_delta_file(
    model: Model,
    trained_weights: Mapping[str, Any],
    upload_dtype: UploadDtype,
    metadata: Mapping[str, str] | None = None,
    local_names: Collection[str] = (),
) -> DeltaFile:
    """Return the update of `model` without its frozen tensors, or raise InvalidUpdateError.

    A `Delta` is sent as it is, and other `trained_weights` minus the published weights. The file
    names as local the published tensors that a `Delta` omits, and those in `local_names`.
    """
    if not isinstance(trained_weights, Mapping):
        raise InvalidUpdateError(
            f"trained_weights must map names to arrays, received {type(trained_weights).__name__}"
        )
    base, metadata = model.published_weights, dict(metadata or {})
    omitted: dict[str, NDArray[Any]] = {}
    if isinstance(trained_weights, Delta):
        base = {name: np.broadcast_to(np.float32(0), array.shape) for name, array in base.items()}
        if trained_weights.direction != "weights":
            metadata[DIRECTION_METADATA_KEY] = trained_weights.direction
        omitted = {name: base[name] for name in base if name in trained_weights.local_names}
        trained_weights, local_names = omitted | trained_weights, {*local_names, *omitted}
    if local_names:
        metadata[LOCAL_METADATA_KEY] = json.dumps(sorted(local_names))
    trained = {name: convert_to_array(name, value) for name, value in trained_weights.items()}
    trained = {name: base[name] for name in model.frozen_names} | trained
    check_delta_layout(
        {name: array.shape for name, array in base.items()},
        {name: array.shape for name, array in trained.items()},
    )
    for names in model.tied_groups:  # A local tensor's published one follows its tied partner.
        if shared := [trained[name] for name in names if name not in omitted]:
            trained |= {n: shared[0].reshape(base[n].shape) for n in names if n in omitted}
    frozen = {name: trained.pop(name) for name in model.frozen_names}
    try:
        _check_deltas(frozen, base, is_frozen=True)
    except InvalidUpdateError:
        _check_deltas(trained, base)  # A diverged adapter also changes the weight it merges into.
        raise
    encoded: dict[str, NDArray[np.uint8]] = {}
    if model.quantized_names and (upload_dtype == "int4" or upload_dtype == "int8"):
        quantized = {name: trained.pop(name) for name in sorted(model.quantized_names)}
        encoded, aliases = _quantize_deltas(quantized, base, upload_dtype)
        metadata |= {ENCODING_METADATA_KEY: upload_dtype, ALIASES_METADATA_KEY: json.dumps(aliases)}
    return DeltaFile(trained, base, encoded, metadata, upload_dtype)


def _quantize_deltas(
    trained: Mapping[str, NDArray[Any]], base: Mapping[str, NDArray[Any]], encoding: Encoding
) -> tuple[dict[str, NDArray[np.uint8]], dict[str, str]]:
    """Return the distinct encoded tensors, and for each other tensor the name of an equal one."""
    buffer = allocate_buffer(sum(get_encoded_size(a.size, encoding) for a in trained.values()))
    encoded, aliases, offset = {}, {}, 0
    name_by_digest: dict[bytes, str] = {}
    for name, array in trained.items():
        start = offset
        for delta in _iterate_deltas(name, array, base[name]):
            content = encode_values(delta, encoding)
            buffer[offset : offset + len(content)] = content
            offset += len(content)
        blocks = buffer[start:offset].reshape(count_blocks(array.size), -1)
        if (first_name := name_by_digest.setdefault(xxh3_128_digest(blocks.data), name)) == name:
            encoded[name] = blocks
        else:
            aliases[name] = first_name
    return encoded, aliases
