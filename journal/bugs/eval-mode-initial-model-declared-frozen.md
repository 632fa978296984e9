# `save_initial_model` declared trainable weights frozen

- **Found by:** a model tester of the clients.
- **Symptom:** A module whose `train` calls `requires_grad_(mode)` was saved in evaluation mode. Its members' loops stopped with `declared frozen`.
- **Cause:** Since [loop-calls-train-on-frozen-part](loop-calls-train-on-frozen-part.md), a switch restores `requires_grad` before the flags are read.
  Release 0.3.0 made no switch, with the same result.
- **Fix:** If the saved module itself is in evaluation mode, parameters that its training mode unfreezes are trainable. An evaluating part of a module
  in training mode stays frozen.
- **Failed or rejected:** Keeping the flags of training mode in every switch would take the tolerance for rounding errors from a frozen, merged
  weight.
- **Cost:** To freeze such parameters in an evaluating module, pass `frozen`.
- **Test:** `tests/torch/test_torch_nested_overrides.py::test_the_initial_model_is_independent_of_modes`
