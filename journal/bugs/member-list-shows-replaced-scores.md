# `member list` showed scores of a replaced model

- **Found by:** a model tester of releases
- **Symptom:** The list had 0.9 where the report had none.
- **Cause:** It read each member's latest evaluation, of whatever version.
- **Fix:** It uses the same function as the reports.
- **Cost:** The list reads two rounds' records and evaluations.
- **Test:** `tests/rounds/test_last_known_scores.py`, `test_member_list_has_no_scores_of_a_replaced_model`.
