"""A member's reference: quantiles of its inputs, and a release's outputs on rows drawn from them.

It holds no real row and no label. Measurements: journal/long-absence-designs.md.
"""

import math
import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Literal, cast, get_args

import numpy as np
from numpy.typing import NDArray

from layerfair.errors import InvalidUpdateError
from layerfair.tensors.header import SafetensorsError, encode_header, get_header_size, parse_header
from layerfair.tensors.schema import CODE_BY_DTYPE

# By input name, an array whose first axis is the rows.
Inputs = dict[str, NDArray[Any]]
# "logits": the last axis holds the classes' logits, or one logit for two classes.
OutputKind = Literal["logits", "values"]

MAX_REFERENCE_BYTES = 2**20
QUANTILE_COUNT = 16
MIN_ROW_COUNT = 128
MAX_ROW_COUNT = 2048
# A quantile is a value that this many real rows share, or a mean over at least as many.
_MIN_BIN_SIZE = 4
MIN_SOURCE_ROW_COUNT = _MIN_BIN_SIZE * QUANTILE_COUNT
# More real rows than this do not improve the quantiles.
MAX_SOURCE_ROW_COUNT = 1000

_MAX_HEADER_BYTES = 2**15
_QUANTILES_PREFIX = "quantiles."
_OUTPUTS_NAME = "outputs"
_SEED_KEY, _RELEASE_KEY, _KIND_KEY = "layerfair.seed", "layerfair.release", "layerfair.output_kind"


@dataclass(frozen=True, eq=False)
class Reference:
    """`outputs[i]` is the output of release `release_number` on `draw_rows([i])`."""

    # By input name, an array of shape (QUANTILE_COUNT, *the shape of one row).
    quantiles: Inputs
    outputs: NDArray[np.float32]
    output_kind: OutputKind
    release_number: int
    seed: int

    def __post_init__(self) -> None:
        if problem := self._find_problem():
            raise InvalidUpdateError(f"invalid reference: {problem}")

    def draw_rows(self, row_indexes: NDArray[np.int64]) -> Inputs:
        return _draw_rows(self.quantiles, self.seed, row_indexes)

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
        for name, value in (("release_number", self.release_number), ("seed", self.seed)):
            if type(value) is not int or not 0 <= value < 2**63:
                return f"{name} must be an integer in [0, 2**63), received {value!r:.80}"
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
        shape = self.outputs.shape
        has_rows = self.outputs.size and shape and MIN_ROW_COUNT <= shape[0] <= MAX_ROW_COUNT
        if self.outputs.dtype != np.float32 or not has_rows:
            return (
                f"outputs must be float32 with {MIN_ROW_COUNT} to {MAX_ROW_COUNT} nonempty rows, "
                f"received {self.outputs.dtype} of shape {shape}"
            )
        return None if np.isfinite(self.outputs).all() else "outputs must be finite"


def build_reference(
    rows: Mapping[str, NDArray[Any]],
    compute_outputs: Callable[[Inputs], NDArray[Any]],
    output_kind: OutputKind,
    release_number: int,
    seed: int = 0,
) -> Reference | None:
    """Summarize a random sample of a member's training `rows`, given the release's forward pass.

    Return None if no reference can represent them: they are too few, the file would exceed
    `MAX_REFERENCE_BYTES`, or an output is not finite.
    """
    row_counts = {name: len(array) for name, array in rows.items()}
    if len(set(row_counts.values())) != 1:
        raise ValueError(f"rows must have inputs with equal row counts, received {row_counts}")
    quantile_bytes = QUANTILE_COUNT * sum(array[:1].nbytes for array in rows.values())
    output_bytes = MAX_REFERENCE_BYTES - _MAX_HEADER_BYTES - quantile_bytes
    if min(row_counts.values()) < MIN_SOURCE_ROW_COUNT or output_bytes <= 0:
        return None
    quantiles = {name: _compute_quantiles(array) for name, array in rows.items()}
    batches: list[NDArray[np.float32]] = []
    for row_indexes in np.arange(MAX_ROW_COUNT).reshape(-1, MIN_ROW_COUNT):
        batch = np.asarray(compute_outputs(_draw_rows(quantiles, seed, row_indexes)), np.float32)
        if batch.shape[:1] != row_indexes.shape:
            raise ValueError(
                f"compute_outputs must return {MIN_ROW_COUNT} rows, received shape {batch.shape}"
            )
        if (output_bytes := output_bytes - batch.nbytes) < 0:
            break
        batches.append(batch)
    if not batches or not np.isfinite(outputs := np.concatenate(batches)).all():
        return None
    return Reference(quantiles, outputs, output_kind, release_number, seed)


