# A replacement in the new deployment stopped the old forwarder

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The forwarder exited as a replaced machine.
- **Cause:** It adopted the addresses in a new server's refusal.
- **Fix:** Addresses pass only between servers with the same [deployment ID](restore-accepts-old-data-directory.md).
- **Cost:** None.
- **Test:** `tests/supervisor/test_foreign_deployments.py`, `test_predecessor_with_a_valid_certificate_is_no_peer`,
  covers the ID, but no replacement.
