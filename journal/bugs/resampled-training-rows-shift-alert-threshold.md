# Rebalanced training rows gave a tenth of the requested alerts

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** 0.09% of new rows were alerts, instead of 1%.
- **Cause:** Training and validation scores were pooled regardless of their class shares.
- **Fix:** If Fisher's test finds the shares different at 1%, a sample of the training rows with the validation rows' shares is pooled.
- **Test:** `tests/scoring/test_scorer_statistics.py::test_resampled_training_rows_do_not_shift_the_threshold`
