"""What a pass computes for one layer, and the layer's state between passes."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from layerfair._support.json_arrays import JsonFloat32Array, JsonFloat64Array
from layerfair.aggregation.records import FloatArray, LayerSolution

EXACT_BIT_COUNT = 32


@dataclass(frozen=True)
class LayerSum:
    """Each row of `coefficients` gives one weighted sum. The last one is the direction."""

    coefficients: JsonFloat32Array
    bit_count: int
    max_scale: float
    is_candidate: bool
    """Whether the pass quantizes the direction and keeps it for publication."""
    measured_count: int

    def select_measured(
        self, sums: NDArray[np.float32], quantized: NDArray[np.float32] | None
    ) -> NDArray[np.float32]:
        """Return the vectors to multiply with every row, then each with itself."""
        vectors = sums if quantized is None else np.vstack([sums, quantized])
        return vectors[len(vectors) - self.measured_count :]


def compute_constraint_cosines(products: FloatArray, inverse_norms: FloatArray) -> FloatArray:
    """Return a vector's cosines with the constraints, given its row of a pass's products."""
    cosines = products[:-1] * inverse_norms / (np.sqrt(products[-1]) or 1.0)
    return np.asarray(cosines[inverse_norms > 0])


@dataclass(frozen=True)
class Rounding:
    bit_count: int
    max_scale: float
    margin: float
    correction: JsonFloat64Array
    """Added to the solution's coefficients, to give every constraint the cosine `margin`."""
    inverse_norms: JsonFloat64Array
    """By row. Zero for the rows that are not constraints."""
    min_bit_count: int
    min_margin: float

    def compute_cosines(self, products: FloatArray) -> FloatArray:
        return compute_constraint_cosines(products, self.inverse_norms)


@dataclass(frozen=True)
class Refinement:
    """The next pass of a sketched layer."""

    pass_number: int
    is_candidate: bool
    coefficients: JsonFloat32Array
    """Ends with the history's part of the direction, if it has one, and the direction."""
    expected_products: JsonFloat64Array
    """Of the direction with the unit rows, according to the sketch."""
    change: float
    """The distance from the previous pass's direction, or from zero."""


@dataclass(frozen=True)
class LayerStep:
    """Without `rounding`, the direction is sent exactly and its Gram matrix has verified it."""

    solution: LayerSolution
    rounding: Rounding | None = None
    refinement: Refinement | None = None
    exact_inverse_norms: JsonFloat64Array | None = None
    """As in `Rounding`, for a trainable layer without one. Its report gets the measured cosine."""

    @property
    def coefficients(self) -> FloatArray:
        correction = self.rounding.correction if self.rounding else 0.0
        return np.asarray(np.add(self.solution.coefficients, correction))

    def plan_sum(self) -> LayerSum:
        rounding, refinement = self.rounding, self.refinement
        if refinement:
            coefficients, is_candidate = refinement.coefficients, refinement.is_candidate
            measured_count = len(coefficients) + is_candidate
        else:
            coefficients, is_candidate = self.coefficients.astype(np.float32)[None], True
            measured_count = 1
        if not rounding:
            measured_count = int(self.exact_inverse_norms is not None)
            return LayerSum(coefficients, EXACT_BIT_COUNT, 0.0, is_candidate, measured_count)
        return LayerSum(
            coefficients, rounding.bit_count, rounding.max_scale, is_candidate, measured_count
        )


@dataclass(frozen=True)
class MeasuredStep:
    """A step that needs another pass, for the layers that were solved as one."""

    layer_indexes: tuple[int, ...]
    step: LayerStep
    coefficients: JsonFloat32Array
    """Those of every unquantized sum of the layers' passes. Empty unless they are sketched."""
    products: JsonFloat64Array
