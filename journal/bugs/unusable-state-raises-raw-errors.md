# An unusable state directory or a mistyped port raised built-in exceptions

- **Found by:** a model tester of the member's client.
- **How it showed:** A full disk raised `OSError` without a path, and a bad port `ValueError`.
- **Cause:** Nothing converted these errors.
- **Fix:** Writes and locks of the state directory raise `ConfigurationError` with the path. URLs are validated when
  they are read. `load_best_version` works on a read-only volume.
- **Cost:** None.
- **Test:** `tests/client/test_client_state_faults.py`.
