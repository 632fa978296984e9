# A damaged `data/deployment.json` stopped every start

- **Found by:** a model tester of storage.
- **Symptom:** The server exited, often with advice to run a newer release.
- **Cause:** The cached copy was trusted like the operator's configuration.
- **Fix:** The copy has a checksum, and is written again if that fails. So do `record.json` and `addresses.json`, where
  a flipped generation could have retired a healthy machine.
- **Cost:** The test of a newer format now writes a valid checksum.
- **Test:** `tests/supervisor/test_foreign_deployments.py`, `test_damaged_copy_of_the_identity_is_rebuilt`.
