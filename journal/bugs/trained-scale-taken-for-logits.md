# `evaluate_classifier` took a parameter times a probability for logits

- **Found by:** a developer, while fixing [bounded-output-taken-for-logits](bounded-output-taken-for-logits.md).
- **Symptom:** `scale * (1 / (1 + exp(-x)))` and `scale * sigmoid(x).clamp(1e-6, 1 - 1e-6)` were scored as logits, so every row got class 1.
- **Cause:** A product with a parameter counted as unbounded, unless the other factor's range was exactly [0, 1].
- **Fix:** A trained scale keeps the kind of the other factor. An unknown output stays unknown, and one of a single sign is a multiple of a
  probability. Both raise `ValueError`, which names `predict`. Like any output of unknown range, it counts as logits once a value leaves [0, 1].
- **Failed or rejected:** Refusing those too would refuse every cosine classifier. A weight times its mask stays unbounded, or pruned layers without a bias would be refused.
  A model tester of the first fix found that it refused `(weight * x).sum(1)` with zero weights. Such a sum now counts as a linear layer.
- **Cost:** A scaled cosine, or a sum of features with scalar parameters and no bias, needs `predict` if all its values on the held-out rows lie in [0, 1].
  So do a parameter times `tanh`, and an elementwise weighted sum of `relu6`, which have the ranges of `scale * tanh(relu(x))` and of an ensemble.
- **Test:** `tests/torch/test_torch_ambiguous_outputs.py`: `test_a_trained_scale_does_not_turn_an_output_into_logits` and the two after it.
