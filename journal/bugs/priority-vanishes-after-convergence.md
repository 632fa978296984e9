# The worst-off member loses its priority once losses are below 5% of the first ones (open)

- **Found by:** a model tester of aggregation.
- **How it showed:** A member with five times the median loss had weight 2.86 instead of 25, after losses had fallen
  from 0.693 to 0.005.
- **Cause:** Losses are compared on a scale that is linear below 5% of the median first loss, so their ratios tend to 1
  there.
- **Fix:** None. Every form that was measured harmed a member that joins late, probably because converged members' large
  ratios then compete with it. The manual now states the scale.
- **Failed attempts:** On `digits-40-join-300`, taking the unit from the current median loss changed the late member's
  score by -14 ± 4 points if only priorities used it, and by -28 ± 16 (latest version) if everything did. Taking it from
  the largest recent loss gave -9 ± 7, with -34 and -73 on two of 12 seeds.
- **Cost:** None.
- **Test:** `test_worst_off_member_keeps_its_priority_after_convergence` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
