# Long-absent members voided the limit on a live member's influence

- **Found by:** a model tester of aggregation.
- **How it showed:** Ten of 100 members left early. Later, a member that claimed a high loss had 36.7 times the next
  member's influence, instead of 2.
- **Cause:** Influences were ranked before the staleness weights, so absent members' old losses held the top ranks and
  set the limit. One update of zeros also took 20 members to 19, where no limit applied.
- **Fix:** From 20 known members up, the limit applies again after the staleness weights, to max(1, 5%) of the live
  members.
- **Cost:** Within noise on seven tasks, on a prototype.
  Together with two other fixes, it [lowers the worst 10% of three tasks](../fairness-comparison.md#falls-beyond-noise) by 0.5 to 1.4 points on 20 seeds.
- **Test:** `tests/aggregation/test_absent_members.py`.
