# The list of versions marked a discarded version as the best

- **Found by:** a model tester that checked a record of requests against the promises
- **Symptom:** It happened in a list that overlapped the commit of a rollback.
- **Cause:** The summaries were read before the commit and the round's record after it, so neither showed the restore.
- **Fix:** Read the record first.
- **Cost:** None.
- **Test:** `tests/rounds/test_last_known_scores.py`,
  `test_discarded_version_is_not_the_best_during_the_commit_of_a_rollback`.
