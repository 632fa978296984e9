# Earlier releases could not restore after an upgrade

- **Found by:** a model tester of the operator's tools.
- **Symptom:** 0.2's `backup restore` refused `roster.json` once any access command of 0.3 had run.
- **Cause:** The file was written with format version 2.
- **Fix:** It has format version 1 again. The named credentials are an additional field, which 0.2 ignores and 0.3
  reads.
- **Cost:** A file that 0.3 wrote changes with the next backup or access command. Earlier releases do not read
  `record.json`.
- **Test:** `tests/admin/test_restore_records.py::test_earlier_release_reads_the_access_list`
