# A restore deleted the administrator's credential if a copy of the kit had rotated it

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After two rotations, the second with a copy of the kit, a restore removed the current `admin` credential without saying so.
- **Cause:** Since [copies save the original's roster](restore-drops-changes-of-copied-kit.md), the original kit's credential is in no
  list. The restore took it for a newer one, from a rotation through the HTTP API.
- **Fix:** A kit's credential is older than the list if the backup has retired it, or if it is recorded as revoked and the roster is newer than the backup.
- **Cost:** None. One case of `test_rotation_that_saved_no_access_list` expected the loss of the newest credential, and now expects only that one to work.
- **Test:** `tests/admin/test_restore_records.py::test_administrator_rotation_with_a_copied_kit_survives_a_restore`
