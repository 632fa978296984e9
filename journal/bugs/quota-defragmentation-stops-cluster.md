# Clearing the NOSPACE alarm stopped the whole cluster

- **Found by:** a model tester of the limits.
- **Symptom:** On etcd 3.4, every server answered 503 after it had cleared the alarm, until all were restarted.
- **Cause:** A defragmentation replaces the database file, which blocks a server until its next comparison. That hashes the current revision, which
  the compaction had just reached, and 3.4 refuses it. No blocked server writes a later one.
- **Fix:** After a refusal, the supervisor requests the hash of the current revision, which etcd always computes, and uses it if that is the
  revision of the comparison. This also covers the periodic compaction of a blocked cluster.
- **Rejected:** Writing a key before the comparison. No put succeeds during the alarm.
- **Cost:** None.
- **Test:** `tests/supervisor/test_metadata_quota.py::test_replaced_files_are_compared_at_the_revision_of_a_compaction`.
