# A rebuild made a disk with a damaged log end count as proven

- **Found by:** a review of the [rebuild](../database-rebuild.md).
- **Symptom:** A server had a malformed database, and damage at the end of its Raft log. It reported an unproven disk, and after the rebuild a proven one, without any quorum.
  No acknowledged write was lost, since the recorded log index covers those.
- **Cause:** The disk's check stores nothing about such a log. etcd's own repair leaves a shorter file, which the next check sees. The rebuild wrote an intact one with a later name.
- **Fix:** The server withdraws its disk before it rewrites such a log, so the disk is unproven until its next quorum.
- **Test:** `tests/supervisor/test_disk_proofs_at_start.py::test_rebuild_does_not_prove_a_disk_whose_log_end_was_damaged`.
