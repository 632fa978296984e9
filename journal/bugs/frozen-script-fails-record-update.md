# A part from `torch.jit.freeze` raised `AttributeError`

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** `record_update` and every evaluation failed.
- **Cause:** Freezing removes the `training` flag.
- **Fix:** A module without the flag counts as evaluating.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_modes.py::test_a_frozen_script_is_recorded_and_evaluated`
