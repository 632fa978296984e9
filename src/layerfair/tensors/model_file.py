"""Whole models as safetensors files."""

import json
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from layerfair._support.files import stage_file
from layerfair.errors import InvalidModelError
from layerfair.protocol.stand_in_tasks import PROGRAM_METADATA_KEY
from layerfair.tensors.grouping import build_schema, find_tie_conflict, list_tied_groups
from layerfair.tensors.header import (
    LENGTH_PREFIX_BYTES,
    Header,
    SafetensorsError,
    encode_header,
    get_header_size,
    parse_header,
)
from layerfair.tensors.schema import CODE_BY_DTYPE, ModelSchema, Weights
from layerfair.tensors.schema import TIED_METADATA_KEY as TIED_METADATA_KEY
from layerfair.tensors.schema_file import get_schema_path, read_schema_file, write_schema_file
from layerfair.tensors.sharded_checkpoint import find_shard_index, read_shard_index

T = TypeVar("T")

# Optional safetensors metadata of an initial model, each value JSON.
BUFFERS_METADATA_KEY = "layerfair.buffers"
LAYERS_METADATA_KEY = "layerfair.layers"
# Published versions keep this key, which is how members learn the frozen tensors.
FROZEN_METADATA_KEY = "layerfair.frozen"
# Transformers 4 refuses a file that has metadata, but not this entry.
FORMAT_METADATA = {"format": "pt"}
# The metadata of a schema file, which takes precedence.
_SCHEMA_FILE_METADATA_KEY = "layerfair.schema_file"
_MAX_HEADER_BYTES = 100_000_000


def describe_schema(schema: ModelSchema) -> dict[str, str]:
    """Return the safetensors metadata with which `import_weights` derives `schema` again."""
    layers = {layer.name: layer.tensor_names for layer in schema.layers if not layer.is_buffer}
    buffers = [tensor for tensor in schema.tensors if schema.layers[tensor.layer_index].is_buffer]
    return schema.header_metadata | {
        LAYERS_METADATA_KEY: json.dumps(layers),
        BUFFERS_METADATA_KEY: json.dumps([t.name for t in buffers if not t.is_frozen]),
        FROZEN_METADATA_KEY: json.dumps([t.name for t in buffers if t.is_frozen]),
    }


def get_model_header(schema: ModelSchema) -> Header:
    """Return the header that every published version of the model starts with."""
    metadata = dict(schema.header_metadata)
    if frozen_names := [tensor.name for tensor in schema.tensors if tensor.is_frozen]:
        metadata[FROZEN_METADATA_KEY] = json.dumps(frozen_names)
    return encode_header(
        ((t.name, t.dtype_code, t.shape) for t in schema.tensors), metadata or None
    )


def get_frozen_names(header: Header) -> frozenset[str]:
    """Return the names of the frozen tensors from the header of a published version."""
    return frozenset(json.loads(header.metadata.get(FROZEN_METADATA_KEY, "[]")))


def view_weights(content: NDArray[np.uint8]) -> tuple[Weights, Header]:
    """Return the tensors of a safetensors file as views of `content`."""
    max_size = min(len(content), _MAX_HEADER_BYTES)
    header_size = get_header_size(content[:LENGTH_PREFIX_BYTES].tobytes(), max_size)
    header = parse_header(content[:header_size].tobytes())
    if header.file_size != len(content):
        raise SafetensorsError(
            f"the safetensors header describes {header.file_size} bytes, received {len(content)}"
        )
    weights = {
        name: content[location.start : location.stop].view(location.dtype).reshape(location.shape)
        for name, location in header.locations.items()
    }
    return weights, header


def map_weights(path: Path) -> tuple[Weights, Header]:
    """Return the tensors of the safetensors file at `path` as read-only memory maps."""
    return view_weights(np.asarray(np.memmap(path, np.uint8, mode="r")))


