# The certificates of an abandoned move were never revoked

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Even after a restore, the control port accepted the `server.pem` of an abandoned move.
- **Cause:** Only the move's own directory, which the operator deletes, had their serial numbers.
- **Fix:** Moves and restores record the serial numbers that they issue in the source's administrator kit, and every
  later restore or move revokes them.
- **Second fix:** `move prepare` also tells the old servers the serial numbers, and abandoning the move adds them to every
  server's revocation list and to the status.
- **Cost:** A server reads that list at each handshake with a peer. A certificate that was renewed in the abandoned directory,
  or one of a rehearsal, stays valid until the next restore or move.
- **Tests:**
  `tests/admin/test_restore_records.py::test_restore_revokes_the_certificates_of_an_abandoned_move_and_restore`,
  `tests/tls/test_certificate_revocation.py::test_certificates_of_an_abandoned_move_are_refused`
