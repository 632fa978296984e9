# What `evaluate` wrote to the module was uploaded

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** Another member read held-out IDs and the largest held-out value from a version, through
  `Embedding(max_norm=...)` and a quantization observer.
- **Cause:** The loop trained the module as `evaluate` had left it.
- **Fix:** After `evaluate`, every tensor that differs from the version or from the local tensors is loaded again, on
  every rank, and gradients that `evaluate` created are dropped. A local buffer that was resized and cannot be loaded at
  its former size, such as a cache, is left as it is.
- **Cost:** Two more checksums of the model in each round.
- **Test:**
  `tests/torch/test_torch_module_state.py::test_what_evaluate_writes_reaches_neither_the_update_nor_the_training`
