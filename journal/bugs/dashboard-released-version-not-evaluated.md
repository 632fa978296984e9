# A member that had evaluated a released version was told that it had not

- **Found by:** a model tester of the dashboard, in Chromium
- **Symptom:** After `model release` of the newest version and the member's evaluation of it, the page said "You have not evaluated it".
- **Cause:** The release's report was frozen (see `release-report-without-scores.md`, whose fix corrected the card). The page also cached the list of releases until the next number.
- **Fix:** The list is reloaded when the current release's scores change, and on Releases after 30 s.
- **Cost:** One more request per 30 s while Releases is open.
- **Test:** `tests/dashboard/test_dashboard_release_state.py`, `test_released_version_gains_evaluations_in_an_open_tab`.
