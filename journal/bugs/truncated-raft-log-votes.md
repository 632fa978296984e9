# A server with a truncated Raft log voted

- **Found by:** a model tester of storage.
- **Symptom:** With a lagging peer it formed a majority without five committed rounds, and the intact server then
  deleted its copy.
- **Cause:** Nothing tied `record.json` to the log, and etcd takes a short log, or a zeroed sector, for a torn write.
- **Fix:** The record stores a committed log index, once a later request has passed through the log. Before etcd starts,
  the log's CRC chain must reach that index and the database's applied index. Files are discarded only after the others
  have committed a write without this server; if they lack writes that it saw, it exits instead.
- **Rejected:** The file's size (segments are preallocated), etcd's commit index (not synced), and following frames
  without their CRC (a zeroed sector inside a record passes).
- **Cost:** Each start reads the log. A new dependency, `google-crc32c`. The loss of the last second of both log and
  database [needs other evidence](damaged-log-end-votes.md).
- **Test:** `tests/supervisor/test_disk_evidence.py`, `test_shortened_log_does_not_vote` and
  `test_only_copy_of_committed_writes_is_kept`.
