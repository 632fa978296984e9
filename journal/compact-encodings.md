# Bits and rounding of updates and steps

**Four bits both ways. Updates are rounded stochastically, and steps to nearest.** The current
comparison with float32 is in [docs/encodings.md](../docs/encodings.md#accuracy).

## Problem

A round was bound by its bytes, so each bit saved is time saved. A prototype with 4 bits both ways had
lost 1.3 ± 0.6 points of the worst 10% on one real task, and nothing on the synthetic ones.

## Method

`benchmarks/encoding_accuracy.py` on seeds 0-9. Figures are the change of the worst 10% against float32,
in points, paired by seed, with 95% intervals. Every trainable tensor is quantized, and every tenth
round asserts it. These runs precede the final aggregation policy.

The tasks' layers are so small that their steps get [8 to 12 bits](step-rounding.md), which says nothing
about a large model. "Forced" steps get the level and the margin of a layer with 625,000 values, and
their conflicts, down to a cosine of -0.07, are accepted. That is harsher than what a large layer gets.

## Each change by itself

The other direction is float32. Sizes are for 25M values. Errors are relative, on the round benchmark's
heavy-tailed updates and on the mean of 20 of them.

| Option | MB | Error | `demo`, `small`, `digits` | `words` | `unscaled` |
|---|---|---|---|---|---|
| Updates, 8 bits, stochastic | 25.8 | 0.012 | +0.16 ± 0.30 | -0.01 ± 0.02 | -0.07 ± 0.15 |
| Updates, 4 bits, nearest | 13.3 | 0.144 | +0.05 ± 0.85 | -0.27 ± 0.19 | -17.9 ± 13.8 |
| **Updates, 4 bits, stochastic** | 13.3 | 0.208 | +0.27 ± 0.50 | +0.00 ± 0.12 | +0.22 ± 0.26 |
| Forced steps, 8 bits, nearest | 24.4 | 0.007 | +0.24 ± 0.42 | -0.01 ± 0.02 | -0.01 ± 0.15 |
| **Forced steps, 4 bits, nearest** | 13.3 | 0.061 | +0.07 ± 0.55 | -0.04 ± 0.15 | +0.01 ± 0.31 |
| Forced steps, 4 bits, stochastic | 13.3 | 0.086 | -0.00 ± 0.48 | +0.00 ± 0.06 | -0.01 ± 0.15 |

Updates were rounded to nearest until 0a42e5c. The benchmark of 11ff754 has both rejected modes, as the
suffixes `/nearest-updates` and `/stochastic-steps`.

- **Wrong guess: the smaller error is the better rounding.** Nearest was the first default, and no
  existing task told the two apart. But it rounds every
  change below 1/14 of its block's largest to zero, in every member and round, so averaging cannot recover it.
  `words` (word counts) and `unscaled` (one feature 100 times the others, like an amount of money) were
  written to provoke that, and did. Stochastic rounding has 1.4 times the error and no bias.
- **Stochastic steps gained nothing** for the worst 10%. A step's level is capped by its root mean
  square, so less of it rounds to zero. A trace remains: the mean of `words` changes by -0.08 ± 0.06 with
  nearest and -0.02 ± 0.02 without. Stochastic steps would need 1.4 times the margin, and noise seeded
  from the content would turn a replay's last-bit differences into other codes for whole blocks.
- **Eight bits gained nothing** in either direction, for nearly twice the bytes.

## Seeding the noise

A retry must send the same bytes, and `FairAggregator` must round as the client does, although the two
cut a tensor into different runs.

| Option | Result |
|---|---|
| A NumPy generator seeded by the hash of each call's values | Fixed `unscaled`, but depends on the runs and on NumPy's streams. |
| A fixed table of 16,384 values, entered at a hash of the sum of the block's bits | Gave the table above. With bfloat16 changes the sums collide, and one position's mean was 34% off. |
| **The same, with one multiplier per position** | Passes that test. Encoding 25M values takes 0.10 s of CPU, against 0.07 s for nearest. |

## Noise of the comparison

On `bookings`, 4 bits both ways seemed to lose 5.1 ± 6.3 points, and the four other quantized variants
4.2 to 6.9, with 8-bit updates among them. They probably shared one lucky set of float32 runs: seeds 10-39
gave +1.5 ± 3.7, with a later policy. Changing each update by one unit in the last place moves single
runs of that task by up to 18 points (-0.1 ± 6.5 on average), so pairing by seed removes little noise. Ten
seeds cannot resolve one point on such a task.

| 4-bit updates | `wages` | `flights` | `fraud` |
|---|---|---|---|
| Default steps (9 to 12 bits here) | +0.22 ± 1.42 | +5.0 ± 5.3 | +0.54 ± 0.56 |
| Forced 4-bit steps | -0.44 ± 0.89 | +4.2 ± 7.0 | +0.58 ± 0.77 |

Not built: error feedback in the client. It needs a float32 residual per member, makes an update depend
on earlier ones, and is stale after an absence.

## Accuracy of the defaults, with policy version 3

Over 25 tasks, the defaults change the worst 10% by **+0.03 points, with a 95% interval of
-0.14 to +0.20**. `flights` and `long-absence` lose more than one point, within their noise. `digits` and
`regional` have small losses beyond their noise. `large` has not been compared over ten seeds.

`python benchmarks/encoding_accuracy.py --cache /tmp/fairness` pairs seeds from 200 with float32, and
quantizes every trainable tensor, however small. Changes are in points, with 95% intervals. These layers
are small, so their steps get more than 4 bits. The last column (`--variants int4/int4/forced`) rounds
them like the layers of a 100 MB model. `words` and `unscaled` are logistic regressions whose neighbouring
weights change by very different amounts.

| Task | Seeds | Worst 10% with float32 | Change | Change of the mean | Step bits | Change with 4-bit steps |
|---|---|---|---|---|---|---|
| `wages` | 60 | 62.4 | -0.01 ± 0.36 | +0.02 ± 0.13 | 9.9 |  |
| `flights` | 60 | 45.7 | -1.39 ± 1.51 | -0.18 ± 0.39 | 9.0 |  |
| `bookings` | 60 | 70.9 | +0.74 ± 1.43 | +0.07 ± 0.28 | 10.2 |  |
| `votes` | 10 | 62.8 | +0.01 ± 0.54 | -0.01 ± 0.19 | 12.0 |  |
| `ratings` | 10 | 40.6 | -0.23 ± 0.57 | -0.22 ± 0.27 | 9.1 |  |
| `strikes` | 10 | 75.5 | +0.02 ± 0.07 | -0.00 ± 0.03 | 8.0 |  |
| `stops` | 20 | 51.9 | +0.04 ± 0.72 | +0.12 ± 0.17 | 10.4 | -0.29 ± 0.93 |
| `diamonds` | 10 | 76.1 | -0.23 ± 0.76 | -0.15 ± 0.16 | 10.5 | +0.09 ± 0.40 |
| `demo` | 10 | 79.2 | +0.02 ± 0.33 | -0.12 ± 0.12 | 12.0 | -0.29 ± 0.47 |
| `wabash` | 10 | 85.9 | -0.14 ± 0.29 | -0.06 ± 0.06 | 10.7 |  |
| `wabash-adamw` | 10 | 62.7 | +0.01 ± 0.35 | +0.02 ± 0.13 | 10.7 |  |
| `deep` | 10 | 76.6 | +0.47 ± 1.38 | -0.13 ± 0.12 | 12.0 |  |
| `fraud` | 20 | 83.5 | +0.89 ± 1.29 | +0.13 ± 0.17 | 12.0 |  |
| `drift` | 10 | 80.1 | +0.39 ± 1.20 | +0.12 ± 0.33 | 12.0 |  |
| `drift-gradual` | 10 | 79.5 | +0.32 ± 0.82 | -0.11 ± 0.22 | 12.0 |  |
| `drift-repeated` | 10 | 71.9 | +1.42 ± 2.00 | +0.10 ± 0.49 | 12.0 |  |
| `five-weeks` | 10 | 80.8 | +0.20 ± 1.11 | +0.09 ± 0.27 | 12.0 |  |
| `long-absence` | 10 | 77.0 | -1.08 ± 1.42 | -0.13 ± 0.18 | 12.0 |  |
| `wrong-labels` | 20 | 79.6 | +0.11 ± 0.57 | -0.03 ± 0.10 | 12.0 |  |
| `digits` | 20 | 92.1 | -0.35 ± 0.30 | -0.05 ± 0.09 | 8.5 | +0.07 ± 0.45 |
| `small` | 20 | 81.5 | +0.31 ± 0.76 | +0.03 ± 0.17 | 12.0 | -0.09 ± 0.69 |
| `multiclass` | 20 | 60.2 | -0.44 ± 0.79 | -0.21 ± 0.15 | 9.1 |  |
| `regional` | 10 | 67.6 | -0.18 ± 0.13 | -0.06 ± 0.05 | 9.1 | -0.24 ± 0.10 |
| `words` | 10 | 73.4 | -0.06 ± 0.20 | -0.01 ± 0.08 | 8.1 | -0.01 ± 0.11 |
| `unscaled` | 10 | 64.8 | -0.02 ± 0.22 | +0.08 ± 0.14 | 12.0 | +0.04 ± 0.23 |
| Average of real tasks |  | 60.7 | -0.13 ± 0.30 | -0.04 ± 0.08 | 9.6 |  |
| Average of the others |  | 76.3 | +0.11 ± 0.20 | -0.02 ± 0.04 | 11.2 |  |
| **Average** |  | 71.3 | +0.03 ± 0.17 | -0.03 ± 0.04 | 10.9 |  |

In every tenth round, a float64 computation measures each layer's step against the live updates. With the
defaults, the lowest cosine was -7e-8 with a decoded update, and -0.18 with an update before its rounding.

## Accuracy of 0.5.0

At 50ab2be, on the nine cheapest tasks and seeds 13500-13504, with every trainable tensor quantized. Only `small` changes beyond noise, which one of nine tasks may do by chance.

| int4/int4 | Pairs | Worst 10%, float32 | Change | Change of the mean | Step bits | Exact | Sketched | Lowest cosine | With unrounded updates |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `stops` | 5 | 52.8 | +0.11 ± 1.19 | -0.07 ± 0.41 | 10.6 | 0.0% | 0% | 4e-05 | -0.11 |
| `fraud` | 5 | 83.0 | -0.03 ± 0.73 | -0.00 ± 0.10 | 12.0 | 0.0% | 0% | 3e-05 | -0.09 |
| `wrong-labels` | 5 | 80.6 | +0.08 ± 0.70 | -0.05 ± 0.23 | 12.0 | 0.0% | 0% | 3e-05 | -0.09 |
| `digits` | 5 | 92.9 | -0.38 ± 0.32 | -0.10 ± 0.20 | 8.5 | 0.0% | 0% | 5e-05 | -0.05 |
| `small` | 5 | 83.3 | -0.99 ± 0.25 | +0.16 ± 0.57 | 12.0 | 0.0% | 0% | 6e-05 | -0.08 |
| `multiclass` | 5 | 55.5 | -0.28 ± 1.03 | -0.17 ± 0.17 | 9.1 | 0.0% | 0% | 5e-05 | -0.05 |
| `wages` | 5 | 62.7 | +1.63 ± 1.90 | +0.44 ± 0.73 | 10.1 | 0.0% | 0% | 7e-06 | -0.09 |
| `flights` | 5 | 53.9 | -1.25 ± 6.71 | -1.01 ± 2.45 | 9.0 | 0.0% | 0% | 6e-05 | -0.10 |
| `bookings` | 5 | 76.6 | +1.38 ± 3.41 | +0.29 ± 0.60 | 10.1 | 0.0% | 0% | 4e-05 | -0.12 |
| Average of real tasks | 20 | 61.5 | +0.47 ± 1.67 | -0.09 ± 0.60 | 9.8 | 0.0% | 0% | 7e-06 | -0.12 |
| Average of the others | 25 | 79.1 | -0.32 ± 0.23 | -0.03 ± 0.11 | 9.8 | 0.0% | 0% | 3e-05 | -0.09 |
| Average | 45 | 71.3 | +0.03 ± 0.75 | -0.06 ± 0.27 | 9.8 | 0.0% | 0% | 7e-06 | -0.12 |
