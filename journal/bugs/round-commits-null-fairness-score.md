# A committed round had no fairness score

- **Symptom:** `fairness_score` was null if all evaluations of the version failed, had zero rows or had only a loss. Its gauge vanished when a version broke.
- **Cause:** The score needed an accuracy, a substitute for it, or the primary metric.
- **Fix:** The last substitute is the loss. A version whose evaluations all failed or have zero rows scores 0, which no accuracies give.
- **Rejected, by argument:** Aborting the round. One member that always fails could then reject everybody's updates by evaluating first.
  Waiting for a score. Only a member's first evaluation counts, so training would stop for good after a version that all members fail on,
  and would never start with Flower clients that have no `evaluate`. Scoring zero rows as 1, which would report an unmeasured version as fair.
- **Limit:** The 0 states that no member has a score, and is no measurement. The score is still null in the anonymous report of a round with only losses.
- **Test:** `tests/rounds/test_primary_metric.py`
