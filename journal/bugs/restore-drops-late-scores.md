# A restore dropped a slow member from the headline

- **Found by:** a model tester that checked a record of requests against the promises
- **Symptom:** Its score of a version that the restore kept was forgotten.
- **Cause:** A restore inherited the scores as of the restored round's commit, and ignored every earlier evaluation.
- **Fix:** It ignores only discarded and replaced versions, and reads all evaluations that are not archived.
- **Cost:** The commit of a restore reads up to 40 rounds of evaluations.
- **Test:** `tests/rounds/test_last_known_scores.py`,
  `test_late_evaluations_count_in_later_reports_and_survive_a_rollback` and
  `test_reports_and_the_member_list_equal_a_naive_reference`.
