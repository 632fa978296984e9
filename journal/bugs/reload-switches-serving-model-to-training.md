# Loading a release put a module that was serving predictions in training mode

- **Found by:** a model tester of the fix for [train-mode-not-restored](train-mode-not-restored.md).
- **Symptom:** Another thread predicted with dropout during the load, and changed BatchNorm's statistics.
- **Cause:** Every load called `train()` on the whole module, for the sake of the few that override it.
- **Fix:** Only the outermost submodules that override `train` are switched.
- **Still open:** An override switches its own children, and must be called, since it may clear a cache or unmerge an adapter.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_module_state.py::test_loading_leaves_a_serving_module_in_evaluation_mode`; the open
  case is in `tests/torch/test_torch_known_issues.py`.
