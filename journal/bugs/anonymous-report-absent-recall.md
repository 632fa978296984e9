# An anonymous report gave an absent member's recall

- **Found by:** a model tester of access control
- **Symptom:** The difference of `all_members` and `evaluated` was one member.
- **Cause:** Only each group's size was checked.
- **Fix:** `evaluated` is omitted if the difference is a small group.
- **Cost:** Members often see only `all_members` of recall and precision.
- **Replaced:** Since 0.5, [anonymous statistics](../anonymous-reports.md) use the published scores alone, and this rule is deleted.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
