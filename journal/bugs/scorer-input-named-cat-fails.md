# A model with an argument named `cat` got no scorer

- **Found by:** a model tester of the dependencies and their public bug reports.
- **Symptom:** "Duplicate definition of name (cat)".
- **Cause:** The exporter names intermediate values after their operators, and renames none that collide with an input.
- **Fix:** The export uses its own names. Colliding values are then renamed, and the documented inputs and outputs are added.
- **Rejected:** `onnx.compose.add_prefix`, which broke the loop of an `EmbeddingBag`.
- **Test:** `tests/scoring/test_scorer_export.py::test_scorer_agrees_with_its_model_for_any_row_count`
