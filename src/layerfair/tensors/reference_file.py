"""A member's reference: quantiles of its inputs, from which a worker draws synthetic rows.

It holds no real row and no label. Measurements: journal/long-absence-designs.md.
"""

import heapq
import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Literal, cast, get_args

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from layerfair.errors import InvalidUpdateError
from layerfair.tensors.header import SafetensorsError, encode_header, get_header_size, parse_header
from layerfair.tensors.quantiles import MIN_BIN_SIZE, QUANTILE_COUNT, compute_quantiles
from layerfair.tensors.schema import CODE_BY_DTYPE

# By input name, an array whose first axis is the rows.
Inputs = dict[str, NDArray[Any]]
# "logits": the last axis holds the classes' logits, or one logit for two classes.
OutputKind = Literal["logits", "values"]

MAX_REFERENCE_BYTES = 2**20
MIN_ROW_COUNT = 128
MAX_ROW_COUNT = 2048
MIN_SOURCE_ROW_COUNT = MIN_BIN_SIZE * QUANTILE_COUNT
# More real rows than this do not improve the quantiles.
MAX_SOURCE_ROW_COUNT = 1000

_MAX_HEADER_BYTES = 2**15
_QUANTILES_PREFIX = "quantiles."
_KIND_KEY = "layerfair.output_kind"


@dataclass(frozen=True, eq=False)
class Reference:
    # By input name, an array of shape (QUANTILE_COUNT, *the shape of one row).
    quantiles: Inputs
    output_kind: OutputKind

    def __post_init__(self) -> None:
        if problem := self._find_problem():
            raise InvalidUpdateError(f"invalid reference: {problem}")

    def draw_rows(self, seed: int, row_indexes: NDArray[np.int64]) -> Inputs:
        """Choose one quantile for each column. Columns are numbered across inputs, by name."""
        rows, start = {}, 0
        for name, array in sorted(self.quantiles.items()):
            columns = np.arange(math.prod(array.shape[1:]))
            counters = (start + columns) * MAX_ROW_COUNT + row_indexes[:, None]
            ranks = hash_counters(seed, counters) % np.uint64(QUANTILE_COUNT)
            values = array.reshape(QUANTILE_COUNT, -1)[ranks, columns]
            rows[name] = values.reshape(len(row_indexes), *array.shape[1:])
            start += len(columns)
        return rows

    @cached_property
    def layout(self) -> tuple[tuple[str, tuple[int, ...]], ...]:
        """The name and row shape of each input. Only equal layouts can be compared."""
        return tuple((name, array.shape[1:]) for name, array in sorted(self.quantiles.items()))

    @cached_property
    def column_moments(self) -> NDArray[np.float64]:
        """The columns' means and variances, with 0 for each value that is not finite in float32."""
        arrays = [self.quantiles[name].reshape(QUANTILE_COUNT, -1) for name, _ in self.layout]
        with np.errstate(over="ignore"):
            values = np.hstack([array.astype(np.float32) for array in arrays])
        values = np.where(np.isfinite(values), values, 0).astype(np.float64)
        return np.array([values.mean(axis=0), values.var(axis=0)])

    def _find_problem(self) -> str | None:
        if self.output_kind not in (kinds := get_args(OutputKind)):
            return f"output_kind must be one of {kinds}, received {self.output_kind!r:.80}"
        if not self.quantiles:
            return f"expected a tensor named {_QUANTILES_PREFIX}NAME for each input, received none"
        for name, array in self.quantiles.items():
            if array.dtype not in CODE_BY_DTYPE:
                return f"input {name!r:.80} has unsupported dtype {array.dtype}"
            if array.shape[:1] != (QUANTILE_COUNT,) or not array.size:
                return (
                    f"the quantiles of input {name!r:.80} must have a nonempty shape "
                    f"({QUANTILE_COUNT}, ...), received {array.shape}"
                )
        return None


def name_rows(rows: NDArray[Any] | Sequence[NDArray[Any]]) -> Inputs:
    """Name an array, or one for each of a model's inputs, as its positional arguments."""
    arrays = rows if isinstance(rows, tuple | list) else [rows]
    ranks = {len(getattr(array, "shape", ())) for array in arrays}
    may_be_rows = len(arrays) >= (2 if isinstance(rows, list) else MIN_SOURCE_ROW_COUNT)
    if 0 in ranks or (may_be_rows and ranks == {1}):
        # The quantiles of each item of a list of rows would disclose that row.
        raise TypeError(
            "rows must be an array with one row per example, or a tuple with such an array for "
            f"each of the model's inputs, received {type(rows).__name__} of {len(arrays)} items; "
            "convert a list of rows with numpy.array"
        )
    return {str(index): np.asarray(array) for index, array in enumerate(arrays)}


