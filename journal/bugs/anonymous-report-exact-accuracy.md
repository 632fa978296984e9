# An anonymous report had another member's exact accuracy

- **Found by:** a model tester of access control
- **Symptom:** `worst_decile_accuracy` was 57/80.
- **Cause:** Integer sums of the accuracies were taken as proof that all were multiples of 0.001.
- **Fix:** A report decides from the individual accuracies. A summary lacks them, and is always rounded.
- **Cost:** Members' summaries are rounded even if no accuracy needs it.
- **Replaced:** Since 0.5, [anonymous statistics](../anonymous-reports.md) use the published scores alone, and this rule is deleted.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
