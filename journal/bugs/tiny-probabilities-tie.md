# Probabilities below 1.2e-7 tied in `evaluate_classifier`

- **Found by:** a model tester of the primary metric.
- **Symptom:** A model that ends in a sigmoid, with most probabilities below that value, had an AUC of 0.798 instead of scikit-learn's 0.946.
- **Cause:** One probability was clamped to [eps, 1 - eps] before its conversion to a logit, although float32 resolves far smaller values near 0.
- **Fix:** The lower limit is the smallest normal float32, as it already was for a softmax.
- **Test:** `tests/torch/test_torch_evaluation.py::test_tiny_probabilities_keep_the_order_of_their_logits`
