# A test of consecutive rollbacks waited for the wrong round

- **Found by:** one full run of the tests on an overloaded machine.
- **Symptom:** `test_versions_that_rollbacks_replace_unevaluated_are_no_violation` got "a rollback to version 1 is pending".
- **Cause:** It read the open round's number before its request. Round 17 closed in between, so the audit log shows the rollback in round 18.
  The test waited for version 17, and the server rightly refused its next rollback.
- **Fix:** It reads that number after the request. Its workload and assertions are unchanged.
- **Cost:** None.
- **Test:** That test, in `tests/verification/test_history_checks.py`.
