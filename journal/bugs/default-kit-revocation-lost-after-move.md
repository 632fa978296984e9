# A restore undid a revocation with the default kit after a move

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `member revoke` without `--kit` worked through the old server, and a restore from the new directory
  revived the member.
- **Cause:** The revocation was recorded only in the obsolete directory.
- **Fix:** A restore or move links the two administrator kits. Commands write their record to all linked kits, and the
  access list to the successors. A restore reads all of them.
- **Rejected:** Redirecting commands to the successor would send them to a rehearsal.
- **Cost:** A revocation or rotation in a rehearsal also applies to later restores.
- **Test:** `tests/admin/test_restore_records.py::test_old_kit_records_its_changes_in_the_moved_directory` and
  `test_revocations_with_any_linked_kit_survive_a_restore_from_any_directory`
