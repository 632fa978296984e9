# `load_best_model` loaded the published values of local tensors

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** With published names such as `_orig_mod.1.weight`, a version that was saved with a loss of 0.077 loaded with 0.230.
- **Cause:** The file had a local tensor under both its published and its normalized name, and the later one was loaded.
- **Fix:** The loop omits the published values of local tensors. Files from before the fix expire within `keep_best_of` versions.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_local_state.py::test_the_best_model_has_its_local_tensors_if_published_names_have_a_prefix`
