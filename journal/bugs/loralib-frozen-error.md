# A loralib model stopped with an error about a frozen tensor

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** `tensor '0.weight' is declared frozen` at version 1, although the program never changed it.
- **Cause:** The loop's `eval()` merged the adapter into the frozen weight, and nothing reverted that exactly.
- **Fix:** That of [train-mode-not-restored](train-mode-not-restored.md), and the reload after `evaluate`. For a body that
  itself merges and unmerges, see [merged-adapter-stops-loop](merged-adapter-stops-loop.md).
- **Cost:** None.
- **Test:** `tests/torch/test_torch_module_state.py::test_a_module_that_overrides_train_is_scored_as_the_version`
