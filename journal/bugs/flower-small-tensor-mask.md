# A Flower client that noised a small parameter sent raw gradients

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** Another member recovered a training row with a cosine of 0.999.
- **Cause:** Only quantized tensors were known to be parameters, so an edited small one passed for a buffer.
- **Fix:** Every float tensor counts as a parameter, unless it is a BatchNorm statistic or a buffer of a module that the
  client holds.
- **Failed or rejected:** A header with the trainable names was not built, because it changes the protocol, and the safe
  default needs none.
- **Cost:** A client that creates its module inside `fit` and changes other float buffers sends its weight change.
- **Test:** `tests/flower/test_flower_ambiguities.py::test_a_small_parameter_that_is_edited_is_no_buffer`
