# `models promote` ignored a primary metric that changed after the comparison

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a change to the recall at the alert rate, no member could compare again, and a challenger with half that recall was promoted by its AUC.
- **Cause:** A comparison was identified only by the two digests.
- **Fix:** It also stores the metric that was requested. After a change of the metric or of the alert rate, it counts only if it has the new score, and is otherwise due again.
- **Cost:** A new stored field. Older comparisons count as made for the AUC.
- **Test:** `test_members_compare_again_in_a_new_primary_metric`.
