# Returning to an exported model kept the replacement's frozen tensors

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After `model export 0` and `model replace`, tensors that version 0 trained stayed frozen or buffers.
- **Cause:** A model with the default schema was exported without a description, so the replacement inherited the
  current model's.
- **Fix:** The export of a version whose schema is not the latest's always has a schema file.
- **Cost:** An export from before the replacement has none, and inherits as documented.
- **Test:** `tests/admin/test_restored_history.py::test_export_of_a_replaced_model_restores_its_schema`
