# `evaluate_classifier` took `tanh(relu(x))` and `p ** parameter` for logits

- **Found by:** a model tester's lead, then reproduced.
- **Symptom:** These outputs never leave [0, 1], but were scored as logits, so with one column nearly every row got class 1.
- **Cause:** A traced range may be too wide, yet a negative lower bound alone counted as proof of logits. Any unknown operation on a
  parameter counted as unbounded.
- **Fix:** Outputs in [0, 1] are logits only if their range exceeds it on both sides. An unknown operation on a parameter is unbounded only
  if it is linear in it, or if all its operands are unbounded. The rest raise `ValueError`, which names `predict`.
- **Failed or rejected:** Giving `relu` the range [0, inf) would miss `softplus` and squares, and refuse networks whose logits are pooled ReLUs.
- **Cost:** A model that ends in `tanh`, and has no negative output on the held-out rows, needs `predict`.
  A parameter times such an output was [a separate bug](trained-scale-taken-for-logits.md).
- **Test:** `tests/torch/test_torch_ambiguous_outputs.py::test_an_output_that_may_never_leave_0_to_1_is_not_taken_for_logits`
