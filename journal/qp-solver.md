# The QP solver

## Problem

Both strategies reduce to one box-constrained QP on the Gram matrix of the unit updates, solved twice a layer (without and with history). `projected` is its dual directly. `min-norm` is too, up to scale: the min-norm point of a convex hull minimizes |d|^2 subject to <u_i, d> >= 1. That removes the simplex equality, so one solver serves both. The budget is 1 s for 40 layers at 600 rows on 8 cores, and the simulator pays the cost in every round.

The first version passed the whole problem to DAQP. In 40 rounds of `wabash` it took 68 of the aggregator's 74 core-seconds.

## Options

QPs recorded from simulated runs, the last 20 of each run. One core of a shared AMD EPYC VM, AVX2 kernels, one run. Cells are median / maximum milliseconds a solve, and (in brackets) how many ended with a KKT residual above 1e-7. Those were mostly the output layer, which has 41 parameters and admits no direction.

| Solver | `wabash`, `projected`, 620 rows | `wabash`, `min-norm`, 608 rows | `deep`, `projected`, 151 rows |
|---|---|---|---|
| ProxQP (proxsuite), dense, box, 50 x 50 iterations | 394 / 18,302 (15) | 328 / 2,480 (0) | 8.4 / 50 (3) |
| DAQP, whole problem | 48 / 199 (3) | 52 / 268 (2) | 1.6 / 2.6 (0) |
| SciPy NNLS, or BVLS with history, after Cholesky | 15 / 418 (4) | 30 / 1,580 (6) | 5.0 / 531 (0) |
| DAQP on a growing working set, warm start | 8.5 / 141 (4) | 42 / 95 (2) | 0.9 / 2.0 (0) |
| Block principal pivoting, warm start | 2.7 / 29 (4) | 8.2 / 71 (4) | 0.7 / 5.6 (2) |
| The same, releasing a limited block | 3.5 / 33 (4) | 11 / 57 (4) | 0.7 / 4.7 (1) |
| Active set that releases only at feasible points (Wolfe-like, in blocks) | 2.9 / 21 (4) | 13 / 40 (4) | 0.5 / 15 (2) |

- DAQP is a dual method. It starts unconstrained and adds bounds one at a time, but here 70-97% of the variables end at a bound, so it does the most work on the easiest problems. The working set gains 5.6x on `projected` by itself, and little on `min-norm`, which has about 200 free variables.
- NNLS has no upper bounds, and BVLS is the source of SciPy's maxima.
- Pivoting needs 4 to 13 linear solves over the free variables, and gains a further 3-5x. It cycles when the free set exceeds the rank.
- Wrong guess: that limiting the released block, or releasing only at feasible points, would stop the cycling. Neither did. Without a line search the second is not monotone, and it also failed on 3 of 12 `digits` problems that plain pivoting solved.

## Choice

Pivoting first, about 35 lines. When its violation count stalls for 4 iterations, DAQP on working sets takes over (7-10% of the solves in `wabash`, `projected`). Both have iteration limits. An objective floor ends a solve as soon as an iterate proves that the layer has no direction. The QP time of the 40 `wabash` rounds fell from 68 to 0.76 core-seconds, with the same accuracy (worst 10%: 72.28 and 72.27).

No result is trusted: see rounding-margin.md. If nothing can be verified, the layer merges or its direction is zero.

## Result

`benchmarks/solvers.py`, one thread, AVX-512 kernels, on a machine with a load average of 25-40 on 32 cores. Each range spans its four workloads, and includes the solves with and without history and their verification.

| | `projected` | `min-norm` |
|---|---|---|
| 40 layers, 400 live + 200 stored rows, three runs | 0.12-0.17 s | 0.41-1.34 s |
| One layer, 1,400 + 600 rows, one run | 0.06-0.12 s | 0.22-0.55 s |
| One layer, 600 rows, whole-problem DAQP instead, one run | 0.13-0.35 s | 0.09-0.35 s |

Wrong guess: that 8 threads would divide those times. They took 0.84-2.7 s and 1.3-2.9 s, since a solve is hundreds of short NumPy calls that each hand over the GIL. `FairAggregator` therefore solves serially. Parallel solves need processes.

## Thousands of rows

At 5,000 rows of the round benchmark's updates, over a thousand variables violate at the start and about 50 are free at the optimum. Releasing a limited block, which gained nothing at 600 rows, now matters (54c800d): an iteration releases the 128 most violating variables, or as many as are free. CPU seconds of the first solve, one run each:

| Live rows / all rows | Free at the optimum | Release all | Limited block |
|---|---|---|---|
| 1,400 / 2,000 | 42 | 0.33 | 0.011 |
| 3,500 / 5,000 | 44 | 0.61 | 0.026 |
| 5,000 / 5,000 | 66 | 1.24 | 0.036 |
| 3,500 / 5,000, `min-norm` | 1,129 | 2.0 | 0.48 |
| 5,000 / 5,000, pure noise | 1,363 | 0.34 | 0.72 |

The worst case found is a layer that the updates block: 5,000 rows of pure noise in 2,001 dimensions. It was stopped after 100 s, in DAQP. With the working set limited to 1,024 variables (70ee3ac) the layer is reported as blocked after 21 s, of which pivoting takes 16 s.
