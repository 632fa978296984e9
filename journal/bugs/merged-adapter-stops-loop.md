# A loralib member that validated in its body stopped with an error about a frozen tensor

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** `tensor '0.weight' is declared frozen`, the remainder of [loralib-frozen-error](loralib-frozen-error.md).
- **Cause:** Merging and unmerging an adapter leaves rounding errors in the frozen weight, and an update needs equal bits.
- **Fix:** A parameter without `requires_grad`, in a module that overrides `train`, counts as unchanged within 32 epsilons of its largest value.
- **Cost:** One more checksum of such parameters per round. A deliberate change within that tolerance is not sent.
- **Test:** `tests/torch/test_torch_module_state.py::test_only_rounding_errors_of_a_merge_may_change_a_frozen_weight`
