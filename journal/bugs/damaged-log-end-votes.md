# A Raft log that had lost only its last writes voted

- **Found by:** a model developer, while writing the missing test of a known issue.
- **Symptom:** A server was killed within 100 ms of a write, and the end of its log was truncated or partly zeroed. With a
  lagging peer it formed a majority without that write. That also happened when all three servers were started together.
- **Cause:** Only the record (every 0.5 s) and the database (every 100 ms) showed how long the log had been. And a server whose
  disk was unproven started as soon as all were present, so it could win an election before the server with the write ran.
- **Fix:** The copy in memory also holds the last segment's size. A shorter segment, or bytes after the last valid record that are
  not the beginning of one record up to a page boundary, make the disk unproven, as after a reboot. An unproven disk gives a
  majority of proven ones 6 s to commit a write without it.
- **Failed attempt:** At first a peer that had not yet checked its disk counted as unproven, and the write was still lost.
- **Rejected:** A permanent fault: a storage outage without a reboot can tear the logs of a majority.
- **Cost:** With such a log, no majority of others and an absent server, an operator must confirm the disk.
- **Follow-up:** A disk that is reverted by less than the record's interval, or whose log ends in zeros, needs
  [a record before each acknowledgement](disk-reverted-within-a-record-votes.md).
- **Test:** `tests/supervisor/test_disk_evidence.py`, `test_log_that_has_lost_an_unrecorded_write_does_not_vote` and
  `test_write_that_a_kill_interrupted_needs_no_operator`.
