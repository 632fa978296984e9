# A deployment that was sealed during a model replacement could not be backed up

- **Cause:** A backup waits for a pending replacement, and a sealed deployment never publishes it.
- **Fix:** The backup of a permanently sealed deployment includes the replacement. A restore renumbers it and its schema, starts with the schema of the
  published version, and then publishes it. The seal now also fences the transaction that publishes a replacement (found by reading, no test).
- **Rejected:** Dropping the replacement, which the command had confirmed as stored.
- **Test:** `test_backup_of_a_sealed_deployment_keeps_its_pending_replacement` in `tests/admin/test_model_replacement.py`.
