# A page of report summaries is empty inside the numbers that a restore skipped

- **Found by:** a model tester of the core, as a lead. A model developer reproduced it.
- **Symptom:** After the restore of a backup of round 1, `GET /v1/report-summaries?first_round=2&limit=10` is empty, as at the end of the reports.
- **Cause:** `limit` counts round numbers instead of reports.
- **Fix:** `limit` counts reports, and the response has the cursor `next_round`.
- **Cost:** A caller that advances `first_round` by `limit` gets rounds twice after a restore. 0.4 rejected the fix for that reason, but
  [numbers from the clock](../restore-version-numbers.md#numbers-from-the-clock) would cost such a caller 30,000 empty pages.
- **Test:** `tests/admin/test_restored_history.py::test_page_of_summaries_continues_after_the_skipped_numbers`
