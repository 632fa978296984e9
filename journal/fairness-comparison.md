# Policy version 5 against release 0.3.0

Commit 5ad2462 and release 0.3.0 (ce98c64) each ran 134 tasks of `benchmarks/fairness.py` on seeds 9100-9104, which nothing had
used, with the default settings and encodings. Each run is `run_task(TASKS[name], FAIR, seed)` in that commit's checkout.
Not run: `large`, and the baselines of tasks other than `wabash` and `wabash-adamw`.

The averages do not change, but [three tasks were lower](bugs/policy-fixes-lower-three-tasks.md): two through bugs that are now fixed, and one by chance. An attack costs the release's worst 10% over 2 points
in 8 of 80 cases: up to 7.3, and 7.7 in the latest version.

"Release" is the score of the release's worst 10% on 5ad2462. The other columns are paired changes in points, ± the standard error.
Bold marks a change outside the 95% interval of a paired t-test. Of 542 changes, 8 are below it and 4 above. Chance gives
up to 14 on each side, and this test misses a large change on one seed.

| Mean over | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean |
| --- | --- | --- | --- | --- |
| Tasks | +0.1 ± 0.2 | -0.0 ± 0.1 | +0.1 ± 0.2 | +0.1 ± 0.1 |
| Late members | -0.7 ± 0.9 | -0.2 ± 0.1 | -0.9 ± 0.6 | -0.2 ± 0.1 |
| Shifts | +0.9 ± 1.8 | -0.4 ± 2.6 | +1.7 ± 0.9 | +0.7 ± 0.3 |
| Attacks | -0.2 ± 0.2 | -0.1 ± 0.1 | -0.1 ± 0.1 | -0.1 ± 0.1 |

