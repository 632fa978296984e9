# The simulator's baselines made BatchNorm variances negative

- **Found by:** a model tester of the clients and connectors.
- **How it showed:** With `momentum=0.9` or `step_size=2`, a running variance became negative and every later score NaN.
- **Cause:** `BaselineStrategy` applied its rule, momentum and step size to every coordinate.
- **Fix:** Buffers, as `build_schema` finds them, get the mean weighted by rows, and are hidden from the rule.
- **Cost:** None. Models without buffers give the same results.
- **Test:** `tests/simulation/test_baseline_buffers.py`.
