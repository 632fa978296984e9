"""A CountSketch of each layer (Charikar, Chen and Farach-Colton, 2002), and its correction.

Sketched cosines have a standard error of 1 / sqrt(SKETCH_COLUMNS), so a direction solved from
them is only accepted on its exact inner products with the live rows.
"""

import math

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation.box_qp import BoxProblem, solve_box_qp
from layerfair.aggregation.geometry import compute_length
from layerfair.aggregation.records import BoolArray, FloatArray

SKETCH_COLUMNS = 4096
_RIDGE = 1e-6
# A correction aims this many standard errors of its own sketched products above zero.
_MARGIN_STANDARD_ERRORS = 3.0
_MIN_MARGIN = 1e-4


def sketch_block(
    block: NDArray[np.float32], layer_size: int, seed: tuple[int, ...]
) -> NDArray[np.float32]:
    """Return the rows' buckets, then their exact norms as the last column.

    Each block has its own buckets, in proportion to its share of the layer, so that the sketch of
    a layer is the concatenation of its blocks' sketches. Column j goes to bucket j mod width.
    """
    row_count, column_count = block.shape
    width = min(column_count, math.ceil(column_count * SKETCH_COLUMNS / layer_size))
    signs = np.random.default_rng(seed).choice(np.array([-1, 1], np.float32), column_count)
    stop = column_count - column_count % width
    sketch = np.empty((row_count, width + 1), np.float32)
    sketch[:, :width] = np.einsum(
        "rgw,gw->rw", block[:, :stop].reshape(row_count, -1, width), signs[:stop].reshape(-1, width)
    )
    sketch[:, : column_count - stop] += block[:, stop:] * signs[stop:]
    sketch[:, width] = np.sqrt(np.vecdot(block, block))
    return sketch


def join_sketches(parts: list[NDArray[np.float32]]) -> NDArray[np.float32]:
    """Concatenate the results of `sketch_block`, and scale each row to its exact norm."""
    sketch = np.hstack([part[:, :-1] for part in parts])
    norms = np.sqrt(sum(np.square(part[:, -1], dtype=np.float64) for part in parts))
    lengths = np.sqrt(np.einsum("rc,rc->r", sketch, sketch, dtype=np.float64))
    scales = np.divide(norms, lengths, out=np.zeros_like(lengths), where=lengths > 0)
    sketch *= scales.astype(np.float32)[:, None]
    return sketch


def correct_direction(
    cosines: FloatArray, is_constraint: BoolArray, exact_cosines: FloatArray
) -> FloatArray | None:
    """Return multiples of the unit rows that remove the conflicts of a unit direction.

    The violations are exact and only the Hessian is sketched, so the remaining error is
    proportional to the correction. Returns None when the QP has no usable solution.
    """
    upper_bounds = np.where(is_constraint, np.inf, 0.0)
    values, margin = np.zeros(len(cosines)), 0.0
    for _ in range(2):
        problem = BoxProblem(cosines, exact_cosines - margin, upper_bounds, _RIDGE, -0.5)
        solution = solve_box_qp(problem, values)
        if solution.is_below_floor or not solution.is_optimal:
            return None
        values = solution.values
        standard_error = compute_length(cosines, values) / math.sqrt(SKETCH_COLUMNS)
        margin = max(_MIN_MARGIN, _MARGIN_STANDARD_ERRORS * standard_error)
    return values
