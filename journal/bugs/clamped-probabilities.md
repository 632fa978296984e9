# `evaluate_classifier` took probabilities for logits

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** With `sigmoid(x).clamp(1e-6, 1 - 1e-6)`, a report had an accuracy of 0.085 instead of 0.977.
- **Cause:** An output counted as probabilities only if it shared its storage with the last sigmoid or softmax.
- **Fix:** `torch/output_ranges.py` follows each tensor's possible range through one forward pass: unbounded means
  logits, and [0, 1] probabilities. If neither is shown, the rows do not sum to 1, and no batch leaves [0, 1], the
  evaluation raises `ValueError`. See also [scaled-probabilities](scaled-probabilities.md).
- **Failed or rejected:** Marking whatever derives from an activation was rejected, because a gate would mark the logits
  that it scales. Perturbing the parameters to see whether the output stays bounded was rejected for its side effects on
  observers and on autocast's cache.
- **Cost:** Ambiguous models need `predict`. The extra forward pass now runs once per evaluation, not per batch.
- **Test:** `tests/torch/test_torch_ambiguous_outputs.py::test_transformed_probabilities_are_scored_as_probabilities`
