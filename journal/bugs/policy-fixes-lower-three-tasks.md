# Fixes of the policy lowered the scores of three tasks

**Found by** the project's [comparison with release 0.3.0](../fairness-comparison.md#the-earlier-run). Each task's worst seed was then run on every commit that
changed `aggregation`. Two were bugs, and the third is noise. Figures are paired changes of the release's worst 10% in points,
± the standard error, on seeds from 7100 and with exact encodings unless they say otherwise.

## Scaled losses protected a negating member

- **How it showed:** In `tiny-16x+negate-scaled` with seed 9100, the worst 10% ended at 41 instead of 72, and nobody was named. Over 40
  seeds, they changed by -2.3 ± 1.2 against 0.3.0, and the mean by -4.0 ± 1.4.
- **Cause:** Since [faa01cf](worst-off-member-relaxed.md), a member's own first loss shows whether training has harmed it. A member that
  triples its losses is always worse off than the median, and never above its first loss. So it kept its constraint, which stopped training,
  and with it the fall of its loss that would have named it.
- **Fix:** A high first loss is no reference while the member's loss has fallen in proportion to the median one, and has also fallen on
  steps that its update opposed (`fall_score`). The median first loss then applies, as in 0.3.0. The state is unchanged.
- **Failed attempts:** The proportion alone relaxed an honest member with three times the curvature in 36 of 40 rounds, and its loss ended at
  1.18 times the first instead of 0.67. A `fall_score` above 0.2 alone worked nearly as well as both (-0.2 ± 0.2).
- **Cost:** Against 0.3.0, the task now changes by -0.1 ± 0.1. `shallow-16x+negate-scaled` (-0.8 ± 0.3 before) and `tiny-16x+negate-high-loss`
  (mean -4.3 ± 2.2 before) change by 0.0 on 20 seeds. With 3% noise on its losses, that honest member is relaxed in 2 of 40 rounds
  instead of none, and ends with the same loss.
- **Test:** `tests/aggregation/test_protected_members.py`.

## A discarded version took a late member's influence

- **How it showed:** In `digits-40-join-300` with seed 9103 and int4 encodings, the late member scored 6 instead of 89 after 40 rounds.
- **Cause:** 34a76d7 only changed the run's course: a momentum of 0.8001 or 0.7999 gives 88, and on 40 seeds the late member equals that of
  0.3.0 (0.0 ± 0.1). The bug is in 0.3.0 too. An overshoot raised the member's loss, and the guard discarded that version. The rise stayed in
  `harmed_round_count`, so the member had 1.5 times a converged member's influence for the next 22 rounds.
- **Fix:** A restore subtracts the most that its discarded versions can have added to that count. The member then scores 88.
  A rise on a version that is kept [still has that effect](one-rise-takes-late-member-influence.md).
- **Cost:** None measured: 0.0 ± 0.0 on the task (40 seeds), -0.4 ± 0.4 with `+invert` (36) and +0.1 ± 0.2 with `+late-invert` (24).
- **Test:** `tests/aggregation/test_discarded_updates.py`.

## `demo-shift` is noise

On seeds 9100-9104 with int4 encodings, the worst 10% were 2.8 ± 0.9 points lower in the 20 rounds after the shift, and the mean 4.1 ± 1.6.
Single seeds change by -19 to +16 points.

| Against 0.3.0 | Seeds | Worst 10% | Mean |
|---|---|---|---|
| Policy 5, int4 | 9100-9104 | -2.8 ± 0.9 | -4.1 ± 1.6 |
| The same with momentum 0.8001 | 9100-9104 | -1.7 ± 3.4 | -2.9 ± 4.7 |
| The same with momentum 0.7999 | 9100-9104 | +0.7 ± 1.4 | -2.0 ± 1.4 |
| 0.3.0 itself with momentum 0.8001, int4 | 9100-9104 | -0.7 ± 1.2 | -2.4 ± 1.6 |
| Policy 5, exact encodings | 9100-9104 | +0.6 ± 0.7 | +1.0 ± 0.9 |
| Policy 5, int4 | 7100-7259 | -0.6 ± 0.4 | -0.9 ± 0.5 |

The 160 seeds rule out a fall of that size, though not one of about a point. Their latest versions change by -0.1 ± 0.1.
