# A removed setting stayed in force in a long-running process

- **Found by:** a model tester of the client library.
- **Symptom:** A second loop with the same dict kept the operator's earlier learning rate.
- **Cause:** It took the values that the first loop had merged for defaults.
- **Fix:** A loop reads the defaults once it holds the lock, and restores them when it ends.
- **Cost:** After the loop, the dict no longer shows the operator's values.
- **Test:** `tests/torch/test_torch_loop_accounting.py::test_a_removed_setting_returns_to_its_default_in_a_later_loop`
