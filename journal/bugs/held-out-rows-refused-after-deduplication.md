# Held-out rows were refused after the training rows were deduplicated

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** With coarse features, disjoint validation rows counted as training rows.
- **Cause:** The expected overlap is estimated from the training rows' duplicates, and there were none.
- **Fix:** The check is skipped if the validation rows' duplicates imply ten among the training rows, which have none.
- **Test:** `tests/scoring/test_scorer_statistics.py::test_deduplicated_training_rows_of_coarse_features_are_accepted`
