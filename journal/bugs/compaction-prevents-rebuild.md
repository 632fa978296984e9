# A compaction just before a snapshot prevents a rebuild

- **Found by:** a developer, as a limit of the [rebuild](../database-rebuild.md).
- **Symptom:** The last intact server applied a compaction, at the quota or while it caught up, and received a malformed snapshot before its next checkpoint. All servers answered 503 until a restore.
- **Cause:** The compaction deleted rows that were live at the checkpoint. The file still had every later state, but nothing showed the log index of any of them.
- **Fix:** The server looks for that index in its own log. A row that only one entry can have written gives the index of its revision. So does the compaction's own entry, if no
  earlier one can have written the next row. The alarms are replayed up to that entry, since they decide whether a put succeeds.
- **Rejected:** A checkpoint after each compaction, which leaves a shorter window. The file's previous header, which etcd can overwrite too.
  A periodic copy of all rows, which doubles the database's writes and its space.
- **Check:** In 300 random histories on etcd 3.4.23 and 3.5.16, all 613 pairs of index and revision were those that etcd had reported, and so were the alarms. A quarter of the requests were sent twice, on
  12 keys, and half of the puts had one of two values. 13 histories had no pair, which [prevents the rebuild](../database-rebuild.md#limits). The servers' positions are unique, and written every 10 s.
- **Tests:** `test_rebuild_follows_a_late_compaction_and_a_long_unconfirmed_log` in `tests/supervisor/test_database_copies.py`, and those from `test_compaction_after_the_checkpoint_permits_a_rebuild` on in
  `test_database_rebuild.py`. That test's earlier log had no requests, so it could not show any index.
