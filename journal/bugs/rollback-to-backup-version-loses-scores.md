# After a restore, the backup's version had no scores

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A backup was taken while its latest version awaited evaluations. After the restore, a rollback to that version raised
  the worst 10% from 50% to 90%, and its releases and its row in `model list` had no evaluations.
- **Cause:** The restore renumbers an uncommitted round, but retains its version under both numbers. Each reader looked the round up by
  the version's number.
- **Fix:** `RoundLookup.find_round_number` finds the renumbered round, for rollbacks, releases and the version list. It needs no new
  record, so it also applies to deployments that an earlier release restored.
- **Rejected:** Committing the round during the restore. Its report would be final, and could have no evaluations.
- **Cost:** A process reads an archive segment once more for each archived version that is released or restored.
- **Test:** `tests/admin/test_restored_history.py::test_version_of_an_uncommitted_round_keeps_its_scores`
