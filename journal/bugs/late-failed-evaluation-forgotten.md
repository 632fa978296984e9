# A late failed evaluation was forgotten

- **Found by:** a model tester that checked a record of requests against the promises
- **Symptom:** Later reports had no `last_evaluated_version`.
- **Cause:** Only successful evaluations were stored as a member's latest.
- **Fix:** The key `latest-failure/` stores the latest failed one.
- **Cost:** None.
- **Test:** `tests/rounds/test_last_known_scores.py`,
  `test_late_evaluations_count_in_later_reports_and_survive_a_rollback`.
