# A member that is alone in a round moves a converged model by 91 typical norms (open)

- **Found by:** a model tester of aggregation.
- **How it showed:** After the norms of 100 members' updates had fallen from 1 to 0.001, one member's updates of norm 1,000
  gave steps of length 1.
- **Cause:** The typical norm is at least the live members' norm, up to the peak, so a lone member is its own reference.
- **Fix:** None was attempted. A member that joins a converged model needs these long steps, and sends the same
  updates when it attends alone.
- **Test:** `test_lone_member_moves_a_converged_model_by_the_typical_norm` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