def write_model(
    weights: Mapping[str, NDArray[Any]], path: Path, metadata: dict[str, str] | None = None
) -> None:
    for name, array in weights.items():
        if array.dtype not in CODE_BY_DTYPE:
            raise InvalidModelError(f"tensor {name!r} has unsupported dtype {array.dtype}")
    header = encode_header(
        ((name, CODE_BY_DTYPE[array.dtype], array.shape) for name, array in weights.items()),
        metadata,
    )
    with path.open("wb") as file:
        file.write(header.encoded)
        for name in header.locations:
            file.write(np.ascontiguousarray(weights[name]).reshape(-1).view(np.uint8).data)


def save_missing_metadata(
    model_path: Path, digest: str, metadata: dict[str, str], is_replaced: bool = False
) -> Path | None:
    """Write and return a schema file, unless the model file alone gives the same schema.

    If the model `is_replaced` by one with another schema, `model replace` would give the file alone
    the layers, buffers and frozen tensors of that one.
    """
    weights, header = map_weights(model_path)
    with suppress(InvalidModelError):  # A diverged version can be exported, but not imported.
        schema = _derive_schema(weights, metadata)
        if is_replaced or not _implies_schema(weights, header.metadata, schema):
            return write_schema_file(model_path, digest, metadata)
    get_schema_path(model_path).unlink(missing_ok=True)
    return None


def save_transformers_copy(model_path: Path) -> Path | None:
    """Write and return a copy with FORMAT_METADATA, if Transformers 4 would refuse the model file.

    The file itself cannot get that entry, because a version's digest covers its header.
    """
    weights, header = map_weights(model_path)
    path = model_path.with_name(f"{model_path.name}.transformers.safetensors")
    if not header.metadata or FORMAT_METADATA.keys() <= header.metadata.keys():
        path.unlink(missing_ok=True)
        return None
    with stage_file(path) as temporary_path:
        write_model(weights, temporary_path, header.metadata | FORMAT_METADATA)
    return path


def _implies_schema(weights: Weights, metadata: Mapping[str, str], schema: ModelSchema) -> bool:
    try:
        return _derive_schema(weights, metadata) == schema
    except InvalidModelError:  # Equal tensors need a declaration.
        return False


def is_exported(metadata: Mapping[str, str]) -> bool:
    """Return whether `metadata` has the whole schema of a deployment's version."""
    return LAYERS_METADATA_KEY in metadata or _SCHEMA_FILE_METADATA_KEY in metadata


def map_checkpoint(path: Path) -> tuple[Weights, dict[str, str]]:
    """Return the tensors and metadata of a model file, or of all shards in an index file."""
    if path.suffix != ".json":
        if index_path := find_shard_index(path):
            raise ValueError(f"it is one shard of a checkpoint; pass its index, {index_path}")
        weights, header = map_weights(path)
        if overrides := read_schema_file(path):
            return weights, header.metadata | {_SCHEMA_FILE_METADATA_KEY: json.dumps(overrides)}
        return weights, header.metadata
    weights, metadata = {}, {}
    for shard_path, listed_names in read_shard_index(path).items():
        try:
            shard, header = map_weights(shard_path)
        except ValueError as error:
            raise ValueError(f"shard {shard_path.name}: {error}") from error
        if missing_names := listed_names - shard.keys():
            raise ValueError(f"shard {shard_path.name} lacks tensor {min(missing_names)!r}")
        if extra_names := shard.keys() - listed_names:
            raise ValueError(
                f"shard {shard_path.name} has the unlisted tensor {min(extra_names)!r}"
            )
        weights.update(shard)
        metadata.update(header.metadata)
    return weights, metadata


def _parse_metadata(metadata: Mapping[str, str], key: str, value_type: type[T]) -> T | None:
    from layerfair._support.serialization import (
        decode_json,  # Keeps pydantic out of the client's imports.
    )

    if key not in metadata:
        return None
    try:
        return decode_json(value_type, str(metadata[key]).encode())
    except ValueError:
        raise SafetensorsError(
            f"metadata {key!r} must be JSON of type {value_type}, received {metadata[key]!r:.200}"
        ) from None


