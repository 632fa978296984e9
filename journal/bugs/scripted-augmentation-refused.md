# A script with a masking submodule that runs only in training was refused

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** `InvalidModelError` for `if self.training: x = self.augment(x)`, and for traced attention with `training=False`.
- **Cause:** The [check](exported-copy-evaluated-with-dropout.md) read each submodule's graph, wherever it was called, and let `dropout_p` override `training`.
- **Fix:** It reads a script's inlined graph, without its branches, and a mode argument takes precedence.
- **Cost:** A graph is still refused if it draws a mask with a probability of 1, or if it is noisy and only an eager parent decides when it runs.
  The original module is accepted.
- **Test:** `tests/torch/test_torch_module_state.py::test_a_graph_whose_noise_is_disabled_in_evaluation_mode_is_evaluated`
