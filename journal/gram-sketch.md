# Exact Gram matrices, or a sketch with exact verification

Superseded by [a sketch that exact passes correct](sketched-hessian.md). The decision at the time:

**Exact matrices stay.** The sketch saved CPU while the round was open, but published no sooner, and
its steps were 3% to 12% away from the exact ones.

## Problem

Exact Gram matrices cost rows² x parameters. For 2,000 members and 2.5M parameters that is 1e13
floating-point operations a round, and each layer's triangle is 8 MB from every server that holds
part of the layer. A sketch has a fixed width, but its cosines have errors of about 1e-2, and the
applied step must have a cosine of at least -1e-6 with every live update.

## Options

| | Exact (`fd251b6`) | Sketch (`3ab6511`, not in the tree) |
|---|---|---|
| While the round is open | Gram rows for each batch of new updates, which reads all rows again | A seeded CountSketch of the new updates only: 4,096 columns a layer, rescaled to the exact norms |
| At the close | The last rows, then the solve | The last sketches, their Gram matrices, then the same solve |
| Weighted sum | One pass | The same pass also takes the direction's exact product with every row |
| If a product is negative | | A second QP, with the exact violations and the sketched Hessian, adds the violated rows with a margin of three standard errors. Those layers are summed and checked again. |
| Last resort | | Exact matrices, after six checks or a blocked layer |
| Source | | 450 more lines, since the exact path must remain |

## Measurements

9 servers and 4 load machines, all 8-core virtual machines. 2,000 live members upload 10 MB each at
once, in 40 uneven layers, and the last acknowledgement closes the round. The sides alternated over
four deployments of two rounds, with the same seed for each pair. One member in 25 downloaded
(`--download-stride`, `d7ff3b9`). Each cell lists all four rounds.

| | Exact | Sketch |
|---|---|---|
| Close to downloadable (s) | 4.6, **4.9**, 4.4, 4.6 | 4.9, 3.9, **5.4**, 5.2 |
| Close to first complete download (s) | 4.7, 5.2, 4.5, 4.8 | 5.0, 4.1, 5.5, 5.3 |
| CPU of all servers, whole round (core-s) | 1,343, 1,632, 1,741, 1,928 | 1,077, 1,151, 1,079, 1,091 |
| Peak memory of the largest server (GB) | 3.4, 3.9, 3.5, 4.2 | 3.2, 3.5, 3.3, 3.5 |
| Ingest (s) | 55, 62, 117, 83 | 49, 62, 48, 49 |
| Layers of 40 that failed the first check | | 13, 11, 18, 12 |
| Lowest cosine at the first check | | -0.014, -0.012, -0.017, -0.019 |
| Layers that failed the second check | | 0, 0, 0, 0 |
| Lowest cosine of the published step | | 8e-5, 1e-4, 7e-5, 9e-5 |
| Distance to the exact step, median layer | | 7%, 5%, 10%, 6% |
| Distance to the exact step, worst layer | | 10%, 9%, 12%, 8% |

| Stage after the close (s) | Exact | Sketch |
|---|---|---|
| Last Gram rows, or last sketches | 0.65 to 1.05 | 0.02 to 0.22 |
| Reduction; for the sketch, also its Gram matrices | 1.14 to 1.78 | 0.92 to 1.35 |
| Solve | 0.76 to 1.02 | 0.46 to 0.86 |
| Weighted sum; for the sketch, two passes with products | 0.37 to 0.63 | 1.23 to 1.78 |
| Checks and corrections | | 0.39 to 0.77 |

The exact models match a float64 replay (`round.py verify`). For the sketch, the trial's
`benchmarks/sketch_check.py` regenerates every update and takes the cosines in float64. Its distance
is |step - exact step| / |exact step|, from the same previous direction.

The 117 s ingest was a few stalled uploads: all but 11 were acknowledged within 39 s. Its cause
was not found, and the 83 s one was not examined. Longer rounds cost CPU too, so the fair comparison
is the first pair, where the sketch saves 20% and 29%.

## What failed, and wrong guesses

- **The saving comes at the wrong time.** The exact side does nearly all of its 1e13 operations
  while the round is open. Verification needs the chosen direction, so it cannot start before the
  close. The sketch gains about 1.3 s in the first three stages, and loses about 1.6 s in the last two.
- **Verification does not fail rarely; it failed in every round.** The solver puts the direction on
  its active constraints, so any error in a cosine puts about half of them on the wrong side. The
  correction is part of the normal path. One was always enough, and the fallback never ran.
- **Layers that pass are also wrong,** by at least 2.8%. Verification finds conflicts, but not a
  projection that was unnecessary. Nor does it cover the bound on history's share or the choice of
  outliers, which the trial takes from sketched cosines.
- The first attempt let all 2,000 members download. That took 86 s and ran the script past its time
  limit. Its one complete exact round was downloadable after 5.7 s, with 2.2 s of reduction. The one
  sketched round that followed failed the first check in 10 layers. Neither was verified.

## Not measured

Other sketch widths, absent members, the effect of the error on accuracy, and a failure at the
close. The sketch's stages were not tuned, and its Gram rows could also be computed while the round
is open, which would save at most its reduction stage. It is worth another trial if the exact passes
no longer keep up with the arrivals, or if a failure at the close makes all rows too slow to
recompute.
