# A disk that was reverted by less than a second voted

- **Found by:** a model developer, as what [a fix](damaged-log-end-votes.md) left open. The unwritable record was a model tester's lead.
- **Symptom:** Two of three servers acknowledged a write, and were killed. One was restored to a copy from just before the write, and formed
  a majority with the third. The write was lost. While `record.json` was unwritable, a copy of any age passed.
- **Cause:** The position advances every 0.5 s, after the writes, and only once the record is stored. Within that time, a reverted disk
  equals that of a server that never received the write.
- **Fix:** A server returns a read or a commit only after f + 1 supervisors have stored, in `/dev/shm`, a synced index of their Raft log
  that covers its revision (`supervisor/log_recorder.py`). Every quorum includes one of them. A log that ends before that index is an old
  copy, and does not vote. This does not depend on `record.json`, and also exposes a log that ends in zeros.
- **Rejected:**
  - Recording only on the server that acknowledges. The reverted disk can be the other member of the quorum.
  - Treating every kill as a reboot. Each restart of a process could then need an operator.
  - etcd's commit index alone. It can be ahead of the log, so a kill would look like a revert.
- **Cost:** Each new revision needs a request to f + 1 supervisors, each of which makes one read. A server that reaches fewer answers 503,
  so a paused control process counts as a failed server. A round of a small model took 0.52 s instead of 0.39 s with three servers,
  and 0.82 s instead of 0.64 s with five (one run of 15 rounds each). With this fix and the
  [confirmations](flipped-revision-acknowledges-lost-update.md), a member's longest wait in the campaign of cut roles was 6.7 s instead of 5.6 s,
  and with throttled roles 10.8 s instead of 7.8 s. At a load average of 120, four campaigns with five servers exceeded their limit of 15 s.
  `benchmarks/metadata.py --servers 3`, three runs each, on one machine with a load average of about 50 on 32 cores:

  | | Before | After |
  |---|---|---|
  | One commit, median ms | 6.8 to 7.4 | 13.0 to 14.5 |
  | 64 at once, commits a second | 1,388 to 1,518 | 1,228 to 1,333 |
  | 64 at once, reads a second | 2,015 to 2,049 | 1,997 to 2,251 |

- **Follow-up:** A server of 0.3 or earlier records nothing, and at first counted anyway, on the wrong assumption that a rolling upgrade needs that.
  Upgraded servers serve only once they are a majority, and that majority can record. Only the status 204 now counts
  (`test_supervisor_of_a_release_without_records_does_not_count`). Writes that the old release acknowledges have only its own protection.
- **Test:** `tests/supervisor/test_recorded_log_index.py`. It replaces an expected failure whose write, with both supervisors paused,
  is no longer acknowledged.
