# `torch.compile` around a merging module stopped the loop

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** `tensor 'weight' is declared frozen`, after a body that ended in `eval()`.
- **Cause:** The probe for merged tensors cleared flags before it recorded the modes, and the wrapper's flag is that of the wrapped module.
- **Fix:** The probe calls the root's `eval()`, as an evaluation does, and sets no flag itself.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_modes.py::test_a_compiled_module_may_merge_its_adapter`
