# The round after a restore aggregated fewer than `min_updates` updates

- **Found by:** a model tester of the clients.
- **Symptom:** With `min_updates = 3`, two members uploaded their training of a version that a rollback had discarded. The round closed,
  rejected both, and published a step from the third update alone. The guard's restores did the same.
- **Cause:** The schedule counted admissions, and only the plan after the close looked at their base versions.
- **Fix:** While a discarded version is within `max_staleness`, the count leaves out the updates that were trained on one.
- **Rejected:** Refusing such uploads misses those that arrive while the restoring round is computed.
- **Cost:** In those rounds, each read of the state reads all admissions instead of their count. Such an update stays `pending`
  until enough others have arrived.
- **Test:** `tests/coordinator/test_guard_inputs.py::test_updates_of_discarded_versions_do_not_count_toward_min_updates`
