# After a restore, an update of a rolled-back version was applied

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With `max_staleness` = 144, it changed the weights, although the status listed its base as discarded. So did such an update
  that was pending in the backup, if its base was older than the count of skipped numbers.
- **Cause:** A restore shifts the aggregator's discarded ranges into the skipped numbers. It assumed that `max_staleness` is smaller than that shift.
- **Fix:** A restore marks the retained versions, and admission refuses them as stale. It also skips enough numbers that every pending update's
  base is shifted into them. In a deployment that 0.3 restored, admission refuses the discarded versions.
- **Rejected:** Skipping more numbers than `max_staleness`, which can be raised afterwards.
- **Cost:** One optional field in a retained version's record.
- **Test:** `tests/admin/test_restored_history.py`, `test_update_of_a_version_before_the_restore_is_stale_at_any_max_staleness` and
  `test_restore_rejects_a_pending_update_of_a_long_discarded_version`.
