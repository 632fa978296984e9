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
