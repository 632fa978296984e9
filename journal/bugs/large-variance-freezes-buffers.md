# A lone update whose variance change exceeded 1e12 froze every float buffer

- **Found by:** a model tester of aggregation.
- **How it showed:** Ten members with a variance of 9e12 took turns for 30 rounds. `running_var` stayed 1, and each was
  named as an outlier.
- **Cause:** The limit on a change that nobody confirms applied whenever one update was live, even if other members had
  sent the same change before.
- **Fix:** The limit applies only while one member's norm is known for that layer. From the second member on, the median
  of their latest norms bounds the change.
- **Cost:** None. The first such change is still dropped, and a deployment with a single member cannot exceed the limit.
- **Test:** `tests/aggregation/test_buffer_averages.py`.
  The open case is `test_only_member_can_set_a_variance_above_1e12` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
