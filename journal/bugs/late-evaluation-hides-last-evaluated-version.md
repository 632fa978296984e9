# A late evaluation removed `last_evaluated_version` from a report

- **Found by:** a model tester of the core.
- **Symptom:** After a rollback and a late evaluation of version 1, a member that had evaluated version 3 seemed absent
  since version 1.
- **Cause:** The late evaluation replaced the only record that the commit read.
- **Fix:** The commit also takes the versions of the previous commit's last known scores.
- **Test:** `test_late_evaluation_keeps_the_last_evaluated_version`.
