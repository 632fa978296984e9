# A move reverted settings that were edited after its preparation

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `retained_versions` was raised on the old server after `move prepare`. `move finish` succeeded, and the new server
  deleted eight versions. `report_visibility` and `release_approval` would revert in the same way.
- **Cause:** The new directories got `[rounds]` at the preparation, and nothing compared them later.
- **Fix:** The preparation records those values. After each copy, the sealed one included, `move finish` refuses if an old
  value has changed since and the new servers do not have it.
- **Second fix:** A later tester started only two of three new servers. Their agreed `report_visibility` is `"anonymous"` until all have
  started, so the check passed, and the third server made reports named again. Until all files are recorded, the check now uses only
  values that every recorded file has (`test_move_does_not_rely_on_a_visibility_that_a_late_server_would_change`).
- **Rejected:** Requiring equal values would forbid deliberate edits of the new directories.
- **Cost:** A move that 0.3.0 prepared has no record, so it needs equal values.
- **Test:** `tests/admin/test_move_chains.py::test_move_does_not_revert_settings_edited_after_its_preparation`
