# One member without the deciding metric delayed a far better candidate

- **Found by:** a model tester of the fixes to releases.
- **Symptom:** Nineteen members gained 19 points of AUC, and the loss of one member with rows of one class rose. Three candidates lost.
- **Cause:** A member's clear loss was weighed only against the gains of its own group, in which it was alone.
- **Fix:** The compared members' gains count too. Different metrics are added in units of their clear change. A winner's
  reason says when such a member lost, which it had omitted (`tests/rounds/test_release_reasons.py`).
- **Cost:** None beyond that of rule 5: a large gain of the others outweighs one member's loss.
- **Test:** `test_member_without_the_deciding_metric_delays_only_a_smaller_gain` in `tests/aggregation/test_release_harm.py`.
