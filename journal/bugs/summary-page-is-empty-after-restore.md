# A page of report summaries is empty inside the numbers that a restore skipped

Open.

- **Found by:** a model tester of the core, as a lead. A model developer reproduced it.
- **Symptom:** After the restore of a backup of round 1, `GET /v1/report-summaries?first_round=2&limit=10` is empty, as at the end of the reports.
- **Cause:** `limit` counts round numbers instead of reports.
- **Rejected:** Continuing after the skipped numbers. Callers that advance `first_round` by `limit`, as the dashboard does, would get rounds twice.
- **Test:** `tests/admin/test_restored_history.py::test_page_of_summaries_continues_after_the_skipped_numbers`, an expected failure.
