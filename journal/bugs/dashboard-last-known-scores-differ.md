# Members were not shown as the report counts them

- **Found by:** a model developer who compared the dashboard with the API
- **Symptom:** A member whose last evaluation failed was ranked and plotted at its old 90%, while `all_members` counted it as 0. A member that omitted a named score lost its current interval to a link.
- **Cause:** The page ignored `has_last_evaluation_failed`, and took `last_known_version` to mean absence.
- **Fix:** Such a member is ranked and plotted at 0, with a badge, and its last known score stays in parentheses. A current interval takes precedence over the link.
- **Cost:** Reports do not say whether they predate the rule, so in those the page also ranks a failed member at 0.
- **Test:** `tests/dashboard/test_dashboard_member_changes.py`, `test_member_whose_last_evaluation_failed_counts_as_zero` and `test_member_that_omits_a_named_score_keeps_its_current_interval`.
