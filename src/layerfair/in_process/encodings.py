"""Round updates and steps in memory as clients and servers do when they encode them."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from layerfair.aggregation import LayerReport
from layerfair.aggregation.passes.records import LayerSum
from layerfair.errors import ConfigurationError, InvalidUpdateError
from layerfair.in_process.row_matrix import RowData, Vector, copy_row
from layerfair.protocol.encodings import (
    BIT_COUNTS,
    DEFAULT_STEP_ENCODING,
    DEFAULT_UPLOAD_ENCODING,
    STEP_BIT_COUNTS,
    Encoding,
    StepEncoding,
    get_direction_encoding,
)
from layerfair.tensors import ModelSchema, TensorSpec
from layerfair.tensors.quantization import BLOCK_SIZE, MIN_QUANTIZED_SIZE, Rounding, round_values

# Larger temporary arrays need new pages. With smaller ones, threads queue for the GIL.
_BATCH_VALUE_COUNT = 1 << 21


@dataclass(frozen=True)
class Encodings:
    """The defaults are those of a deployment. Smaller tensors than the minimum stay exact."""

    upload_dtype: Encoding = DEFAULT_UPLOAD_ENCODING
    step_encoding: StepEncoding = DEFAULT_STEP_ENCODING
    min_quantized_size: int = MIN_QUANTIZED_SIZE

    def __post_init__(self) -> None:
        for name, choices in (("upload_dtype", BIT_COUNTS), ("step_encoding", STEP_BIT_COUNTS)):
            if getattr(self, name) not in choices:
                raise ConfigurationError(
                    f"{name} must be one of {tuple(choices)}, received {getattr(self, name)!r}"
                )

    def round_update(
        self, schema: ModelSchema, row: RowData, encoding: Encoding | None = None
    ) -> RowData:
        """Return `row` as decoded from an upload in `encoding`, by default `upload_dtype`."""
        encoding = encoding or self.upload_dtype
        if encoding not in (choices := tuple(BIT_COUNTS)):
            raise InvalidUpdateError(f"encoding must be one of {choices}, received {encoding!r}")
        if encoding == "float32":
            return row
        vector = copy_row(row, None)
        spans = schema.iterate_tensors(0, schema.coordinate_count)
        self._round_spans(schema, spans, vector, BIT_COUNTS[encoding], rounding="stochastic")
        return vector

    def round_momentum(
        self, schema: ModelSchema, direction: Vector, reports: Sequence[LayerReport]
    ) -> None:
        """Round the applied direction in place, as it is stored for the next round."""
        bit_count = BIT_COUNTS[get_direction_encoding(self.step_encoding)]
        names = {name for r in reports if r.step_bit_count > bit_count for name in r.layer_names}
        tensors = [t for t in schema.tensors if schema.layers[t.layer_index].name in names]
        self._round_spans(schema, [(t, t.start, t.stop) for t in tensors], direction, bit_count)

    def round_direction(
        self, schema: ModelSchema, direction: Vector, columns: slice, layer_sum: LayerSum
    ) -> None:
        """Round these columns in place. They must not divide a block."""
        spans = schema.iterate_tensors(columns.start, columns.stop)
        self._round_spans(schema, spans, direction, layer_sum.bit_count, layer_sum.max_scale)

    def _round_spans(
        self,
        schema: ModelSchema,
        spans: Iterable[tuple[TensorSpec, int, int]],
        vector: Vector,
        bit_count: int,
        max_scale: float = np.inf,
        rounding: Rounding = "nearest",
    ) -> None:
        """Round in place, with one call for each batch of spans, each padded to whole blocks."""
        if bit_count == BIT_COUNTS["float32"]:
            return
        parts = [
            vector[first : min(stop, first + _BATCH_VALUE_COUNT)]
            for tensor, start, stop in spans
            if schema.is_quantized(tensor, self.min_quantized_size)
            for first in range(start, stop, _BATCH_VALUE_COUNT)
        ]
        while parts:
            batch, size = [], 0
            while parts and size < _BATCH_VALUE_COUNT // 4:
                batch.append((size, part := parts.pop()))
                size += len(part) + -len(part) % BLOCK_SIZE
            padded = part
            if len(batch) > 1:
                padded = np.zeros(size, np.float32)
                for offset, part in batch:
                    padded[offset : offset + len(part)] = part
            padded = round_values(padded, bit_count, max_scale, rounding)
            for offset, part in batch:
                part[:] = padded[offset : offset + len(part)]


EXACT_ENCODINGS = Encodings("float32", "float32")
