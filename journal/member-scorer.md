# A member's scorer

## Problem

A release is chosen for the group. In a trial with synthetic fraud rows, predicted over actual fraud ranged from 0.38 to 4.09 across
members, no member could see what it gained over training alone, and nothing stopped it from deploying a release that was worse for it.
A prototype's refit of the last layer gave the worst 10% another 5 to 10 points on synthetic tasks, and had not been run on real data.

## Design

- **Two sets of rows, not three.** With 1% fraud, a member cannot spare positive rows for a third split. The refit and the choice of
  its penalty use only training rows. Calibration uses validation labels, but comparisons use the logits before calibration, and the
  threshold uses no label. One exception remains: a refit that is clearly worse on the validation rows is dropped. That happened in 5
  of about 2,800 fits of the first ten tasks below.
- **The previous scorer is run as ONNX,** from the deployed file. It can therefore have another architecture, and it is the model
  that really runs. Its attachments and report are in the same file, so that one rename replaces all of them.
- **The refit is added outside the model,** as a linear function of the last layer's inputs. Writing it into that layer would break with
  tied weights, adapters and outputs that are probabilities.

## Choosing the refit

Seed 0 of eight tasks, and 200 of the members of `ratings`. Each cell is the change in points of the worst 10%, and of the mean, on test
rows. Every row includes calibration. "k errors" takes a weaker penalty only if its cross-validated loss is lower by k standard errors.

| Option | wages | clinics | votes | diamonds | stops | bookings | lectures | ratings |
|---|---|---|---|---|---|---|---|---|
| Calibration alone | 0, 0 | 0, 0 | 0, 0 | 0, 0 | +0.2, +0.8 | 0, 0 | 0, 0 | +7.0, +3.9 |
| Always the bias | 0, 0 | 0, -0.4 | -1.2, -0.1 | +1.1, +0.6 | -1.2, +0.9 | +3.4, +0.6 | +7.3, +1.5 | +8.0, +4.5 |
| Always the layer, penalty 3 | -8.2, -1.3 | -3.3, -0.2 | -2.9, -0.9 | -0.5, +0.7 | +0.4, +0.5 | +5.2, +0.9 | +10.3, +3.1 | +8.7, +4.5 |
| 0 errors | -1.2, +0.7 | +0.6, -0.1 | -1.9, -0.3 | -1.2, +0.3 | +0.2, +1.0 | +3.4, +0.7 | +10.1, +2.9 | +9.3, +5.1 |
| 1 error | -1.8, +0.4 | -0.2, -0.5 | -0.8, -0.1 | -1.0, +0.3 | +0.2, +0.9 | +3.4, +0.6 | +9.5, +2.5 | +8.5, +4.8 |
| **2 errors** | 0, +0.6 | -1.1, -0.5 | 0, 0 | +0.4, +0.1 | +0.2, +0.8 | +3.4, +0.5 | +8.2, +2.1 | +7.5, +4.4 |
| 2 errors, after a temperature on the training rows | 0, +0.6 | 0, -0.3 | 0, 0 | +0.4, +0.2 | +0.3, +0.7 | +3.5, +0.4 | +8.2, +2.0 | +7.5, +4.4 |

A fixed penalty like the prototype's harms three real tasks. The first version used one error, and lowered the worst 10% of four tasks.
The guess was that the release has memorized the training rows, so that cross-validation rewards mere sharpening. The last row removes that
reward and changes almost nothing, so it was not kept.

## First results

`python benchmarks/scorers.py --cache DIRECTORY --seeds 3000 3001 3002`, on seeds that chose nothing. Each cell is the last release's test score, and the
scorer's gain ± its standard error over the seeds. The score is the AUC for `wages` and `strikes`, and otherwise the accuracy of the calibrated
probabilities. The seeds are new, but only `strikes` had no run before the rule was chosen.

| Task | Worst 10% | Mean | Log loss | Members over 5 points lower |
|---|---|---|---|---|
| wages | 58.5, +0.7 ± 0.7 | 73.1, +1.2 ± 0.4 | 0.516 to 0.236 | 0.0% |
| bookings | 77.7, +0.6 ± 0.4 | 95.7, +0.2 ± 0.0 | 0.162 to 0.137 | 0.0% |
| clinics | 42.3, -1.2 ± 1.2 | 67.2, -0.4 ± 0.5 | 0.683 to 0.674 | 2.0% |
| diamonds | 75.9, +0.1 ± 0.1 | 88.5, +0.4 ± 0.2 | 0.272 to 0.260 | 0.7% |
| stops | 51.8, +3.2 ± 0.8 | 67.0, +1.8 ± 0.2 | 0.612 to 0.594 | 0.9% |
| rodents | 68.2, +3.7 ± 0.5 | 76.8, +3.2 ± 0.2 | 0.672 to 0.582 | 0.0% |
| flights | 53.4, +21.4 ± 3.2 | 80.3, +10.9 ± 0.6 | 0.534 to 0.252 | 0.0% |
| lectures | 53.4, +6.2 ± 2.3 | 76.4, +1.7 ± 0.7 | 0.649 to 0.617 | 0.7% |
| votes | 62.5, -0.2 ± 0.2 | 69.8, -0.0 ± 0.0 | 0.727 to 0.731 | 0.7% |
| ratings | 41.5, +4.1 ± 0.8 | 65.0, +3.0 ± 0.4 | 0.630 to 0.601 | 8.7% |
| strikes | 76.2, +1.3 ± 0.7 | 79.1, +2.6 ± 0.6 | 0.618 to 0.378 | 0.0% |
| clinics, seeds 3000 to 3009 | 43.2, -0.1 ± 0.4 | 67.2, +0.3 ± 0.3 | 0.665 to 0.652 | 1.2% |

