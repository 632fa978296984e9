# Copies of an exported graph, and traces, were evaluated with dropout

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A deep copy of an exported module, `torch.export.unflatten` and `torch.jit.trace` reported accuracies near 0.90 for
  versions with 0.997. `torch.fx.symbolic_trace` has the same fault with functional dropout.
- **Cause:** The [check](exported-module-refuses-eval.md) covered only modules whose `train` raises.
- **Fix:** It covers every FX graph and TorchScript `forward`, once evaluation mode is set. Dropout with a probability of 0 is accepted.
  A review added traces of stochastic depth, attention dropout and additive noise.
- **Saved traces:** One from `torch.jit.load` with additive noise was accepted, because it looks like a scripted VAE. Both are now refused unless the
  module sets `layerfair_allow_sampling`. PyTorch's own tag replaces a list of random operators, which had missed `exponential_`.
  Comparing the generator's state around `forward` was rejected, because other threads draw from that generator too.
- **Cost:** A module that was traced in training mode, with dropout or BatchNorm, is now refused. A graph that samples in both modes needs the declaration.
- **Test:** `tests/torch/test_torch_module_state.py::test_a_graph_that_was_captured_in_training_mode_is_refused`
  and `test_a_trace_of_other_training_noise_is_refused`
