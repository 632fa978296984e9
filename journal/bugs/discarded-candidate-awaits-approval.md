# A discarded candidate still awaited approval

- **Found by:** a model tester of the servers
- **Symptom:** After a replacement, `model release --candidate` released the old model.
- **Cause:** Only releases and rollbacks cleared the winner.
- **Fix:** `find_recommended_candidate` omits a discarded one, for the status and the approval.
- **Cost:** None.
- **Test:** `tests/releases/test_pending_requests.py`, `test_winner_of_a_replaced_model_cannot_be_approved`.
