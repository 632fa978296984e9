# `largest_members` of two revisions gave a late member's scores

- **Found by:** a model tester of the fixes to anonymous reports.
- **Symptom:** The largest member evaluated late, with ten others. The sixth largest derived its recall and `auc` from two revisions.
- **Cause:** Late evaluations enter in groups, but only one member of that group changed the mean of the five largest.
- **Fix:** For recall, precision and named scores, anonymous readers keep the first disclosed `largest_members`, and `gap_points` follows it.
  If that was of fewer than eight members, later revisions have null.
- **Cost:** That figure omits late evaluations. The deciles still move, but belong to no identified member.
- **Test:** `tests/rounds/test_visibility.py::test_late_groups_do_not_change_the_mean_of_the_five_largest`
