# A reverted disk with a long uncommitted log suffix voted

- **Found by:** a model tester's lead on [the recorded log index](disk-reverted-within-a-record-votes.md). A model developer reproduced it.
- **Symptom:** A leader lost its followers, and appended 512 reads that were never committed. Its disk was copied then. The next leader
  overwrote those entries, and the two acknowledged a write. The first server was restored to the copy before it had stored another record,
  and formed a majority with the third. The write was lost. With unchanged supervisors, this happened in 2 of 2 runs with a read-only
  `record.json`, and in 0 of 3 with a writable one, where the interval is under 0.5 s.
- **Cause:** `/dev/shm` had only the index of the write. The old log ended at a higher index, of an earlier term.
- **Fix:** The term of the last applied entry is recorded with the index. A log that ends before either is an old copy. A committed entry
  is never overwritten, so an intact log cannot end in an earlier term.
- **Not changed:** `log_index` in `record.json` has no term either. It is reverted with the log, and only exposes damage. After a reboot,
  logs are already ranked by term.
- **Cost:** One more field in the position's two copies. A copy without it is read as term 0.
- **Test:** `tests/supervisor/test_recorded_log_index.py`, `test_disk_with_an_overwritten_log_suffix_does_not_vote`.
