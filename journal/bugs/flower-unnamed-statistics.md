# Unnamed BatchNorm statistics were published as trainable weights

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A mean, a variance and PReLU's slopes passed for a bias and a LayerNorm.
- **Cause:** Their signs are the same.
- **Fix:** A non-negative vector after another one needs names, unless it is all ones and its run begins with a non-zero
  bias, as only a new PyTorch LayerNorm does.
- **Cost:** Unnamed arrays with a trained LayerNorm, or one after a zero bias, need `tensor_names`.
- **Test:** `tests/flower/test_flower_ambiguities.py::test_a_possible_variance_before_another_vector_needs_names`
