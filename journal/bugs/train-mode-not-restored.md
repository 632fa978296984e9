# Reports held scores of other weights for modules that override `train`

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** LeViT was scored with the attention biases that it had cached for an earlier model.
- **Cause:** The loop called `eval()`, but restored only the `training` flags, so overrides never saw `train(True)`.
- **Fix:** Modes are restored through `train`, and tensors are loaded, saved and read in training mode
  (`torch/modes.py`).
- **Failed or rejected:** Restoring evaluation mode through `train(False)` before training was rejected for modules
  whose tensors that changes: the body's `train()` would subtract a merged adapter with rounding errors. They get their
  flags back and keep the loaded values.
- **Cost:** A few more calls of `train` in each round.
- **Test:** `tests/torch/test_torch_module_state.py::test_a_module_that_overrides_train_is_scored_as_the_version`
