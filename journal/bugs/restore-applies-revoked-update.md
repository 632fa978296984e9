# A restore applied the pending update of a member that was revoked and added again

- **Found by:** a model that was fixing the restore's revocations, by reading.
- **Symptom:** The restored deployment committed the update that the revoked credential had sent before the backup.
- **Cause:** The restore took only the member's later record, in which it is enrolled.
- **Fix:** A member whose enrollment differs from the backup's is treated as revoked meanwhile: its pending updates are
  rejected and its history is dropped.
- **Cost:** None.
- **Test:**
  `tests/admin/test_restored_history.py::test_restore_rejects_the_pending_update_of_a_member_that_was_added_again`