def index_distinct_rows(rows: Mapping[str, NDArray[Any]]) -> dict[int, int]:
    """Return the index of each distinct row, by the hash of its bytes."""
    arrays = list(rows.values())
    return {
        xxh3_64_intdigest(b"".join([array[index : index + 1].tobytes() for array in arrays])): index
        for index in range(len(arrays[0]))
    }


def build_reference(
    rows: Mapping[str, NDArray[Any]],
    output_kind: OutputKind,
    continuous_names: Collection[str] = (),
) -> Reference | None:
    """Summarize the distinct `rows` with the lowest hashes, which are a random sample.

    A repeated row counts once, so that its values never pass for common ones. Return None if
    the distinct rows are too few, or if the file would exceed `MAX_REFERENCE_BYTES`.
    The inputs in `continuous_names` have no categories' codes.
    """
    row_counts = {name: len(array) for name, array in rows.items()}
    if len(set(row_counts.values())) != 1:
        raise ValueError(f"rows must have inputs with equal row counts, received {row_counts}")
    size = _MAX_HEADER_BYTES + QUANTILE_COUNT * sum(array[:1].nbytes for array in rows.values())
    if size > MAX_REFERENCE_BYTES:
        return None
    if len(index_by_hash := index_distinct_rows(rows)) < MIN_SOURCE_ROW_COUNT:
        return None
    indexes = [index_by_hash[key] for key in heapq.nsmallest(MAX_SOURCE_ROW_COUNT, index_by_hash)]
    quantiles = {n: compute_quantiles(a[indexes], n in continuous_names) for n, a in rows.items()}
    return Reference(quantiles, output_kind)


def encode_reference(reference: Reference) -> bytes:
    arrays = {_QUANTILES_PREFIX + name: array for name, array in reference.quantiles.items()}
    header = encode_header(
        [(name, CODE_BY_DTYPE[array.dtype], array.shape) for name, array in arrays.items()],
        {_KIND_KEY: reference.output_kind},
    )
    return header.encoded + b"".join(arrays[name].tobytes() for name in header.locations)


def decode_reference(data: bytes) -> Reference:
    """Return read-only views of `data`. Raise `InvalidUpdateError` if it is not a reference."""
    try:
        arrays, metadata = view_arrays(data)
        if not all(name.startswith(_QUANTILES_PREFIX) for name in arrays):
            raise SafetensorsError(
                f"expected only tensors named {_QUANTILES_PREFIX}NAME, "
                f"received {list(arrays)!r:.200}"
            )
    except ValueError as error:
        raise InvalidUpdateError(f"invalid reference: {error}") from error
    quantiles = {name.removeprefix(_QUANTILES_PREFIX): array for name, array in arrays.items()}
    return Reference(quantiles, cast(OutputKind, metadata.get(_KIND_KEY)))


def view_arrays(data: bytes) -> tuple[dict[str, NDArray[Any]], Mapping[str, Any]]:
    """Return the tensors and metadata of a small safetensors file, or raise ValueError."""
    if len(data) > MAX_REFERENCE_BYTES:
        raise SafetensorsError(f"its {len(data)} bytes exceed {MAX_REFERENCE_BYTES}")
    header = parse_header(data[: get_header_size(data, _MAX_HEADER_BYTES)])
    if header.file_size != len(data):
        raise SafetensorsError(f"expected {header.file_size} bytes, received {len(data)}")
    arrays = {
        name: np.frombuffer(data[item.start : item.stop], item.dtype).reshape(item.shape)
        for name, item in header.locations.items()
    }
    return arrays, header.metadata


def hash_counters(seed: int, counters: NDArray[np.int64]) -> NDArray[np.uint64]:
    """Return SplitMix64's outputs at `counters`. NumPy's own streams may change with a release."""
    values = (counters.astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
    values += np.uint64(seed)
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.asarray(values ^ (values >> np.uint64(31)))
