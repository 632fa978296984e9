# The comparison "on the same rows" included scores of other weights

- **Found by:** a model tester of the members' tools.
- **Symptom:** A model card showed gains of 18 and 42 points over the previous release, where the true gain was 0.1.
- **Cause:** Both rows used `all_members`. For absent members, the earlier release got scores of older versions, and the new one recent scores.
  `report --candidate` and the dashboard did the same.
- **Fix:** All three compare the two models over the members that evaluated both. The card keeps all members in a row of its own, with the count and age of the last known scores.
- **Test:** `test_comparison_on_the_same_rows_omits_last_known_scores`.
