# A backbone that `train()` keeps frozen was saved as trainable

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** An encoder with `requires_grad_(mode)`, which its parent keeps in evaluation mode, was not frozen in a model saved in evaluation mode.
- **Cause:** The fix for [eval-mode-initial-model-declared-frozen](eval-mode-initial-model-declared-frozen.md) read `requires_grad` while every
  override was forced into training mode.
- **Fix:** The flags are read in a separate switch, which makes only the call of `model.train()`.
- **Cost:** Saving an evaluating module unmerges and merges its adapters once more.
- **Test:** `tests/torch/test_torch_nested_overrides.py::test_the_saved_frozen_parameters_are_those_of_training_mode`
