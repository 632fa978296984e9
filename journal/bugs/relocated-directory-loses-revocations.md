# A restore missed the revocations of a directory that was moved to another parent

- **Found by:** a model tester of the operator's tools, from reading. Reproduced with real processes.
- **Symptom:** After `mv moved other/production` and `member revoke`, a restore from the directory before the move revived the member.
- **Cause:** The links between kits are relative, so both broke.
- **Fix:** The first command in the relocated directory resolves its links from its previous path, and writes them again.
- **Cost:** None.
- **Test:** `tests/admin/test_restore_records.py::test_revocation_in_a_relocated_directory_reaches_its_predecessor`
