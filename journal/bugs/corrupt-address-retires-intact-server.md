# A corrupt generation retired a healthy server

- **Found by:** a model tester of the fixes for old and damaged disks.
- **Symptom:** The server exited for good, and the other two answered 503.
- **Cause:** Values under `cluster/` had no checksum, and a supervisor copied them from its own database into
  checksummed files.
- **Fix:** After the migration, positions and addresses have checksums. One that fails counts as a mismatch in the
  comparison.
- **Cost:** An address that an earlier release wrote, and the last position of a server that has been down since then,
  still have none.
- **Test:** `tests/supervisor/test_metadata_scrubs.py`, `test_corrupt_cluster_value_harms_no_other_server`.
