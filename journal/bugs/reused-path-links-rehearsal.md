# A rehearsal overwrote the access list of the running deployment's directory

- **Found by:** a model tester of the fixes to the operator's tools.
- **Symptom:** After a later restore, a member of the backup got 401, and an administrator that only the rehearsal had got 200.
- **Cause:** A link is a path. After a directory was deleted and its path reused, the running deployment's kit counted as the rehearsal's successor.
  [The repair of links](relocated-directory-loses-revocations.md) added a second way to that state.
- **Fix:** A kit whose predecessor is another existing kit is no successor, and only mutual links are repaired.
- **Cost:** None.
- **Test:** `tests/admin/test_restore_records.py::test_reused_path_does_not_make_production_succeed_a_rehearsal`
- **Remainder:** That failed once the true predecessor had been deleted, which looks like a renamed one.
- **Second fix:** A kit records its successors' deployment IDs, and a path only locates them. A link that 0.4 wrote counts only if it is mutual.
  New rehearsals are not linked at all. The test is `test_reused_path_links_no_rehearsal_after_the_source_is_deleted`.
