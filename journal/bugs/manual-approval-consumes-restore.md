# A restore that never ran counted as done

- **Found by:** a model tester of releases
- **Symptom:** After two clearly worse candidates under manual approval, training never returned to the release.
- **Cause:** The decision set `has_restored`, and the request could be dropped afterwards.
- **Fix:** Whatever drops the request clears the flag: the decision, a rollback's request, or the round's publication.
- **Rejected:** Also clearing it when the policy declines a restore that would only repeat a decline. The guard then
  kept restoring, and training never passed an early minimum of the loss.
- **Cost:** None.
- **Test:** `tests/releases/test_pending_requests.py`, `test_restore_that_manual_approval_dropped_is_requested_again`.
