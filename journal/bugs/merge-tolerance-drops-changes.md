# The tolerance for merged adapters dropped real changes

- **Found by:** a model that reviewed the fix for [merged-adapter-stops-loop](merged-adapter-stops-loop.md).
- **Symptom:** In a bfloat16 module that overrides `train`, a parameter that the body trained and then froze was sent as unchanged.
  A small change of a frozen teacher's weights was dropped without the documented error.
- **Cause:** The tolerance, which is 25% of the largest value in bfloat16, applied to every parameter without `requires_grad`.
- **Fix:** It applies only to those whose checksum changes when the module is switched to evaluation mode.
- **Cost:** That switch, in rounds in which such a parameter has changed.
- **Test:** `tests/torch/test_torch_merged_tensors.py`: `test_a_parameter_that_is_frozen_after_its_training_is_sent` and
  `test_a_small_change_of_an_unmerged_frozen_parameter_is_refused`.
