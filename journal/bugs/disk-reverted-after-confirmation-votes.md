# A disk that was reverted after `--confirm-disk` counted as proven

- **Found by:** the [enumeration of start decisions](../start-decisions.md).
- **Symptom:** A acknowledged a write and lost power before its next record. Its intact disk was confirmed, and it started. Before its first quorum,
  its data directory was restored to just before the write. It then voted without that write.
- **Cause:** The start created a new proof in `/dev/shm`. The recorded log index had been lost with the reboot, so the proof also fitted the older log.
- **Fix:** The proof includes the log's last entry at the start. A log that ends earlier is unproven.
- **Rejected, not built:** Treating that as an old copy. A leader may overwrite uncommitted entries, so an intact disk could be discarded.
- **Test:** `tests/supervisor/test_recorded_log_index.py`, `test_disk_that_is_reverted_after_its_confirmation_does_not_vote`.
