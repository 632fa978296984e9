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
  Limiting the priorities' unit to a fifth of the round's largest live loss gives that member priority 17.5, and passes the test. It raises no
  worst 10% that was measured, and lowers them with five members, so it was not adopted. A twentieth gave about the same on four of these tasks. Changes in points, on seeds from 7100:

  | Task | Seeds | Release: worst 10% | Latest: worst 10% | Late member |
  |---|---|---|---|---|
  | `digits-5-join-300` | 50 | -0.4 ± 0.4 | -0.4 ± 0.1 | -0.3 ± 0.2 |
  | `digits-5-join-3000` | 10 | -3.0 ± 1.6 | -0.3 ± 0.3 | -0.2 ± 0.3 |
  | `digits-40-join-300` | 40 | -0.2 ± 0.2 | -0.6 ± 0.4 | -1.5 ± 1.5 |
  | `digits` | 20 | 0.0 ± 0.1 | 0.0 ± 0.1 | |
  | `logistic-20` | 20 | 0.0 ± 0.0 | 0.0 ± 0.0 | |

- **Cost:** None.
- **Test:** `test_worst_off_member_keeps_its_priority_after_convergence` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
