# A batch's third item was scored as its labels

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** With `forward(features, mask=None)` and batches of features, labels and weights, a report had an accuracy
  of 0.062 instead of 0.977.
- **Cause:** Optional parameters counted as inputs.
- **Fix:** On the first batch, each possible split is run. The one that gives valid labels is used, and several raise
  `ValueError`.
- **Failed or rejected:** Refusing all such batches would have broken the documented `(tokens, mask, labels)`.
- **Cost:** Up to one forward pass per possible split in each evaluation. Ambiguous batches need `predict`.
- **Test:** `tests/torch/test_torch_ambiguous_outputs.py::test_optional_parameters_do_not_shift_the_labels`
