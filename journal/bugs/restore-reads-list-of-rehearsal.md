# A restore read the access list of a running rehearsal

- **Found by:** a model tester of [the previous fix](read-only-restore-drops-live-list.md), from reading. Reproduced with real processes.
- **Symptom:** A rehearsal that had been moved made a restore drop later members. One whose directory sorted before a move's hid the move's revocations.
- **Cause:** The restore stopped at the first ready successor, and trusted any that a move had written.
- **Fix:** It trusts only the successors that no restore precedes, and asks them first.
- **Cost:** None.
- **Test:** `tests/admin/test_restore_records.py::test_restore_ignores_the_access_list_of_a_moved_rehearsal` and
  `test_running_rehearsal_does_not_hide_the_access_list_of_a_move`
