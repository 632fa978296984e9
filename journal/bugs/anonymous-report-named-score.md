# A named score called `balanced_accuracy` was disclosed

- **Found by:** a model tester of access control
- **Symptom:** The mean of a group of one was published.
- **Cause:** The exemption for accuracies also applied to named scores.
- **Fix:** It applies only to `scores`.
- **Cost:** None.
- **Replaced:** Since 0.5, [anonymous statistics](../anonymous-reports.md) use the published scores alone, and this rule is deleted.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
