# The dashboard omitted a member's own scores together with their statistics

- **Found by:** a model tester of the anonymous reports, in Chromium.
- **Symptom:** If 2 of 13 members evaluated a version, Members had no recall, precision or `auc` column, and the Metric menu lacked them.
- **Cause:** `listMeasures` read only the report's statistics. Only the comparison on Releases added the reader's named scores.
- **Fix:** `listMeasures` adds the reader's current and last known scores, for every page.
- **Regression:** In a round with only losses, a member's overview then opened on its last known accuracy, with empty tiles, which
  `test_rounds_without_accuracies_render` showed. The default is now the first measure with statistics.
- **Cost:** None.
- **Test:** `tests/dashboard/test_dashboard_member_changes.py::test_member_sees_its_own_scores_without_their_statistics`
