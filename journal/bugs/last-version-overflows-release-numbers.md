# The highest `--last-version` gave release numbers that the API refuses

- **Found by:** a model tester of the operator's tools, from reading.
- **Symptom:** `backup restore` accepted 10^11.
- **Cause:** Release numbers continue at ten times the first version, and the API takes up to 12 digits.
- **Fix:** The limit is 9.9 × 10^10. It was 10^10 before numbers followed the clock.
- **Cost:** None.
- **Test:** `tests/admin/test_restored_versions.py::test_wrong_clock_and_overflow_are_refused` and `test_deployment_works_at_the_highest_version`
