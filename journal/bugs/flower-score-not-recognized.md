# A Flower client's `ROC-AUC`, and every integer score, was not reported

- **Found by:** A model tester of the fixes for 0.4.0.
- **Symptom:** The headline fell back to the accuracy, which hides members at chance. A recall of 0 was dropped.
- **Cause:** Names were compared with a list, and only floats counted.
- **Fix:** Names are compared without case and punctuation, for the AUC, the average precision and the balanced accuracy. The integers 0 and 1 count;
  others would publish IDs and row counts. Without a recognized AUC, a name that contains `auc` is logged.
- **Tests:** `test_common_names_of_the_auc_give_the_primary_metric`, `test_a_score_may_be_the_integer_0_or_1`,
  `test_other_primary_metrics_are_recognized_and_an_unknown_auc_is_logged`.