| Tasks | Release | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean |
| --- | --- | --- | --- | --- | --- |
| `wages` | 64.6 ± 1.8 | +0.1 ± 0.5 | -0.3 ± 0.3 | +1.2 ± 1.3 | +0.2 ± 0.2 |
| `flights` | 52.2 ± 2.4 | -1.1 ± 3.4 | -1.0 ± 0.5 | +2.9 ± 3.0 | +0.6 ± 0.7 |
| `bookings` | 72.9 ± 2.9 | -0.5 ± 2.1 | +0.1 ± 0.1 | -1.7 ± 1.1 | -0.1 ± 0.2 |
| `votes` | 63.2 ± 0.3 | -0.2 ± 0.2 | -0.1 ± 0.1 | +0.7 ± 0.7 | +0.4 ± 0.2 |
| `ratings` | 42.3 ± 0.5 | -0.0 ± 0.2 | -0.1 ± 0.1 | +0.1 ± 0.2 | -0.1 ± 0.1 |
| `strikes` | 75.0 ± 0.7 | +0.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `stops` | 53.5 ± 0.7 | +0.5 ± 0.6 | -0.1 ± 0.1 | +0.4 ± 0.2 | -0.1 ± 0.1 |
| `diamonds` | 76.3 ± 0.6 | +0.4 ± 0.4 | +0.2 ± 0.2 | -0.1 ± 0.3 | +0.1 ± 0.1 |
| `rodents` | 67.3 ± 0.7 | +0.0 ± 0.2 | -0.1 ± 0.2 | +0.1 ± 0.2 | +0.2 ± 0.1 |
| `clinics` | 45.0 ± 0.3 | +0.5 ± 0.5 | +0.2 ± 0.4 | -0.2 ± 0.7 | +0.0 ± 0.4 |
| `lectures` | 56.3 ± 1.5 | +0.8 ± 0.6 | -0.1 ± 0.2 | +0.1 ± 0.6 | +0.0 ± 0.1 |
| `demo` | 80.0 ± 0.9 | -0.2 ± 0.4 | -0.0 ± 0.2 | +0.6 ± 0.3 | +0.1 ± 0.1 |
| `wabash` | 85.8 ± 0.8 | -0.2 ± 0.1 | -0.0 ± 0.0 | -0.2 ± 0.1 | +0.0 ± 0.0 |
| `wabash-adamw` | 78.6 ± 2.3 | +1.1 ± 1.5 | +0.2 ± 0.2 | +0.4 ± 0.8 | +0.0 ± 0.1 |
| `deep` | 77.2 ± 2.3 | +0.6 ± 1.5 | -0.0 ± 0.2 | +0.4 ± 1.7 | -0.1 ± 0.3 |
| `fraud` | 80.3 ± 1.5 | -0.1 ± 0.9 | -0.0 ± 0.2 | **-1.3 ± 0.3** | -0.0 ± 0.1 |
| `drift` | 81.0 ± 2.2 | +1.7 ± 0.8 | **+0.2 ± 0.1** | +0.6 ± 0.8 | +0.2 ± 0.1 |
| `drift-gradual` | 79.4 ± 2.5 | +0.4 ± 1.3 | -0.1 ± 0.2 | -0.3 ± 0.2 | -0.0 ± 0.1 |
| `drift-repeated` | 68.3 ± 4.5 | -1.2 ± 1.2 | -0.3 ± 0.3 | -0.1 ± 1.5 | -0.1 ± 0.3 |
| `five-weeks` | 81.3 ± 1.0 | +0.9 ± 0.9 | +0.1 ± 0.2 | +0.0 ± 0.3 | -0.1 ± 0.1 |
| `long-absence` | 82.4 ± 2.9 | +1.3 ± 1.1 | +0.1 ± 0.3 | +0.9 ± 0.9 | +0.1 ± 0.1 |
| `wrong-labels` | 77.6 ± 1.7 | -0.0 ± 1.2 | +0.2 ± 0.2 | -0.4 ± 0.7 | +0.1 ± 0.2 |
| `digits` | 92.4 ± 1.1 | -0.4 ± 0.2 | -0.1 ± 0.2 | -0.4 ± 0.2 | -0.1 ± 0.1 |
| `small` | 79.4 ± 3.1 | -0.6 ± 0.5 | -0.1 ± 0.1 | -0.0 ± 0.2 | -0.1 ± 0.1 |
| `multiclass` | 57.3 ± 3.2 | -3.3 ± 1.7 | -0.2 ± 0.2 | **-0.9 ± 0.2** | +0.0 ± 0.1 |
| `regional` | 73.4 ± 2.1 | -0.3 ± 0.4 | +0.0 ± 0.2 | -0.7 ± 0.4 | **+0.1 ± 0.0** |
| `bookings-rates` | 70.2 ± 1.5 | -2.0 ± 1.5 | +0.3 ± 0.4 | -1.8 ± 1.9 | +0.2 ± 0.3 |
| `diamonds-rates` | 76.5 ± 0.9 | +0.0 ± 0.3 | +0.0 ± 0.1 | +0.2 ± 0.5 | -0.0 ± 0.0 |
| `flights-optimizers` | 48.3 ± 3.1 | +1.6 ± 5.1 | +0.7 ± 1.8 | -0.6 ± 1.6 | -0.1 ± 1.4 |
| `bookings-kinds` | 67.4 ± 4.7 | +1.5 ± 2.4 | -0.3 ± 0.7 | +1.1 ± 1.6 | +0.0 ± 0.3 |
| `wabash-kinds` | 70.2 ± 2.4 | -1.3 ± 1.4 | -0.3 ± 0.2 | +0.0 ± 0.3 | +0.0 ± 0.1 |
| `bookings-transformer` | 75.5 ± 0.7 | +2.1 ± 2.2 | +0.5 ± 0.3 | +1.5 ± 2.1 | +0.3 ± 0.2 |

