# Extreme steps of a lone first member stay if it reports one falling loss (open)

- **Found by:** a model tester of aggregation.
- **How it showed:** The first member sent norm 8e4 twice, with losses 1 and 0.5. After ten rounds of nine other members'
  updates of norm 0.08, the weights still had norm 8e4.
- **Cause:** One active member is a quorum, so the regression guard accepts its version and clears `unconfirmed_step_norm`.
- **Fix:** None. Only the first member has measured the initial weights, so the others' reports cannot show whether a revert helps.
- **Failed attempts:** Two prototypes retained the initial version until a second norm was known. Each fixes the case above, and lets one member
  discard all training. They also ran on ten logistic regressions that one honest member had trained for 100 rounds:

  | Revert if the longest lone step is 30 times the others' norm | First member claims losses 10 and 0.5 | Honest members join with a tenth of the learning rate | One member joins with a short update and a false loss |
  |---|---|---|---|
  | Only to the good version (today) | Stays | 0 of 10 lose all training | 0 of 10 |
  | To the initial version | Reverted | 10 of 10 | 10 of 10 |
  | That, if the others' losses exceed the first member's first loss | Stays | 0 of 10 | 10 of 10 |

- **Test:** `test_extreme_steps_of_a_lone_first_member_are_reverted_after_a_falling_loss` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
