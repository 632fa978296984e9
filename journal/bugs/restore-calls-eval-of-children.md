# Restoring modes merged an adapter that `model.eval()` leaves separate

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** After `record_update`, the next `load_state_dict` and `train()` left a frozen weight 0.39 from the version.
- **Cause:** The restore called a child's `eval()`. PyTorch calls its `train(False)`.
- **Fix:** Only the root gets `eval()`, and a module whose `train` has no `mode` parameter.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_modes.py::test_eval_of_a_child_is_never_called`
