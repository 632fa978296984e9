# `score_rows` passed rows that the model cannot score

- **Found by:** a model tester of the dependencies and their public bug reports.
- **Symptom:** A NaN in an LSTM's input and the category -1 got ordinary scores.
- **Cause:** ONNX Runtime's LSTM returns finite values for NaN, and ONNX counts a negative index from the end.
- **Fix:** Negative indexes are exported as out of range. Each feature is probed with NaN, and where only the module returns NaN, the file gets an operation that does so too. Both work in any runtime.
- **Rejected:** Recording the inputs to refuse in the metadata. One matrix can hold both indexes and negative numbers.
- **Limit:** Existing files behave as before until the next update.
- **Test:** `tests/scoring/test_scorer_export.py::test_index_that_the_model_refuses_is_refused`, and `test_nan_is_refused_only_where_the_model_returns_nan`
