# The history checker reported a valid step after a majority sent short updates

Fixed in the checker. The policy is unchanged.

- **Found by:** one run of the `inputs` campaign, during `extreme_majority`.
- **Symptom:** `fairness.step_length`: a step of norm 0.0195, with a median update norm of 1.5e-5. The replay matched.
- **Cause:** Five of nine members' latest updates had norms up to 1.5e-5, and the others about 2.6. One of the latter was live. The
  [policy](../../docs/fairness.md#method) lets such an update count up to the peak, so that a new member moves a converged model.
  Earlier steps were 0.8 to 1.9 long. The check used only the current median, so it depended on which updates arrived last.
- **Fix:** The bound on the typical norm is ten medians, or the longest of the members' latest updates. Each norm is first clipped to ten
  times the largest median of the versions that were not discarded. Only the norms of members without a loss in ten versions follow the median of all.

| Situation, after norms of 1 | Longest accepted step before | Now |
|---|---|---|
| Equal norms, or one member sends 1e6, also alone for 8 rounds | 30 | 30 |
| Every norm falls to 1e-7 | 3e-6 | 3e-6 |
| Every member sends 1e6 | 3e7 | 300 |
| Five of nine fall to 1e-7; another sends 1, or 1e6 | 3e-6 | 3, or 30 |
| Three of nine send 1e6, and are alone for 8 rounds or in every second round | 30 | 30 |
| The same three are alone for 20 rounds, so the others count as having left | 30 | 30 |
| Norms of 1e6 are rolled back, and one member sends 1e6 | 3e7 | 30 |
| Norms of 1e-7 are rolled back | 3e-6 | 30 |

- **Wrong guesses:** Clipping alone failed 2 of 265 simulated runs, and the second attempt 1 of 561. The policy also replaces the norms of members
  that have left, forgets all norms in a rollback to version 0, and ignores a first norm above 1e6. The check now allows for each.
- **Measured:** `FairAggregator` with nine members, random attendance, the campaign's extreme values and rollbacks, and about 46 rounds a run.
  On 446 new seeds, the old bound failed in 156 runs and the new one in none. The longest step was 0.51 of the new bound, and 0.88 on the
  707 seeds of the development.
  That was the first version of the bound. The present one failed in none of 608 new runs, where the longest step was 0.67 of it. In 382 of
  them, updates were up to two versions late and some members attended 3% of the rounds.
- **Rejected:** The largest median without clipping. After one majority of 1e15, it would accept any step of one member.
  The first version let any three live members raise the bound tenfold per round, and kept the medians of discarded versions. The policy does neither.
- **A few long updates:** If at most 5% of the members exceed ten medians, they count only with their share of the mean. From 20 members up, the check therefore
  reports the [known issue](lone-member-exceeds-typical-norm.md) that one member moves a converged model by up to the peak. Most campaigns have fewer members.
- **Test:** `tests/verification/test_step_lengths.py`.
