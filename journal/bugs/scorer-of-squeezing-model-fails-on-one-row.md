# A scorer failed on one row if its model ended with `squeeze()`

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** The deployed file could score neither one row nor 512 n + 1 rows.
- **Cause:** The export traced three rows, and its check scored only full batches.
- **Fix:** The output is reshaped, and the check also scores one and two rows. Its tolerance is per row, so one large logit no longer widens it for all.
- **Test:** `tests/scoring/test_scorer_export.py::test_scorer_agrees_with_its_model_for_any_row_count`