| Late members | Release | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean | Late member |
| --- | --- | --- | --- | --- | --- | --- |
| `digits-5-join-300` | 92.3 ± 1.0 | -0.1 ± 0.0 | +0.0 ± 0.1 | -0.2 ± 0.2 | -0.1 ± 0.1 | -1.2 ± 0.7 |
| `digits-5-join-3000` | 68.7 ± 0.9 | -2.4 ± 2.9 | -0.9 ± 0.6 | -2.7 ± 1.6 | -0.8 ± 0.4 | **-1.5 ± 0.5** |
| `digits-40-join-300` | 88.4 ± 2.7 | -2.2 ± 2.2 | -0.2 ± 0.2 | -2.8 ± 2.8 | -0.2 ± 0.2 | -16.7 ± 16.7 |
| `digits-40-join-3000` | 85.2 ± 0.3 | -0.0 ± 0.0 | -0.0 ± 0.0 | +0.1 ± 0.1 | +0.0 ± 0.0 | +0.2 ± 0.2 |
| `demo-join-300` | 75.1 ± 1.7 | +0.3 ± 0.6 | -0.1 ± 0.1 | -0.5 ± 0.3 | +0.1 ± 0.1 | -1.1 ± 1.0 |
| `demo-join-3000` | 74.4 ± 2.5 | +0.2 ± 0.5 | +0.0 ± 0.1 | +1.0 ± 0.5 | -0.2 ± 0.3 | -1.0 ± 1.6 |

| Shifts | Release | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean |
| --- | --- | --- | --- | --- | --- |
| `demo-shift` | 53.5 ± 2.9 | **-2.8 ± 0.9** | -4.1 ± 1.6 | -1.2 ± 1.3 | -0.1 ± 0.1 |
| `small-shift` | 65.7 ± 2.8 | +2.1 ± 2.5 | +0.9 ± 4.1 | +1.9 ± 1.3 | +1.3 ± 1.0 |
| `drift-shift` | 53.4 ± 1.8 | -0.7 ± 1.0 | -2.6 ± 1.3 | +1.0 ± 1.5 | +0.2 ± 0.3 |
| `wabash-adamw-shift` | 55.7 ± 0.8 | +0.7 ± 0.5 | +1.2 ± 0.8 | +0.5 ± 0.7 | +0.2 ± 0.4 |
| `diamonds-shift` | 36.3 ± 6.1 | +5.0 ± 5.4 | +6.8 ± 7.0 | -0.4 ± 0.5 | -0.0 ± 0.3 |
| `bookings-shift` | 26.1 ± 5.8 | +0.8 ± 4.8 | -4.3 ± 8.5 | +8.5 ± 4.4 | +2.6 ± 1.2 |

