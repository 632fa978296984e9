# The release card made false statements in an outage or a pause

- **Found by:** a model tester of the dashboard, in Chromium
- **Symptom:** The release's age froze in an outage, and a stalled card said "Training continues" while it was paused.
- **Cause:** The card was rendered only with a new status, and the sentence was a constant, as in the notice of a move.
- **Fix:** Each failed refresh renders the card with the time since the status. Both sentences now say only that training is not blocked by the stall or move.
- **Cost:** None.
- **Test:** `tests/dashboard/test_dashboard_release_state.py`, `test_release_grows_older_during_an_outage` and `test_stalled_card_does_not_claim_that_paused_training_continues`.
