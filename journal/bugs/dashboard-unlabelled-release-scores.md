# Two different scores of one release had no labels

- **Found by:** a model tester of the dashboard, in Chromium
- **Symptom:** A member saw 68.0% on the release's card and 84.9% in the list.
- **Cause:** The card has the member's latest evaluation of the release, from a later comparison on new rows. The list has the one in the release's report. Neither said so.
- **Fix:** Both are labelled. Each is a true measurement, so neither replaces the other.
- **Cost:** None.
- **Test:** `tests/dashboard/test_dashboard_release_state.py`, `test_later_evaluation_of_a_release_is_distinguished_from_its_report`.
