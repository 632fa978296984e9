# A revocation with a read-only kit was not recorded

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `member revoke` succeeded silently, and a restore revived the member.
- **Cause:** Nothing was recorded unless the kit's directory was writable.
- **Fix:** The record goes to the user's state directory, which a restore reads too, and the command says so.
- **Cost:** A restore by another user, or on another machine, does not find it.
- **Test:** `tests/admin/test_restore_records.py::test_revocation_with_a_read_only_kit_survives_a_restore`
