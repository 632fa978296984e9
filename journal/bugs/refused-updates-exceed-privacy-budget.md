# The documented Opacus loop sent more epochs than its budget covered

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** With stale updates, `round_count=2` sent 8, at an epsilon of 5.62 instead of 3.
- **Cause:** A refused update did not count, although the servers had received it.
- **Fix:** If an optimizer of Opacus trains the module, every update that is sent counts, in both adapters. Other
  mechanisms cannot be detected, and check their own accountant.
- **Cost:** Such a loop may end with fewer updates in versions.
- **Test:** `tests/torch/test_torch_loop_accounting.py::test_with_opacus_a_refused_update_counts`
