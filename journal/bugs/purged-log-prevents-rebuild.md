# A purged Raft log prevents a rebuild

- **Found by:** a developer, as a limit of the [rebuild](../database-rebuild.md).
- **Symptom:** The leader wrote over 64 MB to its log while the last intact server was absent. That server then received the malformed file, no peer had the entries that it lacked,
  and all answered 503 until a restore. It could also lose the `.snap` file that a replay starts from, after 25,000 entries.
- **Cause:** etcd deletes old files by their count, whoever needs them.
- **Fix:** etcd's purge is off. The supervisor lists the old files, commits a barrier that a majority confirms, saves its checkpoint, and then deletes them.
  An unverified copy confirms nothing, so an intact server has every purged entry as long as only a minority is damaged. Like etcd, it skips the segments that etcd has locked.
- **Found in review:** An exit of etcd during a failed barrier released those locks. The files are now listed first, and etcd must answer afterwards.
- **Rejected:** Keeping the log for every absent server. That has no bound, each start reads the whole log, and a server that has missed a confirmed write is not the last intact one.
- **Limit:** Without confirmations, a server keeps 16 segments (1 GB). It may be the only one with that problem, and follow a busy leader. Servers that are all blocked add only barriers.
- **Tests:** `test_rebuild_follows_a_late_compaction_and_a_long_unconfirmed_log` in `tests/supervisor/test_database_copies.py` fails with etcd's purge.
  `tests/supervisor/test_log_purge.py` shows what is deleted. They replace a test that demanded a rebuild from logs that lack the entries, which is now a case of `test_files_stay_if_a_part_is_missing`.
