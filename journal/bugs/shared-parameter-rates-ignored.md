# The gradient sum ignored the rates of optimizers that share a parameter

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** An auxiliary objective at 1% of the rate counted fully, and the published steps opposed the member's
  training.
- **Cause:** Gradients were added with the factor 1, and each parameter's sum was scaled by its one peak rate.
- **Fix:** Each gradient is weighted by its step's rate, so plain SGD always sends its weight change. If two algorithms
  step one parameter, the weight change is sent. The tests of a compiled step and of transformers' `Trainer` expected
  equal weights under a schedule, and now expect the rates, with the same tolerances.
- **Failed or rejected:** Keeping equal weights under a scheduler was rejected: a scheduler can also separate two
  objectives.
- **Cost:** Members with a schedule inside a round send another direction. Its effect on accuracy was not measured.
- **Test:** `tests/torch/test_torch_optimizers.py::test_each_gradient_counts_by_the_rate_of_its_step`
