# The highest `--last-version` gave release numbers that the API refuses

- **Found by:** a model tester of the operator's tools, from reading.
- **Symptom:** `backup restore` accepted 10^11.
- **Cause:** Release numbers continue at ten times the first version, and the API takes up to 12 digits.
- **Fix:** The limit is 10^10.
- **Cost:** None.
- **Test:** `tests/admin/test_restore_records.py::test_last_version_whose_release_numbers_overflow_is_refused`
