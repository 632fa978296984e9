# Members at chance were not behind, and a good release showed as 50%

- **Found by:** a model tester that used the product on rare fraud.
- **Symptom:** With 1% positives, 3 of 12 members at an AUC of 0.5 gave `fairness_score=1.0` and nobody behind. A release with an AUC of 0.877 showed "worst 10% 50.0%".
- **Cause:** The headline was the balanced accuracy at a threshold of 0.5, and the fairness score used the accuracy. A calibrated model of a rare class flags no row.
- **Fix:** One [primary metric](../primary-metric.md), by default the AUC. The same case now gives 0.954, a gap of 32 points to the mean, and those members behind.
- **Test:** `tests/rounds/test_primary_metric.py::test_members_at_chance_are_behind_although_no_row_is_flagged`.
