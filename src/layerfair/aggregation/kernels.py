"""The operations that read tensor data, on float32 blocks of shape [rows, columns]."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation.records import FloatArray

# Bounds the float32 rounding error of a Gram entry, and keeps sums of 1e15 ** 2 finite.
MAX_BLOCK_COLUMNS = 16384
_RUN_LENGTH = 1024


def widen_block(block: NDArray[np.float32], is_sketch: bool) -> NDArray[np.floating]:
    """Return `block` in the precision of its Gram matrix. Passes correct that of a sketch.

    Float32 sums of equal products are biased, and updates that cancel admit no margin for that.
    """
    return block if is_sketch else block.astype(np.float64)


def accumulate_gram(gram_columns: FloatArray, block: NDArray[np.floating]) -> None:
    """Add the last `gram_columns.shape[1]` columns of `block @ block.T` to `gram_columns`."""
    if block.shape[1] > MAX_BLOCK_COLUMNS:
        raise ValueError(f"block has {block.shape[1]} columns, maximum is {MAX_BLOCK_COLUMNS}")
    old_count = len(block) - gram_columns.shape[1]
    new_rows = block[old_count:]
    # NumPy calls syrk, at half the cost of gemm, when both operands are views of one matrix.
    gram_columns[old_count:] += new_rows @ new_rows.T
    if old_count:
        # OpenBLAS is about 25% slower for the transpose of this product.
        gram_columns[:old_count] += block[:old_count] @ new_rows.T


def combine_rows(
    coefficients: Sequence[float] | NDArray[np.floating], block: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Return `coefficients @ block`. Equal columns give bit-identical results in any block.

    BLAS gemv rounds the last columns of a block differently, which would separate tied tensors.
    einsum adds the rows in order with the same operations for every column.
    """
    column_count = block.shape[1]
    if column_count == 1:
        # einsum would switch to an unrolled dot product, which has another summation order.
        block = np.repeat(block, 2, axis=1)
    combined: NDArray[np.float32] = np.einsum(
        "r,rc->c", np.asarray(coefficients, dtype=np.float32), block
    )
    return combined[:column_count]


def create_products(vectors: NDArray[np.float32], row_count: int) -> FloatArray:
    """Return for each vector `row_count` zeros, then its products with the next and with itself."""
    products = np.zeros((len(vectors), row_count + 2))
    precise = vectors.astype(np.float64)
    products[:-1, -2] = np.vecdot(precise[:-1], precise[1:])
    products[:, -1] = np.vecdot(precise, precise)
    return products


def accumulate_products(
    products: FloatArray, block: NDArray[np.float32], vectors: NDArray[np.float32]
) -> None:
    """Add `vectors @ block.T`. For so few vectors, this is faster and more precise than gemm."""
    products += _sum_products(block[:, None], vectors[None]).T


def sum_squares(block: NDArray[np.float32]) -> FloatArray:
    """Return the squared norm of each row."""
    return _sum_products(block, block)


def _sum_products(left: NDArray[np.float32], right: NDArray[np.float32]) -> FloatArray:
    """Return `np.vecdot(left, right)`. Only short runs of values are added in float32.

    NumPy also releases the GIL only for hundreds of dot products, however long they are.
    """
    run_count = left.shape[-1] // _RUN_LENGTH
    stop = run_count * _RUN_LENGTH
    runs = (x[..., :stop].reshape(*x.shape[:-1], run_count, _RUN_LENGTH) for x in (left, right))
    sums = np.vecdot(next(runs), next(runs), order="C").sum(axis=-1, dtype=np.float64)
    return np.asarray(sums + np.vecdot(left[..., stop:], right[..., stop:]))
