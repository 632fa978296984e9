# A module from `torch.export` cannot be evaluated (open)

- **Found by:** a model tester's lead, then reproduced, also on 0.3.0.
- **Symptom:** `NotImplementedError: Calling eval() is not supported yet.`
- **Cause:** The mode is part of an exported graph, so PyTorch refuses to change it.
- **Failed or rejected:** Ignoring the error would silently evaluate with dropout, or train without it.
- **Test:** `tests/torch/test_torch_known_issues.py::test_an_exported_module_is_evaluated` (expected failure)
