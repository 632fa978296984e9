# A Flower client's `AUC` or `roc_auc` was not the primary metric

- **Found by:** a model tester of the fix for [report-hides-member-at-chance](report-hides-member-at-chance.md).
- **Symptom:** Only the exact name `auc` counted. With any other, the accuracy was the headline, which hides members at chance when fraud is rare.
- **Cause:** The adapter knew the common names of the accuracy and the loss, but not those of the AUC.
- **Fix:** It also sends such a score as `auc`. The original name stays, because programs may read it from reports.
- **Second fix:** The exact name `auc` was omitted after 16 other scores. It now comes first, like the other names.
- **Tests:** `tests/flower/test_flower_adapters.py`: `test_common_names_of_the_auc_give_the_primary_metric` and `test_the_auc_is_kept_after_16_other_scores`
