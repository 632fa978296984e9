# A restore revived one of several parallel revocations

- **Found by:** a model tester of access control.
- **Symptom:** A member whose `member revoke` had succeeded downloaded the model from the restored deployment.
- **Cause:** A slower command wrote its older `roster.json` last.
- **Fix:** The list is compared with the saved one under a lock, and an older one is dropped. Revocations also have
  their own record, which only grows (`restore-revives-revoked-credential.md`).
- **Cost:** None.
- **Test:** `tests/admin/test_overlapping_commands.py::test_delayed_command_does_not_save_an_older_access_list`
