# Regressions of policy version 4

The first campaign, on seeds 1000-1009, showed the four problems below. Those seeds therefore chose what to
work on, and we read `large`'s curves on them. Every variant was compared on seeds 0-23, and
a second campaign ran on seeds from 2000. Figures are paired changes of the release's worst 10%.

## Behind version 3 in `bookings-kinds`, `five-weeks` and `long-absence`

Version 3's annealed step explains the absences, and half of the latest version's deficit in `bookings-kinds`.
Twelve seeds, or four for `five-weeks`. A standard error is 2 to 4 in `bookings-kinds`, and about 1 elsewhere.

| Change | `bookings-kinds` (latest version) | `long-absence` | `five-weeks` |
|---|---|---|---|
| Version 3 | +3.7 (+7.6) | +3.0 | -1.2 ± 2.5 |
| The longest step / (1 + round / 30), down to a size of 1 | -0.7 (+4.0) | +3.4 | +0.4 |
| Version 3's raising of short updates. Wrong guess: that the two kinds' norms differ too much. | -2.6 (+0.3) | 0.0 | |
| Version 3's weaker momentum | -1.6 (+0.6) | -1.1 | |
| Coverage counts every absent member | -2.7 (-4.5) | -0.2 | |
| The longest step is reduced by the whole coverage², also below a size of 1 | -1.0 (+0.6) | -0.2 | |
| No priority-weighted norm in the step limit | +1.8 (+0.9) | | |

A schedule would slow a model down for good. The alignment is measured on the live members only, so it raises
the step size until the reduction for overdue members is undone. A size above 1 now grows only while the
alignment exceeds a target. On seeds 12-23 and 18 tasks, together with the fix for negating members:

| Target | Release | Its mean | Latest version | `long-absence` | `five-weeks` | `bookings-rates` |
|---|---|---|---|---|---|---|
| 0.05 | +0.3 ± 0.3 | 0.0 | +1.1 ± 0.6 | +3.8 | +2.0 | -2.9 |
| **0.2 x (1 - coverage)** | +0.4 ± 0.4 | -0.1 | +1.5 ± 0.5 | +4.2 ± 1.5 | +1.8 ± 0.6 | -3.5 ± 2.2 |
| 0.5 x (1 - coverage) | -1.3 ± 0.6 | -0.7 | +0.2 ± 0.7 | +5.5 | +0.5 | -5.4 |

The average gain of the release is within noise. The 0.2 is `SIGNIFICANT_CHANGE`, which now serves one more
rule. No variant improved the release of `bookings-kinds` beyond noise.

On seeds 2000-2009, the leads over version 3 are +2.1 ± 0.7 in `long-absence`, +2.5 ± 1.2 in `five-weeks` and
-6.8 ± 4.4 in `bookings-kinds`. But `deep`, which was not among the 18 tasks, is now at -4.2 ± 1.0 (mean -1.8 ± 0.3),
after -0.5 ± 2.5 (mean -0.2 ± 0.3) on the earlier seeds. The target was the cause: see absent-members.md.

## `large`

- **Not the encodings.** On twelve seeds in one process, float32 gives 74.5 ± 3.8, and four bits change that by
  +0.9 ± 1.7. On seeds 1000-1004, the cluster's and float32's latest versions end within about a point of each other.
- **The cluster's releases appear one checkpoint later,** while the model still gains up to 37 points from one
  release to the next. That lowers the mean of the last four checkpoints.
- **The two low seeds are due to absence, not to the release rule.** Their latest versions end at 47 and 24,
  and their releases at 48 and 26. The first falls from 82 in five rounds, while four members are mostly absent.
  In the second, two members leave for good by round 12, before the model has learned their classes.

## A negating member and a late member

In `digits-40-join-300`, the honest norms fall below 0.001 while the negating member's grows. Clipped only to
the peak, it dominated the typical norm, even once that member was an outlier. So steps stayed long for 300
rounds, at step sizes up to 2.7e7, and the late member arrived with a loss of 49 to 114.

Now outliers, and members whose loss has risen along their own updates to above the median first loss, count
with at most the median norm. Eleven or twelve seeds:

| Attack | Late member before | After | Others' worst 10% |
|---|---|---|---|
| negate | 19 | 87 | +14.9 ± 1.5 |
| negate-scaled | 28 | 86 | +14.9 ± 1.8 |
| inflate-negate | 12 | 88 | +16.0 ± 0.9 |

- Twenty honest tasks change by -0.1 ± 0.1. Attacks on five other tasks, and late-negate, change within noise.
- The attacker is named less often there (2 of 34 runs, against 22), presumably because its loss stops rising.
- Clipping it in the typical norm alone recovered half as much under inflate-negate. Relaxing it as well, or a
  weight of 0, gained nothing more (two seeds).
- Without the condition on the loss's level, noisy honest losses changed the step, and a test failed.

## The restore after a shift of all members: not solved

Five rounds after the shift, a guard that tolerates a 100-fold loss gains 4.5 ± 1.6 in `drift-shift`, and 6.1 of
its mean. It gains nothing in `small-shift` (+0.2 ± 1.9; the five largest -0.3 ± 0.8), so the restore is not the
cause there. Losses alone cannot tell a shift from a broken version, so the guard is unchanged. On seeds
2000-2009, `drift-shift` leads uniform averaging by 4.4 ± 1.1, and the five largest of `small-shift` still trail by 3.1.

## Differential privacy: not solved

At epsilon 8, FedAvg leads by 2.6 ± 1.0 on nine seeds, and uniform averaging by 0.9 ± 1.8. That suggests that
weighting by rows helps, since small members' updates are the noisiest. No priorities (+0.3), less momentum (-0.1)
and a step size of at most 0.25 (-0.1) change nothing. Raising short updates gains 1.0 ± 0.5.

## Two rows that cancel exactly

Their multipliers differ by under 1%, so a sketch and the exact Gram matrix relaxed different members. The one that
opposes the other rows more is now preferred. The campaign ran without this change.
