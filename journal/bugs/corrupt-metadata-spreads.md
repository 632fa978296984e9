# A corrupt value replaced the intact one

- **Found by:** a model tester of disk faults.
- **Symptom:** A lagging server received the corrupt leader's database as a snapshot, and the two outvoted the intact
  server.
- **Cause:** Only a majority could decide a mismatch, and copies counted as independent votes.
- **Fix:** After a mismatch both databases' checksums are verified. A server with a corrupt value that a peer has intact
  stops answering, gives that peer the leadership, and rejoins once the others have a quorum. It never outvotes anyone.
- **Rejected:** Stopping its vote at once: with two damaged copies, the intact server would have no quorum through which
  to repair them.
- **Cost:** With one more server down, rounds wait. Values of earlier releases have
  [digests](old-value-copies-outvote-intact-one.md) instead of a checksum.
- **Test:** `tests/supervisor/test_metadata_scrubs.py`, `test_corrupt_value_never_replaces_the_intact_one`.
