# Loading a release put a module that was serving predictions in training mode

- **Found by:** a model tester of the fix for [train-mode-not-restored](train-mode-not-restored.md).
- **Symptom:** Another thread predicted with dropout during the load, and changed BatchNorm's statistics.
- **Cause:** Every load called `train()` on the whole module, for the sake of the few that override it.
- **Fix:** Only the outermost submodules that override `train` are switched. An override must be called, since it may clear a cache or
  unmerge an adapter. Meanwhile, its descendants without an override, such as BatchNorm and dropout, keep their flags.
- **Cost:** The overriding module's own `training` flag is still set during the load.
- **Test:** `tests/torch/test_torch_module_state.py::test_loading_leaves_a_serving_module_in_evaluation_mode`