`clinics` got seven more seeds because its first three were negative. The members of `ratings` have as few as 9 test rows, so one row can be over 5 points.

## Results on the final aggregation

The same benchmark with the aggregation of 0.5.0, on the unused seeds 4100 to 4102. The last two columns are the score of the members' own models, and the scorer's gain over it.
An own model starts from the initial weights, trains with the pooled baseline's AdamW, keeps the checkpoint with the lowest validation loss, and is calibrated. That recipe was not tuned.
The worst 10% are chosen for each model separately.

| Task | Worst 10% | Mean | Log loss | Members over 5 points lower | Worst 10% alone | Mean alone |
|---|---|---|---|---|---|---|
| wages | 63.1, +0.2 ± 0.2 | 73.9, +0.7 ± 0.2 | 0.486 to 0.238 | 0.0% | 45.4, +18.0 ± 2.5 | 70.6, +4.1 ± 0.8 |
| flights | 54.6, +18.9 ± 1.7 | 79.3, +11.4 ± 0.4 | 0.558 to 0.274 | 0.0% | 87.4, -14.0 ± 1.6 | 96.9, -6.3 ± 0.6 |
| bookings | 74.4, -0.1 ± 0.0 | 95.3, +0.2 ± 0.1 | 0.187 to 0.156 | 0.0% | 76.1, -1.8 ± 3.7 | 96.2, -0.8 ± 0.4 |
| votes | 63.3, -0.1 ± 0.1 | 69.8, -0.0 ± 0.1 | 0.735 to 0.740 | 0.7% | 36.4, +26.8 ± 2.8 | 58.4, +11.4 ± 1.3 |
| stops | 53.6, +1.6 ± 0.5 | 67.9, +1.1 ± 0.2 | 0.607 to 0.592 | 1.7% | 52.4, +2.8 ± 0.5 | 68.3, +0.7 ± 0.2 |
| diamonds | 77.2, +1.0 ± 0.4 | 88.6, +0.6 ± 0.1 | 0.284 to 0.265 | 0.0% | 63.7, +14.5 ± 2.4 | 84.3, +4.9 ± 0.2 |
| ratings | 39.4, +5.0 ± 0.5 | 64.3, +3.6 ± 0.2 | 0.635 to 0.602 | 8.9% | 42.5, +1.9 ± 1.1 | 65.9, +1.9 ± 0.2 |
| rodents | 67.7, +4.0 ± 1.2 | 75.7, +3.7 ± 0.1 | 0.702 to 0.605 | 0.0% | 60.2, +11.4 ± 0.5 | 74.1, +5.3 ± 0.3 |
| clinics | 43.5, -0.2 ± 0.2 | 66.8, +0.1 ± 0.3 | 0.694 to 0.675 | 2.0% | 43.4, -0.1 ± 2.2 | 67.8, -0.8 ± 0.9 |
| lectures | 57.2, +0.3 ± 0.2 | 77.3, +1.1 ± 0.2 | 0.643 to 0.616 | 0.7% | 58.1, -0.6 ± 0.9 | 79.4, -1.0 ± 0.3 |
| strikes | 75.2, +1.4 ± 1.0 | 79.0, +3.0 ± 1.0 | 0.587 to 0.374 | 0.0% | 75.6, +1.0 ± 0.8 | 81.5, +0.4 ± 0.2 |

The guess was that the scorer would beat every own model. It does not: in `flights` it is 14 points behind for the worst 10%, and in `lectures` and `bookings` about 1 point on average.
A single experiment passed the own model's recipe as the `refit` function, so that it started from the release. In `flights`, the worst 10% then scored 88.7 and 90.0 on seeds 4100 and 4101, against
86.6 and 88.1 alone, and the means were 97.8 and 97.6, against 96.8 and 96.9. The third seed did not finish in its time limit, and no other task was tried, so the default stays the last layer.
`test_scorer_is_as_good_as_the_members_own_model` shows the cause, a release that has lost a feature which the member needs, and is expected to fail.

The benchmark does not measure the comparison with a previous scorer.

## The interval

A bootstrap within each class has no variance for one positive row, and none for a recall on which a few rows agree. So the interval
uses Student's t for the rarer class, and adds in quadrature the change that one row could cause. With Gaussian scores, 1% positive rows, a true
change of -13.8 points of AUC, and 100 trials each:

| Positive rows | Covers the true change | Keeps the previous scorer | Median width, in points |
|---|---|---|---|
| 1 | 100% | 0% | 200 |
| 3 | 100% | 0% | 103 |
| 10 | 99% | 24% | 37 |
| 30 | 98% | 93% | 17 |
| 100 | 94% | 100% | 9 |

That rule alone let most large falls pass at 10 positive rows. The shares of 200 trials in which each rule keeps the previous scorer, for a true change of -14, 0 and +3 points:

| Positive rows | The interval is below zero | **Or three quarters of it, for a fall of over 5 points** | Any measured fall |
|---|---|---|---|
| 1 | 0%, 0%, 0% | 2%, 1%, 1% | 68%, 35%, 28% |
| 3 | 1%, 0%, 0% | 8%, 0%, 0% | 88%, 57%, 41% |
| 10 | 22%, 0%, 0% | 80%, 8%, 2% | 99%, 47%, 23% |
| 30 | 90%, 1%, 0% | 99%, 5%, 0% | 100%, 49%, 12% |

The last rule blocks many better releases. A member with under about 10 positive rows therefore relies on the group's decision.
