# `evaluate_classifier` refused logits that a trained temperature divides

- **Found by:** a model tester of the fix for [clamped-probabilities](clamped-probabilities.md).
- **Symptom:** If all of `logits / temperature` lay in [0, 1], the loop stopped at version 0 with `ValueError`.
- **Cause:** Every division by an unbounded tensor was unknown, to cover `x / x.sum()`.
- **Fix:** A logit stays one if its divisor is computed from parameters alone, or from none. Masks, copies, maxima, `index_add` and
  normalizations keep it too. Other operations, such as `cosine_similarity`, are still refused and need `predict`.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_ambiguous_outputs.py::test_logits_that_a_trained_temperature_divides_stay_logits`
