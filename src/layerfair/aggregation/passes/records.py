"""What a pass computes for one layer, and the layer's state between passes."""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np
from numpy.typing import NDArray

from layerfair._support.json_arrays import JsonFloat32Array, JsonInt32Array
from layerfair.aggregation.records import FloatArray, LayerSolution

EXACT_BIT_COUNT = 32


@dataclass(frozen=True)
class Increment:
    """The same sums as `coefficients @ rows[row_indexes] + saved_weights @ saved sums`."""

    row_indexes: JsonInt32Array
    """Ascending. A pass measures only these rows."""
    coefficients: JsonFloat32Array
    saved_weights: JsonFloat32Array


@dataclass(frozen=True)
class LayerSum:
    """Each row of `coefficients` gives one weighted sum. The last one is the direction."""

    coefficients: JsonFloat32Array
    bit_count: int
    max_scale: float
    is_candidate: bool
    """Whether the pass quantizes the direction and keeps it for publication."""
    measured_count: int
    saved_indexes: tuple[int, ...] = ()
    """The sums that later increments refer to, in their order. -1 stands for zeros."""
    increment: Increment | None = None

    @property
    def measured_rows(self) -> NDArray[np.int32] | slice:
        return self.increment.row_indexes if self.increment else slice(None)

    def drop_unused_coefficients(self) -> Self:
        """Return the message for a server, which has the saved sums."""
        return replace(self, coefficients=self.coefficients[:, :0]) if self.increment else self

    def select_measured(
        self, sums: NDArray[np.float32], quantized: NDArray[np.float32] | None
    ) -> NDArray[np.float32]:
        """Return the vectors to multiply with the measured rows."""
        vectors = sums if quantized is None else np.vstack([sums, quantized])
        return vectors[len(vectors) - self.measured_count :]


def compute_constraint_cosines(products: FloatArray, inverse_norms: FloatArray) -> FloatArray:
    """Return a vector's cosines with the constraints, given its row of a pass's products."""
    cosines = products[:-2] * inverse_norms / (np.sqrt(products[-1]) or 1.0)
    return np.asarray(cosines[inverse_norms > 0])


@dataclass(frozen=True)
class Rounding:
    bit_count: int
    max_scale: float
    margin: float
    correction: FloatArray
    """Added to the solution's coefficients, to give every constraint the cosine `margin`."""
    inverse_norms: FloatArray
    """By row. Zero for the rows that are not constraints."""
    min_bit_count: int
    min_margin: float

    def compute_cosines(self, products: FloatArray) -> FloatArray:
        return compute_constraint_cosines(products, self.inverse_norms)


@dataclass(frozen=True)
class SavedSums:
    """What `increments.py` keeps of a layer's first pass."""

    coefficients: NDArray[np.float32]
    """The means of the absent and the live members, the history's part, and the direction."""
    slacks: FloatArray
    errors: FloatArray
    """By row, the largest expected error of its cosine with the latest direction."""
    error_per_change: float = 0.0
    """The largest error of a cosine with the first direction."""


@dataclass(frozen=True)
class Secants:
    """The measured sums of the earlier passes, as coefficients of and products with unit rows."""

    vectors: FloatArray
    products: FloatArray
    first_count: int
    """How many are from the first pass."""


@dataclass(frozen=True)
class Refinement:
    """The next pass of a sketched layer."""

    pass_number: int
    is_candidate: bool
    coefficients: NDArray[np.float32]
    """Ends with the history's part of the direction, if it has one, and the direction."""
    expected_products: FloatArray
    """Of the last sums, which are measured, with the unit rows, according to the sketch."""
    change: float
    """The distance from the previous pass's direction, or from zero."""
    secants: Secants | None = None
    saved: SavedSums | None = None
    saved_indexes: tuple[int, ...] = ()
    increment: Increment | None = None


@dataclass(frozen=True)
class LayerStep:
    """Without `rounding`, the direction is sent exactly and its Gram matrix has verified it."""

    solution: LayerSolution
    rounding: Rounding | None = None
    refinement: Refinement | None = None
    exact_inverse_norms: FloatArray | None = None
    """As in `Rounding`, for a trainable layer without one. Its report gets the measured cosine."""

    @property
    def coefficients(self) -> FloatArray:
        correction = self.rounding.correction if self.rounding else 0.0
        return np.asarray(np.add(self.solution.coefficients, correction))

    def plan_sum(self) -> LayerSum:
        rounding, refinement = self.rounding, self.refinement
        coefficients = self.coefficients.astype(np.float32)[None]
        if not rounding:
            measured_count = int(self.exact_inverse_norms is not None)
            return LayerSum(coefficients, EXACT_BIT_COUNT, 0.0, True, measured_count)
        if not refinement:
            return LayerSum(coefficients, rounding.bit_count, rounding.max_scale, True, 1)
        return LayerSum(
            refinement.coefficients,
            rounding.bit_count,
            rounding.max_scale,
            refinement.is_candidate,
            len(refinement.expected_products) + refinement.is_candidate,
            refinement.saved_indexes,
            refinement.increment,
        )


@dataclass(frozen=True)
class MeasuredStep:
    """A step that needs another pass, for the layers that were solved as one."""

    layer_indexes: tuple[int, ...]
    step: LayerStep
    products: FloatArray
    """Of the pass's measured sums before quantization, with every row. NaN if not measured."""
