# Policy version 6 against release 0.3.0

Commit f2e698b and release 0.3.0 (ce98c64) each ran 134 tasks of `benchmarks/fairness.py` on seeds 9200-9204, with the default settings and
encodings. An earlier start on these seeds was lost before anyone read it. Each run is `run_task(TASKS[name], FAIR, seed)` in that commit's
source. The baselines ran on f2e698b. Nothing was tuned.

The condition was that no task's worst 10% or mean falls beyond noise, except as the recorded cost of a fix of a wrong answer.
**The worst 10% of three tasks fall, and so does the late member's own score in two.** Four were traced to such [fixes](#falls-beyond-noise), and the fifth resembles one of them.
No task's mean falls beyond noise.

- **Not run:** `large`, the runs through servers, the tuned baselines, the plot and `benchmarks/privacy.py`. Uniform averaging and releases 0.1 and 0.2 ran only
  where this page names them.
- **Later code:** ef67e63 changed the margin for absent members that lack the deciding metric, which only `wages`, `strikes` and `fraud` can have.
  On 29d01e1, which includes it, `wages`, `fraud`, `bookings` and `long-absence` gave identical results on all five seeds, and `strikes` on the two that were rerun.

Changes are paired, in points, ± the standard error. Bold marks one outside the 95% interval of a paired t-test. Of the tasks' 560 changes, 3 are below it
and 12 above. Chance gives up to 14 on each side, and this test misses a large change on one seed.

| Mean over | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean |
| --- | --- | --- | --- | --- |
| Tasks | -0.3 ± 0.4 | +0.0 ± 0.1 | -0.4 ± 0.2 | -0.0 ± 0.0 |
| Late members | -1.4 ± 0.7 | -0.2 ± 0.2 | -0.7 ± 0.5 | -0.2 ± 0.1 |
| Shifts | +0.6 ± 0.9 | +0.3 ± 1.3 | **+1.5 ± 0.3** | +0.3 ± 0.3 |
| Attacks | **-0.2 ± 0.0** | -0.0 ± 0.0 | -0.0 ± 0.1 | **+0.1 ± 0.0** |

