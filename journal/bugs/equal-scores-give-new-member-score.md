# Two versions with nearly equal scores gave a new member's scores

- **Found by:** a developer, while fixing [zero-update-gives-recall](zero-update-gives-recall.md).
- **Symptom:** A very small step changes the digest but no score. The difference of the two anonymous reports' sums is then the `auc`
  of a member that joined between them. This also applies to recall and precision, to a revocation, and to averaged candidates.
- **Cause:** Means have no noise, and the two reports cover different members.
- **Rejected:** Omitting the statistics when the members change only moves the difference to the next report.
- **Fix:** Anonymous statistics are computed from the published scores alone. See [anonymous reports](../anonymous-reports.md).
  A difference now gives at most the accuracy and the primary metric, which the report lists anyway.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
