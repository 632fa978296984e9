# Paired comparisons of releases

## Release 0.6.0 against 0.5.0

Commit 1db2173a and release 0.5.0 (e91ea723) ran `benchmarks/fairness_commits.py` on the unused seeds 61000-61004, on 32 cores for 37 minutes. FedAvg, pooled data and the plain mean ran on another machine.
Changes are paired, in points, ± the standard error. No group of tasks falls beyond noise, but [single tasks did](#falls-and-their-causes). Of those, only `ratings` fell again [on new seeds](#the-falls-on-new-seeds).

| Mean over | Pairs | Release: worst 10% | Release: mean | Other |
| --- | --- | --- | --- | --- |
| Main tasks | 160 | -0.1 ± 0.4 | -0.1 ± 0.1 | Latest version's worst 10%: +0.1 ± 0.2 |
| Absences | 105 | -0.4 ± 0.2 at their lowest | 0.0 ± 0.0 for the present | The absent group loses 0.2 ± 0.2 more |
| Late members | 30 | -0.1 ± 0.2 | | The late member: +0.3 ± 0.4 |
| Shifts | 30 | +0.5 ± 0.5 | +0.1 ± 0.7 | Latest: +0.2 ± 0.7 |
| Release tasks, with liars | 85 | -0.2 ± 0.3 | -0.1 ± 0.1 | Largest fall: 0.0 ± 0.2 |
| False references | 40 | | 0.0 ± 0.1 for the present | The absent group loses 0.0 ± 0.2 more |
| Dishonest updates | 235 | +0.1 ± 0.1 | | Latest: 0.0 ± 0.0 |

**Not run** on these seeds, for lack of CPU time: `wabash-2000`, `large`, and dishonest updates in `wabash-short`, `wabash-adamw`, `digits-40-join-300`, half of `demo-join-300` and most of `bookings` (195 of 450 pairs).
The main tasks ran only in the fairness benchmark, not again with the release benchmark's extra rounds. Commit 9db13951 later changed which falls on a lost candidate are kept.

### Falls and their causes

Outside the 95% interval of a paired t-test are the release's worst 10% in `drift-shift` (-1.5 ± 0.5), the means in `diamonds` (-0.3 ± 0.1) and `diamonds-rates` (-0.4 ± 0.1), the latest version in `demo` (-0.4 ± 0.1),
and the absent group with `near-majority` references (-0.8 ± 0.3). Five changes are above it. That is within chance for about 280 figures, and none was traced. Further seeds show these:

- **`bookings` loses 2.5 ± 1.2 over 20 seeds:** +2.5 ± 2.3 on the five above, -3.6 ± 1.4 on 62000-62004 with commit a56ad4de, and -4.5 ± 1.6 on 62005-62014. A column identifies each member, so the
  [stricter similarity](bugs/distinct-members-count-as-similar.md) gives every overdue member a stand-in, and earlier references hold it to an earlier release. The cost is accepted, since the old similarity cost absent groups 35 points.

  | On seeds 62005-62014 | Change against 0.5.0 |
  | --- | --- |
  | 0.6.0 | -4.5 ± 1.6 |
  | With the old similarity | -0.2 ± 0.9 |
  | With references only after a release | -2.2 ± 0.6 |
  | With both | -1.8 ± 1.0 |
  | No stand-in before the second release | -2.0 ± 0.8 |
  | No stand-in once the median loss has halved since its release | -2.2 ± 1.4 |

  The last two are within noise of 0.6.0's own figure over 20 seeds, and would leave members that depart early unprotected. Neither was kept.
- **`ratings` loses 1.5 ± 0.6,** and 1.2 ± 0.5 on four more seeds. It was not traced; 0.5.0's stand-ins already cost it 0.9.
- **In `drift-1150-adamw`, the absent group loses 6.8 ± 3.5 more,** from two seeds that lose 14 and 16 more. With seeds 61005-61009 added, it is 4.3 ± 2.1.
  Those two runs are the same with the old similarity or the later references. In the one traced, both releases give all four members a stand-in, and their decisions differ from the twelfth candidate on, before the departure.
  So this is the [known failure under drift](bugs/long-absence-release-falls.md) on another trajectory. Whether it has become more frequent is not known.
- **`demo-join-300` with a dishonest member loses 0.7 ± 0.2,** over four attacks (invert, negate and their late forms) that ran afterwards on another machine. It was not traced.
- **A wrong guess:** that `clinics` falls. It was -2.6 ± 1.0 on four seeds, +1.7 ± 2.0 on ten others, and -0.9 ± 1.9 on the five above.

### The falls on new seeds

Among so many tasks, the lowest are partly chance. So they ran again on unused seeds from 71000, on four cores, with some of the pairs that had not run. The new code has the
[test of the smallest members' mean](bugs/group-of-small-members-falls.md#the-mean-of-the-smallest-members), but not the later changes to AUCs without a matrix, sketched lengths and model replacements.
In 21,897 checks, that test refused no candidate that the count of falls had passed.

| Task | Pairs | Change of the release's worst 10% | Before |
| --- | --- | --- | --- |
| `bookings` | 15 | +0.7 ± 1.1 | -2.5 ± 1.2 |
| `drift-1150-adamw`, the absent group | 15 | -1.2 ± 1.7 | -4.3 ± 2.1 |
| `drift-shift` | 15 | -0.2 ± 0.4 | -1.5 ± 0.5 |
| `demo-join-300`, four attacks | 32 | +0.1 ± 0.1 | -0.7 ± 0.2 |
| **`ratings`** | 6 | **-1.5 ± 0.6** | -1.5 ± 0.6 |
| `bookings`, eight attacks | 16 | +2.1 ± 1.2 | |
| `digits-40-join-300`, eight attacks | 34 | -0.1 ± 0.1 | |
| `wabash-short`, six attacks | 6 | +0.9 ± 1.6 | |
| `wabash-adamw`, five attacks | 5 | +1.5 ± 1.5 | |
| `wabash-2000` | 1 | +1.3 | |
| `large` | 1 | -5.0, and +0.1 in the mean | |

- **`ratings` is the cost of two fixes.** A column identifies each user. On four of these seeds, it changes by -1.6 ± 0.6, but by -0.7 ± 0.3 without the
  [stricter similarity](bugs/distinct-members-count-as-similar.md), and by -0.5 ± 0.3 if references are sent only after a release. Both give more members a stand-in, and both stay: the old similarity cost absent groups 35 points,
  and a member that leaves before a release would have no reference. Its mean falls by 1.0 ± 0.2.
- **A wrong guess:** that `bookings` pays for its stand-ins. Over all 35 seeds it changes by about -1.1, and on ten of the new ones, references gain it 1.4 ± 1.1.
- Over all 25 seeds, the absent group of `drift-1150-adamw` loses about 2.4 more. A small rise of the failure's frequency is not excluded.
- One pair says little about `large`, whose worst 10% are two members, and ranged from 44 to 86 in an earlier release. Here they end at 50, and all members at 88.
- In one of the 34 `digits-40-join-300` pairs, the release gave the late member 64 instead of 85. The other 33 releases are equal, to a point.

With references against without, the release's worst 10% change by -3.3 ± 1.0 in `ratings` (3 seeds), -0.9 ± 0.3 in `regional` (5), -12.2 ± 4.1 in `bookings-shift` (5) and -2.3 ± 1.2 in `drift-shift` (10).

### The worst 10% on the release

| Task | 0.6.0 | Against 0.5.0 | FedAvg | Pooled |
| --- | --- | --- | --- | --- |
| `wages` | 65.1 | -0.3 ± 0.5 | 64.1 | 69.8 |
| `flights` | 49.2 | -3.3 ± 4.4 | 0.0 | 81.2 |
| `bookings` | 78.2 | +2.5 ± 2.3 | 0.0 | 76.3 |
| `votes` | 63.1 | -0.1 ± 0.2 | 60.4 | 61.7 |
| `ratings` | 39.8 | -1.5 ± 0.6 | 32.7 | 45.7 |
| `strikes` | 73.9 | -0.2 ± 0.2 | 76.0 | 78.4 |
| `stops` | 52.7 | -0.2 ± 0.3 | 28.1 | 55.1 |
| `diamonds` | 77.0 | -0.3 ± 0.3 | 26.7 | 77.9 |
| `rodents` | 66.8 | -0.7 ± 0.5 | 56.1 | 73.3 |
| `clinics` | 41.1 | -0.9 ± 1.9 | 23.8 | 40.1 |
| `lectures` | 53.3 | -1.1 ± 1.7 | 24.4 | 60.5 |
| `demo` | 75.5 | -0.1 ± 0.2 | 59.6 | 82.0 |
| `wabash` | 84.3 | -0.3 ± 0.4 | 59.6 | 90.0 |
| `wabash-adamw` | 76.7 | 0.0 ± 0.5 | 59.5 | 88.9 |
| `deep` | 74.2 | +0.9 ± 0.9 | 58.5 | 86.0 |
| `fraud` | 82.5 | +0.7 ± 1.4 | 56.2 | 92.1 |
| `drift` | 77.6 | -2.0 ± 1.5 | 61.2 | 87.7 |
| `drift-gradual` | 78.9 | +1.1 ± 1.4 | 61.2 | 87.4 |
| `drift-repeated` | 66.5 | -0.2 ± 1.3 | 59.2 | 86.3 |
| `five-weeks` | 82.2 | +0.1 ± 0.9 | 62.9 | 87.4 |
| `long-absence` | 83.6 | +0.4 ± 0.3 | 60.1 | 86.7 |
| `wrong-labels` | 76.1 | +2.7 ± 2.5 | 57.8 | 85.0 |
| `digits` | 93.5 | 0.0 ± 0.0 | 91.3 | 93.3 |
| `small` | 83.0 | +0.4 ± 0.6 | 61.1 | 88.4 |
| `multiclass` | 64.0 | +0.5 ± 0.9 | 39.2 | 78.2 |
| `regional` | 75.3 | 0.0 ± 0.3 | 50.1 | 80.4 |
| `bookings-rates` | 70.8 | -0.8 ± 0.9 | 0.0 | 76.3 |
| `diamonds-rates` | 76.3 | -0.3 ± 0.6 | 25.5 | 77.9 |
| `flights-optimizers` | 48.8 | -2.8 ± 4.1 | 0.1 | 81.2 |
| `bookings-kinds` | 71.1 | +1.5 ± 3.2 | 0.0 | 76.3 |
| `wabash-kinds` | 71.6 | +0.6 ± 0.9 | 59.5 | 88.9 |
| `bookings-transformer` | 74.5 | +0.6 ± 3.0 | 0.0 | 78.4 |

The PyTorch tasks differ between machines: the pooled `wages` reached 71.1 on the one that ran both releases.

## Release 0.5.0 against 0.4.0

The policy of commit 50ab2be3 and release 0.4.0 (cd14299) each ran the tasks of `benchmarks/fairness.py` and `benchmarks/absence.py` on the unused seeds
13500-13504, in one process, with the default settings and encodings. Each run is `run_task` in that commit's source; 0.4.0 ran today's absence tasks.
The baselines ran on 3293254b. The policy was fixed before any of its results on these seeds was read, and nothing was tuned.

| Goal | Result | Met |
| --- | --- | --- |
| An absent group loses at most 2 points on stationary data | 0.1-0.4 in the three held-out tasks, and 1.0-2.3 in four others | In 6 of 7 tasks |
| It loses at most 5 under drift | 0.7-7.6 in the four held-out tasks, and 0.9-8.0 in seven others | **In 5 of 11,** and 1 of the 4 held out |
| The present members stay within 3 points of FedAvg | From 0.2 below to 7.8 above | Yes |
| The median share of the gap closed is 85% | 76%, against 78% for 0.4.0 on these seeds | **No** |
| `wabash-adamw` reaches 84 | 75.7 ± 4.1, against 77.3 ± 2.6 | **No** |
| The release trails by at most 2 points after a shift | 0.5-2.8, against 5.5-39.8 | In 4 of 6 tasks |
| No task falls beyond noise | The worst 10% fall in [four tasks](#tasks-that-are-lower-than-in-040) | **No** |

So 0.5.0 protects absent groups and follows shifts, but at the end of an ordinary run its worst 10% are no better off than in 0.4.0.

**Not run,** for lack of CPU time: `large`, the runs through servers, the tuned baselines, and `wabash-adamw` with the attack late-scale.

Changes are paired, in points, ± the standard error. Bold marks one outside the 95% interval of a paired t-test. Of the 556 changes in the
[full tables](#all-changes-against-040), 12 are below it and 21 above. Chance gives up to 14 on each side, and this test misses a large change on one seed.

| Mean over | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean |
| --- | --- | --- | --- | --- |
| Tasks (32) | -0.2 ± 0.3 | -0.1 ± 0.0 | +0.5 ± 0.3 | **+0.2 ± 0.0** |
| Late members (6) | -0.5 ± 0.8 | -0.0 ± 0.1 | +0.5 ± 0.2 | -0.0 ± 0.1 |
| Shifts (6) | **+9.2 ± 1.8** | **+15.0 ± 0.9** | **-2.9 ± 0.5** | **-1.0 ± 0.3** |
| Attacks (89) | -0.2 ± 0.2 | +0.0 ± 0.0 | -0.1 ± 0.2 | -0.0 ± 0.0 |

### Absent groups

[Loss, Lowest and Present](long-absence-designs.md#problem-and-tasks) are defined with the tasks. "Tuning" has the tasks that were used during the design.

| Held out | Loss in 0.4.0 | Loss | Worst seed | Lowest | Against 0.4.0 | Pooled | Present | Against 0.4.0 | Against FedAvg |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `five-percent-1150-adamw` | 15.6 | 0.2 ± 0.1 | 0.5 | 82.2 | **+6.5 ± 0.8** | 86.1 | 93.3 | -0.3 ± 0.1 | +4.1 ± 0.4 |
| `multiclass-430` | 19.1 | 0.4 ± 0.2 | 1.2 | 66.0 | **+13.5 ± 3.7** | 76.0 | 83.3 | -0.8 ± 0.3 | +2.1 ± 0.3 |
| `diamonds-1150` | 8.3 | 0.1 ± 0.1 | 0.3 | 84.0 | **+5.2 ± 1.5** | 84.7 | 89.9 | **-0.1 ± 0.0** | +0.3 ± 0.1 |
| `multiclass-drift-150` | 32.1 | 0.7 ± 0.4 | 1.9 | 64.6 | **+24.6 ± 4.0** | 74.9 | 80.0 | **-0.7 ± 0.1** | +2.4 ± 0.6 |
| `five-percent-drift-430` | 34.1 | 7.6 ± 4.7 | 23.9 | 79.2 | **+11.4 ± 1.9** | 84.8 | 90.9 | **-0.4 ± 0.1** | +5.4 ± 0.3 |
| `diamonds-drift-430-adamw` | 46.0 | 5.6 ± 1.2 | 9.3 | 79.7 | **+38.0 ± 7.2** | 83.0 | 88.0 | **-0.5 ± 0.1** | +3.8 ± 0.3 |
| `drift-1150-adamw` | 41.0 | 5.9 ± 1.4 | 9.3 | 75.4 | **+32.2 ± 2.6** | 82.9 | 90.4 | **-0.8 ± 0.1** | +2.2 ± 0.3 |
| `shared-pattern-430-adamw` | 16.7 | 11.2 ± 2.0 | 17.2 | 76.3 | +6.1 ± 3.1 | 86.9 | 94.8 | -0.4 ± 0.2 | +1.7 ± 0.2 |

| Tuning | Loss in 0.4.0 | Loss | Worst seed | Lowest | Against 0.4.0 | Pooled | Present | Against 0.4.0 | Against FedAvg |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `stationary-430` | 13.8 | 1.0 ± 0.3 | 2.0 | 81.8 | +10.7 ± 4.2 | 87.0 | 92.1 | -0.1 ± 0.3 | +4.4 ± 0.5 |
| `flights-430-adamw` | 16.9 | 2.3 ± 1.8 | 9.5 | 50.6 | +4.1 ± 3.5 | 78.2 | 72.2 | -0.6 ± 0.4 | +7.1 ± 1.0 |
| `drift-150-adamw` | 25.1 | 3.4 ± 1.8 | 10.6 | 76.9 | **+17.0 ± 2.6** | 85.3 | 89.3 | **-0.4 ± 0.1** | +3.7 ± 0.3 |
| `drift-430` | 29.9 | 4.5 ± 1.8 | 11.3 | 76.7 | **+22.6 ± 3.7** | 84.4 | 91.2 | **-0.6 ± 0.1** | +2.4 ± 0.5 |
| `outages-drift-430` | 25.5 | 8.0 ± 4.5 | 25.3 | 70.8 | **+16.1 ± 5.6** | 84.4 | 88.4 | **-0.5 ± 0.1** | +7.8 ± 0.4 |
| `varied-drift-150` | 22.4 | 0.9 ± 0.3 | 2.2 | 77.5 | **+15.0 ± 3.2** | 82.0 | 89.3 | **-0.4 ± 0.1** | +4.5 ± 0.7 |
| `abrupt-60` | 27.2 | 7.8 ± 2.2 | 15.9 | 69.7 | **+13.7 ± 3.3** | 81.2 | 90.1 | +0.7 ± 0.3 | +2.1 ± 0.4 |
| `pattern-430` | 21.1 | 3.2 ± 0.9 | 6.1 | 79.8 | **+14.7 ± 5.2** | 86.9 | 94.7 | **-0.5 ± 0.1** | +3.0 ± 0.3 |
| `images-150` | 15.0 | 1.2 ± 0.3 | 1.9 | 94.1 | **+14.1 ± 4.5** | 96.0 | 98.5 | -0.2 ± 0.1 | -0.2 ± 0.1 |
| `tokens-150` | 4.8 | 1.7 ± 0.6 | 3.5 | 77.5 | **+3.6 ± 1.2** | 81.6 | 91.1 | -0.2 ± 0.3 | +1.1 ± 0.4 |
| `mixed-drift-150` | 27.3 | 6.6 ± 2.2 | 13.9 | 78.1 | **+18.5 ± 2.9** | 85.1 | 90.0 | -0.1 ± 0.1 | +4.6 ± 0.7 |

| Large | Loss in 0.4.0 | Loss | Worst seed | Lowest | Against 0.4.0 | Pooled | Present | Against 0.4.0 | Against FedAvg |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `wide-drift-430` | 27.4 | 3.9 ± 2.1 | 12.1 | 77.4 | **+21.5 ± 2.8** | 81.5 | 91.1 | **-0.4 ± 0.1** | +1.4 ± 0.4 |
| `deep-drift-430` | 28.9 | 5.7 ± 2.9 | 17.1 | 75.8 | **+21.5 ± 4.1** | 83.5 | 91.1 | **-0.4 ± 0.1** | +2.6 ± 0.5 |

**A wrong guess:** that the figures of the development would repeat. The four held-out drift tasks had lost 1.9-4.7 on seeds 13100-13104, which had been seen before the
stand-in's length was chosen. The last two changes of the policy are not the cause: without them (3293254b), the three tasks that miss lose 7.3, 5.8 and 5.5.

The losses of `five-percent-drift-430` are 12.4, 0.1, 0.6, 1.1 and 23.9. Both high ones were sampled every 30 rounds, and neither cause was found:

- On seed 13504, all three members have targets throughout the absence, and the release and the latest version decline together.
- On seed 13500, the group has lost only 5 points shortly before its return. Twenty rounds after it, the release scores 75 and the latest version 84.

### The trade-off under drift

The stand-in's length in Polyak steps, changed in a copy of the source after the runs above. A longer one costs the present members almost nothing,
and gains nothing beyond noise, except perhaps in `five-percent-drift-430` (2.9 ± 2.0, paired).

| Loss / Present | 0.4.0 | Length 1 | Length 4, the default | Length 16 | Present, FedAvg |
| --- | --- | --- | --- | --- | --- |
| `multiclass-drift-150` | 32.1 ± 3.6 / 80.7 | 2.3 ± 0.3 / 80.1 | 0.7 ± 0.4 / 80.0 | 1.7 ± 0.6 / 80.1 | 77.6 |
| `five-percent-drift-430` | 34.1 ± 1.7 / 91.3 | 7.9 ± 5.0 / 91.1 | 7.6 ± 4.7 / 90.9 | 4.8 ± 3.3 / 90.9 | 85.4 |
| `diamonds-drift-430-adamw` | 46.0 ± 7.4 / 88.5 | 8.6 ± 0.9 / 88.0 | 5.6 ± 1.2 / 88.0 | 5.7 ± 1.0 / 88.0 | 84.3 |
| `drift-1150-adamw` | 41.0 ± 3.4 / 91.1 | 9.3 ± 1.8 / 90.8 | 5.9 ± 1.4 / 90.4 | 6.1 ± 1.4 / 90.3 | 88.1 |

### Tasks that are lower than in 0.4.0

"Without references" is 0.5.0 with `send_references=0`. All figures are changes of the worst 10% against 0.4.0.

| Task | Score | Change | Without references |
| --- | --- | --- | --- |
| `regional` | Release | **-2.3 ± 0.8** | 0.0 ± 0.0 |
| `regional` | Latest | **-1.3 ± 0.4** | 0.0 ± 0.0 |
| `ratings` | Release | **-0.9 ± 0.2** | 0.0 ± 0.0 |
| `wabash-adamw-shift` | Latest | **-4.3 ± 1.2** | -0.4 ± 0.2 |
| `bookings-shift` | Latest | **-10.8 ± 2.8** | -2.0 ± 1.9 |
| `deep` | Release | -3.4 ± 1.7 | 0.0 ± 0.0 |

**The references cause these falls.** A stand-in holds absent members to an old release, from before the shift or from early in training.
It costs the release's worst 10% 8.2 ± 2.6 points in `bookings-shift`, 4.3 ± 0.9 in `wabash-adamw-shift` and 0.6 ± 1.3 in `drift-shift`.
In the first two, that cancels the gain from the release's shorter lag.

- `regional` pays for [requiring two similar members](bugs/imitated-inputs-cancel-stand-in.md): 3293254b, where one suffices, has +0.1 ± 0.2. Against that commit,
  `wabash-adamw` changes by -0.4 ± 0.1, `deep` by +0.1 ± 0.8 and `bookings-shift` by -1.9 ± 2.0.
- The mean of all members falls beyond noise by 1.1 in `ratings`, 0.3 in `regional` and 0.2 in `wabash`. In the latest version, it falls by 2.0 in `wabash-adamw-shift`,
  1.0 in `ratings`, 0.6 in `diamonds-shift` and 0.5 in `wabash-adamw+invert`.
- The releases of `strikes`, `bookings-transformer`, `digits-5-join-3000`, `bookings+negate` and `wabash-adamw+negate-scaled` are 2.4 to 4.0 points lower, within noise. None was traced or run on more seeds.
  Two of the five `strikes` runs end on their first release, as in 0.4.0.
- **Single runs are much lower.** In `wabash-adamw`, the release of seed 13500 stays at 62 while the latest version reaches 70; 0.4.0 ends with both at 74.
  In `digits-40-join-300+late-negate`, the late member of seed 13501 scores 11 instead of 84, with or without references. In the 55 runs of the `digits-40` tasks, it is below 70
  three times in each release: at 11, 57 and 66, and in 0.4.0 at 36, 42 and 66, in other runs. These were not traced.

### The gap to pooled training

| Task | Release | Latest | FedAvg | Pooled | Gap closed | By 0.4.0 | Mean | Five largest against FedAvg | Outliers | Restores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `wages` | 62.6 ± 1.4 | 64.8 | 60.8 | 65.8 | 36% | 62% | 75.3 | +0.5 ± 0.4 | 0 | 0 |
| `flights` | 55.9 ± 3.0 | 52.4 | 0.0 | 81.0 | 69% | 65% | 79.9 | +16.3 ± 0.8 | 0 | 0 |
| `bookings` | 78.1 ± 1.1 | 76.9 | 0.0 | 78.6 | 99% | 96% | 95.6 | +9.8 ± 6.3 | 0 | 0 |
| `votes` | 63.0 ± 0.7 | 62.4 | 60.3 | 61.9 | no gap |  | 69.7 | +1.1 ± 0.5 | 0 | 0 |
| `ratings` | 40.9 ± 0.6 | 41.6 | 31.7 | 45.3 | 68% | 75% | 63.9 | -1.5 ± 0.9 | 0 | 0 |
| `strikes` | 70.0 ± 1.9 | 73.4 | 72.7 | 76.3 | no gap |  | 76.0 | -3.2 ± 0.5 | 0 | 0 |
| `stops` | 52.8 ± 0.1 | 53.6 | 25.8 | 53.8 | 97% | 97% | 67.5 | +1.9 ± 0.3 | 0 | 0 |
| `diamonds` | 75.8 ± 1.1 | 75.7 | 25.3 | 76.7 | 98% | 99% | 88.6 | +3.0 ± 0.4 | 0 | 0 |
| `rodents` | 68.0 ± 0.8 | 68.6 | 57.3 | 73.9 | 65% | 64% | 76.6 | +2.2 ± 0.3 | 0 | 0 |
| `clinics` | 38.5 ± 1.6 | 42.0 | 28.4 | 41.9 | 75% | 81% | 66.7 | +6.0 ± 1.6 | 0 | 0 |
| `lectures` | 57.4 ± 0.8 | 58.1 | 22.8 | 60.5 | 92% | 92% | 77.5 | +3.5 ± 0.5 | 0 | 0 |
| `demo` | 77.8 ± 1.7 | 78.1 | 58.6 | 83.1 | 78% | 78% | 89.4 | -1.3 ± 0.5 | 0 | 0 |
| `wabash` | 85.3 ± 0.6 | 85.4 | 60.5 | 89.9 | 84% | 88% | 94.5 | +0.4 ± 0.1 | 0 | 0 |
| `wabash-adamw` | 75.7 ± 4.1 | 77.9 | 60.5 | 89.0 | 53% | 59% | 93.5 | -0.3 ± 0.1 | 0 | 0 |
| `deep` | 75.8 ± 2.2 | 76.6 | 60.1 | 86.3 | 60% | 73% | 88.9 | +1.3 ± 0.3 | 0 | 0 |
| `fraud` | 83.0 ± 2.7 | 83.0 | 61.1 | 92.2 | 71% | 71% | 93.9 | +0.0 ± 0.3 | 0 | 0 |
| `drift` | 81.9 ± 1.2 | 82.6 | 57.4 | 88.1 | 80% | 81% | 91.9 | -0.8 ± 0.3 | 0 | 0 |
| `drift-gradual` | 80.8 ± 1.4 | 81.9 | 57.4 | 87.7 | 77% | 77% | 91.9 | -0.7 ± 0.2 | 0 | 0 |
| `drift-repeated` | 70.6 ± 1.1 | 74.1 | 59.3 | 87.2 | 41% | 43% | 88.7 | -0.6 ± 0.5 | 0 | 0 |
| `five-weeks` | 81.6 ± 1.9 | 81.3 | 62.7 | 87.6 | 76% | 76% | 91.8 | -1.6 ± 0.2 | 0 | 0 |
| `long-absence` | 84.2 ± 0.7 | 84.4 | 62.9 | 87.0 | 89% | 86% | 91.5 | -2.6 ± 0.4 | 0 | 0 |
| `wrong-labels` | 80.0 ± 1.0 | 80.7 | 60.7 | 84.4 | 82% | 80% | 90.4 | -1.0 ± 0.2 | 0 | 0 |
| `digits` | 92.9 ± 1.2 | 92.8 | 90.9 | 94.0 | no gap |  | 96.9 | +0.4 ± 0.5 | 0 | 0 |
| `small` | 81.0 ± 2.1 | 83.1 | 61.2 | 88.4 | 73% | 73% | 91.1 | -3.4 ± 0.4 | 0 | 0 |
| `multiclass` | 56.9 ± 3.6 | 55.2 | 39.2 | 73.3 | 52% | 52% | 82.2 | -0.3 ± 0.6 | 0 | 0 |
| `regional` | 72.9 ± 2.1 | 74.3 | 54.0 | 79.8 | 73% | 82% | 86.4 | -0.7 ± 0.5 | 0 | 0 |
| `bookings-rates` | 73.4 ± 2.2 | 72.6 | 0.0 | 78.6 | 93% | 93% | 94.6 | +17.7 ± 5.2 | 0 | 0 |
| `diamonds-rates` | 74.7 ± 1.6 | 75.5 | 24.4 | 76.7 | 96% | 96% | 88.3 | +3.6 ± 0.6 | 0 | 0 |
| `flights-optimizers` | 53.2 ± 2.1 | 50.6 | 0.0 | 81.0 | 66% | 60% | 79.0 | +10.4 ± 0.3 | 0 | 0 |
| `bookings-kinds` | 69.5 ± 4.2 | 65.2 | 0.0 | 78.6 | 88% | 89% | 94.2 | +8.8 ± 6.6 | 0 | 1 |
| `wabash-kinds` | 69.6 ± 2.7 | 70.8 | 60.5 | 89.0 | 32% | 34% | 91.0 | -1.1 ± 0.2 | 0 | 0 |
| `bookings-transformer` | 74.6 ± 1.4 | 73.7 | 0.0 | 80.4 | 93% | 96% | 95.1 | +15.2 ± 4.3 | 0 | 0 |

The median share closed is 76% over 29 tasks, and the lowest 32%. For 0.4.0, they are 78% and 34%. The release's worst 10% trail release 0.1 by 5.1 ± 2.7 in `wages`, and release 0.2 by 7.3 ± 4.6 in `bookings-kinds`.

In the 28 tasks without a shift, the release's largest fall from round 20 on averages 1.7 points, against 1.9 in 0.4.0. The last release is 1.9 points below the
checkpoint with the best test score, against 1.8; choosing by that score overstates both. In `long-absence`, the fall is 0.8 against 1.6, and the distance 0.8 against 1.0.

| The late member's score | Latest | Worst seed | Uniform | Lead |
| --- | --- | --- | --- | --- |
| `digits-5-join-300` | 95.0 | 93.3 | 79.3 | +15.7 ± 1.1 |
| `digits-40-join-300` | 87.5 | 79.2 | 12.8 | +74.7 ± 3.6 |
| `demo-join-300` | 72.6 | 63.2 | 65.1 | +7.5 ± 3.0 |
| `digits-5-join-3000` | 95.0 | 93.3 | 82.5 | +12.5 ± 0.5 |
| `digits-40-join-3000` | 91.2 | 86.7 | 30.8 | +60.3 ± 2.0 |
| `demo-join-3000` | 72.2 | 64.6 | 65.1 | +7.1 ± 1.8 |

### The release's lag after a shift

The latest version's worst 10% minus the release's, as the mean of rounds 5, 10, 15 and 20 after the shift.

| Task | Lag in 0.4.0 | Lag | Release | Latest |
| --- | --- | --- | --- | --- |
| `demo-shift` | 11.3 ± 2.2 | 1.2 ± 1.5 | 66.0 | 67.2 |
| `small-shift` | 8.8 ± 2.3 | 2.8 ± 1.1 | 73.8 | 76.6 |
| `drift-shift` | 7.0 ± 2.6 | 0.5 ± 0.2 | 61.0 | 61.5 |
| `wabash-adamw-shift` | 5.5 ± 1.2 | 1.6 ± 0.5 | 59.1 | 60.7 |
| `diamonds-shift` | 39.8 ± 0.5 | 1.7 ± 0.4 | 68.4 | 70.1 |
| `bookings-shift` | 10.1 ± 6.3 | 2.2 ± 2.0 | 26.2 | 28.4 |

### Dishonest members

Against the same task with an honest member, the release's worst 10% lose over 2 points in 7 of 79 cases, and up to 4.6. The latest version's lose up to 5.6,
and a late member up to 14.3. In 0.4.0, they lose over 2 in 5 of these cases, and the three maxima are 3.7, 6.8 and 16.7. These are the cases with any cost over 2:

| Task | Attack | Release: worst 10% | Latest: worst 10% | Late member |
| --- | --- | --- | --- | --- |
| `tiny-16x` | invert | -2.0 ± 2.0 | -3.0 ± 2.2 |  |
| `bookings` | negate | -4.0 ± 2.6 | -3.0 ± 2.9 |  |
| `bookings` | late-invert | -2.4 ± 3.0 | -1.2 ± 1.7 |  |
| `bookings` | late-negate | +0.0 ± 0.2 | -2.5 ± 2.0 |  |
| `demo-join-300` | scale | -0.6 ± 0.7 | -0.7 ± 0.9 | -4.7 ± 2.9 |
| `digits-40-join-300` | invert | -0.9 ± 0.6 | -2.8 ± 0.6 | -6.5 ± 5.4 |
| `digits-40-join-300` | negate | -4.6 ± 1.0 | -5.6 ± 1.5 | -1.7 ± 2.1 |
| `digits-40-join-300` | inflate-negate | -1.6 ± 0.5 | -1.4 ± 0.5 | -2.3 ± 1.7 |
| `digits-40-join-300` | late-invert | -2.3 ± 0.4 | -3.1 ± 0.4 | -2.2 ± 3.6 |
| `digits-40-join-300` | late-negate | -2.7 ± 2.9 | -4.4 ± 3.8 | -14.3 ± 17.2 |
| `digits-40-join-300` | late-scale | -0.9 ± 0.8 | -1.4 ± 1.0 | -6.3 ± 6.0 |
| `wabash-adamw` | invert | -2.7 ± 0.9 | -2.6 ± 0.5 |  |
| `wabash-adamw` | negate-scaled | -2.3 ± 0.7 | -1.7 ± 0.7 |  |

False references, from `benchmarks/absence_attacks.py`:

| Attack | Attackers | Absent group's loss | Present | Triggered |
| --- | --- | --- | --- | --- |
| honest | 6 | 2.9 ± 1.2 | 88.7 ± 0.8 | 79.8 ± 5.3 |
| copy-group | 6 | 2.0 ± 1.0 | 88.7 ± 0.8 | 78.2 ± 7.6 |
| copy-group-early | 6 | 2.4 ± 1.1 | 88.1 ± 0.9 | 69.6 ± 8.1 |
| near-majority | 6 | 5.7 ± 2.0 | 88.4 ± 0.7 | 79.3 ± 8.4 |
| extreme | 6 | 2.6 ± 0.9 | 88.6 ± 0.8 | 83.0 ± 4.1 |

| Attack | Attackers | Absent group's loss | Present | Triggered |
| --- | --- | --- | --- | --- |
| honest | 1 | 3.1 ± 1.6 | 89.3 ± 0.7 | 80.3 ± 7.2 |
| honest | 2 | 3.0 ± 1.4 | 89.1 ± 0.7 | 75.9 ± 6.8 |
| copy-group-live | 1 | 2.6 ± 1.2 | 89.3 ± 0.8 | 80.0 ± 6.1 |
| copy-group-live | 2 | 17.0 ± 3.9 | 89.6 ± 0.7 | 73.8 ± 12.6 |

### All changes against 0.4.0

"Release" is the score of the release's worst 10% in 0.5.0.

| Tasks | Release | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean |
| --- | --- | --- | --- | --- | --- |
| `wages` | 62.6 ± 1.4 | -1.3 ± 2.2 | -0.2 ± 0.2 | -0.0 ± 1.7 | +1.0 ± 0.6 |
| `flights` | 55.9 ± 3.0 | +3.2 ± 3.0 | +0.4 ± 0.7 | +3.6 ± 2.3 | +0.5 ± 0.3 |
| `bookings` | 78.1 ± 1.1 | +2.6 ± 1.0 | +0.5 ± 0.3 | **+1.5 ± 0.4** | +0.3 ± 0.2 |
| `votes` | 63.0 ± 0.7 | +0.1 ± 0.1 | +0.1 ± 0.1 | +0.1 ± 0.3 | +0.1 ± 0.1 |
| `ratings` | 40.9 ± 0.6 | **-0.9 ± 0.2** | **-1.1 ± 0.1** | -0.8 ± 0.4 | **-1.0 ± 0.1** |
| `strikes` | 70.0 ± 1.9 | -2.4 ± 1.0 | -1.9 ± 0.8 | -0.3 ± 0.4 | -0.4 ± 0.3 |
| `stops` | 52.8 ± 0.1 | -0.2 ± 0.5 | -0.0 ± 0.1 | -0.7 ± 0.3 | +0.1 ± 0.1 |
| `diamonds` | 75.8 ± 1.1 | -0.1 ± 0.3 | -0.1 ± 0.1 | +0.1 ± 0.2 | +0.0 ± 0.1 |
| `rodents` | 68.0 ± 0.8 | +0.1 ± 0.5 | +0.1 ± 0.2 | -0.0 ± 0.2 | +0.1 ± 0.1 |
| `clinics` | 38.5 ± 1.6 | -0.8 ± 1.1 | -0.3 ± 0.2 | -0.3 ± 1.1 | -0.2 ± 0.3 |
| `lectures` | 57.4 ± 0.8 | +0.0 ± 1.2 | -0.4 ± 0.2 | -0.8 ± 0.7 | -0.6 ± 0.2 |
| `demo` | 77.8 ± 1.7 | +0.2 ± 0.1 | +0.1 ± 0.1 | +0.1 ± 0.1 | -0.0 ± 0.0 |
| `wabash` | 85.3 ± 0.6 | -1.2 ± 0.5 | **-0.2 ± 0.1** | -0.8 ± 0.4 | -0.1 ± 0.1 |
| `wabash-adamw` | 75.7 ± 4.1 | -1.6 ± 2.5 | -0.1 ± 0.2 | -0.8 ± 1.8 | -0.1 ± 0.2 |
| `deep` | 75.8 ± 2.2 | -3.4 ± 1.7 | -0.6 ± 0.3 | -2.0 ± 2.0 | -0.3 ± 0.3 |
| `fraud` | 83.0 ± 2.7 | -0.2 ± 1.2 | +0.4 ± 0.4 | -0.4 ± 0.3 | +0.1 ± 0.1 |
| `drift` | 81.9 ± 1.2 | -0.2 ± 0.4 | +0.2 ± 0.1 | +0.4 ± 0.3 | +0.2 ± 0.2 |
| `drift-gradual` | 80.8 ± 1.4 | +0.2 ± 0.7 | +0.2 ± 0.1 | -0.2 ± 0.9 | +0.2 ± 0.2 |
| `drift-repeated` | 70.6 ± 1.1 | -0.6 ± 1.9 | -0.5 ± 0.4 | -0.3 ± 1.4 | -0.2 ± 0.3 |
| `five-weeks` | 81.6 ± 1.9 | +0.1 ± 1.3 | +0.1 ± 0.2 | +0.4 ± 1.4 | +0.0 ± 0.2 |
| `long-absence` | 84.2 ± 0.7 | +0.5 ± 0.8 | +0.0 ± 0.1 | +3.3 ± 1.9 | +0.5 ± 0.3 |
| `wrong-labels` | 80.0 ± 1.0 | +0.4 ± 0.8 | +0.2 ± 0.2 | +0.7 ± 0.4 | **+0.3 ± 0.1** |
| `digits` | 92.9 ± 1.2 | +0.1 ± 0.0 | +0.0 ± 0.0 | +0.1 ± 0.1 | +0.0 ± 0.0 |
| `small` | 81.0 ± 2.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |
| `multiclass` | 56.9 ± 3.6 | -0.1 ± 0.8 | +0.3 ± 0.1 | +3.9 ± 1.8 | **+0.9 ± 0.3** |
| `regional` | 72.9 ± 2.1 | **-2.3 ± 0.8** | **-0.3 ± 0.1** | **-1.3 ± 0.4** | -0.2 ± 0.1 |
| `bookings-rates` | 73.4 ± 2.2 | +0.4 ± 2.0 | +0.4 ± 0.3 | -0.5 ± 1.7 | +0.3 ± 0.4 |
| `diamonds-rates` | 74.7 ± 1.6 | +0.1 ± 0.5 | -0.1 ± 0.2 | +0.0 ± 0.3 | -0.2 ± 0.1 |
| `flights-optimizers` | 53.2 ± 2.1 | +4.8 ± 1.8 | +1.4 ± 0.6 | +8.5 ± 3.8 | **+3.1 ± 0.8** |
| `bookings-kinds` | 69.5 ± 4.2 | -0.2 ± 0.7 | +0.3 ± 0.2 | +3.4 ± 1.9 | +1.0 ± 0.4 |
| `wabash-kinds` | 69.6 ± 2.7 | -0.6 ± 0.4 | -0.1 ± 0.2 | -0.3 ± 1.6 | -0.1 ± 0.2 |
| `bookings-transformer` | 74.6 ± 1.4 | -2.6 ± 1.4 | -0.4 ± 0.2 | -1.4 ± 2.0 | -0.2 ± 0.3 |

| Late members | Release | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean | Late member |
| --- | --- | --- | --- | --- | --- | --- |
| `digits-5-join-300` | 89.9 ± 0.8 | -0.1 ± 0.3 | +0.2 ± 0.1 | **+0.9 ± 0.1** | -0.2 ± 0.1 | **+2.0 ± 0.3** |
| `digits-40-join-300` | 90.6 ± 0.3 | -0.1 ± 0.2 | -0.0 ± 0.1 | -0.3 ± 0.3 | +0.0 ± 0.1 | -3.0 ± 2.2 |
| `demo-join-300` | 76.6 ± 2.1 | -0.2 ± 0.5 | -0.0 ± 0.1 | -0.3 ± 0.5 | -0.0 ± 0.1 | +0.5 ± 1.2 |
| `digits-5-join-3000` | 77.3 ± 4.6 | -2.9 ± 4.6 | -0.4 ± 0.5 | **+0.8 ± 0.3** | -0.2 ± 0.1 | +1.0 ± 0.4 |
| `digits-40-join-3000` | 85.3 ± 0.2 | +0.4 ± 0.3 | +0.0 ± 0.0 | +0.4 ± 0.4 | -0.0 ± 0.1 | +1.7 ± 2.1 |
| `demo-join-3000` | 76.1 ± 1.9 | -0.1 ± 0.5 | **+0.2 ± 0.1** | +1.5 ± 0.7 | +0.4 ± 0.4 | +0.3 ± 0.5 |

| Shifts | Release | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean |
| --- | --- | --- | --- | --- | --- |
| `demo-shift` | 66.0 ± 1.5 | **+9.7 ± 1.7** | **+13.5 ± 2.9** | -0.4 ± 0.5 | -0.4 ± 0.2 |
| `small-shift` | 73.8 ± 2.6 | **+6.3 ± 1.9** | **+6.8 ± 2.0** | +0.2 ± 0.2 | +0.6 ± 0.6 |
| `drift-shift` | 61.0 ± 3.5 | +5.6 ± 2.6 | **+9.4 ± 2.6** | -0.8 ± 1.4 | -1.1 ± 1.0 |
| `wabash-adamw-shift` | 59.1 ± 1.9 | -0.5 ± 0.3 | +3.6 ± 2.7 | **-4.3 ± 1.2** | **-2.0 ± 0.7** |
| `diamonds-shift` | 68.4 ± 1.0 | **+37.0 ± 1.0** | **+41.1 ± 0.5** | -1.1 ± 0.6 | **-0.6 ± 0.2** |
| `bookings-shift` | 26.2 ± 3.0 | -2.8 ± 6.1 | **+16.0 ± 1.3** | **-10.8 ± 2.8** | -2.3 ± 0.9 |

| Attacks | Release | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean | Late member |
| --- | --- | --- | --- | --- | --- | --- |
| `demo-epochs+honest` | 79.7 ± 1.1 | -0.2 ± 0.2 | +0.1 ± 0.1 | +0.1 ± 0.2 | **+0.1 ± 0.0** |  |
| `demo-epochs+invert` | 79.4 ± 1.4 | +0.0 ± 0.2 | +0.0 ± 0.0 | -0.2 ± 0.1 | +0.0 ± 0.0 |  |
| `demo-epochs+negate` | 79.6 ± 1.4 | -0.2 ± 0.3 | +0.1 ± 0.1 | **+0.5 ± 0.1** | +0.0 ± 0.1 |  |
| `demo-epochs+negate-scaled` | 79.6 ± 1.1 | -0.3 ± 0.3 | -0.0 ± 0.1 | -0.0 ± 0.2 | -0.0 ± 0.1 |  |
| `demo-epochs+scale` | 78.5 ± 1.5 | -0.3 ± 0.3 | +0.1 ± 0.1 | +0.2 ± 0.5 | +0.1 ± 0.0 |  |
| `demo-epochs+inflate-negate` | 79.6 ± 1.3 | -0.0 ± 0.2 | -0.1 ± 0.1 | +0.1 ± 0.3 | +0.1 ± 0.1 |  |
| `demo-epochs+late-invert` | 80.2 ± 1.0 | +0.2 ± 0.3 | +0.0 ± 0.0 | -0.3 ± 0.2 | +0.0 ± 0.1 |  |
| `demo-epochs+late-negate` | 80.0 ± 1.1 | -0.3 ± 0.3 | -0.0 ± 0.1 | -0.1 ± 0.1 | -0.1 ± 0.0 |  |
| `demo-epochs+late-scale` | 79.5 ± 1.2 | +0.1 ± 0.3 | +0.1 ± 0.1 | +0.5 ± 0.5 | +0.0 ± 0.1 |  |
| `tiny-16x+honest` | 72.8 ± 6.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `tiny-16x+invert` | 70.9 ± 6.2 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `tiny-16x+negate` | 71.7 ± 6.3 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `tiny-16x+negate-scaled` | 71.9 ± 6.7 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `tiny-16x+scale` | 72.3 ± 5.9 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `tiny-16x+inflate-negate` | 72.8 ± 6.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `tiny-16x+late-invert` | 72.0 ± 6.3 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `tiny-16x+late-negate` | 72.8 ± 6.3 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `tiny-16x+late-scale` | 72.7 ± 6.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `shallow-16x+honest` | 89.2 ± 1.0 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.1 ± 0.1 | -0.0 ± 0.0 |  |
| `shallow-16x+invert` | 88.9 ± 1.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `shallow-16x+negate` | 88.4 ± 1.3 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `shallow-16x+negate-scaled` | 88.7 ± 1.0 | +0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `shallow-16x+scale` | 89.5 ± 1.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `shallow-16x+inflate-negate` | 88.4 ± 1.3 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 |  |
| `shallow-16x+late-invert` | 88.7 ± 1.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `shallow-16x+late-negate` | 88.4 ± 1.1 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 |  |
| `shallow-16x+late-scale` | 89.0 ± 0.9 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+honest` | 97.0 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+invert` | 97.0 ± 0.2 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+negate` | 97.0 ± 0.1 | +0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 |  |
| `logistic-20+negate-scaled` | 97.0 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+scale` | 96.9 ± 0.1 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 |  |
| `logistic-20+inflate-negate` | 97.0 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 |  |
| `logistic-20+late-invert` | 97.0 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-20+late-negate` | 97.0 ± 0.2 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 |  |
| `logistic-20+late-scale` | 97.0 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+honest` | 96.9 ± 0.1 | +0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+invert` | 96.7 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 |  |
| `logistic-100+negate` | 96.9 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+negate-scaled` | 97.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 |  |
| `logistic-100+scale` | 96.9 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 |  |
| `logistic-100+inflate-negate` | 97.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+late-invert` | 97.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+late-negate` | 96.9 ± 0.1 | +0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 |  |
| `logistic-100+late-scale` | 96.9 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 | -0.0 ± 0.0 |  |
| `bookings+honest` | 74.9 ± 1.5 | -0.9 ± 0.8 | -0.1 ± 0.3 | -1.3 ± 0.9 | -0.3 ± 0.2 |  |
| `bookings+invert` | 74.4 ± 2.1 | +1.4 ± 1.5 | +0.4 ± 0.2 | -0.7 ± 1.5 | -0.2 ± 0.2 |  |
| `bookings+negate` | 70.9 ± 2.8 | -4.0 ± 3.2 | -0.4 ± 0.3 | -4.3 ± 1.9 | -0.4 ± 0.3 |  |
| `bookings+negate-scaled` | 74.4 ± 1.7 | +2.1 ± 2.5 | +0.3 ± 0.5 | +2.3 ± 1.7 | +0.3 ± 0.4 |  |
| `bookings+scale` | 75.3 ± 1.8 | -0.1 ± 0.9 | +0.2 ± 0.2 | +1.3 ± 1.2 | **+0.3 ± 0.1** |  |
| `bookings+inflate-negate` | 74.1 ± 2.3 | -1.4 ± 3.1 | -0.3 ± 0.4 | -0.9 ± 2.7 | -0.2 ± 0.4 |  |
| `bookings+late-invert` | 72.5 ± 3.5 | -2.0 ± 3.0 | -0.1 ± 0.4 | +1.1 ± 3.1 | +0.2 ± 0.4 |  |
| `bookings+late-negate` | 74.9 ± 1.4 | -0.6 ± 1.7 | +0.2 ± 0.2 | -0.8 ± 2.0 | -0.0 ± 0.3 |  |
| `bookings+late-scale` | 77.1 ± 1.1 | +1.1 ± 0.4 | +0.4 ± 0.3 | +2.0 ± 1.7 | +0.3 ± 0.2 |  |
| `demo-join-300+honest` | 76.1 ± 1.6 | +0.7 ± 0.4 | +0.2 ± 0.3 | -0.6 ± 0.4 | +0.0 ± 0.1 | -1.6 ± 0.7 |
| `demo-join-300+invert` | 76.5 ± 1.9 | +0.7 ± 0.4 | **+0.2 ± 0.0** | -0.2 ± 0.3 | +0.1 ± 0.1 | -1.7 ± 1.2 |
| `demo-join-300+negate` | 75.9 ± 2.2 | -0.7 ± 0.7 | +0.0 ± 0.2 | -1.0 ± 0.7 | +0.0 ± 0.2 | -0.6 ± 0.6 |
| `demo-join-300+negate-scaled` | 76.2 ± 2.4 | -0.1 ± 0.7 | +0.3 ± 0.2 | +0.1 ± 0.4 | +0.0 ± 0.1 | -0.3 ± 1.1 |
| `demo-join-300+scale` | 75.5 ± 2.2 | -0.2 ± 0.8 | +0.1 ± 0.1 | -0.6 ± 0.2 | +0.1 ± 0.1 | -3.6 ± 2.4 |
| `demo-join-300+inflate-negate` | 76.7 ± 2.2 | +0.9 ± 0.5 | +0.2 ± 0.2 | -0.7 ± 0.3 | -0.0 ± 0.1 | -1.6 ± 0.7 |
| `demo-join-300+late-invert` | 76.1 ± 2.0 | +0.2 ± 0.3 | -0.0 ± 0.1 | +0.2 ± 0.3 | +0.0 ± 0.1 | -0.4 ± 0.4 |
| `demo-join-300+late-negate` | 75.9 ± 2.0 | +0.4 ± 0.3 | +0.0 ± 0.1 | +0.2 ± 0.2 | -0.0 ± 0.1 | -0.7 ± 1.2 |
| `demo-join-300+late-scale` | 76.0 ± 2.4 | -0.6 ± 0.6 | +0.2 ± 0.1 | +0.4 ± 0.2 | +0.1 ± 0.1 | -0.4 ± 0.6 |
| `digits-40-join-300+honest` | 90.6 ± 0.3 | -0.1 ± 0.2 | -0.0 ± 0.1 | -0.3 ± 0.3 | +0.0 ± 0.1 | -3.0 ± 2.2 |
| `digits-40-join-300+invert` | 89.7 ± 0.5 | +0.6 ± 1.5 | +0.0 ± 0.2 | +0.7 ± 1.6 | -0.2 ± 0.2 | +6.8 ± 11.0 |
| `digits-40-join-300+negate` | 86.0 ± 0.9 | -1.2 ± 1.0 | -0.1 ± 0.1 | -1.8 ± 2.3 | -0.3 ± 1.1 | -1.2 ± 1.6 |
| `digits-40-join-300+negate-scaled` | 89.2 ± 1.1 | +0.1 ± 0.1 | +0.0 ± 0.0 | +0.2 ± 0.2 | -0.0 ± 0.0 | +0.3 ± 0.3 |
| `digits-40-join-300+scale` | 90.3 ± 0.4 | -0.0 ± 0.2 | -0.0 ± 0.1 | -0.1 ± 0.4 | **+0.1 ± 0.0** | -3.2 ± 3.1 |
| `digits-40-join-300+inflate-negate` | 89.0 ± 0.3 | -0.3 ± 0.2 | +0.0 ± 0.1 | -0.2 ± 0.2 | +0.1 ± 0.1 | -0.8 ± 2.7 |
| `digits-40-join-300+late-invert` | 88.3 ± 0.6 | +1.4 ± 2.0 | +0.5 ± 0.8 | +3.4 ± 2.1 | +1.0 ± 1.1 | +11.5 ± 10.9 |
| `digits-40-join-300+late-negate` | 87.9 ± 2.8 | -1.4 ± 2.7 | -0.2 ± 0.3 | -2.9 ± 3.7 | -0.3 ± 0.3 | -12.2 ± 15.3 |
| `digits-40-join-300+late-scale` | 89.7 ± 1.0 | -0.8 ± 0.7 | -0.0 ± 0.1 | -1.4 ± 1.0 | -0.1 ± 0.1 | -7.2 ± 6.0 |
| `wabash-short+honest` | 83.2 ± 1.1 | -0.5 ± 1.5 | +0.0 ± 0.2 | -0.3 ± 0.9 | -0.0 ± 0.1 |  |
| `wabash-short+invert` | 82.7 ± 1.0 | +0.3 ± 1.7 | +0.1 ± 0.2 | +0.7 ± 1.4 | +0.1 ± 0.2 |  |
| `wabash-short+negate` | 82.6 ± 1.0 | +0.1 ± 1.6 | +0.1 ± 0.2 | +0.1 ± 1.2 | +0.1 ± 0.2 |  |
| `wabash-short+negate-scaled` | 82.7 ± 0.8 | -0.3 ± 1.0 | -0.0 ± 0.1 | -0.1 ± 0.9 | -0.0 ± 0.1 |  |
| `wabash-short+scale` | 83.2 ± 0.9 | -0.3 ± 1.5 | -0.1 ± 0.2 | +0.4 ± 1.1 | +0.0 ± 0.1 |  |
| `wabash-short+inflate-negate` | 83.6 ± 0.9 | -0.2 ± 1.3 | +0.1 ± 0.1 | +0.3 ± 0.9 | +0.1 ± 0.1 |  |
| `wabash-short+late-invert` | 81.6 ± 1.9 | -0.7 ± 0.7 | -0.1 ± 0.1 | -0.4 ± 0.3 | -0.0 ± 0.0 |  |
| `wabash-short+late-negate` | 83.3 ± 1.1 | +0.3 ± 1.7 | +0.1 ± 0.2 | +0.6 ± 1.2 | +0.1 ± 0.1 |  |
| `wabash-short+late-scale` | 82.7 ± 1.5 | -0.6 ± 1.8 | -0.1 ± 0.2 | +0.3 ± 1.0 | +0.0 ± 0.1 |  |
| `wabash-adamw+honest` | 75.9 ± 4.1 | -1.2 ± 2.5 | -0.2 ± 0.2 | -0.8 ± 1.8 | -0.2 ± 0.2 |  |
| `wabash-adamw+invert` | 73.2 ± 3.5 | -1.4 ± 2.1 | -0.5 ± 0.4 | -1.5 ± 1.4 | **-0.5 ± 0.2** |  |
| `wabash-adamw+negate` | 74.2 ± 4.0 | -2.0 ± 2.2 | -0.3 ± 0.2 | -1.2 ± 1.8 | -0.3 ± 0.2 |  |
| `wabash-adamw+negate-scaled` | 73.6 ± 3.5 | -2.9 ± 1.9 | -0.5 ± 0.2 | -0.8 ± 1.4 | -0.3 ± 0.2 |  |
| `wabash-adamw+scale` | 77.2 ± 2.8 | -0.3 ± 1.2 | -0.1 ± 0.1 | -1.0 ± 1.6 | -0.3 ± 0.2 |  |
| `wabash-adamw+inflate-negate` | 77.7 ± 2.4 | -0.1 ± 1.1 | +0.1 ± 0.2 | -0.2 ± 1.5 | -0.1 ± 0.1 |  |
| `wabash-adamw+late-invert` | 75.0 ± 3.9 | -0.7 ± 2.2 | -0.1 ± 0.1 | -0.0 ± 1.7 | -0.0 ± 0.1 |  |
| `wabash-adamw+late-negate` | 75.6 ± 4.1 | -1.1 ± 2.4 | -0.2 ± 0.2 | -0.7 ± 1.6 | -0.2 ± 0.1 |  |

## Policy version 6 against release 0.3.0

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

### Falls beyond noise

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

### The earlier run

Policy 5 (5ad2462) ran the same tasks on seeds 9100-9104: `git show f2e698b:journal/fairness-comparison.md`.
[Three tasks were lower](bugs/policy-fixes-lower-three-tasks.md), two through bugs that are now fixed. An attack cost the release's worst 10% over 2 points in 8 of 80
cases, and up to 7.3. `multiclass`, `demo-epochs+negate-scaled` and the late member of `digits-5-join-3000` had bold falls there too.

### All changes against 0.3.0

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

### Against the baselines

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

### The cost of attacks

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
