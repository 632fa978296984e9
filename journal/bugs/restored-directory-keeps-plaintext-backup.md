# The operator's directory kept a decrypted backup

- **Found by:** a model tester of the operator's commands.
- **Symptom:** After a restore of an encrypted backup and an erasure, `servers/server-1/restore/` still held the
  member's update in plaintext.
- **Cause:** Only the first server deleted its copy, on its own machine.
- **Fix:** `cluster wait`, and each command that records the access list, delete the copies in all linked directories
  once the deployment serves the restore's first version or a later one.
- **Test:** `tests/admin/test_operator_directory.py`,
  `test_operator_copy_of_a_restored_backup_is_deleted_once_it_is_loaded`.
