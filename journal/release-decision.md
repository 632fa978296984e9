# Choosing a release

## Problem

Members need one model to deploy. Without the step limit, releasing every tenth version let the mean fall
2.4 points below its best, and the worst 10% by 6.9, averaged over 32 tasks. The aim: falls of at most 2
and 4 points, and a last release within 1 and 2 points of the best version. Pairs of figures below are
the mean / the worst 10%.

Training hardly depends on the decisions. So each run recorded every member's scores of several moving
averages, and a prototype replayed rules on those records: seeds 21-26 with policy 3 less its step limit,
then seeds 32-37 with the first policy 4. Compare figures only within a row.

## The first rule

| Option | Worst 10%: largest fall, and distance to the best version | Kept |
|---|---|---|
| Release always; or only if neither gain is negative | 7.7, 5.1; 3.8, 2.3 | The comparison |
| Neither gain negative; or their sum positive | 3.8, 2.3; 4.1, 2.1 | The sum, with each within a standard error |
| No tolerance; or one standard error, as a cumulative budget | 4.3, 2.2; 4.9, 2.5 | None |
| A sum above 0, half a standard error, or a whole one | 2.7, 1.1; 2.5, 1.2; 2.1, 1.4 | Half |
| Trimmed; or winsorized differences | 4.3, 2.2; 4.3, 2.1 | Winsorized |
| Trimmed; or without the largest absolute differences | 3.1, 2.2; 3.1, 2.6. Liars just inside the limit raised the second distance to 3.0. | Neither |
| Worst-off by earlier scores, by the current pair, or by both | 4.3, 2.2; 4.1, 2.1; 4.3, 2.2 | Both, so that one report does not decide |
| Equal weights; or rows capped at the median | 4.4, 2.3; 4.3, 2.2 | Rows at first, now [equal weights](#equal-weights) |
| No margin for absence; one complete after 2 candidates; one that grows over 15 | 3.5, 1.2; 2.3, 1.5; 2.7, 1.1 | Over 15 |

- **Noise was the wrong suspect.** No variant of the statistic mattered much. The largest falls were on
  tasks in which whole groups go offline: the present members gain while the model forgets the others.
- **The quick margin looked best on policy 3.** On policy 4 it kept early releases of models that were still
  improving, and `wabash-adamw` and `deep` ended 5 to 6 points behind. A baseline of the usual absence
  gave no better trade-off than a smaller margin.
- **A bound of 80 candidates** instead of 15 brought `long-absence` from 11.7 to 4.3 points behind, but `deep`
  from 1.8 to 5.9. A group that has left for good would also delay releases for over five days. It was
  [adopted later](bugs/long-absence-release-falls.md).
- **Winsorizing hides a lone newcomer.** With one new member of five, the release stayed 88 points behind.
  A rule for new members removes that gap.

## Retuning on policy 4

The first rule met all four aims on 24 of 37 tasks. We recorded 155 runs of 31 tasks (seeds 40-45), and after the
policy's last change 117 runs of 18 mostly hard ones (seeds 50-56). No held-out task was used. Figures are the worst 10%'s
largest fall and final distance to the best version, averaged over tasks. Differences of 0.2 are noise.

| Option, each alone | First records | Second records | Kept |
|---|---|---|---|
| The first rule | 2.3, 0.8 | 4.0, 0.4 | |
| The same, if absent members could evaluate | 1.7, 0.5 | | |
| No margin for absence | | 5.4, 0.5 | |
| **A margin that grows fastest at first.** The rows below change this rule, or one close to it. | 1.9, 0.5 | 3.7, 0.9 | Yes |
| Its factor learned from returning members, with a weak or a strong prior | 2.4, 0.6; 2.2, 0.7 | | |
| By rounds since the last update, not by missed candidates | 2.2, 0.8 | | |
| Also for absent members above the median | 1.7, 1.3 | | |
| By member, so that one's return offsets no other's absence | 1.9, 0.5 | 3.5, 0.7 | |
| A whole standard error instead of half | 1.6, 0.8 | 3.1, 1.2 | |
| Also comparing the lowest tenths of the two score distributions | 1.8, 0.9 | | |
| Within noise, the newer candidate if the loss agrees | 1.9, 0.5 | | |
| **A close result stays open until the next candidate is due** | 1.8, 0.7 | 3.3, 0.9 | Yes |

- **Most options only trade falls for distance.** In 500 random combinations of twelve options, waiting had the largest
  effect that held on both sets of records. With the deadlines as built, it took 3.4, 1.4 to 3.5, 0.8 on the hard
  tasks of the first set, and 3.6, 1.0 to 3.2, 0.6 on the second.
- **The new margin's gain did not hold by itself** on the second records, where `wabash-adamw` ended 3.8 behind instead
  of 1.7. With waiting it was 1.5.
- **Wrong guess: learn the margin.** It was worse than a constant with both priors.
- **Absence is not the only cause.** With every member evaluating, `bookings-rates` still fell by 10.4. There one to three of 30
  members collapse, which looks like lying and is clipped.
- **A tolerance of one standard error** on each gain showed no benefit (1.9, 0.5 either way), and was removed.
- **An average with twice the horizon** changed twelve hard tasks from 3.7, 1.1 to 3.6, 2.1.
- **Deciding clear results early** costs 0.1 of fall, and releases a fast-improving model three rounds sooner. More frequent
  early candidates would shorten the lag further, but `release_interval` would no longer bound members' bytes.

## A liar that poses as a new member

The first rule compared the claimed gain with the others' mean loss, after clipping 2k members. Three holes followed:

| Hole | Now |
|---|---|
| The losses of a tenth of the members were clipped away, whatever their size. | The claimed gain must also offset the loss of the worst-off, with the usual clipping. |
| A member could report a good score of a release, and later a score of 0 for the same one. | Every reported score of a release counts as having served it. |
| With equal accuracies the loss decided, without any record, so a false loss won every time. | Only the first metric credits new members. |

A liar that reports like a new member from its first evaluation cannot be told from one, and still wins. All its claims
together offset at most the median score times the liars' share: 2.3 points of the mean for one of 40 at a score of 90,
and 1.8 for 12 of 600. One tenth of the members can lose three times that. Where only losses are reported, a claim
counts up to 25 median losses.

## Versions as candidates

Averages at fixed times miss a short peak: the release ended at up to 1.54 times the best loss, and pretrained weights
were never compared at all. The regression guard already tracks and retains the version with the lowest losses, so
that version is now proposed after a lasting rise, and the paired comparison decides.

- Releasing version 0 first would have been simpler, but members would deploy random weights for an interval.
- Proposing the good version after every restore delayed a new member's release, because clipped losses ignore that
  member. It now takes two restores in an interval, or a discarded candidate.
- A restore withdraws only a candidate whose version it discards. Before, restores every two to five rounds withdrew all.
- Such a candidate is a whole download. It was 1% of all candidates in the second records.
- Not solved: with one report of ten members a round, or 30 of 600, a peak at version 23 was missed in two of six scripted
  declines, at 1.06 and 1.45 times the best loss. The guard's references for absent members are estimates.

## A moving average, or the latest version

Commit c5eb7c0 builds candidates from the latest version. With that change applied to the first rule, on
seeds 1000-1004 and 36 tasks (those below without liars, shifts, `long-absence` and `wabash-2000`):

| Candidate | Largest fall | Below the best version | Last release |
|---|---|---|---|
| Moving average | 0.40 / 3.24 | 0.17 / 1.28 | 82.5 / 66.2 |
| Latest version | 0.47 / 3.83 | 0.38 / 1.75 | 82.3 / 65.7 |

The gain of 0.5 ± 0.3 is a third of the prototype's 1.5, and ranges from -4.1 (`bookings`) to 7.3 (`flights`).
The tuning seeds had the same sign, so the average stays. On those, horizons of 11 and 22 rounds instead
of 5.5 lowered falls by 0.1 and 0.3. But a newcomer's release was 2.9 and 11.4 points behind instead of 0.5,
and with 22 `drift` no longer followed within two intervals.

## Results

`python benchmarks/releases.py` at commit ed9fbb7, seeds 3000-3004, default encodings, about 5 core-hours.
`benchmarks/fairness_support/release_tasks.py` defines the additional tasks. In `/force` and `/block`, one of 40 or 12 of
600 members lie about every candidate. Scores are test points, absent members included.

"Largest fall" is the mean of each seed's, from the best release so far; the next column is the fall of the seeds' mean.
Runs continue for ten rounds, until their last candidate is decided. The best version is among every fifth one before
that: it is chosen on half of the test rows, and compared on the other half. "Latest" includes those ten rounds.

Of the 37 tasks down to `wabash-2000`, without `long-absence`, 27 meet all four aims, or 30 with the fall of the mean
curve. The first rule met 24 and 29, on other seeds and with an earlier policy. On average, the largest fall is
0.3 / 2.1 (before: 0.4 / 3.2), and the last release is 0.1 / 0.6 below the best version (0.2 / 1.3).
Every miss is of the worst 10%. Likely causes, from the tuning records:

- Absent groups, which the rule either lets the release forget, or waits for: `wabash-adamw`, `wabash-kinds`,
  `wrong-labels`, `multiclass`, `fraud-3-positives`.
- A worst 10% of a few members, whose changes are clipped or noisy: `flights-optimizers`, `flights-overfit`,
  `bookings-kinds`, `bookings-transformer`, and presumably the held-out `lectures`.

The stricter rule has a price. In the fairness campaign, on the same seeds, the release of `wabash-adamw` has a worst 10%
1.8 ± 0.8 below the first rule's, while the latest versions tie. And when `strikes` stops at round 30, four of five runs
still have their first release, against one before; three are about 3 points of mean AUC behind.
`strikes` does not repeat exactly: in a rerun, three of five kept their first release, and those were the three in which the
guard had restored. In the one examined, that happened at round 5, the first release was version 7, and the candidate of round 20
had a lower AUC for two of three members, on 64 validation rows each.

The second table shows how far the release is, at most, behind the latest version of 20 rounds earlier,
from 25 to 40 rounds after a shift starts. Only in `drift-gradual`, whose data is then still changing, is that over a point.

| Task | Largest fall | Of the mean curve | Below the best | Release | Latest |
| --- | --- | --- | --- | --- | --- |
| `wages` | 0.4 / 0.7 | 0.4 / 0.7 | 0.6 / -0.7 | 73.5 / 55.6 | 71.8 / 50.2 |
| `flights` | 0.0 / 2.5 | 0.0 / 0.2 | 0.1 / -0.5 | 80.1 / 56.3 | 79.5 / 52.9 |
| `bookings` | 0.1 / 2.6 | 0.0 / 0.9 | -0.3 / -1.5 | 95.3 / 73.4 | 95.6 / 76.6 |
| `votes` | 0.0 / 0.4 | 0.0 / 0.3 | -0.0 / -0.1 | 69.6 / 60.7 | 68.6 / 59.9 |
| `ratings` | 0.0 / 0.2 | 0.0 / 0.0 | 0.1 / -0.8 | 66.3 / 37.5 | 66.7 / 38.0 |
| `strikes` | 0.0 / 0.1 | 0.0 / 0.0 | 0.4 / 0.2 | 79.0 / 74.8 | 79.9 / 75.1 |
| `stops` | 0.0 / 0.3 | 0.0 / 0.0 | -0.0 / -0.0 | 67.5 / 51.5 | 67.5 / 52.2 |
| `diamonds` | 0.1 / 0.6 | 0.0 / 0.3 | 0.1 / 0.1 | 88.9 / 75.4 | 89.2 / 76.1 |
| `rodents` | 0.0 / 0.3 | 0.0 / 0.2 | 0.1 / 0.0 | 76.5 / 66.5 | 76.7 / 67.0 |
| `clinics` | 0.8 / 2.2 | 0.6 / 1.2 | 0.9 / -0.9 | 66.2 / 37.2 | 66.2 / 36.1 |
| `lectures` | 0.3 / 2.5 | 0.0 / 0.6 | 0.4 / 3.0 | 77.3 / 53.5 | 78.1 / 55.3 |
| `demo` | 0.0 / 0.1 | 0.0 / 0.0 | 0.2 / 0.4 | 89.9 / 79.7 | 90.1 / 79.3 |
| `wabash` | 0.1 / 3.2 | 0.1 / 1.0 | 0.0 / 0.3 | 93.9 / 83.9 | 93.9 / 83.9 |
| `wabash-adamw` | 0.0 / 3.0 | 0.0 / 0.9 | 0.3 / 2.7 | 93.3 / 77.4 | 93.5 / 78.4 |
| `deep` | 0.1 / 2.2 | 0.0 / 0.9 | 0.2 / 1.4 | 89.8 / 76.6 | 90.0 / 77.6 |
| `fraud` | 0.1 / 3.1 | 0.0 / 2.3 | 0.1 / 0.9 | 93.4 / 82.1 | 93.4 / 81.8 |
| `long-absence` | 1.8 / 18.4 | 1.1 / 13.1 | 1.4 / 12.6 | 89.9 / 70.4 | 89.7 / 68.6 |
| `wrong-labels` | 0.3 / 3.5 | 0.2 / 1.8 | 0.2 / 2.9 | 90.3 / 75.9 | 90.2 / 75.6 |
| `digits` | 0.3 / 1.7 | 0.1 / 0.8 | -0.4 / -2.0 | 96.9 / 92.2 | 96.9 / 92.2 |
| `small` | 0.0 / 2.3 | 0.0 / 0.0 | -0.3 / 1.1 | 89.5 / 78.9 | 89.0 / 78.8 |
| `multiclass` | 0.4 / 4.9 | 0.2 / 0.7 | 0.0 / 2.3 | 83.2 / 58.8 | 83.1 / 60.3 |
| `regional` | 0.2 / 1.8 | 0.1 / 0.6 | 0.2 / 1.1 | 84.4 / 71.7 | 84.8 / 72.7 |
| `bookings-rates` | 0.0 / 1.8 | 0.0 / 0.9 | -0.1 / -0.1 | 94.6 / 71.1 | 94.9 / 73.7 |
| `diamonds-rates` | 0.1 / 0.5 | 0.0 / 0.2 | -0.0 / -0.1 | 88.8 / 75.7 | 89.0 / 75.7 |
| `flights-optimizers` | 0.5 / 4.8 | 0.0 / 2.4 | -0.0 / 0.2 | 77.3 / 49.4 | 76.2 / 44.9 |
| `bookings-kinds` | 1.5 / 4.6 | 0.2 / 2.0 | -0.3 / -1.1 | 94.2 / 67.2 | 93.4 / 66.5 |
| `wabash-kinds` | 0.0 / 2.5 | 0.0 / 0.6 | 0.3 / 2.9 | 91.1 / 69.4 | 90.8 / 67.3 |
| `bookings-transformer` | 0.3 / 3.9 | 0.2 / 1.8 | 0.6 / 2.6 | 94.5 / 70.8 | 94.6 / 70.6 |
| `demo-overfit` | 0.0 / 0.5 | 0.0 / 0.5 | -0.1 / 0.1 | 83.4 / 72.1 | 82.4 / 70.8 |
| `flights-overfit` | 1.7 / 6.5 | 0.1 / 3.5 | -0.3 / 0.2 | 76.3 / 45.6 | 73.9 / 38.1 |
| `wages-overfit` | 0.0 / 0.7 | 0.0 / 0.7 | 0.2 / 1.0 | 73.7 / 56.4 | 70.0 / 52.5 |
| `wages-1-member` | 0.4 / 0.4 | 0.4 / 0.4 | 0.4 / 0.4 | 77.5 / 77.5 | 76.5 / 76.5 |
| `wages-2-members` | 0.7 / 1.4 | 0.7 / 1.4 | 0.8 / 0.8 | 70.5 / 64.6 | 68.8 / 60.7 |
| `wages-3-positives` | 0.4 / 2.0 | 0.2 / 1.5 | 0.2 / 0.4 | 73.8 / 54.3 | 72.9 / 55.6 |
| `fraud-3-positives` | 1.2 / 7.1 | 0.9 / 5.6 | 1.0 / 3.7 | 92.4 / 83.8 | 92.4 / 84.3 |
| `regression` | 0.0 / 0.2 | 0.0 / 0.0 | -0.0 / -0.3 | 83.8 / 75.9 | 83.6 / 75.4 |
| `regression-overfit` | 0.0 / 0.0 | 0.0 / 0.0 | -0.2 / 0.1 | 46.5 / 32.8 | 27.1 / 8.2 |
| `wabash-2000` | 0.1 / 2.8 | 0.0 / 1.2 | 0.0 / 0.8 | 94.3 / 80.2 | 94.3 / 80.3 |
| `demo-long` | 0.1 / 0.6 | 0.1 / 0.2 | 0.1 / -0.1 | 91.1 / 81.6 | 91.3 / 82.1 |
| `demo-long/force` | 0.2 / 0.9 | 0.1 / 0.2 | -0.1 / -0.4 | 91.3 / 81.8 | 91.3 / 82.1 |
| `demo-long/block` | 0.1 / 0.2 | 0.0 / 0.1 | 0.1 / 0.1 | 91.1 / 81.4 | 91.3 / 82.1 |
| `demo-overfit/force` | 0.1 / 0.9 | 0.1 / 0.5 | 0.0 / 0.5 | 83.3 / 71.7 | 82.4 / 70.8 |
| `demo-overfit/block` | 0.0 / 0.4 | 0.0 / 0.4 | 0.2 / 0.8 | 83.1 / 71.4 | 82.4 / 70.8 |
| `wabash-short` | 0.1 / 3.1 | 0.1 / 1.0 | 0.1 / 1.3 | 93.4 / 81.4 | 93.4 / 80.6 |
| `wabash-short/force` | 0.1 / 3.1 | 0.0 / 1.0 | 0.1 / 1.8 | 93.4 / 80.9 | 93.4 / 80.6 |
| `wabash-short/block` | 0.1 / 2.8 | 0.0 / 0.8 | 0.1 / 0.4 | 93.4 / 82.3 | 93.4 / 80.6 |
| `wabash-adamw/force` | 0.0 / 3.0 | 0.0 / 1.1 | 0.3 / 3.3 | 93.2 / 76.8 | 93.5 / 78.4 |
| `wabash-adamw/block` | 0.0 / 3.2 | 0.0 / 1.1 | 0.4 / 4.0 | 93.2 / 76.1 | 93.5 / 78.4 |

| Task | Behind after two intervals |
| --- | --- |
| `drift` | -0.5 / 0.2 |
| `drift-gradual` | 1.5 / 3.1 |
| `drift-repeated` | -0.0 / 0.9 |
| `five-weeks` | -0.4 / -0.4 |
| `demo-shift` | -1.4 / -3.7 |
| `small-shift` | -1.3 / -2.2 |
| `drift-shift` | -1.0 / 0.2 |
| `wabash-adamw-shift` | -1.7 / -2.6 |
| `diamonds-shift` | -0.8 / -0.9 |
| `bookings-shift` | -3.3 / -14.5 |

## Equal weights

Weights by rows [let large members decide](bugs/releases-weight-members-by-rows.md). The table has the change from 0.5.0 to equal weights, with the refusal of over k clear falls and the new
comparison with the initial version. Figures are points on the release, paired on the unused seeds 44000-44004 of `benchmarks/releases.py`, ± a standard error. Only `fraud` fell by two standard errors, and by less than
the 2 points by which its runs differ anyway. In two traced runs, no new rule refused one of the later candidates, and most of them lost to the margin for absent members.
The other tasks were not run. Those with equally many validation rows at every member show no effect of the weights.

| Task | Last mean | Last worst 10% | Worst 10% over the run | Its largest fall |
|---|---|---|---|---|
| `bookings` | +0.1 ± 0.1 | +0.4 ± 0.4 | +0.7 ± 0.4 | +0.2 ± 0.5 |
| `clinics` | +0.1 ± 0.7 | +0.4 ± 1.4 | +0.9 ± 1.6 | -0.1 ± 1.5 |
| `demo` | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `demo-overfit` | -0.0 ± 0.0 | +0.2 ± 0.2 | -0.0 ± 0.0 | -0.2 ± 0.2 |
| `demo-overfit/block` | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `demo-overfit/force` | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `demo-shift` | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `flights` | +0.1 ± 0.2 | +0.1 ± 0.2 | -0.7 ± 0.7 | +0.2 ± 2.5 |
| `fraud` | -0.3 ± 0.2 | -0.9 ± 0.4 | -0.3 ± 0.2 | +0.0 ± 0.0 |
| `fraud-3-positives` | +0.1 ± 0.2 | +0.5 ± 1.4 | -0.1 ± 1.0 | -1.1 ± 1.5 |
| `regression` | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `small` | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `small-shift` | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `stops` | +0.1 ± 0.1 | +0.4 ± 0.3 | +0.1 ± 0.2 | +0.2 ± 0.2 |
| `wages` | -0.1 ± 0.1 | -0.2 ± 0.2 | -0.2 ± 0.2 | -0.9 ± 0.9 |
| `wages-3-positives` | +0.2 ± 0.2 | +1.1 ± 0.8 | +0.4 ± 0.6 | -0.9 ± 0.6 |
| `diamonds` | +0.0 ± 0.1 | +0.0 ± 0.3 | +0.1 ± 0.1 | -0.3 ± 0.2 |
| `rodents` | +0.1 ± 0.1 | +0.2 ± 0.1 | +0.0 ± 0.0 | -0.1 ± 0.1 |
| `wages-overfit` | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 |
| `demo-join-300` | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `digits-40-join-300` | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
