# A revoked member's update was applied if its round had closed

- **Found by:** a model tester of access control
- **Symptom:** A version that was computed after a confirmed revocation applied that member's update.
- **Cause:** The close froze the revoked IDs.
- **Fix:** The round reads the revocations when it is computed, and its publication compares the key `revocations`.
- **Cost:** A revocation during a computation restarts it. A report still lists an evaluation that was acknowledged
  before the revocation.
- **Test:** `tests/releases/test_pending_requests.py`,
  `test_revocation_rejects_an_update_of_the_round_that_is_being_computed`.
