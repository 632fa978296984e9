# Two revisions of an anonymous report gave a late member's scores

- **Found by:** a model tester of access control
- **Symptom:** The difference of the sums gave its recall and precision.
- **Cause:** Each late evaluation changed every statistic.
- **Failed attempt:** Release 0.4 added late evaluations in groups of 11 for class scores, and of 3 for named scores. The accuracy and the balanced
  accuracy were exempt, and two revisions of their means still gave the recall of one late member among 20.
- **Fix:** Anonymous statistics are computed from the published scores alone. See [anonymous reports](../anonymous-reports.md).
- **Cost:** Members get no statistics of recall, precision or other named scores.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
