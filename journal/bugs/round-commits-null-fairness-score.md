# A committed round had no fairness score

- **Symptom:** `fairness_score` was null if all evaluations of the version failed or had only a loss. Its gauge vanished when a version broke.
- **Cause:** The score needed an accuracy, a substitute for it, or the primary metric.
- **Fix:** The last substitute is the loss. A version with failures and no successful evaluation scores 0, which no accuracies give.
- **Rejected, by argument:** Aborting the round. One member that always fails could then reject everybody's updates by evaluating first.
  Waiting for a score. Only a member's first evaluation counts, so training would stop for good after a version that all members fail on.
- **Limit:** The score is still null if every evaluation has zero rows, and in the anonymous report of a round with only losses.
- **Test:** `tests/rounds/test_primary_metric.py`
