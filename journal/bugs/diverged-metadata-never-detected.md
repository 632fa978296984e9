# A server that had skipped log entries kept its own history

- **Found by:** a model tester of disk faults.
- **Symptom:** It was `healthy`, served version 2 after 14, and acknowledged an update that no other server had.
- **Cause:** Peers could not hash at its revision, which they had compacted, and "no answer" counted as agreement.
  Nothing was compared before it served.
- **Fix:** A database whose applied index is past the end of its log never starts. A started etcd answers no request of
  its server until reads on a peer, locally and on the peer again give increasing revisions, the positions have equal
  revisions, and the hashes do not differ. Each scrub repeats this. A server that cannot compare for five minutes is not
  `healthy`.
- **Rejected:** Committing a probe key is exact, but fails at the quota. Clearing only the readiness would still let
  requests and garbage collection read.
- **Cost:** A start hashes the database here and on one peer. Two running servers that differ answer 503 until a third
  decides. If both have just started and only a missing key differs, the leader's database can still be copied to a
  third server that needs a snapshot, but [that copy has no vote](snapshot-of-disputed-leader-outvotes-intact-server.md).
- **Test:** `tests/supervisor/test_metadata_scrubs.py`, `test_server_that_skipped_entries_never_answers`, and
  `tests/supervisor/test_disk_evidence.py`, `test_database_ahead_of_its_log_does_not_vote`.
