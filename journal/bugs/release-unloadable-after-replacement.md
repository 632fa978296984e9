# After a replacement, a member with local tensors could not load the release

- **Found by:** a model tester of releases.
- **Symptom:** `load_released_model` raised a size mismatch for the earlier definition.
- **Cause:** It loaded the latest local tensors, of the new model, before the release's own.
- **Fix:** The latest ones are read only if the release has none.
- **Cost:** None.
- **Test:**
  `tests/torch/test_torch_release_tensors.py::test_the_release_loads_after_the_new_model_has_replaced_the_local_tensors`
