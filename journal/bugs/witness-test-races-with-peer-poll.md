# The test of a returned server that answers for a witness failed under load

- **Found by:** a full test run.
- **Symptom:** The stopped server kept waiting for its witness, which the test had killed.
- **Cause:** A returned voter receives the revoked token with its next request to the witness, at the latest with the poll every 5 s.
  The test killed the witness once the voter had recorded a position, which does not imply that request. Without the revocation, waiting is the safe answer.
- **Fix:** The test waits until the voter's report lists the token. `docs/metadata-recovery.md` states the delay.
- **Test:** `tests/supervisor/test_reboots.py::test_witness_is_not_needed_after_the_absent_server_has_returned`.
