# Later passes read only the rows that matter

**With 5,000 rows, the passes take 2.2 times less CPU time, for the same step.** With 600 rows they gain about 15%.

## Problem

A sketched layer needs three or four passes at the target load, each of which read, verified, summed and multiplied all rows.
Reading and verifying is half of a pass, so faster kernels [gained little](work-after-the-close.md).

## Design

- The first pass saves four sums: the means of the live and the absent members, the history's part and the direction. A live row whose constraint stays inactive, and a stored
  row whose multiplier stays at a bound, keep their proportions in later directions. A least-squares fit over such rows gives the saved sums' weights, and every row with a
  residual is summed again. A bad fit therefore costs only time.
- A later pass measures those rows, and the rows whose expected error could change their state. A candidate is also measured against every constraint, so invariant 1 is
  checked as before. An unmeasured product is NaN, which no candidate passes.
- The secants use the model's estimates for the other rows, corrected so that they agree with the first pass's exact products.
- The history's share needed a product with every row. A pass now multiplies the two sums directly.
- `min-norm`, and rounds under 256 rows, read all rows as before.

Wrong guesses: that rows with a zero coefficient could be skipped (the target gives every row one), and that a fifth of the rows would remain. A third of the live rows and
15% of the stored ones have a free multiplier in the benchmark.

## Measurements

Core-seconds of the passes in `benchmarks/stages.py`, in three alternating runs. The second column also has the changes under "Opening the rows".

| Load | The parent of 0f2f0f8a | d48beadc |
|---|---|---|
| `--members 5000 --live 2000 --late 128 --parameters 1.5e6 --sizes 80,400,1020` | 13.4, 14.3, 14.3 | 6.5, 6.5, 6.1 |
| `--parameters 3e6 --layers 5`, with 600 rows | 1.93, 2.03, 2.14 | 1.85, 1.66, 1.65 |

0f2f0f8a alone took 6.8 against 12.6 on the first load, in one run each. Rows in each pass of one layer:

| Input | Rows | Against passes over all rows |
|---|---|---|
| 200,000 values, 2,500 live, measuring within twice the largest expected error | 5,001; 3,150; 2,185; 3,174 | As many passes, and the same 0.08% from the converged direction |
| The same, within that error | 5,001; 2,460; 2,032; 3,143 | The same |
| Within half of it, and a slack of 1e-3 instead of 2e-3 | 5,001; 1,908; 1,755; 3,024 | The same. Kept: the whole error, and this slack |
| 45,000 to 130,000 values, 2,000 live, three other seeds | 4,001; 1,357-1,436; 2,358-2,378 | As many passes, and a direction within 1.1e-6 |
| A trained layer of `wabash`, as in the first row | 583; 249; 468 | 0.04% from the exact solver |

**Cost:** a file of 16 bytes for each value of a server's tiles, until the job ends: 44 MB for the 100 MB model on nine servers. `FairAggregator` measures the same rows, but still sums all.

## Opening the rows

With [passes by owner](passes-by-owners.md), a task has one or two tiles. A worker therefore keeps a job's rows open until it has been idle for 2 s.
Prefetching took 4.5 microseconds a row in a profile, against 14 for a record's whole pass. It now starts only after a read with `RWF_NOWAIT` has missed the page cache.
Neither change was timed by itself.

## What remains

The first pass is nearly half of what is left, and must read every row, since the target's weights are known only at the close. The candidate must read every live row.
Not built: multiplying only the quantized vector with the rows that a candidate adds (an estimated 4%), and a first pass of `min-norm` that saves sums.
