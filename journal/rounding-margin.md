# Keeping the cosine bound under float32 rounding

## Problem

The applied step must have cosine >= -1e-6 with every live update. The solver sees only a Gram matrix built from float32 products, and an exact projection leaves its active constraints at exactly zero, so any error in the wrong direction is a violation.

Largest error of a Gram entry relative to the product of the norms, over blocks of 2 to 300 rows and 500 to 16,384 columns, with OpenBLAS's AVX2 and AVX-512 kernels:

| Values | syrk | Incremental rows (gemm, gemv) |
|---|---|---|
| Gaussian | 7e-7 | 7e-7 |
| Equal magnitudes (constant or sign-compressed) | 7e-6 | 2e-5 |

Wrong guess: that the error is always about 1e-7. When all products are equal, every addition rounds the same way, and the error grows linearly over the few hundred products that BLAS adds in sequence.

## Options

Each was fuzzed against float64 cosines with the ten matrix kinds of `tests/support/aggregation.py`, 1 to 200 live rows and 1 to 16,384 columns.

| Margin on the constraints | Result |
|---|---|
| 1e-5 times the L1 norm of the target's coefficients | 1 violation in 14,900 rounds: cosine -4.5e-6, reported as +9.6e-6 |
| 4 times an estimate with a random term (3e-7 L1) and a bias term (up to 2e-5 L2) | None in 14,100 rounds |

The second is used. Biases of different rows are independent, so that term uses the L2 norm and stays small with hundreds of members. It shrinks with the layer size, so small layers do not merge needlessly. After 80 rounds of `wabash` the worst 10% were at 72.1 and 72.2 with the two options (one seed), and reported minimum cosines are about 1e-4. A float64 Gram matrix would remove the bias at about twice the arithmetic of the most expensive stage; it was not built.

`verify_direction` subtracts the estimate from every product before it accepts a direction. A failure is retried once with a margin sized for the multipliers just found, and a larger ridge. The bound on the history share uses the same estimate.

In two of the 14,100 rounds `projected` returned no direction although one existed. The best possible minimum cosines there were 0.003 and 0.005.

## Updates that cancel exactly

If some updates sum to zero, no positive margin exists, yet directions orthogonal to them do. A pair sending v and -v would otherwise block every layer. The rows with the largest multipliers in the infeasible solve get no margin in a last attempt, and only the random error is charged to them. That found a direction in 14 of 16 test cases with 2 or 3 such members among 3 to 301; in one of the other two, no member had room to improve.

Limits: updates that cancel exactly *and* have equal magnitudes can miss the bound by the bias above. `min-norm` is zero in these cases by definition. Members whose updates cancel all but a component against the mean impose a real constraint, which only the outlier policy can relax.

## Tied tensors

BLAS gemv may round a block's last columns differently from the rest. `combine_rows` uses `einsum`, which applies the same operations to every column, and widens a single column so that it does not become a dot product.
