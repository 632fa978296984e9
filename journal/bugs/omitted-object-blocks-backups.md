# After a restore that omitted a lost object, every backup and move failed

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Both exited with "object ... does not exist" on a healthy deployment.
- **Cause:** The metadata still referenced the object, which had no catalog record, and the route answered `not_found`.
- **Fix:** While the hold exists, such an object is `object_lost`, so the backup lists it and continues.
- **Cost:** Each backup spends 10 s confirming the loss, as on the source.
- **Test:** `tests/admin/test_restored_history.py::test_backup_and_restore_can_be_repeated_after_an_object_was_lost`
