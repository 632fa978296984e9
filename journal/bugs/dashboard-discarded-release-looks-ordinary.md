# A release of a discarded version or a replaced model looked ordinary

- **Found by:** a model tester of the dashboard, in Chromium
- **Symptom:** With manual approval, a rollback past the release left its card unchanged, as did a replacement. Release 17, of the new model, "is the first release".
- **Cause:** The card ignored `discarded_versions` and `replacement_version`, and the reason assumed a single model.
- **Fix:** The card has a badge and a sentence for each case. The reason is "it is the first release of this model".
- **Cost:** Stored reasons keep the earlier text.
- **Test:** `tests/dashboard/test_dashboard_release_state.py`, `test_card_says_that_a_rollback_discarded_the_version_of_the_release` and `test_card_says_that_the_model_of_the_release_was_replaced`.
