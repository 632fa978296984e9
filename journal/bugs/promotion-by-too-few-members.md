# `models promote` accepted one member's score for 40, and ignored harmed members

- **Found by:** a model tester of several models.
- **Symptom:** A pilot with one eligible member replaced the release of 40, "after 1 of 1 members had compared it". Comparisons on zero rows counted too.
- **Cause:** The quarter was of the members that are eligible for both models. The command also had its own rule, which saw only the worst 10%.
- **Fix:** The quarter is of the champion's members, and only comparisons with rows count. The server applies the release decision's protections
  to the comparison, and returns the result as `harm`. The worst 10% omit the noise of one or two rare rows, as releases do.
- **Cost:** `eligible_member_count` of a comparison now counts the champion's members.
- **Test:** `tests/models/test_challengers.py`: `test_promotion_needs_scores_of_a_quarter_of_the_champions_members`,
  `test_clear_falls_of_members_above_the_worst_tenth_prevent_a_promotion` and `test_member_with_one_row_does_not_decide_the_worst_tenth`.
