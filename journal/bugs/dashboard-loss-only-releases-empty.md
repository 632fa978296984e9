# Releases had no scores if members sent only a loss

- **Found by:** a model tester of the dashboard, in Chromium
- **Symptom:** The lists of releases and candidates showed dashes.
- **Cause:** They read `worst_decile`, which the loss lacks, and an anonymous report has no `loss_summary`, so they did not select the member's own loss.
- **Fix:** Without a headline, the lists show the loss, whose worst 10% are the highest.
- **Cost:** None. Anonymous reports still omit the others' losses.
- **Test:** `tests/dashboard/test_dashboard_release_state.py`, `test_lists_show_the_loss_if_members_send_no_accuracy`.
