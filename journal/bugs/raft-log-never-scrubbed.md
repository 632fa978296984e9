# A `healthy` server could be unable to restart

- **Found by:** a model tester of disk faults.
- **Symptom:** A flipped bit in the Raft log stayed hidden until a restart, after another server was lost.
- **Cause:** etcd reads its log only when it starts, and no scrub did.
- **Fix:** Each scrub verifies the log's CRC chain and the newest snapshot file with `O_DIRECT`, compares the database
  on the device with its mapped pages, and rewrites an unreadable revocation list. On damage the server reports a
  problem, and rejoins once the others have a quorum.
- **Rejected:** `posix_fadvise` does not evict the pages that etcd has mapped.
- **Cost:** Each scrub reads the log, about 128 MB, and the database.
- **Test:** `tests/supervisor/test_metadata_scrubs.py`, `test_damaged_log_is_replaced_once_the_others_have_a_quorum`.
