# The history checker reported a valid step after a majority sent short updates

Fixed in the checker. The policy is unchanged.

- **Found by:** one run of the `inputs` campaign, during `extreme_majority`.
- **Symptom:** `fairness.step_length`: a step of norm 0.0195, with a median update norm of 1.5e-5. The replay matched.
- **Cause:** Five of nine members' latest updates had norms up to 1.5e-5, and the others about 2.6. One of the latter was live. The
  [policy](../../docs/fairness.md#method) lets such an update count up to the peak, so that a new member moves a converged model.
  Earlier steps were 0.8 to 1.9 long. The check used only the current median, so it depended on which updates arrived last.
- **Fix:** The bound on the typical norm is ten medians, or the longest of the members' latest updates. Each norm is first clipped to ten
  times the largest median so far.

| Situation, after norms of 1 | Longest accepted step before | Now |
|---|---|---|
| Equal norms, or one member sends 1e6, also alone for 8 rounds | 30 | 30 |
| Every norm falls to 1e-7 | 3e-6 | 3e-6 |
| Every member sends 1e6 | 3e7 | 300 |
| Five of nine fall to 1e-7; another sends 1, or 1e6 | 3e-6 | 3, or 30 |
| Three of nine are alone for 8 rounds and send 1e6 | 30 | 3e6 |
| Norms of 1e-7 are rolled back | 3e-6 | 30 |

- **Wrong guesses:** Clipping alone failed 2 of 265 simulated runs, and the second attempt 1 of 561. The policy also replaces the norms of members
  that have left, forgets all norms in a rollback to version 0, and ignores a first norm above 1e6. The check now allows for each.
- **Measured:** `FairAggregator` with nine members, random attendance, the campaign's extreme values and rollbacks, and about 46 rounds a run.
  On 446 new seeds, the old bound failed in 156 runs and the new one in none. The longest step was 0.51 of the new bound, and 0.88 on the
  707 seeds of the development.
- **Rejected:** The largest median without clipping. After one majority of 1e15, it would accept any step of one member.
- **Limits:** The check does not detect the known issue that a lone member moves a converged model by up to the peak. It cannot tell
  which members have left, so a majority of three or more live members raises its bound tenfold per round.
- **Test:** `tests/verification/test_step_lengths.py`.
