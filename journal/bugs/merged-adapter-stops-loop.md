# A loralib member that validated in its body stopped with an error about a frozen tensor

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** `tensor '0.weight' is declared frozen`, the remainder of [loralib-frozen-error](loralib-frozen-error.md).
- **Cause:** Merging and unmerging an adapter leaves rounding errors in the frozen weight, and an update needs equal bits.
- **Fix:** A parameter without `requires_grad` that evaluation mode changes counts as unchanged within 32 epsilons of its largest value
  or 0.01% of it (`torch/merged_tensors.py`). With loralib, 300 merges in one round exceeded 32 epsilons. In bfloat16 such drift is
  a real change, so the loop warns of its cause, and a frozen weight is still refused.
- **Failed or rejected:** Applying that tolerance to every such parameter of an overriding module
  [dropped real changes](merge-tolerance-drops-changes.md).
- **Cost:** One more checksum of untrained parameters per round, and two more and a switch of modes if one has changed. A deliberate change of
  a merged weight within the tolerance is not sent.
- **Test:** `tests/torch/test_torch_module_state.py::test_only_rounding_errors_of_a_merge_may_change_a_frozen_weight`
