# A sketched Hessian, corrected by exact passes

**Large layers of rounds with at least 64 rows are solved from a sketch, in two or three exact passes.**
That takes 17% to 62% of the CPU time of an exact Gram matrix, and ends about 0.1% from its step.

## Problem

Exact Gram matrices cost rows² x values. They took 2.2 of the reference load's 4 s from the close to
publication on nine servers, and 26 of 39 s on three small ones. [An earlier sketch](gram-sketch.md) lost:
it moved whole sketches between servers, and its steps were 3% to 12% wrong, because it only ever added
violated constraints.

## Design

- Each piece of a tile is sketched by itself, so a layer's sketched matrix is still a sum over tiles. The
  servers exchange the same triangles as before, and no sketch is stored or sent. Each packed row also
  holds the row's exact squared norm.
- A pass sums the direction and the history's part of it, and multiplies both with every row. The first
  pass also measures the live mean. A block BFGS update makes the sketched matrix agree with all products
  so far, and the unchanged solver runs again, warm-started. Both strategies, merging and the bound on
  history therefore need no code of their own.
- The last pass's error, times the ratio of the last two changes, predicts the next error. If that is
  below the rounding margin, the next pass also quantizes. It is accepted on its own exact products.
- A layer that is blocked, needs the solver's fallback, admits no margin or takes over 12 passes gets its
  exact matrix, and the round starts over. A second such failure makes every layer exact.

## Both solvers on the same kernels

`benchmarks/hessians.py --seed 77`: one layer of 625,000 values unless stated, rows in memory, one core of
a busy AMD EPYC VM, one run each. Memory is the peak of the arrays, without the rows.

| Rows (active constraints) | Exact: matrix + pass + solve, s | Sketched, s | Passes | Memory, MB | Distance |
|---|---|---|---|---|---|
| 100 (35), 2.5M values | 0.60 + 0.07 + 0.01 | 0.07 + 0.15 + 0.01 | 2 | 31; 32 | 0.04% |
| 400 (123) | 1.83 + 0.09 + 0.03 | 0.26 + 0.14 + 0.04 | 2 | 15; 18 | 0.09% |
| 601 with history (124) | 2.16 + 0.10 + 0.04 | 0.55 + 0.34 + 0.07 | 2 | 22; 26 | 0.12% |
| 578 from `wabash` (92), 160,000 values | 0.50 + 0.02 + 0.03 | 0.16 + 0.11 + 0.07 | 3 | 17; 17 | 0.02% |
| 1,400 (486) | 12.9 + 0.23 + 0.22 | 1.47 + 0.81 + 0.33 | 3 | 59; 62 | 0.05% |
| 2,001 with history (482) | 22.4 + 0.26 + 0.23 | 2.51 + 0.94 + 0.40 | 3 | 110; 110 | 0.07% |
| 5,000 (1,630), 1.1M values | 231 + 1.1 + 1.9 | 44 + 3.2 + 2.3 | 3 | 661; 662 | 0.04% |

The exact solver on these kernels is f87f4d7 with `_MIN_ROW_COUNT` raised, which is what the benchmark
runs. Nothing of it could be deleted: small layers, float32 steps and the fallback use it, and
precomputation still takes most products of both kinds off the critical path. With 5,000 rows, every
layer under a million values is exact.

With 601 rows, the largest error of a cosine, and the change that followed:

| Columns | First pass | Second pass |
|---|---|---|
| 32,768 | 1.6e-2; 7% | 1.1e-3; 0.5% |
| 110,000 | 8e-3; 3% | Accepted, with margins of 4e-4 to 6e-4 |

The wider sketch costs about as much CPU as the pass that it saves, but before the close. Above 1,024
rows it would cost more.

## Accuracy

`benchmarks/encoding_accuracy.py --variants int4/int4 int4/int4/sketched` halves the columns of every
layer, however small. 89% to 100% of the values ended with a sketch. Changes against float32, in points:

| Tasks (seeds each) | Worst 10%: exact | Sketched | Mean: exact | Sketched |
|---|---|---|---|---|
| demo, digits, small, words, wages, flights (8) | -0.64 ± 1.69 | -0.61 ± 1.45 | -0.44 ± 0.59 | -0.26 ± 0.61 |
| bookings, stops, diamonds, rodents (8) | +0.99 ± 1.76 | +0.97 ± 1.36 | +0.03 ± 0.19 | +0.01 ± 0.18 |
| clinics, lectures, fraud, wabash-adamw (8) | -0.25 ± 0.71 | -0.52 ± 0.75 | -0.06 ± 0.15 | -0.04 ± 0.20 |
| demo again (80), since it had +0.05 against -0.63 | -0.15 ± 0.16 | -0.20 ± 0.16 | -0.14 ± 0.03 | -0.12 ± 0.04 |

The first three rows are of 52dd720, which quantized a pass later in close cases.

## What failed, and wrong guesses

- Rank-deficient rows made the secants' own Gram matrix indefinite, which sent a solvable layer to the
  fallback. Such a vector is now skipped.
- A first rule kept 60% of the margin for rounding. Rounding uses about 30%, and a failed candidate costs
  only its quantization, so the whole margin is now the tolerance.
- The break-even was guessed at 192 rows. The sketch still won at 100; 64 is an extrapolation.
- Not built: a larger margin in place of the last pass, since margins cost accuracy; passes over the
  active rows alone, estimated at a tenth of the passes' time; and stored sketches, which would be about
  as large as the 4-bit rows.

## FairAggregator

It uses exact matrices by default, since its steps are float32. With a deployment's encodings it must sketch
as the servers do, which reads its float32 rows once or twice more. **Large rounds are still about a quarter
slower than at 328eec1.** `benchmarks/aggregator.py --encoding int4 --layers 4` on 8 cores, without its
verification, in three alternating runs; seconds for the second and third rounds:

| Updates x values | 328eec1 | 783a65d |
|---|---|---|
| 64 x 600,000 | 0.37-0.56 | 0.33-0.44 |
| 100 x 4M | 1.8-2.4 | 2.6-3.0 |
| 400 x 1.5M | 2.6-4.0 | 3.8-4.8 |

First rounds take equally long. Rounding the updates is about half of a round. Two calls held the GIL:
`ndarray.repeat` in that rounding, and `np.vecdot` with few rows. Replacing both gained under a tenth. Rounding
in cache-sized batches made rounds up to 1.9 times slower, with several times the context switches. Not built:
keeping the rows in four bits, with the servers' kernels, which exist only on Linux.

## Limits

- The sketch is public. A member can put part of its update in the null space, which costs passes or the
  fallback, and hides that part from the cross-layer evidence. Its norm and its constraint stay exact.
