# A release was marked in the round of its version

- **Found by:** a model tester of the dashboard, in Chromium
- **Symptom:** `model release 3` at round 90, or a rollback, put the symbol at round 3.
- **Cause:** `events.js` used the release's `version` as its round.
- **Fix:** A release belongs to the last round that closed before it, which the summaries' `current_release` gives without clocks. The text names the version if it differs.
- **Cost:** Automatic releases are also marked when they won, some rounds after their version.
- **Test:** `tests/dashboard/test_dashboard_release_state.py`, `test_releases_are_marked_in_the_round_in_which_they_were_made`.
