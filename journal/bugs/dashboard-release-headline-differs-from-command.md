# The card and `report --release` gave different figures

- **Found by:** a model tester of the dashboard, in Chromium
- **Symptom:** The card had 19 members and 75.5%, and the command 22 and 75.3%.
- **Cause:** The card had the headline, which uses the accuracy of members without a confusion matrix and omits those without a score. It called that the balanced accuracy of those "that evaluated it". The command printed no headline.
- **Fix:** The card and the list say whom the headline covers and with which score, and the command prints the same headline.
- **Cost:** Up to two more lines in `report --release` and `report --candidate`.
- **Test:** `tests/dashboard/test_dashboard_release_state.py`, `test_card_and_command_describe_the_same_headline`.
