# After a restore, undoing a rollback left that rollback's release deployed

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a mistaken `model rollback 0`, a backup, a restore and `model rollback 5`, the release was still version 0.
- **Cause:** A restore changes the release's origin to `backup`, and the rollback tested for the origin `rollback`.
- **Fix:** The renumbered release records that a rollback made it.
- **Cost:** One field, which is written only in that case.
- **Test:** `tests/admin/test_restored_history.py::test_undoing_a_rollback_after_a_restore_replaces_its_release`
