# A resumed backup gave a damaged object a valid checksum

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `backup verify` printed "intact", and the restored deployment could not serve its model.
- **Cause:** The digest of an object that an interrupted attempt had copied was computed from the file.
- **Fix:** `INCOMPLETE` lists each digest as it was received. A file without a matching line is downloaded again.
- **Cost:** The objects of an attempt by 0.3.0 are not reused.
- **Test:** `tests/admin/test_backup_restore.py::test_resumed_backup_reuses_only_intact_objects`
