# The recorder rewrote the arguments of `optimizer.step`

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** `step(global_parameters)` raised `TypeError`, and `step(closure, max_value)` lost its second argument.
- **Cause:** The first argument was taken for a closure, and the others were dropped.
- **Fix:** Only a function is wrapped, at its own index.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_optimizers.py::test_the_arguments_of_a_step_are_passed_on`
