# The certificates of an abandoned move were never revoked

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Even after a restore, the control port accepted the `server.pem` of an abandoned move.
- **Cause:** Only the move's own directory, which the operator deletes, had their serial numbers.
- **Fix:** Moves and restores record the serial numbers that they issue in the source's administrator kit, and every
  later restore or move revokes them.
- **Cost:** The running deployment revokes them only at its next restore or move.
- **Test:**
  `tests/admin/test_restore_records.py::test_restore_revokes_the_certificates_of_an_abandoned_move_and_a_rehearsal`
