"""Round updates and steps in memory as clients and servers do when they encode them."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from layerfair.aggregation import LayerReport, LayerShape, LayerSolution, RoundPlan
from layerfair.aggregation.records import FloatArray
from layerfair.aggregation.step_rounding import StepRounding, plan_steps, replan_steps
from layerfair.errors import ConfigurationError, InvalidUpdateError
from layerfair.in_process.row_matrix import RowData, RowMatrix, Vector, copy_row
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
        self._round_tensors(
            schema, schema.tensors, vector, BIT_COUNTS[encoding], rounding="stochastic"
        )
        return vector

    def round_momentum(
        self, schema: ModelSchema, direction: Vector, reports: Sequence[LayerReport]
    ) -> None:
        """Round the applied direction in place, as it is stored for the next round."""
        bit_count = BIT_COUNTS[get_direction_encoding(self.step_encoding)]
        names = {name for r in reports if r.step_bit_count > bit_count for name in r.layer_names}
        tensors = [t for t in schema.tensors if schema.layers[t.layer_index].name in names]
        self._round_tensors(schema, tensors, direction, bit_count)

    def compute_direction(
        self,
        plan: RoundPlan,
        matrix: RowMatrix,
        layers: Sequence[LayerShape],
        grams: Sequence[FloatArray],
        solutions: Sequence[LayerSolution],
    ) -> tuple[Vector, list[LayerSolution]]:
        """Return the quantized direction, and the solutions with its measured cosines."""
        schema, bit_count = matrix.schema, STEP_BIT_COUNTS[self.step_encoding]
        bit_counts = schema.list_bit_counts(bit_count, self.min_quantized_size)
        direction = np.zeros(schema.coordinate_count, np.float32)
        shapes, gram_by_layer = dict(enumerate(layers)), dict(enumerate(grams))
        rounding = StepRounding(
            plan_steps(plan.rows, dict(enumerate(solutions)), shapes, gram_by_layer, bit_counts)
        )
        while rounding.pending:
            matrix.sum_rows(
                {i: step.coefficients for i, step in rounding.pending.items()}, direction
            )
            for index, step in rounding.pending.items():
                tensors = [schema.tensor_by_name[n] for n in schema.layers[index].tensor_names]
                self._round_tensors(schema, tensors, direction, step.bit_count, step.max_scale)
            products = matrix.compute_products(rounding.unverified.keys(), direction)
            failed = rounding.verify_steps(products)
            rounding.retry_steps(replan_steps(plan.rows, failed, shapes, gram_by_layer))
        return direction, rounding.solutions

    def _round_tensors(
        self,
        schema: ModelSchema,
        tensors: Sequence[TensorSpec],
        vector: Vector,
        bit_count: int,
        max_scale: float = np.inf,
        rounding: Rounding = "nearest",
    ) -> None:
        """Round in place, with one call for all tensors, each padded to whole blocks."""
        quantized = [t for t in tensors if schema.is_quantized(t, self.min_quantized_size)]
        if not quantized or bit_count == BIT_COUNTS["float32"]:
            return
        offsets = np.cumsum([0, *(t.size + -t.size % BLOCK_SIZE for t in quantized)]).tolist()
        padded = np.zeros(offsets.pop(), np.float32)
        for tensor, offset in zip(quantized, offsets, strict=True):
            padded[offset : offset + tensor.size] = vector[tensor.start : tensor.stop]
        padded = round_values(padded, bit_count, max_scale, rounding)
        for tensor, offset in zip(quantized, offsets, strict=True):
            vector[tensor.start : tensor.stop] = padded[offset : offset + tensor.size]


EXACT_ENCODINGS = Encodings("float32", "float32")
