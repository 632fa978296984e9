# Integer against float32 products for the Gram matrices

## Problem

Updates are 4-bit integers, and with VNNI an 8-bit product is four times as fast as a float32 one. Gram passes are about 230 of the 580 core-seconds of a reference round.

## Options

The integer side is `benchmarks/gram_products.py` in f075a3a. It goes from encoded tiles to a verified step, but was not connected to the servers. Figures are CPU time on one core of a saturated AMD EPYC VM, with AVX-512 kernels and onnxruntime 1.32.

The product alone, in ms for 4,096 columns, best of four:

| New rows / all rows | float32 | `MatMulInteger` | `MatMulNBits` |
|---|---|---|---|
| 32 / 600 | 3.0 | 0.7 | 18 |
| 200 / 600 | 7.6 | 2.5 | 21 |
| 600 / 600 | 11 | 5.5 | 32 |
| 2,000 / 2,000 | 195 | 179 | 482 |

`MatMulNBits` takes block scales as they are, but with operands that are not constants it is slower than float32. `MatMulInteger` has no syrk, and needs one scale per row. Each run of 1,024 or 2,048 columns is therefore rounded again to 8 bits, in 16-bit fixed point. With decoding or that conversion, in ms per tile of 32,768 columns, over five alternating runs:

| New rows / all rows | float32 | Integer | Ratio of medians |
|---|---|---|---|
| 32 / 600 | 35-53 | 39-54 | 1.1 |
| 200 / 600 | 112-160 | 65-92 | 1.75 |
| 600 / 600 | 152-218 | 117-174 | 1.3 |
| 64 / 2,000 | 163-216 | 131-177 | 1.3 |

At 75 GFlop/s, the float32 roofline of the third row is 157 ms.

Wrong guess: that the second rounding would be harmless, because the step is measured afterwards. On the round benchmark's heavy-tailed updates (600 rows, one layer of 131,072 values, 8 seeds, 4-bit steps with margins of 2.6e-4 to 4.2e-4):

| | Minimum cosine with a live update | Layers that fail verification |
|---|---|---|
| float32 | 0.9e-4 to 2.0e-4 | 0 of 8 |
| Integer | -1.6e-4 to 1.9e-4 | 1 of 8, and 3 more pass by under 2e-5 |

With 40 layers nearly every round would need a second weighted sum, or about twice the margin, and margins cost accuracy. Layers that are sent exactly, and the bound on history, are checked from the Gram matrix alone, so they would still need the float32 product.

## Choice

float32. The integer product saves 10-45% of a pass, and costs a 78 MB dependency, a second code path and larger margins.

Two changes to the float32 product stayed (ea4c5d7). `old @ new.T` took less time than `new @ old.T` in 19 of 20 shapes, typically by 20%. Passes with few new rows use blocks that fit the cache: 28 against 43 ms for 8 new rows of 600. Accumulating with SciPy's `ssyrk` and `sgemm` gained about as much as the first change, but sums a whole tile in float32, which the rounding margin does not cover.
