# A lone update whose variance change exceeded 1e12 froze every float buffer

- **Found by:** a model tester of aggregation.
- **How it showed:** Ten members with a variance of 9e12 took turns for 30 rounds. `running_var` stayed 1, and each was
  named as an outlier.
- **Cause:** The limit on a change that nobody confirms applied whenever one update was live, even if other members had
  sent the same change before.
- **Fix:** The limit applies only while one member's norm is known for that layer. From the second member on, the median
  of their latest norms bounds the change.
  A deployment's only member confirms a change by sending it again, if its update of the weights was plausible.
- **Cost:** None. The first such change is still dropped.
- **Test:** `tests/aggregation/test_buffer_averages.py`.
