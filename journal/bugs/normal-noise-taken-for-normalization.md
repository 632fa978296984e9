# A graph with `torch.normal` was evaluated with its noise

- **Found by:** a model tester of the fix for [exported-copy-evaluated-with-dropout](exported-copy-evaluated-with-dropout.md).
- **Symptom:** A module that was traced or exported in training mode with `normal_` reported an AUC of 0.83 to 0.89 instead of 0.946.
- **Cause:** The exemption for BatchNorm without running statistics matched every operator with "norm" in its name, such as `normal` and `log_normal_`.
- **Fix:** It matches only "batch_norm".
- **Second fix:** Another model tester found three more graphs that were accepted in training mode. InstanceNorm with running statistics names its
  mode `use_input_stats`, and `torch.fx` keeps `gumbel_softmax` and `nn.init.normal_` as Python functions, which have no tag for randomness.
- **Tests:** `tests/torch/test_torch_module_state.py`: `test_a_trace_of_other_training_noise_is_refused` and `test_a_graph_that_updates_instance_statistics_is_refused`
