# While groups stay away for days, the release's worst 10% fall

- **Found by:** the project's benchmark of releases.
- **How it showed:** In `long-absence`, the largest fall was 18.4 points on seeds 3000-3004 of release 0.3.0. With policy 5 and
  the fixed release rule, it was 14.0 ± 1.2 on seeds 9000-9019.
- **Cause:** Training forgets absent groups, and a comparison cannot measure them. If they could evaluate, the fall would be 1.8.
  The margin that stands in for them expired after 15 candidates, a third of such an absence. It is also too small: about
  1 point for a group that was served well when it left, and that then loses 15.
- **Fix:** The margin lasts for 80 candidates, as long as history. That lowered the fall to 10.5 points.
  A [second fix](#a-margin-that-keeps-growing) lowers it to 7.7.
- **Failed attempts:** Changes of the fall and of the last release's worst 10%, on seeds 9000-9009 or the first five:

  | Rule while worst-off members are absent | `long-absence`: fall | Last release | `wrong-labels`: last release |
  |---|---|---|---|
  | Require three times the noise | +0.1 ± 0.1 | -0.2 ± 0.2 | -1.1 ± 1.1 |
  | Require the whole presumed loss for each release, without expiry | -6.4 ± 2.1 | +4.0 ± 1.6 | -4.5 ± 1.5 |
  | Require a clear gain after 3 missed candidates | -5.7 ± 2.0 | +5.3 ± 1.7 | -2.9 ± 1.7 |
  | The same after 6. It also costs that task's mean 0.7 ± 0.3. | -5.2 ± 1.9 | +4.2 ± 1.7 | -1.7 ± 1.1 |

  Counting members for 80 candidates, but delaying a release by at most 15, changed the fall by only -0.7 ± 0.4 on 20 seeds.
  The displacement against a member's stored update does not predict its loss: their rank correlation is -0.24.
- **No rule keeps both bounds:** Until a group returns, its absence for days equals a departure in everything that the servers
  receive. So a rule that protects it for n candidates also waits that long for a group that has left. The earlier 15 candidates are
  25 hours, and members stay away for days. A revocation ends the wait, whereas nothing replaces the protection. No fall at all would
  need no release while any member is absent, which with 600 members is always.
- **Cost:** Members that have left for good delay a small gain by up to 80 candidates instead of 15, unless they are revoked.
  Where groups never return, the present members' mean over the run is 0.5 ± 0.1 lower. Paired changes, ± the standard error:

  | Task | Seeds | Fall | Last release: worst 10% | Its mean |
  |---|---|---|---|---|
  | `long-absence`, seeds that chose the rule | 10 | -5.1 ± 2.2 | +3.1 ± 1.6 | +0.4 ± 0.2 |
  | `long-absence`, other seeds | 10 | -1.9 ± 0.8 | +1.8 ± 1.0 | +0.3 ± 0.2 |
  | `long-absence` for 600 rounds, with a gradual shift | 5 | -0.1 ± 0.1 | 0.0 ± 0.0 | 0.0 ± 0.0 |
  | `deep` for 400 rounds, with groups that never return | 5 | -5.7 ± 2.2 | +5.6 ± 2.2 | +1.2 ± 0.2 |
  | `deep` | 15 | 0.0 ± 0.0 | -0.1 ± 0.1 | -0.1 ± 0.1 |
  | `wabash` | 5 | -0.1 ± 0.1 | 0.0 ± 0.0 | 0.0 ± 0.0 |
  | `wabash-short` | 5 | -0.1 ± 0.1 | -0.4 ± 0.4 | -0.2 ± 0.2 |
  | `drift`, `fraud` | 5 each | 0.0 | 0.0 | 0.0 |

  `drift` and the two variants are whole runs. The others replay `decide_candidate` on recorded candidates, which with the
  old bound gave the runs' own averages. `multiclass` and `wrong-labels` were replayed only without any bound, and did not change.
  The cost in `deep` that [release-decision.md](../release-decision.md) reports for this bound, with an earlier margin, did not recur.
  Not run: real data sets, attacks, late members and `five-weeks`.
- **Test:** `test_absence_of_worst_off_members_delays_a_small_gain_for_a_bounded_time`.

## A margin that keeps growing

- **Cause:** Each release pays only the margin's growth since the one before. The margin had nearly stopped growing after a few missed
  candidates, and was 0 for a group at the median. So a series of releases, each with a tiny gain, took an absent group from 82 to 62.
- **Fix:** The tenth with the longest absences is also presumed to lose a quarter of a point with each missed candidate after the second.
  The margin is at most two clear changes.
  [Three holes](absence-margin-bypassed.md) were closed after the measurements below.
- **Choice:** Replays of `decide_candidate` on recorded candidates, with 8 to 20 seeds from 7000 unless stated. The fall was 12.1.

  | Presumed loss | `long-absence`: fall | Last release's worst 10%: `wabash-adamw` | `deep` | `wrong-labels` |
  |---|---|---|---|---|
  | Up to six distances to the median, after ten candidates | -5.2 ± 1.5 | 0.0 | -0.6 ± 0.4 | 0.0 |
  | The same after two (four seeds in the last two columns) | -9.0 ± 1.6 | -2.5 ± 1.1 | -2.4 ± 0.8 | -10.3 ± 5.1 |
  | Up to twice what a member has caught up with the median (likewise) | -7.4 ± 1.7 | -0.2 ± 0.2 | -3.3 ± 1.3 | -1.3 ± 1.4 |
  | Half a point with each candidate | -7.7 ± 1.5 | -0.3 ± 0.7, but -1.4 ± 0.5 ten rounds earlier | -0.5 ± 0.4 | -0.5 ± 0.5 |
  | **A quarter of a point** | -6.2 ± 1.4 | -0.3 ± 0.2 | -0.5 ± 0.4 | 0.0 |

  The distance is largest for groups that are not learned yet, which have the least to lose. The chosen rule changes the last release of
  `wabash` (two seeds), `drift` and `digits` (four) by at most 0.1. Where groups never return, its mean is 0.2 ± 0.1 lower.
- **Check:** Whole paired runs on seeds from 7100, which chose nothing. The gain is smaller than in the replays, and under two standard errors.

  | Task | Seeds | Fall | Last release: worst 10% | Its mean |
  |---|---|---|---|---|
  | `long-absence`, from a fall of 10.5 | 10 | -2.8 ± 1.6 | +2.4 ± 1.4 | +0.2 ± 0.1 |
  | `deep` | 5 | -0.8 ± 0.8 | -0.4 ± 0.4 | -0.1 ± 0.1 |
  | `wrong-labels` | 5 | 0.0 ± 0.1 | +0.4 ± 0.4 | 0.0 |
  | `fraud` | 5 | -0.4 ± 0.3 | 0.0 | 0.0 |
  | `multiclass` | 5 | +0.3 ± 0.3 | 0.0 | 0.0 |
  | `drift-repeated`, `wabash-adamw` | 5, 3 | 0.0 | 0.0 | 0.0 |

- **What the margin cannot fix:** On seed 9009, a group loses 16 points by its second missed candidate, when its absence is still an ordinary one.
  Other falls come with a gain of the present members that exceeds the margin, as when another group returns.
- **Test:** `test_slow_progress_is_not_released_while_a_well_served_group_is_absent`.

## A stand-in update

- **Fix:** Training no longer forgets a group that has sent [references](../long-absence-designs.md). In the first 400 rounds of seed 9009,
  the fall is 0.7 points instead of 16.1. Without references or a worker, only the margin protects the group.
- **Test:** `test_release_keeps_the_worst_decile_while_groups_are_absent`.

## Falls despite a stand-in (open)

- **Found by:** a tester of fairness traced two runs that lose 24 and 25 points: seed 13504 of `five-percent-drift-430` and `outages-drift-430`.
- **Cause:** The stand-in is at its norm limit, and the output layer's step opposes it for 300 rounds. The live updates leave that small layer a narrow cone, which history's share cannot turn.
- **Tried:** Points on the release, paired with the product, on seeds from 44100 of `outages-drift-430`, `abrupt-60` and `varied-drift-150`. The two traced runs now lose 25.6 and 18.9.

  | Rule | The traced runs' loss | Runs | Change of the absent group's loss | Of the present members' mean |
  |---|---|---|---|---|
  | Shorten the step of layers that oppose the stand-in, to 5% at a cosine of -0.05, unless they hold most parameters | 16.7, 10.0 | 15 | -0.6 ± 0.3 | -0.05 |
  | No release of a candidate whose divergence from the targets exceeds 0.05 and the release's | 31.9, 25.0 | 6 | -3.4 | -8.2 |

  The first was not adopted: its mean gain is within two standard errors, a run that lost 15.1 still lost 15.3, and it would let one absent member's reference nearly stop a layer for everybody.
  The second freezes the release while the present members' labels change, and cost them 18 points in `abrupt-60`.
- **Kept:** The status no longer presents such members as protected. A member counts as diverged if the latest version's outputs have a correlation under 0.75 with its targets.
  In 17 runs, the group's mean over ten rounds fell below that in 8 of the 10 that lost over 5 points, and in none of the other 7. Ten of those runs chose the threshold.
  The divergence itself has the outputs' unit, and was 0.15 in runs that lost 1.8 and 9.5.
  **A wrong guess:** that this means forgetting. A reviewer's members left after an early release, and counted as diverged while their accuracy rose from 66% to 96%. The text now says only what was measured.
- **Tests:** `test_status_counts_represented_members_whose_targets_the_model_has_left`. `test_release_falls_by_at_most_four_points_in_every_run` is expected to fail.

## A group that differs only by a code

A tester's absent group fell from an AUC of 89 to 67 with a stand-in. It shares the others' inputs except for a region code, and the others' fraud moves to another column in round 50.
The group's AUC in one process, on three seeds, as release / latest version:

| | Round 60 | Round 80 | Round 200 |
|---|---|---|---|
| It attends | 86 / 83, 81 / 75, 84 / 82 | 90 / 90, 81 / 83, 87 / 87 | 90 / 90, 90 / 90, 87 / 87 |
| With a stand-in | 90 / 61, 90 / 56, 87 / 77 | 67 / 81, 60 / 64, 83 / 87 | 76 / 90, 60 / 78, 87 / 88 |
| Without | 90 / 48, 90 / 43, 87 / 58 | 50 / 49, 49 / 50, 55 / 51 | 50 / 52, 49 / 48, 55 / 47 |

So the stand-in works, but the model must first learn to read the code, which costs up to 15 points even if the group attends. The status reports the group as diverged.
The release can then keep the fall, because the present members gain nothing from the recovery. Releasing a tie once the group's outputs have recovered was not tried:
the servers know only whether the latest version is diverged, and not by how much the release and a candidate are.
