# During a second replacement, `load_best_model` loaded a version of the first model

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** While a `model replace` was pending, the member loaded a version that an earlier replacement had discarded.
- **Cause:** The fix for [undone-rollback-loses-best-version](undone-rollback-loses-best-version.md) recovered every version that the status did not
  exclude, but `replacement_version` then names only the pending replacement.
- **Fix:** No version is recovered while a replacement is pending.
- **Cost:** None.
- **Test:** `tests/client/test_client_state_faults.py::test_a_pending_replacement_recovers_no_best_version`
