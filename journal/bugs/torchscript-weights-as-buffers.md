# The weights of a loaded TorchScript module were declared as buffers

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** The deployment only averaged, and members sent weight changes without a warning.
- **Cause:** Parameters were recognized by `isinstance(tensor, nn.Parameter)`. Those of `torch.jit.load`, and the
  entries of a `state_dict` that detaches them, are plain tensors.
- **Fix:** `find_parameters` matches the entries with `named_parameters` by identity, memory or name.
  `save_initial_model` refuses an entry that may be a renamed copy of a parameter.
- **Cost:** None. A deployment that was created from such a file needs `model replace`.
- **Test:** `tests/torch/test_torch_module_state.py::test_parameters_are_recognized_whatever_their_class`
