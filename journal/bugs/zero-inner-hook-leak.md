# Noise from a hook on a sharded optimizer's inner optimizer was left out

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** The published step had a cosine of 1 with the private row.
- **Cause:** `ZeroRedundancyOptimizer` was recorded at its outer step, before the inner optimizer's hooks.
- **Fix:** At each step, it counts as unknown if the inner optimizer has hooks or its own `step`, or if a global hook
  exists. pytorch-optimizer's SaRA, SPAM and Magma mask inside their steps, and are unknown too.
- **Cost:** Those members send their weight change.
- **Test:** `tests/torch/test_torch_optimizers.py::test_noise_on_a_sharded_optimizers_inner_optimizer_is_kept`