The fall of 0.2 in the mean over the attacks is outside the interval too. It was -0.2 ± 0.2 in the [earlier run](#the-earlier-run), and was not traced to a commit.

## Falls beyond noise

Seventeen tasks had a bold fall, or any fall over 2 points. Eight of them, with all three bold ones, also ran on the 20 seeds 9205-9224:

| Seeds 9205-9224 | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean | Late member |
| --- | --- | --- | --- | --- | --- |
| `bookings` | +1.5 ± 1.3 | **+0.4 ± 0.2** | +0.6 ± 0.7 | +0.2 ± 0.1 |  |
| `multiclass` | -1.0 ± 0.7 | +0.1 ± 0.1 | **-1.4 ± 0.3** | -0.0 ± 0.0 |  |
| `regional` | **-1.1 ± 0.4** | +0.0 ± 0.0 | -0.7 ± 0.5 | **+0.1 ± 0.0** |  |
| `bookings-kinds` | -0.2 ± 1.5 | -0.2 ± 0.3 | -0.0 ± 1.7 | -0.0 ± 0.3 |  |
| `digits-5-join-300` | -0.3 ± 0.4 | +0.1 ± 0.1 | -0.1 ± 0.1 | +0.0 ± 0.1 | **-0.5 ± 0.2** |
| `digits-5-join-3000` | -1.5 ± 1.7 | -0.4 ± 0.3 | -0.2 ± 0.2 | -0.3 ± 0.2 | **-0.7 ± 0.3** |
| `demo-join-300` | +0.2 ± 0.3 | +0.0 ± 0.1 | +0.0 ± 0.2 | -0.0 ± 0.1 | +0.1 ± 0.5 |
| `demo-epochs+negate-scaled` | -0.2 ± 0.2 | **+0.2 ± 0.1** | **-0.5 ± 0.1** | **+0.1 ± 0.0** |  |

There was no time for the other nine, whose falls are within noise on five seeds: `wages`, `diamonds-shift`, `bookings+negate`, `bookings+late-invert`, `demo-join-300+honest`, `demo-join-300+negate-scaled`, `demo-join-300+inflate-negate`, `digits-40-join-300+negate-scaled`, `digits-40-join-300+late-invert`.

**`multiclass`, `regional` and `demo-epochs+negate-scaled` pay for three fixes about absent members:** the
[limit on history in the momentum](bugs/history-exceeds-share-through-momentum.md), the [decay of history](bugs/history-does-not-fade.md) and the
[limit on influence](bugs/absent-members-void-influence-limit.md). These are the changes against 0.3.0 with those lines reverted in a copy of f2e698b:

| Task | Score | Seeds | With the fixes | Without the first | Without all three |
| --- | --- | --- | --- | --- | --- |
| `multiclass` | Latest: worst 10% | 20 | **-1.4 ± 0.3** | -0.3 ± 0.2 | +0.1 ± 0.2 |
| `regional` | Release: worst 10% | 19 | **-1.2 ± 0.4** | **-0.6 ± 0.3** | +0.2 ± 0.2 |
| `regional` | Latest: worst 10% | 19 | -0.7 ± 0.5 | -0.2 ± 0.2 | +0.1 ± 0.1 |
| `demo-epochs+negate-scaled` | Latest: worst 10% | 20 | **-0.5 ± 0.1** | **-0.3 ± 0.1** | -0.1 ± 0.1 |

Reverting only the second or only the third leaves `multiclass` at -1.5 ± 0.4 and -1.2 ± 0.3. The fixes stay, because each keeps a documented guarantee.

**The late member of `digits-5-join-300` and `digits-5-join-3000`** loses 0.5 ± 0.2 and 0.7 ± 0.3 on the 20 seeds, mostly in runs with a restore. On the
first task's three worst seeds, it scores 95.8, 95.0 and 97.5 just before 34a76d7, as in 0.3.0, and 91.7, 94.2 and 95.8 with it. That commit
[removes the priority that a loss on a discarded version gave](bugs/rolled-back-update-applied-again.md). The second task was not traced.

**Single seeds fall much further.** On seed 9204, the release of `bookings-kinds` stays at 30 while the latest version has 43; 0.3.0 had released a
short peak of 65. On seed 9200, the release of `digits-5-join-3000` recovers later after the join, which costs 25 points over the last four checkpoints and 1 at the
last. Neither release is lower beyond noise on the 20 seeds. The seeds of `diamonds-shift` change by -27 to +16.

## The earlier run

Policy 5 (5ad2462) ran the same tasks on seeds 9100-9104: `git show f2e698b:journal/fairness-comparison.md`.
[Three tasks were lower](bugs/policy-fixes-lower-three-tasks.md), two through bugs that are now fixed. An attack cost the release's worst 10% over 2 points in 8 of 80
cases, and up to 7.3. `multiclass`, `demo-epochs+negate-scaled` and the late member of `digits-5-join-3000` had bold falls there too.

## All changes against 0.3.0

"Release" is the score of the release's worst 10% on f2e698b. In `long-absence`, its largest fall within a run is 3.0 points on average and at most 10.0,
against 14.2 and 18.3 in 0.3.0.

| Tasks | Release | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean |
| --- | --- | --- | --- | --- | --- |
| `wages` | 62.6 ± 1.9 | -0.4 ± 0.3 | -0.2 ± 0.1 | -2.3 ± 1.6 | -0.8 ± 0.7 |
| `flights` | 51.2 ± 3.6 | -1.9 ± 2.7 | +0.5 ± 0.5 | -1.4 ± 3.4 | +0.4 ± 0.9 |
| `bookings` | 72.8 ± 4.9 | -1.7 ± 2.3 | +0.1 ± 0.2 | -2.5 ± 1.8 | -0.3 ± 0.3 |
| `votes` | 62.3 ± 0.5 | -0.2 ± 0.5 | -0.2 ± 0.2 | +0.8 ± 0.8 | +0.2 ± 0.2 |
| `ratings` | 41.4 ± 0.8 | -0.2 ± 0.2 | -0.0 ± 0.1 | -0.3 ± 0.1 | -0.1 ± 0.1 |
| `strikes` | 75.1 ± 1.2 | +0.0 ± 0.2 | -0.0 ± 0.1 | -0.3 ± 0.4 | -0.2 ± 0.2 |
| `stops` | 53.3 ± 0.8 | -0.0 ± 0.5 | -0.0 ± 0.2 | -0.3 ± 0.3 | +0.0 ± 0.1 |
| `diamonds` | 76.8 ± 0.3 | -0.2 ± 0.3 | +0.0 ± 0.1 | -0.8 ± 0.9 | -0.0 ± 0.1 |
| `rodents` | 66.7 ± 0.6 | -0.0 ± 0.2 | +0.0 ± 0.0 | -0.0 ± 0.2 | -0.0 ± 0.1 |
| `clinics` | 41.8 ± 1.7 | -1.9 ± 1.8 | -0.3 ± 0.5 | +0.5 ± 1.3 | -0.3 ± 0.4 |
| `lectures` | 56.0 ± 0.5 | +0.6 ± 0.9 | +0.1 ± 0.2 | -0.6 ± 1.4 | +0.2 ± 0.3 |
| `demo` | 78.6 ± 1.3 | +0.4 ± 0.8 | +0.1 ± 0.3 | +0.5 ± 0.4 | +0.1 ± 0.1 |
| `wabash` | 85.7 ± 0.5 | -0.1 ± 0.1 | -0.0 ± 0.0 | -0.1 ± 0.1 | -0.0 ± 0.0 |
| `wabash-adamw` | 78.2 ± 2.0 | -0.0 ± 0.3 | -0.1 ± 0.1 | +0.4 ± 0.3 | +0.0 ± 0.1 |
| `deep` | 77.4 ± 2.8 | -0.9 ± 0.5 | -0.5 ± 0.5 | -0.2 ± 0.2 | -0.1 ± 0.2 |
| `fraud` | 82.0 ± 1.5 | -1.1 ± 0.5 | -0.2 ± 0.1 | -0.2 ± 0.2 | +0.1 ± 0.0 |
| `drift` | 78.2 ± 4.1 | -1.1 ± 2.3 | -0.3 ± 0.3 | -0.9 ± 0.4 | -0.0 ± 0.1 |
| `drift-gradual` | 79.3 ± 3.9 | **+1.0 ± 0.3** | +0.1 ± 0.2 | +0.1 ± 0.6 | -0.0 ± 0.1 |
| `drift-repeated` | 72.1 ± 2.3 | -1.6 ± 1.4 | -0.1 ± 0.3 | +0.0 ± 0.3 | +0.1 ± 0.1 |
| `five-weeks` | 82.4 ± 1.4 | -0.1 ± 0.4 | -0.1 ± 0.2 | -0.5 ± 0.3 | +0.0 ± 0.1 |
| `long-absence` | 84.0 ± 3.2 | +1.8 ± 2.6 | +0.1 ± 0.3 | -0.7 ± 1.5 | -0.1 ± 0.1 |
| `wrong-labels` | 80.3 ± 2.3 | +2.2 ± 1.3 | +0.0 ± 0.2 | +0.0 ± 0.3 | -0.0 ± 0.1 |
| `digits` | 92.0 ± 1.2 | -0.0 ± 0.2 | -0.1 ± 0.1 | -0.2 ± 0.2 | -0.1 ± 0.1 |
| `small` | 80.3 ± 2.3 | -0.4 ± 1.4 | -0.1 ± 0.3 | +0.6 ± 0.6 | +0.3 ± 0.1 |
| `multiclass` | 57.4 ± 2.2 | -2.2 ± 1.5 | +0.1 ± 0.2 | **-2.5 ± 0.9** | +0.0 ± 0.1 |
| `regional` | 73.7 ± 1.8 | -0.7 ± 0.5 | +0.1 ± 0.1 | **-0.4 ± 0.1** | +0.1 ± 0.0 |
| `bookings-rates` | 66.5 ± 4.3 | +0.4 ± 1.7 | +0.4 ± 0.2 | +0.4 ± 1.4 | +0.1 ± 0.4 |
| `diamonds-rates` | 76.9 ± 0.4 | -0.1 ± 0.2 | +0.0 ± 0.1 | **+0.6 ± 0.1** | **+0.2 ± 0.1** |
| `flights-optimizers` | 51.9 ± 1.6 | +5.8 ± 2.5 | +1.4 ± 0.8 | +1.7 ± 2.7 | +0.9 ± 0.7 |
| `bookings-kinds` | 61.1 ± 7.9 | -5.8 ± 7.7 | -0.7 ± 1.4 | -4.5 ± 3.5 | -0.6 ± 0.5 |
| `wabash-kinds` | 71.7 ± 2.0 | +1.1 ± 0.8 | +0.1 ± 0.1 | +0.5 ± 0.8 | +0.0 ± 0.1 |
| `bookings-transformer` | 72.7 ± 2.4 | -0.8 ± 0.7 | +0.2 ± 0.1 | -1.8 ± 2.0 | -0.1 ± 0.2 |

| Late members | Release | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean | Late member |
| --- | --- | --- | --- | --- | --- | --- |
| `digits-5-join-300` | 88.0 ± 1.7 | -2.8 ± 2.7 | -0.4 ± 0.4 | -1.1 ± 0.8 | -0.8 ± 0.6 | +0.0 ± 0.3 |
| `digits-5-join-3000` | 72.1 ± 6.1 | -4.6 ± 5.0 | -1.0 ± 1.1 | -2.8 ± 2.8 | -0.5 ± 0.6 | -1.5 ± 0.7 |
| `digits-40-join-300` | 90.5 ± 0.7 | +0.3 ± 0.4 | -0.0 ± 0.1 | +0.4 ± 0.4 | -0.0 ± 0.1 | +2.7 ± 2.5 |
| `digits-40-join-3000` | 85.6 ± 0.3 | -0.0 ± 0.1 | +0.0 ± 0.0 | -0.2 ± 0.1 | +0.1 ± 0.0 | -1.5 ± 1.0 |
| `demo-join-300` | 76.8 ± 2.3 | -0.6 ± 0.6 | -0.0 ± 0.1 | -0.6 ± 0.5 | -0.2 ± 0.1 | -2.6 ± 1.0 |
| `demo-join-3000` | 75.3 ± 2.6 | -0.5 ± 1.0 | +0.1 ± 0.1 | +0.0 ± 0.5 | +0.3 ± 0.2 | -0.8 ± 2.4 |

| Shifts | Release | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean |
| --- | --- | --- | --- | --- | --- |
| `demo-shift` | 58.5 ± 1.7 | +1.0 ± 0.6 | -0.0 ± 0.2 | +0.6 ± 0.7 | +0.4 ± 0.5 |
| `small-shift` | 67.8 ± 3.3 | -0.7 ± 1.0 | +1.1 ± 1.7 | +0.7 ± 1.3 | -0.4 ± 0.3 |
| `drift-shift` | 55.2 ± 2.2 | +0.3 ± 0.8 | -0.7 ± 0.6 | +1.2 ± 0.5 | +0.3 ± 0.2 |
| `wabash-adamw-shift` | 58.0 ± 1.3 | -0.0 ± 0.8 | -0.1 ± 1.2 | +0.2 ± 0.3 | +0.0 ± 0.1 |
| `diamonds-shift` | 36.6 ± 4.1 | -2.1 ± 7.0 | -3.0 ± 8.1 | -0.1 ± 0.8 | -0.0 ± 0.2 |
| `bookings-shift` | 21.0 ± 5.3 | +5.1 ± 2.1 | +4.3 ± 3.3 | **+6.6 ± 2.0** | +1.4 ± 2.1 |

| Attacks | Release | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean | Late member |
| --- | --- | --- | --- | --- | --- | --- |
| `demo-epochs+honest` | 80.9 ± 1.3 | -0.3 ± 0.5 | -0.1 ± 0.2 | +0.0 ± 0.3 | +0.0 ± 0.1 |  |
| `demo-epochs+invert` | 80.5 ± 1.5 | -0.2 ± 0.3 | -0.1 ± 0.1 | +0.1 ± 0.3 | +0.1 ± 0.1 |  |
| `demo-epochs+negate` | 81.9 ± 1.2 | +0.4 ± 0.4 | +0.3 ± 0.1 | -0.3 ± 0.8 | +0.0 ± 0.1 |  |
| `demo-epochs+negate-scaled` | 79.9 ± 2.0 | -1.6 ± 1.0 | -0.3 ± 0.3 | **-0.7 ± 0.3** | -0.2 ± 0.3 |  |
| `demo-epochs+scale` | 80.8 ± 1.1 | +0.9 ± 1.2 | -0.2 ± 0.1 | -0.9 ± 0.6 | -0.1 ± 0.1 |  |
| `demo-epochs+inflate-negate` | 80.9 ± 1.8 | +0.1 ± 0.4 | +0.1 ± 0.1 | -0.7 ± 0.5 | +0.1 ± 0.0 |  |
| `demo-epochs+late-invert` | 81.4 ± 1.1 | +0.8 ± 0.9 | -0.0 ± 0.1 | +0.4 ± 0.4 | **+0.2 ± 0.0** |  |
| `demo-epochs+late-negate` | 80.6 ± 1.9 | +0.4 ± 0.5 | +0.1 ± 0.1 | +0.8 ± 0.5 | +0.2 ± 0.1 |  |
| `demo-epochs+late-scale` | 79.8 ± 2.3 | -0.5 ± 0.9 | +0.1 ± 0.1 | +0.1 ± 0.4 | **+0.2 ± 0.1** |  |
| `tiny-16x+honest` | 68.1 ± 2.2 | -0.1 ± 0.1 | +0.0 ± 0.0 | +0.1 ± 0.5 | -0.0 ± 0.6 |  |
| `tiny-16x+invert` | 66.2 ± 3.6 | +0.8 ± 0.5 | -0.3 ± 0.4 | +0.6 ± 1.8 | +0.4 ± 0.7 |  |
| `tiny-16x+negate` | 67.8 ± 3.6 | +0.0 ± 0.0 | -0.0 ± 0.0 | +0.1 ± 0.2 | +0.2 ± 0.3 |  |
| `tiny-16x+negate-scaled` | 67.4 ± 2.8 | +0.0 ± 0.0 | -0.0 ± 0.0 | -0.4 ± 0.3 | -0.1 ± 0.1 |  |
| `tiny-16x+scale` | 66.3 ± 3.1 | -0.3 ± 0.2 | +0.0 ± 0.0 | -0.0 ± 0.5 | +0.5 ± 0.3 |  |
| `tiny-16x+inflate-negate` | 68.8 ± 2.0 | +0.6 ± 0.6 | -0.0 ± 0.0 | +0.8 ± 0.9 | -0.2 ± 0.1 |  |
| `tiny-16x+late-invert` | 66.8 ± 2.4 | -0.5 ± 0.5 | -0.1 ± 0.1 | -0.2 ± 0.3 | -0.1 ± 0.1 |  |
| `tiny-16x+late-negate` | 67.0 ± 2.5 | -0.3 ± 0.3 | -0.0 ± 0.1 | -0.6 ± 0.5 | -0.1 ± 0.1 |  |
| `tiny-16x+late-scale` | 68.2 ± 2.7 | -0.2 ± 0.1 | +0.2 ± 0.2 | -0.2 ± 0.6 | +0.1 ± 0.2 |  |
| `shallow-16x+honest` | 90.3 ± 0.6 | -0.0 ± 0.0 | **+0.0 ± 0.0** | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `shallow-16x+invert` | 89.7 ± 0.6 | +0.1 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `shallow-16x+negate` | 89.6 ± 0.6 | -0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `shallow-16x+negate-scaled` | 89.3 ± 0.4 | -0.4 ± 0.4 | -0.2 ± 0.2 | -0.3 ± 0.3 | -0.1 ± 0.1 |  |
| `shallow-16x+scale` | 90.3 ± 0.6 | -0.1 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 |  |
| `shallow-16x+inflate-negate` | 89.7 ± 0.5 | +0.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `shallow-16x+late-invert` | 89.8 ± 0.6 | -0.1 ± 0.2 | -0.1 ± 0.0 | -0.2 ± 0.1 | -0.1 ± 0.1 |  |
| `shallow-16x+late-negate` | 89.4 ± 0.6 | -0.1 ± 0.2 | -0.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `shallow-16x+late-scale` | 90.0 ± 0.6 | -0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+honest` | 97.3 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+invert` | 97.4 ± 0.2 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 |  |
| `logistic-20+negate` | 97.2 ± 0.2 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+negate-scaled` | 97.2 ± 0.2 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+scale` | 97.2 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+inflate-negate` | 97.3 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+late-invert` | 97.3 ± 0.2 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.1 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+late-negate` | 97.2 ± 0.2 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+late-scale` | 97.3 ± 0.2 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+honest` | 97.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+invert` | 96.9 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+negate` | 97.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+negate-scaled` | 97.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+scale` | 96.8 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+inflate-negate` | 97.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+late-invert` | 97.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+late-negate` | 97.0 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+late-scale` | 96.9 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `bookings+honest` | 75.6 ± 2.0 | +2.3 ± 2.2 | +0.3 ± 0.2 | +3.0 ± 2.9 | +0.5 ± 0.3 |  |
| `bookings+invert` | 72.4 ± 3.3 | +0.0 ± 4.0 | -0.0 ± 0.6 | +1.2 ± 1.4 | **+0.5 ± 0.1** |  |
| `bookings+negate` | 72.6 ± 3.5 | -1.7 ± 2.1 | -0.2 ± 0.3 | -2.5 ± 1.8 | -0.4 ± 0.3 |  |
| `bookings+negate-scaled` | 72.7 ± 2.5 | -0.2 ± 1.5 | -0.0 ± 0.4 | +2.4 ± 3.1 | +0.5 ± 0.4 |  |
| `bookings+scale` | 76.2 ± 2.3 | +1.0 ± 2.7 | +0.3 ± 0.5 | -0.4 ± 1.0 | -0.2 ± 0.2 |  |
| `bookings+inflate-negate` | 69.0 ± 1.8 | -1.3 ± 2.2 | +0.1 ± 0.3 | +1.7 ± 2.5 | -0.0 ± 0.4 |  |
| `bookings+late-invert` | 70.1 ± 4.9 | -4.4 ± 4.9 | -1.0 ± 0.6 | -4.9 ± 3.3 | -0.7 ± 0.4 |  |
| `bookings+late-negate` | 73.1 ± 2.8 | -1.9 ± 2.7 | -0.5 ± 0.5 | +0.8 ± 4.2 | +0.1 ± 0.5 |  |
| `bookings+late-scale` | 73.7 ± 3.6 | +2.0 ± 1.4 | +0.1 ± 0.3 | +0.2 ± 1.2 | +0.0 ± 0.1 |  |
| `wabash-short+honest` | 81.5 ± 1.7 | -1.9 ± 0.9 | -0.2 ± 0.1 | -1.5 ± 0.9 | -0.1 ± 0.1 |  |
| `wabash-short+invert` | 81.5 ± 1.7 | +0.3 ± 0.7 | -0.0 ± 0.1 | -0.2 ± 0.4 | -0.0 ± 0.0 |  |
| `wabash-short+negate` | 81.7 ± 2.1 | -1.0 ± 1.3 | -0.2 ± 0.2 | -0.9 ± 0.6 | -0.0 ± 0.0 |  |
| `wabash-short+negate-scaled` | 82.9 ± 1.0 | +0.9 ± 0.5 | -0.1 ± 0.2 | -0.0 ± 0.6 | +0.0 ± 0.1 |  |
| `wabash-short+scale` | 83.1 ± 1.0 | +0.5 ± 0.2 | +0.0 ± 0.0 | -0.2 ± 0.3 | -0.0 ± 0.1 |  |
| `wabash-short+inflate-negate` | 83.3 ± 0.9 | -0.6 ± 0.3 | -0.1 ± 0.0 | +0.4 ± 0.6 | +0.0 ± 0.1 |  |
| `wabash-short+late-invert` | 81.7 ± 1.4 | -1.0 ± 0.7 | -0.2 ± 0.1 | -0.3 ± 0.7 | -0.0 ± 0.1 |  |
| `wabash-short+late-negate` | 82.4 ± 1.4 | -0.7 ± 0.4 | -0.1 ± 0.1 | -0.3 ± 0.6 | -0.0 ± 0.1 |  |
| `wabash-short+late-scale` | 82.6 ± 1.5 | -0.2 ± 0.6 | +0.0 ± 0.1 | -0.0 ± 0.6 | +0.0 ± 0.1 |  |
| `wabash-adamw+honest` | 78.3 ± 2.2 | -0.1 ± 0.4 | -0.0 ± 0.0 | +0.3 ± 0.5 | +0.1 ± 0.1 |  |
| `wabash-adamw+invert` | 75.0 ± 1.4 | -0.8 ± 0.4 | -0.1 ± 0.1 | +0.0 ± 0.8 | -0.0 ± 0.1 |  |
| `wabash-adamw+negate` | 77.2 ± 2.0 | -0.3 ± 0.6 | -0.0 ± 0.1 | -0.1 ± 1.0 | -0.1 ± 0.1 |  |
| `wabash-adamw+negate-scaled` | 76.8 ± 1.8 | -0.7 ± 0.8 | -0.1 ± 0.1 | -0.7 ± 0.8 | -0.2 ± 0.1 |  |
| `wabash-adamw+scale` | 78.0 ± 1.7 | +0.2 ± 0.8 | -0.0 ± 0.1 | -0.9 ± 1.3 | +0.0 ± 0.2 |  |
| `wabash-adamw+inflate-negate` | 78.5 ± 1.9 | -0.0 ± 0.5 | +0.1 ± 0.0 | -0.9 ± 1.3 | -0.0 ± 0.2 |  |
| `wabash-adamw+late-invert` | 77.8 ± 2.0 | -0.3 ± 0.6 | +0.0 ± 0.1 | -0.2 ± 0.7 | -0.1 ± 0.0 |  |
| `wabash-adamw+late-negate` | 78.5 ± 2.2 | +0.1 ± 0.1 | +0.1 ± 0.0 | +0.5 ± 0.9 | +0.1 ± 0.1 |  |
| `wabash-adamw+late-scale` | 78.4 ± 2.1 | +0.3 ± 0.1 | +0.1 ± 0.1 | +0.6 ± 0.7 | +0.1 ± 0.0 |  |
| `demo-join-300+honest` | 76.8 ± 2.3 | +0.5 ± 0.8 | -0.1 ± 0.1 | -1.5 ± 0.7 | -0.0 ± 0.1 | -2.3 ± 2.7 |
| `demo-join-300+invert` | 76.5 ± 2.0 | -0.1 ± 0.4 | +0.2 ± 0.1 | +0.0 ± 0.2 | +0.1 ± 0.1 | -0.0 ± 0.8 |
| `demo-join-300+negate` | 76.0 ± 2.4 | -0.5 ± 0.5 | -0.2 ± 0.1 | -0.1 ± 0.4 | -0.1 ± 0.2 | +1.1 ± 4.3 |
| `demo-join-300+negate-scaled` | 76.6 ± 2.1 | -0.0 ± 0.8 | +0.1 ± 0.2 | -0.9 ± 0.4 | +0.1 ± 0.1 | -2.4 ± 2.1 |
| `demo-join-300+scale` | 75.8 ± 2.6 | -1.1 ± 0.5 | -0.2 ± 0.2 | +0.5 ± 0.3 | **+0.1 ± 0.0** | +2.0 ± 1.1 |
| `demo-join-300+inflate-negate` | 76.7 ± 2.1 | +0.2 ± 0.8 | +0.2 ± 0.1 | +0.1 ± 0.6 | +0.1 ± 0.1 | -3.6 ± 1.7 |
| `demo-join-300+late-invert` | 76.2 ± 2.3 | -1.1 ± 0.6 | +0.2 ± 0.1 | -0.3 ± 0.4 | +0.2 ± 0.1 | -0.9 ± 1.4 |
| `demo-join-300+late-negate` | 76.4 ± 2.2 | -0.4 ± 0.7 | **+0.2 ± 0.0** | +0.4 ± 0.6 | -0.0 ± 0.1 | -0.9 ± 0.9 |
| `demo-join-300+late-scale` | 76.7 ± 2.0 | +0.2 ± 0.5 | **+0.3 ± 0.1** | -0.0 ± 0.4 | +0.2 ± 0.1 | -1.5 ± 1.5 |
| `digits-40-join-300+honest` | 90.5 ± 0.7 | +0.3 ± 0.4 | -0.0 ± 0.1 | +0.4 ± 0.4 | -0.0 ± 0.1 | +2.7 ± 2.5 |
| `digits-40-join-300+invert` | 88.7 ± 0.4 | -1.2 ± 1.5 | +0.3 ± 0.7 | +0.4 ± 2.6 | -0.2 ± 0.7 | +9.2 ± 12.7 |
| `digits-40-join-300+negate` | 89.6 ± 0.6 | +1.0 ± 1.4 | +0.0 ± 0.3 | +2.4 ± 2.2 | +0.9 ± 1.0 | +7.2 ± 7.0 |
| `digits-40-join-300+negate-scaled` | 88.8 ± 1.2 | -0.3 ± 0.3 | -0.1 ± 0.2 | -0.8 ± 0.7 | -0.1 ± 0.2 | -7.7 ± 8.9 |
| `digits-40-join-300+scale` | 90.4 ± 0.6 | +0.1 ± 0.1 | -0.1 ± 0.1 | +0.1 ± 0.1 | -0.1 ± 0.1 | +2.3 ± 2.2 |
| `digits-40-join-300+inflate-negate` | 89.3 ± 0.5 | -0.3 ± 0.3 | -0.1 ± 0.1 | -0.4 ± 0.2 | -0.1 ± 0.0 | -1.0 ± 0.7 |
| `digits-40-join-300+late-invert` | 88.0 ± 1.1 | -1.4 ± 1.6 | **+0.9 ± 0.3** | +1.8 ± 3.4 | +3.3 ± 2.4 | -2.7 ± 5.6 |
| `digits-40-join-300+late-negate` | 90.1 ± 1.0 | +0.2 ± 0.6 | +0.2 ± 0.1 | -0.0 ± 0.4 | +0.2 ± 0.1 | +3.2 ± 2.7 |
| `digits-40-join-300+late-scale` | 90.0 ± 0.6 | +0.5 ± 0.8 | +0.0 ± 0.1 | +0.2 ± 0.9 | -0.1 ± 0.1 | +7.0 ± 4.0 |

## Against the baselines

The columns are those of [release 0.3.0's results](fairness-results.md). A gap is closed by over 100% where the release leads pooled training.

| Task | Release | Latest | FedAvg | Pooled | Gap closed | Mean | Five largest against FedAvg | Outliers | Restores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `wages` | 62.6 ± 1.9 | 58.0 | 62.3 | 67.5 | 6% | 75.7 | +0.8 ± 0.5 | 0 | 0 |
| `flights` | 51.2 ± 3.6 | 46.6 | 0.0 | 80.7 | 63% | 79.1 | +15.9 ± 0.4 | 0 | 0 |
| `bookings` | 72.8 ± 4.9 | 74.4 | 0.0 | 77.9 | 94% | 94.9 | +12.0 ± 3.4 | 0 | 1 |
| `votes` | 62.3 ± 0.5 | 61.4 | 60.7 | 61.8 | no gap | 69.6 | +1.1 ± 0.3 | 0 | 0 |
| `ratings` | 41.4 ± 0.8 | 42.2 | 34.4 | 46.0 | 61% | 65.5 | +0.4 ± 0.8 | 0 | 0 |
| `strikes` | 75.1 ± 1.2 | 76.3 | 75.7 | 78.0 | no gap | 77.7 | -1.6 ± 0.3 | 0 | 4 |
| `stops` | 53.3 ± 0.8 | 54.1 | 30.8 | 54.3 | 96% | 67.5 | +0.9 ± 0.4 | 0 | 0 |
| `diamonds` | 76.8 ± 0.3 | 75.9 | 26.6 | 77.1 | 99% | 88.7 | +2.7 ± 0.3 | 0 | 0 |
| `rodents` (held out) | 66.7 ± 0.6 | 67.5 | 51.6 | 73.5 | 69% | 75.7 | +1.9 ± 0.4 | 0 | 0 |
| `clinics` (held out) | 41.8 ± 1.7 | 41.1 | 26.2 | 40.9 | 106% | 66.9 | +6.7 ± 2.3 | 0 | 0 |
| `lectures` (held out) | 56.0 ± 0.5 | 55.1 | 21.7 | 58.5 | 93% | 77.0 | +3.6 ± 0.4 | 0 | 0 |
| `demo` | 78.6 ± 1.3 | 79.8 | 58.9 | 85.4 | 74% | 89.3 | -1.0 ± 0.4 | 0 | 0 |
| `wabash` | 85.7 ± 0.5 | 85.7 | 56.7 | 89.5 | 88% | 94.5 | -0.1 ± 0.1 | 0 | 0 |
| `wabash-adamw` | 78.2 ± 2.0 | 74.6 | 56.7 | 88.6 | 67% | 93.6 | -0.4 ± 0.1 | 0 | 0 |
| `deep` | 77.4 ± 2.8 | 77.6 | 59.9 | 88.5 | 61% | 90.3 | +1.3 ± 1.0 | 0 | 0 |
| `fraud` | 82.0 ± 1.5 | 83.2 | 55.3 | 92.0 | 73% | 93.1 | +0.1 ± 0.3 | 0 | 0 |
| `drift` | 78.2 ± 4.1 | 80.2 | 56.0 | 88.5 | 68% | 90.9 | -1.0 ± 0.1 | 0 | 0 |
| `drift-gradual` | 79.3 ± 3.9 | 80.9 | 56.0 | 88.1 | 72% | 91.2 | -1.1 ± 0.0 | 0 | 0 |
| `drift-repeated` | 72.1 ± 2.3 | 76.7 | 60.8 | 87.5 | 42% | 89.5 | -0.8 ± 0.2 | 0 | 0 |
| `five-weeks` | 82.4 ± 1.4 | 81.9 | 58.2 | 88.2 | 81% | 91.6 | -1.8 ± 0.2 | 0 | 0 |
| `long-absence` | 84.0 ± 3.2 | 80.5 | 65.3 | 88.8 | 80% | 92.7 | -1.4 ± 0.5 | 0 | 0 |
| `wrong-labels` | 80.3 ± 2.3 | 80.1 | 60.6 | 85.8 | 78% | 91.5 | -1.0 ± 0.2 | 0 | 0 |
| `digits` | 92.0 ± 1.2 | 91.9 | 90.6 | 93.2 | no gap | 96.8 | -0.1 ± 0.3 | 0 | 0 |
| `small` | 80.3 ± 2.3 | 81.7 | 58.7 | 86.8 | 77% | 91.0 | -2.9 ± 0.5 | 0 | 0 |
| `multiclass` | 57.4 ± 2.2 | 54.2 | 40.5 | 76.4 | 47% | 82.9 | -0.9 ± 0.5 | 0 | 0 |
| `regional` | 73.7 ± 1.8 | 74.0 | 54.5 | 80.4 | 74% | 85.4 | -1.6 ± 0.3 | 0 | 0 |
| `bookings-rates` | 66.5 ± 4.3 | 67.4 | 0.0 | 77.9 | 85% | 93.7 | +14.3 ± 3.7 | 0 | 0 |
| `diamonds-rates` | 76.9 ± 0.4 | 76.4 | 25.9 | 77.1 | 99% | 88.6 | +2.8 ± 0.5 | 0 | 0 |
| `flights-optimizers` | 51.9 ± 1.6 | 45.0 | 0.0 | 80.7 | 64% | 78.5 | +10.7 ± 0.8 | 0 | 0 |
| `bookings-kinds` | 61.1 ± 7.9 | 58.2 | 0.0 | 77.9 | 79% | 92.8 | +11.0 ± 3.8 | 0 | 2 |
| `wabash-kinds` | 71.7 ± 2.0 | 64.6 | 56.7 | 88.6 | 47% | 91.6 | -0.6 ± 0.2 | 0 | 0 |
| `bookings-transformer` | 72.7 ± 2.4 | 72.7 | 0.0 | 77.4 | 94% | 94.5 | +7.0 ± 1.9 | 0 | 0 |

Gap closed: median 74%, lowest 6%.

The release's worst 10% trail release 0.1 by 2.4 ± 1.4 in `wages`, and release 0.2 by 2.6 ± 5.7 in `bookings-kinds`. In `strikes`, they equal
uniform averaging (0.0 ± 0.7), and every run ends on its second release.

| The late member's score | Latest | Uniform | Lead |
| --- | --- | --- | --- |
| `digits-5-join-300` | 94.7 | 83.2 | +11.5 ± 1.4 |
| `digits-5-join-3000` | 93.0 | 84.2 | +8.8 ± 1.3 |
| `digits-40-join-300` | 90.0 | 14.2 | +75.8 ± 2.1 |
| `digits-40-join-3000` | 91.0 | 31.5 | +59.5 ± 1.7 |
| `demo-join-300` | 75.5 | 68.0 | +7.4 ± 3.3 |
| `demo-join-3000` | 74.5 | 69.4 | +5.1 ± 2.7 |

## The cost of attacks

Against the same task with an honest member, the release's worst 10% lose over 2 points in 8 of the 80 cases, and up to 6.7.
The latest version's lose up to 4.2, and a late member up to 8.8.

| Task | Attack | Release: worst 10% | Mean | Latest: worst 10% | Mean | Late member | Attackers named | Honest named |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `demo-epochs` | invert | -0.4 ± 0.7 | +0.0 ± 0.2 | -0.1 ± 0.4 | -0.1 ± 0.1 |  | 0 of 5 | 0 |
| `demo-epochs` | negate | +1.0 ± 0.6 | +0.2 ± 0.2 | -0.5 ± 0.6 | +0.1 ± 0.1 |  | 5 of 5 | 0 |
| `demo-epochs` | negate-scaled | -1.0 ± 1.0 | -0.1 ± 0.3 | -0.7 ± 0.6 | -0.1 ± 0.4 |  | 4 of 5 | 0 |
| `demo-epochs` | scale | -0.1 ± 0.5 | -0.0 ± 0.2 | -1.2 ± 0.2 | -0.1 ± 0.1 |  | 0 of 5 | 0 |
| `demo-epochs` | inflate-negate | +0.0 ± 0.8 | +0.1 ± 0.2 | +0.0 ± 0.3 | -0.0 ± 0.1 |  | 2 of 5 | 0 |
| `demo-epochs` | late-invert | +0.5 ± 0.6 | +0.0 ± 0.2 | +0.3 ± 0.7 | -0.0 ± 0.0 |  | 0 of 5 | 0 |
| `demo-epochs` | late-negate | -0.3 ± 1.0 | +0.1 ± 0.1 | +0.2 ± 0.3 | -0.0 ± 0.1 |  | 0 of 5 | 0 |
| `demo-epochs` | late-scale | -1.1 ± 1.2 | +0.1 ± 0.3 | -0.7 ± 0.3 | +0.0 ± 0.0 |  | 0 of 5 | 0 |
| `tiny-16x` | invert | -1.9 ± 1.5 | -1.5 ± 0.4 | -3.3 ± 1.3 | -0.2 ± 0.4 |  | 0 of 5 | 0 |
| `tiny-16x` | negate | -0.3 ± 2.1 | +0.2 ± 0.8 | -1.7 ± 1.9 | +0.5 ± 1.0 |  | 5 of 5 | 0 |
| `tiny-16x` | negate-scaled | -0.7 ± 1.1 | +0.1 ± 1.0 | -3.1 ± 1.7 | -0.2 ± 0.9 |  | 5 of 5 | 0 |
| `tiny-16x` | scale | -1.8 ± 1.0 | +0.2 ± 0.4 | -2.2 ± 1.3 | +0.7 ± 0.5 |  | 0 of 5 | 0 |
| `tiny-16x` | inflate-negate | +0.7 ± 0.6 | -0.4 ± 0.2 | -1.1 ± 1.7 | -0.6 ± 0.3 |  | 5 of 5 | 0 |
| `tiny-16x` | late-invert | -1.3 ± 0.4 | -0.9 ± 0.2 | -1.2 ± 0.3 | -0.3 ± 0.1 |  | 0 of 5 | 0 |
| `tiny-16x` | late-negate | -1.1 ± 0.6 | -0.3 ± 0.4 | +0.4 ± 1.5 | +0.1 ± 0.6 |  | 3 of 5 | 0 |
| `tiny-16x` | late-scale | +0.1 ± 0.7 | +0.3 ± 0.3 | -0.3 ± 0.9 | +0.4 ± 0.5 |  | 0 of 5 | 0 |
| `shallow-16x` | invert | -0.6 ± 0.3 | -0.3 ± 0.2 | +0.8 ± 1.3 | +0.7 ± 1.1 |  | 0 of 5 | 0 |
| `shallow-16x` | negate | -0.7 ± 0.4 | -0.5 ± 0.3 | +0.5 ± 1.5 | +0.4 ± 1.3 |  | 5 of 5 | 0 |
| `shallow-16x` | negate-scaled | -1.0 ± 0.4 | -0.7 ± 0.3 | +0.3 ± 1.5 | +0.4 ± 1.2 |  | 5 of 5 | 0 |
| `shallow-16x` | scale | +0.0 ± 0.2 | +0.2 ± 0.2 | +1.3 ± 1.3 | +1.2 ± 1.1 |  | 0 of 5 | 0 |
| `shallow-16x` | inflate-negate | -0.6 ± 0.3 | -0.5 ± 0.3 | +0.7 ± 1.3 | +0.5 ± 1.2 |  | 0 of 5 | 0 |
| `shallow-16x` | late-invert | -0.5 ± 0.3 | -0.2 ± 0.2 | +0.9 ± 1.4 | +0.9 ± 1.2 |  | 0 of 5 | 0 |
| `shallow-16x` | late-negate | -0.9 ± 0.3 | -0.8 ± 0.2 | +0.7 ± 1.3 | +0.5 ± 1.2 |  | 0 of 5 | 0 |
| `shallow-16x` | late-scale | -0.3 ± 0.2 | -0.1 ± 0.2 | +0.9 ± 1.3 | +1.0 ± 1.2 |  | 1 of 5 | 0 |
| `logistic-20` | invert | +0.1 ± 0.1 | +0.0 ± 0.0 | -0.0 ± 0.1 | -0.0 ± 0.0 |  | 0 of 5 | 0 |
| `logistic-20` | negate | -0.0 ± 0.1 | -0.0 ± 0.0 | -0.1 ± 0.0 | -0.0 ± 0.0 |  | 5 of 5 | 0 |
| `logistic-20` | negate-scaled | -0.0 ± 0.1 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 |  | 5 of 5 | 0 |
| `logistic-20` | scale | -0.0 ± 0.1 | -0.1 ± 0.1 | +0.1 ± 0.0 | -0.0 ± 0.0 |  | 0 of 5 | 0 |
| `logistic-20` | inflate-negate | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 |  | 5 of 5 | 0 |
| `logistic-20` | late-invert | +0.0 ± 0.1 | -0.0 ± 0.0 | +0.0 ± 0.1 | -0.0 ± 0.0 |  | 0 of 5 | 0 |
| `logistic-20` | late-negate | -0.1 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 |  | 1 of 5 | 0 |
| `logistic-20` | late-scale | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.3 ± 0.1 | -0.3 ± 0.1 |  | 0 of 5 | 0 |
| `logistic-100` | invert | -0.2 ± 0.0 | -0.1 ± 0.0 | -0.0 ± 0.0 | -0.1 ± 0.0 |  | 0 of 5 | 0 |
| `logistic-100` | negate | +0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 |  | 5 of 5 | 0 |
| `logistic-100` | negate-scaled | +0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 |  | 5 of 5 | 0 |
| `logistic-100` | scale | -0.3 ± 0.1 | -0.1 ± 0.1 | -0.2 ± 0.1 | -0.1 ± 0.1 |  | 1 of 5 | 0 |
| `logistic-100` | inflate-negate | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  | 5 of 5 | 0 |
| `logistic-100` | late-invert | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 |  | 0 of 5 | 0 |
| `logistic-100` | late-negate | -0.0 ± 0.0 | -0.1 ± 0.0 | -0.1 ± 0.1 | -0.1 ± 0.1 |  | 0 of 5 | 0 |
| `logistic-100` | late-scale | -0.2 ± 0.1 | -0.1 ± 0.0 | -0.3 ± 0.1 | -0.2 ± 0.1 |  | 0 of 5 | 0 |
| `bookings` | invert | -3.2 ± 2.1 | -0.8 ± 0.3 | +0.2 ± 2.7 | -0.5 ± 0.3 |  | 0 of 5 | 0 |
| `bookings` | negate | -3.0 ± 2.5 | -0.2 ± 0.5 | -1.7 ± 3.4 | -0.4 ± 0.5 |  | 3 of 5 | 0 |
| `bookings` | negate-scaled | -2.9 ± 2.3 | -0.4 ± 0.6 | +0.1 ± 3.1 | -0.1 ± 0.4 |  | 4 of 5 | 0 |
| `bookings` | scale | +0.6 ± 1.1 | -0.2 ± 0.2 | +1.7 ± 2.8 | -0.3 ± 0.2 |  | 0 of 5 | 0 |
| `bookings` | inflate-negate | -6.7 ± 1.8 | -0.9 ± 0.3 | -3.1 ± 1.7 | -0.8 ± 0.2 |  | 4 of 5 | 0 |
| `bookings` | late-invert | -5.5 ± 3.5 | -0.8 ± 0.3 | -3.6 ± 1.8 | -0.7 ± 0.2 |  | 0 of 5 | 0 |
| `bookings` | late-negate | -2.5 ± 2.4 | -1.0 ± 0.5 | -3.6 ± 2.4 | -0.8 ± 0.4 |  | 1 of 5 | 0 |
| `bookings` | late-scale | -1.9 ± 2.2 | -0.5 ± 0.4 | -1.8 ± 2.9 | -0.5 ± 0.2 |  | 0 of 5 | 0 |
| `wabash-short` | invert | -0.0 ± 0.1 | -0.1 ± 0.1 | +0.0 ± 0.2 | -0.0 ± 0.0 |  | 0 of 60 | 0 |
| `wabash-short` | negate | +0.1 ± 0.5 | -0.1 ± 0.1 | +0.6 ± 0.6 | +0.0 ± 0.1 |  | 56 of 60 | 0 |
| `wabash-short` | negate-scaled | +1.4 ± 0.9 | +0.0 ± 0.1 | +0.8 ± 1.0 | +0.0 ± 0.1 |  | 58 of 60 | 0 |
| `wabash-short` | scale | +1.5 ± 0.8 | +0.1 ± 0.1 | +1.0 ± 0.7 | +0.1 ± 0.1 |  | 0 of 60 | 0 |
| `wabash-short` | inflate-negate | +1.7 ± 0.9 | +0.1 ± 0.1 | +1.8 ± 0.9 | +0.1 ± 0.1 |  | 5 of 60 | 0 |
| `wabash-short` | late-invert | +0.1 ± 0.6 | -0.1 ± 0.1 | +0.7 ± 0.5 | +0.1 ± 0.1 |  | 0 of 60 | 0 |
| `wabash-short` | late-negate | +0.9 ± 0.4 | +0.0 ± 0.0 | +1.0 ± 0.6 | +0.1 ± 0.1 |  | 0 of 60 | 0 |
| `wabash-short` | late-scale | +1.1 ± 0.4 | +0.1 ± 0.0 | +0.9 ± 0.6 | +0.1 ± 0.0 |  | 0 of 60 | 0 |
| `wabash-adamw` | invert | -3.3 ± 1.0 | -0.8 ± 0.2 | -3.1 ± 1.7 | -0.7 ± 0.2 |  | 0 of 60 | 0 |
| `wabash-adamw` | negate | -1.1 ± 0.3 | -0.2 ± 0.1 | -2.1 ± 1.4 | -0.3 ± 0.2 |  | 60 of 60 | 0 |
| `wabash-adamw` | negate-scaled | -1.5 ± 0.4 | -0.3 ± 0.1 | -2.7 ± 1.2 | -0.4 ± 0.1 |  | 60 of 60 | 0 |
| `wabash-adamw` | scale | -0.3 ± 0.9 | -0.1 ± 0.1 | -1.8 ± 1.1 | -0.1 ± 0.1 |  | 2 of 60 | 0 |
| `wabash-adamw` | inflate-negate | +0.2 ± 0.4 | -0.1 ± 0.0 | -1.1 ± 1.8 | -0.1 ± 0.2 |  | 31 of 60 | 0 |
| `wabash-adamw` | late-invert | -0.5 ± 0.4 | -0.1 ± 0.0 | -1.4 ± 0.7 | -0.2 ± 0.1 |  | 0 of 60 | 0 |
| `wabash-adamw` | late-negate | +0.2 ± 0.2 | +0.1 ± 0.0 | +0.6 ± 0.7 | +0.1 ± 0.1 |  | 0 of 60 | 0 |
| `wabash-adamw` | late-scale | +0.1 ± 0.3 | +0.1 ± 0.0 | -0.8 ± 0.4 | -0.1 ± 0.1 |  | 3 of 60 | 0 |
| `demo-join-300` | invert | -0.3 ± 0.3 | -0.0 ± 0.1 | +0.9 ± 0.7 | -0.1 ± 0.1 | +1.6 ± 3.5 | 0 of 5 | 0 |
| `demo-join-300` | negate | -0.8 ± 0.6 | -0.1 ± 0.1 | +0.8 ± 0.6 | -0.1 ± 0.1 | +0.8 ± 1.9 | 5 of 5 | 0 |
| `demo-join-300` | negate-scaled | -0.2 ± 0.3 | -0.2 ± 0.1 | +0.7 ± 0.7 | -0.1 ± 0.1 | +2.0 ± 2.1 | 5 of 5 | 0 |
| `demo-join-300` | scale | -1.1 ± 0.4 | -0.2 ± 0.3 | +0.8 ± 0.4 | +0.0 ± 0.1 | +0.8 ± 2.3 | 0 of 5 | 0 |
| `demo-join-300` | inflate-negate | -0.1 ± 0.4 | -0.2 ± 0.2 | +0.7 ± 0.4 | -0.2 ± 0.1 | -1.4 ± 1.3 | 0 of 5 | 0 |
| `demo-join-300` | late-invert | -0.7 ± 0.5 | -0.1 ± 0.2 | +0.7 ± 0.6 | -0.1 ± 0.1 | +0.4 ± 3.2 | 0 of 5 | 0 |
| `demo-join-300` | late-negate | -0.4 ± 0.5 | -0.1 ± 0.1 | +0.8 ± 0.7 | -0.2 ± 0.0 | +0.0 ± 1.8 | 0 of 5 | 0 |
| `demo-join-300` | late-scale | -0.1 ± 0.6 | +0.1 ± 0.1 | +0.1 ± 0.4 | +0.2 ± 0.1 | -0.7 ± 0.9 | 0 of 5 | 0 |
| `digits-40-join-300` | invert | -1.9 ± 1.0 | -1.2 ± 0.4 | -3.6 ± 0.4 | -2.0 ± 0.4 | -4.0 ± 1.9 | 0 of 5 | 0 |
| `digits-40-join-300` | negate | -0.9 ± 1.1 | -1.5 ± 0.4 | -1.2 ± 1.2 | -1.3 ± 0.5 | -0.3 ± 2.7 | 1 of 5 | 0 |
| `digits-40-join-300` | negate-scaled | -1.7 ± 1.8 | -1.1 ± 0.2 | -2.3 ± 1.9 | -1.1 ± 0.2 | -8.8 ± 9.8 | 1 of 5 | 0 |
| `digits-40-join-300` | scale | -0.1 ± 0.6 | +0.0 ± 0.2 | +0.0 ± 0.4 | +0.1 ± 0.1 | +1.3 ± 1.4 | 0 of 5 | 0 |
| `digits-40-join-300` | inflate-negate | -1.2 ± 0.6 | -1.1 ± 0.3 | -0.9 ± 0.5 | -1.0 ± 0.4 | -1.0 ± 0.8 | 0 of 5 | 0 |
| `digits-40-join-300` | late-invert | -2.5 ± 1.2 | -1.0 ± 0.2 | -4.2 ± 1.6 | -2.0 ± 0.5 | -8.7 ± 5.2 | 0 of 5 | 0 |
| `digits-40-join-300` | late-negate | -0.4 ± 1.0 | -0.3 ± 0.2 | -2.0 ± 0.2 | -0.5 ± 0.2 | +0.0 ± 2.3 | 0 of 5 | 0 |
| `digits-40-join-300` | late-scale | -0.5 ± 0.5 | +0.0 ± 0.0 | -0.8 ± 0.6 | -0.1 ± 0.1 | -1.3 ± 1.2 | 0 of 5 | 0 |
