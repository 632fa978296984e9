# An open tab kept the names after reports became anonymous

- **Found by:** a model tester of the dashboard, in Chromium
- **Symptom:** After `report_visibility` changed from `named` to `anonymous`, Releases still listed the members that had not evaluated the candidate.
- **Cause:** The cache of reports did not depend on the visibility. Rounds' reports and summaries had the same mistake.
- **Fix:** A change of the setting discards the whole cache.
- **Cost:** None.
- **Test:** `tests/dashboard/test_dashboard_release_state.py`, `test_open_tab_drops_the_names_when_reports_become_anonymous`.
