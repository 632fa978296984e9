# Overlapping backups damaged each other

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A stalled `backup create` resumed after a second one had finished in its directory, and overwrote the
  manifest with one whose objects were deleted.
- **Cause:** `INCOMPLETE` was taken as proof that the earlier command was dead.
- **Fix:** The command holds a lock file in the directory until the backup is complete, and a second one is refused.
- **Rejected:** Locking the directory's own descriptor needs no file, but an exclusive lock on NFS needs one that is
  open for writing.
- **Cost:** A suspended command must be ended before its directory can be used again.
- **Test:** `tests/admin/test_overlapping_commands.py::test_second_backup_into_one_directory_is_refused`
