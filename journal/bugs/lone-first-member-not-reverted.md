# Extreme steps of a lone first member stay if it reports one falling loss (open)

- **Found by:** a model tester of aggregation.
- **How it showed:** The first member sent norm 8e4 twice, with losses 1 and 0.5. After ten rounds of nine other members'
  updates of norm 0.08, the weights still had norm 8e4.
- **Cause:** One active member is a quorum, so the regression guard accepts its version and clears `unconfirmed_step_norm`.
- **Fix:** None was attempted. The initial version would have to be retained beside the good one until a second
  member's norm is known, because a deployment with a single member needs the guard too.
- **Test:** `test_extreme_steps_of_a_lone_first_member_are_reverted_after_a_falling_loss` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
