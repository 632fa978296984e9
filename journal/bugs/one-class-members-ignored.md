# Members without the deciding metric had no effect on a release

- **Found by:** a model tester of releases
- **Symptom:** A candidate won on the AUC of 6 members, while the accuracy of the 14 others, whose rows had one class,
  fell by 36 points.
- **Cause:** The comparison dropped every member that lacked the deciding metric.
- **Fix:** `aggregation/member_harm.py` compares those members on their own first metric. The group may lose what the
  others lose in it, plus their gain in balanced accuracy. Zero gains pad a small group, so that k liars cannot block.
- **Rejected:** Requiring a gain of at least zero: a release that never predicts the rare class is perfect on such rows,
  and would block every successor.
- **Cost:** A candidate that costs such members over a point loses. Their absence still adds no margin.
- **Test:** `tests/aggregation/test_release_decisions.py`,
  `test_members_without_the_deciding_metric_are_compared_on_their_own`.
