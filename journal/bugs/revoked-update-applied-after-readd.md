# A revoked member's update was applied if its ID was added again

- **Found by:** a model tester of the client
- **Symptom:** After `member revoke` and `member add` in one round, the round applied the old credential's update and
  kept its history.
- **Cause:** Only `revoked_at` at the round's close decided, and adding the ID cleared it.
- **Fix:** The revocation marks the pending admissions and adds the ID to the key `revocations`, which the next
  publication consumes. An update of the new credential is applied, and replaces the history.
- **Rejected:** Removing the ID for the whole round, which also rejects the new credential's update.
- **Cost:** A revocation reads all pending admissions. The old credential's evaluations stay in reports and in an open
  comparison.
- **Test:** `tests/releases/test_pending_requests.py`,
  `test_update_and_history_stay_discarded_if_the_id_is_added_again`.
