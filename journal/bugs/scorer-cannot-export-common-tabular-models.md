# Models that use the row count as an integer got no scorer

- **Found by:** a model tester of the dependencies and their public bug reports.
- **Symptom:** Ghost batch normalization raised `PassError`, and `len(features)` PyTorch's text about constraints.
- **Cause:** The export needed a symbolic row count, and only one type of error was caught.
- **Fix:** If that export or its check fails, the model is traced for one row, and an ONNX `Scan` applies it to each. Every error names the model's requirements.
- **Rejected:** A fixed row count with padding in `Scorer`, since any ONNX runtime must run the file.
- **Cost:** Such a file scores one row at a time: 10,000 rows took 3.2 s with TabNet, 1.3 s with FT-Transformer and 0.8 s with TabM, which all get a scorer now.
- **Test:** `tests/scoring/test_scorer_export.py::test_scorer_agrees_with_its_model_for_any_row_count`
