# A corrupt position disabled another server's intact disk

- **Found by:** a model tester of the fixes for old and damaged disks.
- **Symptom:** The returning server took its disk for an old copy, so nobody decided the dispute between the other two.
- **Cause:** Values under `cluster/` had no checksum, and a supervisor copied them from its own database into
  checksummed files.
- **Fix:** After the migration, positions and addresses have checksums. One that fails counts as a mismatch in the
  comparison.
- **Cost:** An address that an earlier release wrote, and the last position of a server that has been down since then,
  still have none.
- **Test:** `tests/supervisor/test_metadata_scrubs.py`, `test_corrupt_cluster_value_harms_no_other_server`.
