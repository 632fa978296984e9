# `largest_members` of two revisions gives a late member's scores

Open.

- **Found by:** a model tester of the fixes to anonymous reports.
- **Symptom:** The largest member evaluated late, with ten others. The sixth largest derived its recall and `auc` from two revisions.
- **Cause:** Late evaluations enter in groups, but only one member of that group changed the mean of the five largest.
- **Failed attempt:** 1c3e82c kept the first disclosed `largest_members` in later revisions. If the five largest were late, that was their mean on
  the previous version: with every recall at 30%, a report gave them 90% and a gap of 60 points. That wrong answer needed only plain use, so the change was undone.
- **Not attempted:** A null `largest_members` and `gap_points` once one of the five is late. Programs for 0.3.0 expect numbers there.
- **Test:** `tests/rounds/test_visibility.py::test_largest_members_of_two_revisions_do_not_give_a_late_members_recall`, an expected failure.