def encode_reference(reference: Reference) -> bytes:
    arrays = {_QUANTILES_PREFIX + name: array for name, array in reference.quantiles.items()}
    arrays[_OUTPUTS_NAME] = reference.outputs
    header = encode_header(
        [(name, CODE_BY_DTYPE[array.dtype], array.shape) for name, array in arrays.items()],
        {
            _SEED_KEY: str(reference.seed),
            _RELEASE_KEY: str(reference.release_number),
            _KIND_KEY: reference.output_kind,
        },
    )
    return header.encoded + b"".join(arrays[name].tobytes() for name in header.locations)


def decode_reference(data: bytes) -> Reference:
    """Return read-only views of `data`. Raise `InvalidUpdateError` if it is not a reference."""
    try:
        if len(data) > MAX_REFERENCE_BYTES:
            raise SafetensorsError(f"its {len(data)} bytes exceed {MAX_REFERENCE_BYTES}")
        header = parse_header(data[: get_header_size(data, _MAX_HEADER_BYTES)])
        if header.file_size != len(data):
            raise SafetensorsError(f"expected {header.file_size} bytes, received {len(data)}")
        arrays = {
            name: np.frombuffer(data[item.start : item.stop], item.dtype).reshape(item.shape)
            for name, item in header.locations.items()
        }
        outputs = arrays.pop(_OUTPUTS_NAME, None)
        if outputs is None or not all(name.startswith(_QUANTILES_PREFIX) for name in arrays):
            raise SafetensorsError(
                f"expected the tensors {_OUTPUTS_NAME} and {_QUANTILES_PREFIX}NAME, "
                f"received {list(header.locations)!r:.200}"
            )
        release_number = _parse_integer(header.metadata, _RELEASE_KEY)
        seed = _parse_integer(header.metadata, _SEED_KEY)
    except ValueError as error:
        raise InvalidUpdateError(f"invalid reference: {error}") from error
    quantiles = {name.removeprefix(_QUANTILES_PREFIX): array for name, array in arrays.items()}
    output_kind = cast(OutputKind, header.metadata.get(_KIND_KEY))
    return Reference(quantiles, outputs, output_kind, release_number, seed)


def hash_counters(seed: int, counters: NDArray[np.int64]) -> NDArray[np.uint64]:
    """Return SplitMix64's outputs at `counters`. NumPy's own streams may change with a release."""
    values = (counters.astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
    values += np.uint64(seed)
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.asarray(values ^ (values >> np.uint64(31)))


def _compute_quantiles(array: NDArray[Any]) -> NDArray[Any]:
    """Return a value for each of a column's equal bins.

    It is the bin's median if several rows share that, so that categories and missing values stay
    valid. Otherwise it is the bin's mean, because the median would be one row's own value.
    """
    columns = array.reshape(len(array), -1)
    columns = np.take_along_axis(columns, np.argsort(columns.astype(np.float64), axis=0), axis=0)
    quantiles = []
    for rows in np.array_split(columns, QUANTILE_COUNT):
        values, median = rows.astype(np.float64), rows[len(rows) // 2]
        is_finite = np.isfinite(values)
        mean = values.sum(axis=0, where=is_finite) / np.maximum(is_finite.sum(axis=0), 1)
        mean = mean.round() if array.dtype.kind in "biu" else mean
        is_kept = ((columns == median).sum(axis=0) >= _MIN_BIN_SIZE) | ~is_finite[len(rows) // 2]
        quantiles.append(np.where(is_kept, median, mean.astype(array.dtype)))
    return np.array(quantiles).reshape(QUANTILE_COUNT, *array.shape[1:])


def _draw_rows(quantiles: Inputs, seed: int, row_indexes: NDArray[np.int64]) -> Inputs:
    """Choose one quantile for each column. Columns are numbered across inputs, in name order."""
    rows, start = {}, 0
    for name, array in sorted(quantiles.items()):
        columns = np.arange(math.prod(array.shape[1:]))
        counters = (start + columns) * MAX_ROW_COUNT + row_indexes[:, None]
        ranks = hash_counters(seed, counters) % np.uint64(QUANTILE_COUNT)
        values = array.reshape(QUANTILE_COUNT, -1)[ranks, columns]
        rows[name] = values.reshape(len(row_indexes), *array.shape[1:])
        start += len(columns)
    return rows


def _parse_integer(metadata: Mapping[str, Any], key: str) -> int:
    text = metadata.get(key)
    if not isinstance(text, str) or not re.fullmatch("[0-9]{1,19}", text):
        raise ValueError(f"metadata {key!r} must be a decimal integer, received {text!r:.80}")
    return int(text)
