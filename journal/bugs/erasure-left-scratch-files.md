# An erasure left scratch files, and refused invited IDs

- **Symptom:** `scratch/finished-uploads/` kept the member's last update ID, `scratch/sketches/` a sketch until the round was solved, and `scratch/uploads/` a partial upload for an hour.
  `member erase` refused an ID that was only invited, although the audit log named it.
- **Cause:** The erasure covered only metadata and stored objects, and started from the member's record.
- **Fix:** Each server deletes the member's partial uploads, all sketches and all records of finished uploads whenever an erasure's record changes. The latter two only save work.
  An ID can be erased if the audit log has its invitation, which also covers withdrawn ones.
- **Tests:** `tests/admin/test_erasure.py::test_erasure_deletes_the_scratch_files_of_paused_models`, and `test_id_that_was_only_invited_is_erased`.
