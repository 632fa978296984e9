# Keeping the no-conflict guarantee for a quantized step

**Cap each layer's quantization level at a fraction of its root mean square, give the constraints a
margin that follows from the cap, and measure the result.** One weighted sum then usually suffices.

## Problem

The projection leaves every active constraint at a cosine of zero. Rounding the step moves each
cosine by 1e-4 to 1e-3, so about half of them would fall below the promised -1e-6. A blanket margin
of 1e-3 had cost 0.75 ± 0.4 points in a prototype.

## Options

The reference load with heavy-tailed updates, on 9 servers. One weighted sum takes 0.5-0.9 s.

| Option | Step | Passes over the data | Weighted sums a round |
|---|---|---|---|
| No margin at first; measure, then retry with 1.5 times the measured error. 8 bits | 24.1 MB | 2 or more | 1.9-2.2 s |
| The same at 5 bits | 14.5 MB | Every layer was retried; margins of 4e-4 to 2e-3 | 2.9 s |
| Capped level, margin of 4.5 standard deviations | 13.8 MB | 1 to 9 of 40 layers retried | 1.8-2.6 s, with one slow machine |
| The same with 6.5 | 13.8 MB | 0 to 2 layers retried, often the one with 10M values | 0.9-1.9 s |
| The same, and a margin of at least 0.0015 levels | 13.7 MB | Rarely a retry | 0.9-1.0 s |

- With one scale per block's maximum, the largest blocks have the largest errors, and the members'
  updates are largest in the same blocks. The cosine's variance then depends on the tails, and is
  unknown before the sum. With a cap Δ on the level it is at most Δ²/12 over the squared length,
  which the Gram matrix gives in advance.
- The cap costs nothing, because the codes are entropy-coded: large blocks get larger codes, and the
  others keep 4 bits. Zstandard's Huffman stage gave 3.5, 4.5, 5.6 and 7.6 bits a value, scales
  included, for uncapped 4, 5, 6 and 8 bits on t-distributed values.
- **Wrong guess:** 4.5 standard deviations should fail once in 300,000 constraints. The measured
  errors reached 1.1 to 1.3 times that margin, and did not fall with the square root of a layer's
  size. Part of that may be the benchmark, whose signal repeats every million values.
- A margin's cost grows as the layer shrinks, so small layers get more bits instead. On the
  reference load, layers get 4 to 6 bits.

Not built: remembering each layer's error from the previous round, which adds state to every replay;
and correcting one tile afterwards in float32, estimated at 5 MB for 40 layers.

The margin is a second, small projection after the solver, so it works for every strategy, and a
retry does not repeat the policy's solve. Reports hold each layer's margin. Without it, an independent
replay was 1.05 levels off at 8 bits.

The momentum is the step's own codes. Rounding the decoded step to 8 bits again made the benchmark's
replay 1.1 levels off, probably because a block's maximum lies exactly on a rounding boundary of its
scale.

## The rule in use

1. With b bits, a block's scale is its largest magnitude divided by 2^(b − 1) − 1. It is capped at about
   2^(2 − b) times the root mean square of the layer's step, as far as the codes fit. Values are rounded
   to nearest.
2. The direction is corrected so that every live update has a small positive cosine, the margin, which
   covers the shift. b is the first of 4, 5, 6, 7, 8 and 12, from `step_encoding` on, that needs a margin
   of at most 0.0007.
3. The rounded step is measured against every live update. A layer that conflicts is computed again
   with more bits. One that admits no margin is sent as float32.

| Values in the layer, from about | 450,000 | 110,000 | 28,000 | 7,000 | 1,800 | 1,024 |
|---|---|---|---|---|---|---|
| Bits with `int4` | 4 | 5 | 6 | 7 | 8 | 12 |

The step is kept as the next round's momentum in `int8`.