def import_model(
    source_path: Path,
    destination_path: Path,
    layers: Mapping[str, Sequence[str]] | None = None,
    buffers: Sequence[str] = (),
    frozen: Sequence[str] = (),
) -> ModelSchema:
    """Validate a user's model file, write it in the published layout and return its schema."""
    try:
        weights, metadata = map_checkpoint(source_path)
        return import_weights(weights, metadata, destination_path, layers, buffers, frozen)
    except (OSError, ValueError) as error:
        raise InvalidModelError(f"cannot use model file {source_path}: {error}") from error


def import_weights(
    weights: Weights,
    metadata: Mapping[str, str],
    destination_path: Path,
    layers: Mapping[str, Sequence[str]] | None,
    buffers: Sequence[str],
    frozen: Sequence[str],
) -> ModelSchema:
    """Like `import_model`, for the tensors and metadata of a file. Raises ValueError."""
    schema = _derive_schema(weights, metadata, layers, buffers, frozen)
    tied_names = _parse_metadata(metadata, TIED_METADATA_KEY, list[list[str]])
    for names in list_tied_groups(schema, tied_names or ()):
        if conflict := find_tie_conflict(schema, weights, names):
            raise InvalidModelError(
                f"tensors {names} share memory but would not stay identical, because {conflict}; "
                "register one of them, and derive the others from it in the forward pass"
            )
    if is_exported(metadata):  # Keeping its header keeps its digest.
        described = metadata if LAYERS_METADATA_KEY in metadata else {}
        if TIED_METADATA_KEY not in metadata and not schema.tied_names:
            schema = replace(schema, header_metadata={})
    else:
        is_implied = _implies_schema(weights, get_model_header(schema).metadata, schema)
        described = {} if is_implied else describe_schema(schema)
    if described:
        header_keys = (LAYERS_METADATA_KEY, BUFFERS_METADATA_KEY)
        listed = {key: described.get(key, "[]") for key in header_keys}
        schema = replace(schema, header_metadata=schema.header_metadata | listed)
    if program := metadata.get(PROGRAM_METADATA_KEY):
        programs = {PROGRAM_METADATA_KEY: program}
        schema = replace(schema, header_metadata=schema.header_metadata | programs)
    needs_format = get_model_header(schema).metadata and not is_exported(metadata)
    if needs_format or FORMAT_METADATA.items() <= metadata.items():
        schema = replace(schema, header_metadata=schema.header_metadata | FORMAT_METADATA)
    write_model(weights, destination_path, get_model_header(schema).metadata)
    return schema


def _derive_schema(
    weights: Weights,
    metadata: Mapping[str, str],
    layers: Mapping[str, Sequence[str]] | None = None,
    buffers: Sequence[str] = (),
    frozen: Sequence[str] = (),
) -> ModelSchema:
    overrides = _parse_metadata(metadata, _SCHEMA_FILE_METADATA_KEY, dict[str, str])
    metadata = {**metadata, **(overrides or {})}
    tied_names = _parse_metadata(metadata, TIED_METADATA_KEY, list[list[str]])
    if not layers and LAYERS_METADATA_KEY in metadata:
        layers = _parse_metadata(metadata, LAYERS_METADATA_KEY, dict[str, list[str]])
        tied_names = tied_names or []  # The listed layers already join the tied tensors.
    return build_schema(
        weights,
        layers,
        [*buffers, *(_parse_metadata(metadata, BUFFERS_METADATA_KEY, list[str]) or ())],
        tied_names,
        [*frozen, *(_parse_metadata(metadata, FROZEN_METADATA_KEY, list[str]) or ())],
        refuse_ambiguous_ties=True,
    )
