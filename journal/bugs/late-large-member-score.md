# `largest_members` of two revisions gave a late member's scores

- **Found by:** a model tester of the fixes to anonymous reports.
- **Symptom:** The largest member evaluated late, with ten others. The sixth largest derived its recall and `auc` from two revisions.
- **Cause:** Late evaluations enter in groups, but only one member of that group changed the mean of the five largest.
- **Failed attempt:** 1c3e82c kept the first disclosed `largest_members` in later revisions. If the five largest were late, that was their mean on
  the previous version: with every recall at 30%, a report gave them 90% and a gap of 60 points. That wrong answer needed only plain use, so the change was undone.
- **Fix:** Anonymous statistics are computed from the published scores alone. See [anonymous reports](../anonymous-reports.md).
- **Cost:** `largest_members` is null in anonymous reports, whose gap is measured from the mean.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
