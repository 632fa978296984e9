# A restore locked out members that were added with a copy of the administrator kit

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Members that were added or rotated after the backup, with a copy of the kit on the same machine, got 401.
- **Cause:** `roster.json` is not written to predecessors, since a restore may be a rehearsal. A copy's original counted as one.
- **Fix:** The original gets the list too.
- **Cost:** None.
- **Test:** `tests/admin/test_restore_records.py::test_enrollment_and_rotation_with_a_copied_kit_survive_a_restore`
