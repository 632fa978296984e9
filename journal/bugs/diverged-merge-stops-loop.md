# One NaN batch stopped a member that merges an adapter in its body

- **Found by:** a model tester of the clients.
- **Symptom:** `tensor '0.weight' is declared frozen`, instead of a warning and an update of zeros.
- **Cause:** `eval()` merged the diverged adapter into the frozen weight, and frozen tensors were checked first.
- **Fix:** A change of a frozen tensor is reported only if no other tensor has diverged.
- **Failed or rejected:** Treating a frozen tensor's own NaN as divergence would hide a program that changes a frozen `-inf` buffer in every round.
- **Cost:** One pass over the update before that error.
- **Test:** `tests/torch/test_torch_nested_overrides.py::test_the_loop_continues_after_merging_a_diverged_adapter`
