# `evaluate_classifier` took multiples and logarithms of probabilities for logits

- **Found by:** the model that fixed [clamped-probabilities](clamped-probabilities.md). A later review added percentages and logarithms.
- **Symptom:** `sigmoid(x) * parameter`, `100 * sigmoid(x)` and `logsigmoid(x)` were scored as logits, so every row got the same class.
- **Cause:** A product with a parameter counted as unbounded, and an output outside [0, 1] was never traced.
- **Fix:** If all outputs have one sign, the last batch is traced. A scaled probability, a bounded range that is never negative, and a single
  column that is never positive raise `ValueError`, which names `predict`.
- **Failed or rejected:** Scoring them: a sigmoid times a parameter can equally be a logit. Ranges with both signs, such as `tanh`'s, stay logits,
  as does an output outside [0, 1] whose operations are unknown.
- **Cost:** One more forward pass for outputs of one sign. Logits that end in `ReLU6`, or in a sigmoid with a trained scale and no bias, need `predict`.
- **Test:** `tests/torch/test_torch_ambiguous_outputs.py::test_scaled_and_logarithmic_probabilities_are_refused`
