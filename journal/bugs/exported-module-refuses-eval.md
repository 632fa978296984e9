# A module from `torch.export` could not be evaluated

- **Found by:** a model tester's lead, then reproduced, also on 0.3.0.
- **Symptom:** `NotImplementedError: Calling eval() is not supported yet.`
- **Cause:** The mode is part of an exported graph, so PyTorch refuses to change it.
- **Fix:** Its mode is left alone. A graph with random operations or updates of running statistics raises `InvalidModelError`, which says
  to call `eval()` before the export (`torch/exported.py`).
- **Failed or rejected:** Only ignoring the error would silently evaluate with dropout.
- **Cost:** Such a module also trains as it was exported, without dropout.
- **Test:** `tests/torch/test_torch_module_state.py::test_an_exported_module_is_evaluated_unless_its_graph_trains`
