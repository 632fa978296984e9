# A member that was added again took its revoked update for a contribution

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** With `min_updates=2` and two members, the round never closed after `member revoke` and `member add`.
- **Cause:** The loops had one update ID per version, and the receipt stayed `pending` until the round was published.
- **Fix:** The revocation rejects the receipt at once. At their start, the loops and `member.sh` take the next ID if the
  receipt is rejected and its round is open.
- **Cost:** One more key in the revocation's transaction. Earlier clients still wait for the next version.
- **Test:** `test_a_member_that_is_added_again_replaces_its_rejected_update` in `tests/client/test_client_state_faults.py` and
  `tests/examples/test_curl_faults.py`.
