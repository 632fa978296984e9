# With a read-only kit, `load_best_model` loaded a version outside `keep_best_of`

- **Found by:** a model tester of the fix for [kit-permissions-switch-state](kit-permissions-switch-state.md).
- **Symptom:** Beside a loop at version 7 with `keep_best_of=2`, an expired version was loaded.
- **Cause:** The import copied files, but never deleted any. Imported staged tensors also stayed, and could have been committed over later ones.
- **Fix:** It deletes versions before the source's first kept one, and staged tensors once it imports later committed ones.
- **Cost:** None.
- **Test:** `tests/client/test_client_state_faults.py::test_an_import_deletes_expired_versions_and_committed_tensors`
