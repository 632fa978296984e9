# Members that claim an absent group's inputs cancel its stand-in (fixed for one member, open for two)

- **How it showed:** One member attended with an absent group's quantiles, and trained on its own rows. The group lost 19.3 points instead of 1.6
  (`benchmarks/absence_attacks.py --attacks honest copy-group-live --attacker-counts 1 2 --seeds` 14001 to 14006).
- **Cause:** One present member with a similar reference ended the stand-in, and nothing verifies a reference.
- **Fix:** Two must be present. Commit 2e1e9df9 has the design in which one suffices.
- **Cost:** An honest member that attends alone for its group looks like an imitator. The stand-in then holds the group to an older release,
  which costs the worst 10% of `wabash-adamw` 2.7 points, and those of `drift` 1.4. The cost was accepted, because one member's claim must not cost a group 19.
- **Tests:** `test_group_is_selected_until_two_similar_members_attend`, and the `imitated` case of
  `test_absent_member_keeps_its_loss_while_the_targets_of_the_others_drift`. `test_two_imitators_of_forty_members_do_not_cancel_a_stand_in` is an expected failure.

## Options

Points on the release, on six seeds from 14001, which also chose the rule. Another number of seeds is in brackets. ± is a standard error, and an empty cell was not run.
The first two columns are the absent group's loss. The others are paired changes of the worst 10%: at the end, or at their lowest in `outages-drift-430`.
k is max(1, 5% of the known members), and at most a third of the present ones.

| Similar present members that end a stand-in | One imitator | Two | `wabash-adamw` | `drift` | `multiclass` | `fraud` | `outages-drift-430` |
|---|---|---|---|---|---|---|---|
| One | 19.3 ± 2.5 | 21.5 ± 2.3 | | | | | |
| **Two** | 1.7 ± 0.6 | 17.1 ± 3.1 | -2.7 ± 1.3 | -1.4 ± 0.3 | -0.6 ± 0.2 | -0.7 ± 0.5 | +0.6 ± 0.4 |
| One, if another has attended within 10 rounds | 4.4 ± 2.4 | | -1.5 ± 0.6 | -0.8 ± 0.4 | | | |
| The same within 20 rounds | 7.4 ± 3.8 | | | | | | |
| Over min(k, 2) | | 1.3 ± 0.5 (4) | | | -0.4 ± 0.5 | | |
| Over min(k, max(2, a third of the similar overdue members)) | | | -2.5 ± 0.7 (3) | | | | -2.2 ± 1.5 |
| That, counting those that left later, and two in the first 10 rounds | | 2.7 ± 1.0 (4) | | | | | -2.8 ± 2.3 |
| Over k | 1.4 ± 0.3 | | | | -6.3 ± 2.8 (7) | -0.4 ± 0.5 (7) | |

With the chosen rule, `long-absence` changes by -0.1 ± 0.1 after 400 rounds, `drift-150-adamw` by 0.0 ± 0.2, and `varied-drift-150` by +0.2 ± 0.3.
The mean of all members falls by 0.6 ± 0.2 in `wabash-adamw`, and by at most 0.2 elsewhere.

- The grace of 10 rounds halves the cost, but on one seed the imitator still cost the group 16 points.
- With the 40 members of `outages-drift-430`, min(k, 2) equals the rule below it. Both stop two imitators, and cost that task 9 points on one seed.
- **A wrong guess:** that the limit on dishonest members, k, would be the right count. An honest group of 5% can never exceed it.
- **A wrong guess:** that the cost comes from the shorter steps, as more overdue members are unrepresented. With the step size's rule unchanged,
  `wabash-adamw` still lost 2.3 ± 1.3.
- **Confirming a claim by the member's updates fails.** In `drift-150-adamw`, two members of the group left and the others stayed (seeds 14001-14004). The cosine of a live update with a stored one of those two
  was 0.04 ± 0.41 (standard deviation) within the group and -0.04 ± 0.13 outside it. In each 20 rounds up to the 80th, it separated the two kinds with an AUC of only 0.59-0.62.
- Not built: counting only references that predate the absence. The benchmark's imitators claim the quantiles from their first round. Imitators can also train on rows drawn from those quantiles, which no check of inputs would expose.
