# After a body that ended in `eval()`, an adapter was unmerged twice

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A module merged its adapter whenever `train` changed its mode. From the second round, training started from other weights than
  the version, and the published loss rose from 0.66 to 1.61. A failed load, and a cache that `train(False)` builds, broke in the same way.
- **Cause:** The fix for [train-mode-not-restored](train-mode-not-restored.md) called `train(True)`, and then reset the `training` flags
  without `train(False)`.
- **Fix:** Every mode is restored through `train`.
- **Failed or rejected:** Starting the body in training mode, for exact values, [changed a frozen backbone's mode](frozen-backbone-switched-to-training.md).
- **Cost:** For a module that overrides `train` and is in evaluation mode: one more copy and one more checksum of its tensors per round.
- **Test:** `tests/torch/test_torch_module_state.py`: `test_a_body_may_end_in_evaluation_mode` and `test_a_failed_load_leaves_an_adapter_merged`.
