# The history of many absent members did not fade with age

- **Found by:** a model tester of aggregation.
- **How it showed:** With 140 of 200 members absent, `history_share` was 0.248 after three half-lives and 0.247 after
  seven.
- **Cause:** The bounds on the absent members' multipliers were their decay weights divided by max(1, their sum), so
  only relative ages counted until that sum fell below 1.
- **Fix:** Divide by their count. Each bound, and the total, now halves with each half-life, in both strategies.
- **Cost:** Measured on a prototype, as the change of the release's worst 10%: `wabash` -0.04 ± 0.17, `long-absence`
  +1.1 ± 0.8, `drift` -1.0 ± 0.5. A placebo change moves such tasks by up to 2 points.
  Together with two other fixes, it [lowers the worst 10% of three tasks](../fairness-comparison.md#falls-beyond-noise) by 0.5 to 1.4 points on 20 seeds.
- **Test:** `tests/aggregation/test_absent_members.py`.
