# The loop's `train(True)` broke parts that a member never trains

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** An extractor that supports only evaluation mode raised in `save_initial_model`. An override with `requires_grad_(mode)` unfroze a frozen part.
- **Cause:** Overrides are called to restore modes, and to read and load tensors without a merged adapter.
- **Fix:** Every switch restores `requires_grad`. An override that was in evaluation mode may raise in `train(True)`, if it stays in that mode.
- **Failed or rejected:** Never calling such parts would load a version into a merged weight, which a member with the same part in training mode holds unmerged.
- **Cost:** An error of another cause is also ignored, if it precedes the override's change of its flag and is no lack of GPU memory.
- **Test:** `tests/torch/test_torch_modes.py::test_a_frozen_part_stays_frozen`
