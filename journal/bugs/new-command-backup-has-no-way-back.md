# 0.2 could not restore a backup that a newer command took of its servers

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Its `backup restore` refused the unknown field `servers`.
- **Cause:** The command encoded the manifest again, with its own defaults.
- **Fix:** A manifest before format version 3 is written without that field.
- **Cost:** None.
- **Test:** `tests/admin/test_restore_records.py::test_earlier_release_reads_a_backup_of_its_servers`