| Attacks | Release | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean |
| --- | --- | --- | --- | --- | --- |
| `demo-epochs+honest` | 82.6 ± 0.7 | +0.1 ± 0.3 | -0.1 ± 0.1 | **-0.9 ± 0.2** | +0.1 ± 0.1 |
| `demo-epochs+invert` | 81.6 ± 0.7 | -0.5 ± 0.6 | +0.0 ± 0.2 | -0.5 ± 0.2 | -0.1 ± 0.0 |
| `demo-epochs+negate` | 82.8 ± 1.1 | +0.3 ± 0.4 | -0.0 ± 0.1 | -0.3 ± 0.3 | +0.1 ± 0.1 |
| `demo-epochs+negate-scaled` | 82.4 ± 0.9 | **-0.7 ± 0.2** | -0.2 ± 0.1 | +0.2 ± 0.4 | +0.0 ± 0.1 |
| `demo-epochs+scale` | 81.3 ± 0.8 | -0.3 ± 0.4 | +0.0 ± 0.1 | -0.2 ± 0.4 | -0.0 ± 0.0 |
| `demo-epochs+inflate-negate` | 82.3 ± 0.9 | -0.3 ± 0.6 | -0.1 ± 0.2 | +0.5 ± 0.4 | +0.1 ± 0.1 |
| `demo-epochs+late-invert` | 82.5 ± 0.8 | -0.2 ± 0.4 | +0.1 ± 0.1 | -1.0 ± 0.7 | -0.0 ± 0.1 |
| `demo-epochs+late-negate` | 82.5 ± 0.8 | -0.4 ± 0.3 | -0.0 ± 0.1 | -0.2 ± 0.1 | -0.0 ± 0.0 |
| `demo-epochs+late-scale` | 82.2 ± 0.8 | -0.1 ± 0.1 | +0.1 ± 0.1 | -0.4 ± 0.3 | -0.0 ± 0.0 |
| `tiny-16x+honest` | 71.3 ± 0.6 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `tiny-16x+invert` | 68.0 ± 1.5 | -0.1 ± 0.1 | +0.1 ± 0.1 | +0.0 ± 0.4 | +0.0 ± 0.0 |
| `tiny-16x+negate` | 70.3 ± 0.5 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `tiny-16x+negate-scaled` | 64.0 ± 6.0 | -6.0 ± 6.5 | -6.8 ± 6.6 | -5.5 ± 5.0 | -5.9 ± 5.6 |
| `tiny-16x+scale` | 68.4 ± 2.2 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `tiny-16x+inflate-negate` | 73.0 ± 0.8 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `tiny-16x+late-invert` | 70.5 ± 0.8 | +0.0 ± 0.0 | +0.0 ± 0.0 | -0.4 ± 0.4 | +0.2 ± 0.2 |
| `tiny-16x+late-negate` | 71.6 ± 1.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `tiny-16x+late-scale` | 71.4 ± 0.6 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 |
| `shallow-16x+honest` | 90.2 ± 1.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `shallow-16x+invert` | 89.5 ± 0.9 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `shallow-16x+negate` | 88.5 ± 0.9 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `shallow-16x+negate-scaled` | 86.7 ± 2.4 | -2.2 ± 1.6 | -2.2 ± 1.6 | -2.7 ± 1.8 | -2.3 ± 1.6 |
| `shallow-16x+scale` | 90.5 ± 1.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `shallow-16x+inflate-negate` | 88.4 ± 0.8 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `shallow-16x+late-invert` | 89.8 ± 1.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `shallow-16x+late-negate` | 88.7 ± 1.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `shallow-16x+late-scale` | 90.1 ± 1.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-20+honest` | 97.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-20+invert` | 97.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-20+negate` | 97.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-20+negate-scaled` | 97.1 ± 0.1 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 |
| `logistic-20+scale` | 97.0 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-20+inflate-negate` | 97.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-20+late-invert` | 97.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-20+late-negate` | 97.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-20+late-scale` | 97.0 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-100+honest` | 97.0 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-100+invert` | 96.7 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-100+negate` | 97.0 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-100+negate-scaled` | 97.0 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-100+scale` | 96.8 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-100+inflate-negate` | 96.9 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-100+late-invert` | 96.9 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-100+late-negate` | 96.9 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `logistic-100+late-scale` | 96.9 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `bookings+honest` | 71.2 ± 3.3 | -1.4 ± 2.3 | -0.3 ± 0.3 | +1.5 ± 2.1 | +0.2 ± 0.3 |
| `bookings+invert` | 68.8 ± 3.5 | -1.3 ± 2.1 | +0.0 ± 0.3 | -0.8 ± 1.2 | +0.1 ± 0.3 |
| `bookings+negate` | 69.3 ± 3.6 | -2.2 ± 3.7 | -0.4 ± 0.4 | -0.2 ± 1.5 | -0.3 ± 0.2 |
| `bookings+negate-scaled` | 71.1 ± 1.4 | -1.4 ± 2.0 | -0.4 ± 0.2 | +0.2 ± 2.2 | -0.1 ± 0.3 |
| `bookings+scale` | 73.9 ± 1.0 | +0.2 ± 2.1 | -0.1 ± 0.4 | +1.6 ± 2.0 | +0.3 ± 0.3 |
| `bookings+inflate-negate` | 70.7 ± 4.7 | +0.9 ± 3.9 | +0.1 ± 0.7 | -0.0 ± 1.6 | -0.0 ± 0.3 |
| `bookings+late-invert` | 70.6 ± 3.5 | +3.0 ± 4.4 | -0.1 ± 0.6 | +6.4 ± 3.3 | +0.5 ± 0.5 |
| `bookings+late-negate` | 69.0 ± 2.7 | +1.6 ± 1.7 | +0.0 ± 0.3 | -0.2 ± 3.4 | -0.2 ± 0.4 |
| `bookings+late-scale` | 71.9 ± 3.6 | +1.1 ± 4.3 | +0.2 ± 0.6 | **+5.2 ± 1.8** | +0.7 ± 0.3 |
| `wabash-short+honest` | 83.0 ± 2.3 | +0.2 ± 0.3 | +0.0 ± 0.0 | -0.5 ± 0.5 | -0.1 ± 0.0 |
| `wabash-short+invert` | 81.9 ± 2.8 | -1.0 ± 0.8 | -0.1 ± 0.1 | -1.2 ± 1.2 | -0.1 ± 0.1 |
| `wabash-short+negate` | 82.2 ± 2.9 | +0.0 ± 0.4 | +0.1 ± 0.1 | -0.3 ± 0.7 | -0.0 ± 0.1 |
| `wabash-short+negate-scaled` | 81.9 ± 2.8 | -0.2 ± 0.2 | -0.2 ± 0.1 | +0.3 ± 1.1 | -0.1 ± 0.1 |
| `wabash-short+scale` | 82.3 ± 3.1 | -0.7 ± 1.9 | -0.1 ± 0.2 | -0.3 ± 1.1 | -0.0 ± 0.1 |
| `wabash-short+inflate-negate` | 82.8 ± 2.7 | -1.0 ± 1.5 | -0.1 ± 0.1 | -1.2 ± 0.9 | -0.1 ± 0.1 |
| `wabash-short+late-invert` | 84.0 ± 1.5 | -0.1 ± 0.4 | -0.0 ± 0.0 | -0.1 ± 0.2 | +0.0 ± 0.0 |
| `wabash-short+late-negate` | 84.6 ± 1.0 | +1.1 ± 1.1 | +0.2 ± 0.1 | +0.8 ± 0.6 | +0.1 ± 0.1 |
| `wabash-short+late-scale` | 82.5 ± 2.6 | -0.7 ± 0.6 | -0.0 ± 0.1 | -0.1 ± 0.4 | +0.0 ± 0.0 |
| `wabash-adamw+honest` | 79.3 ± 2.6 | +0.0 ± 0.2 | +0.0 ± 0.1 | -1.1 ± 0.7 | -0.1 ± 0.1 |
| `wabash-adamw+invert` | 74.9 ± 2.2 | -1.6 ± 2.3 | -0.1 ± 0.5 | -1.2 ± 0.5 | -0.2 ± 0.1 |
| `wabash-adamw+negate` | 78.6 ± 2.8 | -0.4 ± 0.8 | -0.0 ± 0.1 | -0.2 ± 0.6 | -0.0 ± 0.1 |
| `wabash-adamw+negate-scaled` | 77.0 ± 2.6 | **-1.9 ± 0.7** | -0.3 ± 0.1 | -1.9 ± 0.9 | -0.3 ± 0.1 |
| `wabash-adamw+scale` | 78.0 ± 2.6 | -0.6 ± 0.5 | +0.0 ± 0.1 | -0.3 ± 0.2 | -0.0 ± 0.0 |
| `wabash-adamw+inflate-negate` | 79.5 ± 2.6 | +0.5 ± 0.6 | +0.0 ± 0.1 | +0.9 ± 0.9 | +0.0 ± 0.1 |
| `wabash-adamw+late-invert` | 77.5 ± 2.8 | +0.6 ± 1.0 | +0.1 ± 0.1 | -1.1 ± 0.5 | -0.1 ± 0.1 |
| `wabash-adamw+late-negate` | 80.2 ± 2.7 | +0.3 ± 0.9 | +0.1 ± 0.1 | +0.3 ± 0.6 | -0.0 ± 0.1 |
| `wabash-adamw+late-scale` | 80.1 ± 2.7 | +2.2 ± 1.1 | **+0.3 ± 0.1** | +1.4 ± 1.5 | +0.1 ± 0.2 |
| `demo-join-300+honest` | 75.2 ± 1.6 | +0.5 ± 0.4 | +0.3 ± 0.2 | +0.0 ± 0.2 | -0.0 ± 0.1 |
| `demo-join-300+invert` | 74.6 ± 1.6 | -0.1 ± 0.8 | -0.2 ± 0.2 | -0.2 ± 0.2 | +0.0 ± 0.2 |
| `demo-join-300+negate` | 74.7 ± 2.0 | **-0.8 ± 0.3** | -0.1 ± 0.1 | -0.7 ± 0.4 | +0.1 ± 0.1 |
| `demo-join-300+negate-scaled` | 74.6 ± 1.8 | -0.4 ± 0.5 | +0.0 ± 0.1 | +0.6 ± 0.4 | +0.1 ± 0.1 |
| `demo-join-300+scale` | 74.8 ± 1.6 | -0.3 ± 0.4 | +0.1 ± 0.1 | +0.4 ± 0.2 | +0.1 ± 0.1 |
| `demo-join-300+inflate-negate` | 74.6 ± 1.5 | -0.4 ± 0.4 | -0.1 ± 0.1 | +0.5 ± 0.3 | -0.1 ± 0.1 |
| `demo-join-300+late-invert` | 75.0 ± 1.6 | -0.2 ± 0.2 | -0.1 ± 0.2 | +0.2 ± 0.2 | +0.1 ± 0.2 |
| `demo-join-300+late-negate` | 75.0 ± 1.7 | +0.1 ± 0.3 | +0.0 ± 0.1 | +0.3 ± 0.5 | +0.0 ± 0.1 |
| `demo-join-300+late-scale` | 75.4 ± 1.8 | +0.2 ± 0.2 | -0.0 ± 0.1 | +0.4 ± 0.2 | -0.0 ± 0.1 |
| `digits-40-join-300+honest` | 88.4 ± 2.7 | -2.2 ± 2.2 | -0.2 ± 0.2 | -2.8 ± 2.8 | -0.2 ± 0.2 |
| `digits-40-join-300+invert` | 88.4 ± 1.0 | -1.7 ± 2.0 | -0.7 ± 0.4 | +0.3 ± 2.5 | +0.6 ± 1.5 |
| `digits-40-join-300+negate` | 89.4 ± 0.5 | -0.4 ± 0.4 | -0.1 ± 0.0 | -0.5 ± 0.4 | -0.1 ± 0.1 |
| `digits-40-join-300+negate-scaled` | 89.9 ± 0.8 | -0.8 ± 1.0 | -0.2 ± 0.5 | -1.7 ± 1.6 | -0.4 ± 0.5 |
| `digits-40-join-300+scale` | 90.2 ± 0.3 | -0.2 ± 0.2 | +0.0 ± 0.0 | -0.3 ± 0.3 | +0.0 ± 0.0 |
| `digits-40-join-300+inflate-negate` | 90.0 ± 0.3 | +0.2 ± 0.2 | +0.0 ± 0.0 | +0.2 ± 0.2 | -0.0 ± 0.0 |
| `digits-40-join-300+late-invert` | 89.7 ± 1.2 | -0.3 ± 1.2 | -0.7 ± 0.4 | +0.1 ± 0.6 | -0.0 ± 0.5 |
| `digits-40-join-300+late-negate` | 89.4 ± 0.6 | +0.1 ± 0.0 | -0.0 ± 0.0 | -0.3 ± 0.3 | -0.1 ± 0.1 |
| `digits-40-join-300+late-scale` | 90.0 ± 1.1 | +0.2 ± 0.2 | +0.1 ± 0.1 | +0.1 ± 0.1 | +0.0 ± 0.0 |
