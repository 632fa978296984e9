# An interrupted rebuild loses the only digest that permits one

- **Found by:** a reviewer, who interrupted the [rebuild](../database-rebuild.md) between its steps.
- **Symptom:** Three servers had one malformed file, and a server's first write of a rebuilt file failed as on a full disk. None had rebuilt its file two minutes later, when the test ended.
- **Cause:** A rebuild needs the digest of a file that no snapshot has replaced, and usually only the former leader has one. Its own rebuild
  cleared that digest's inode first, and set the new one last. A crash or an error in between left no such digest.
- **Fix:** The new file is synced under another name. Saving the digest with its inode commits the rebuild, and a restart completes the rename.
- **Tests:** `test_full_disk_keeps_the_only_digest_that_permits_a_rebuild` and `test_crash_during_a_rebuild_leaves_a_digest_of_the_file`
