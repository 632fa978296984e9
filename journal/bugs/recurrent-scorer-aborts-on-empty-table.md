# A recurrent model's scorer aborted the process on zero rows

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** SIGABRT for a table with only a header.
- **Cause:** `score_rows` ran an empty batch to get the outputs' shapes, on which ONNX Runtime's GRU and LSTM abort.
- **Fix:** The empty outputs are built from the report, also for existing files.
- **Test:** `tests/scoring/test_scorer_export.py::test_scorer_agrees_with_its_model_for_any_row_count`
