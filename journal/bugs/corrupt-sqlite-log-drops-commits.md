# A damaged write-ahead log silently dropped a single server's latest commits

- **Found by:** a model developer, by reading.
- **Cause:** SQLite ends its log at the first frame with a wrong checksum, as after a torn write.
- **Fix:** Each commit is followed by a copy of its revision in `metadata-revision-v1.json`. A database that is behind
  it is refused, with the two ways out.
- **Cost:** One unsynced write per batch of commits (not measured). The commits are still lost, since one server has no
  second copy. After a power loss, the copy can lack the last seconds.
- **Test:** `tests/supervisor/test_restored_and_full_disks.py`,
  `test_single_server_refuses_a_database_that_has_lost_commits`.
