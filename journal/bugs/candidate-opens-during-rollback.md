# A candidate opened after a confirmed rollback

- **Found by:** a model tester that checked a record of requests against the promises
- **Symptom:** A version that the rollback then discarded became the first release.
- **Cause:** The publication detected requests by a change in the value of `Releases`, which a rollback could leave
  equal.
- **Fix:** It reads both request keys, and the decision withdraws a candidate while either is pending.
- **Cost:** None.
- **Test:** `tests/releases/test_pending_requests.py`, `test_no_candidate_opens_after_a_rollback_was_confirmed`.
